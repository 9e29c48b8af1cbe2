package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service cannot tell whether members can follow a commit. It records who has joined since an epoch, and whether
// an earlier member has committed after the latest external commit. See journal/group-repair.md.

// MayRepair reports whether h is a commit that has recovery entries, or removes and adds by value, and not for other
// members' edits.
func (h *Handshake) MayRepair() bool {
	hasProposal := func(proposalType mls.ProposalType) bool {
		return slices.ContainsFunc(h.message.Public.Commit.Proposals, func(entry mls.ProposalOrRef) bool {
			return entry.Proposal != nil && entry.Proposal.Type == proposalType
		})
	}
	return h.request.GetKeyTable() != nil ||
		h.IsCommit() && hasProposal(mls.ProposalRemove) && hasProposal(mls.ProposalAdd) && len(h.ListCarriedEdits()) == 0
}

// recordConfirmation completes next, the row of the epoch that h starts.
func recordConfirmation(previous, next *grouppb.Epoch, h *Handshake) {
	next.LastExternalEpoch, next.LastConfirmedEpoch = previous.LastExternalEpoch, previous.LastConfirmedEpoch
	if h.IsExternal() {
		next.LastExternalEpoch = h.Epoch + 1
	} else if h.request.ConfirmsEpoch {
		next.LastConfirmedEpoch = h.Epoch
	}
}

// getUnconfirmedEpoch returns GetJoinResponse.unconfirmed_epoch for join, which started the epoch of row.
func getUnconfirmedEpoch(join *grouppb.Join, row *grouppb.Epoch) uint64 {
	if join.Kind == korvelv1.GetJoinResponse_EXTERNAL_COMMIT { // A row of 0.2.0 lacks LastExternalEpoch.
		return join.Epoch
	} else if row.GetLastExternalEpoch() > row.GetLastConfirmedEpoch() {
		return row.LastExternalEpoch
	}
	return 0
}

func (v *View) isEpochConfirmed(id ID, epoch uint64) bool {
	return epoch == 0 || v.getEpochRow(id, v.GetGroup(id).GetEpoch()).GetLastConfirmedEpoch() >= epoch
}

// IsJoinConfirmed reports whether every external commit up to the latest join of user has been confirmed.
func (v *View) IsJoinConfirmed(id ID, user string) bool {
	joins := v.GetMember(id, user).GetJoins()
	if len(joins) == 0 {
		return false
	}
	latest := joins[len(joins)-1]
	return v.isEpochConfirmed(id, getUnconfirmedEpoch(latest, v.getEpochRow(id, latest.Epoch)))
}

// visitMembers calls visit for each user who has a leaf, in ascending order.
func (v *View) visitMembers(id ID, visit func(user string, member *grouppb.Member)) {
	prefix := memberTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		if member := decodeRow[grouppb.Member](v, value); member.GetState() == korvelv1.Membership_MEMBER {
			visit(string(key[len(prefix):]), member)
		}
	})
}
