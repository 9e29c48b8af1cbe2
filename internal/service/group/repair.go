package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service cannot tell whether members can follow a commit. It records who has joined since an epoch, and whether
// an earlier member has committed after the latest external commit. See journal/group-repair.md.
//
// After a malformed commit, the holder of the repair lease resyncs. Its next commit replaces the offender's leaf, and
// has entries for the keys before the malformed commit, before the offender's latest 64 commits, and before the 8
// commits up to the resync. An offender without a usable KeyPackage is evicted, even if its leaf is stale. If the
// entries do not restore a connected member, for example because a second thief has withheld a key, that member repairs
// again. It repeats those entries, and also replaces the senders of the 8 commits up to them.
//
// In a group of over 256 members, a device with the SDK of 0.3.0 waits 2 s for a newer one. The entries of a repair
// confirm its resync, if only the offender has committed in between. These rules limit misuse and races:
//
//   - Falsely reporting a malformed commit: no member acts on another's report. The lease blocks no commit, message or
//     refresh. A repair goes before other waiting commits, for at most two epochs in succession.
//   - Holding the lease and doing nothing: desynchronized members wait for one term, 9 s with 5,000 members. The same
//     user does not get the next.
//   - Forged entries: a connected member repairs again. For an offline one they count as a commit of their sender, at
//     its revocation or undo.
//   - A wrong external_pub: members keep the earlier recovery key, and pass it to a device that they link. One whose
//     Welcome had a wrong key proposes no Update until it has a right one.
//   - Omitting a key, or a second revocation during a repair: entries end the repair after a theft only if they have
//     every key that is due when their commit is applied, and the revoked leaves are gone.
//   - Restoring a user whom a member has just removed: each attempt replaces only leaves that its epoch still has.
//   - Undoing a revocation or lowering a credential epoch: the Adds are ordinary ones, so P2, I3 and I5 apply. A user
//     with no such KeyPackage resyncs, or is evicted before the next message.
//   - Exhausting KeyPackages: a repair claims at most one of each member. It needs a new malformed, external or revoked
//     commit, whose sender could claim as many itself.
//   - Falsely reporting that a leaf cannot be replaced: the user is evicted, rejoins and loses no message. A stale leaf
//     is left to its seal, unless it is the offender's.
//   - A KeyPackage that makes the commit invalid: the device halves the list until it has isolated that user.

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
