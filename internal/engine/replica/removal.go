package replica

import (
	"slices"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// applyOwnRemoval applies a commit that removes the own leaf. If it also adds the user, the membership
// continues at its Welcome, for which the epoch stays.
func (t *Transaction) applyOwnRemoval(record *korvelv1.Record) {
	commit, _ := t.replica.pool.commits.parseCommit(record.Body) // processCommit has parsed it.
	if commit.Public != nil && slices.ContainsFunc(commit.Public.Commit.Proposals, func(entry mls.ProposalOrRef) bool {
		return entry.Proposal != nil && entry.Proposal.Type == mls.ProposalAdd &&
			trust.ReadCredential(entry.Proposal.KeyPackage.Leaf.Credential).User == t.replica.pool.session.User()
	}) {
		t.replica.HandleEvent(groupstate.JoinReported{Sequence: record.Sequence})
		t.loseSecrets(0)
		return
	}
	author := t.findChangeAuthor(record, t.replica.pool.session.User())
	t.addEvent(inbox.EventRemoved, record, nil).Sender = author
	t.endMembership()
}

// ApplyIndexedRemoval applies the removal that the account's index or a fetch has reported, if there is one.
func (t *Transaction) ApplyIndexedRemoval() error {
	if view := t.replica.GetView(); view.NeedsRemoval() {
		sequence := view.GetLatestRemoval()
		if t.IsRemoved() {
			t.ReportGap(sequence)
			return nil
		}
		if view.Membership.GetJoinSequence() == 0 {
			t.ReportGap(sequence - 1)
		} else { // Without a commit, the record at sequence can be a message.
			t.ReportGap(sequence)
		}
		t.reportLostJoin(view.Membership)
		t.endMembership()
		t.Sequence = max(t.Sequence, sequence)
		t.addEvent(inbox.EventRemoved, &korvelv1.Record{Sequence: t.Sequence}, nil)
	}
	return nil
}

// ApplyFetchedRemoval is ApplyIndexedRemoval for a former member. fetched is the response for the cursor, or nil.
func (t *Transaction) ApplyFetchedRemoval(fetched *korvelv1.FetchResponse, latestRemoval uint64) error {
	endSequence := max(fetched.GetHeadSequence(), fetched.GetEvictionEndSequence())

	if !t.IsRemoved() || !fetched.GetIsRemoved() || endSequence > t.Sequence {
		return t.ApplyIndexedRemoval()
	}
	// With endSequence below the cursor, a restore may have lost records that the device has applied.
	t.isOutsideMembership = endSequence == t.Sequence
	t.Sequence = max(t.Sequence, latestRemoval)
	return nil
}

// HasUnreportedRemoval reports that the log has the user's removal, or its proposal, and the account's index does not.
func (r *Replica) HasUnreportedRemoval() (isUnreported bool, err error) {
	err = r.Update(func(t *Transaction) error {
		indexed := r.GetView().Membership
		isUnreported = t.IsRemoved() && indexed.GetState() != korvelv1.Membership_REMOVED && indexed.GetJoinSequence() < t.Sequence ||
			t.IsActive() && slices.ContainsFunc(t.proposals, func(body []byte) bool {
				message, err := ParseProposal(body, mls.SenderExternal, mls.ProposalRemove)
				return err == nil && message.Public.Proposal.Removed == t.mls.OwnIndex()
			})
		return nil
	})
	return isUnreported, err
}
