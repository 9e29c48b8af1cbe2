package replica

import (
	"slices"

	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// authoredChanges is the part of a commit that one call has asked for.
type authoredChanges struct {
	author  string
	changes []inbox.MemberChange
	// nonce is that of a carried edit, and nil for the committer's own changes.
	nonce []byte
	// isRepeated marks the removals of a rebuild. Their memberships ended at earlier sequences.
	isRepeated bool
}

// groupByAuthor splits the changes of the commit summary. Whatever no valid edit of carried covers is the committer's,
// and comes first.
func groupByAuthor(changes []inbox.MemberChange, summary *mls.CommitSummary, carried []pendingchange.Carried) []authoredChanges {
	// Record.user is only the service's statement.
	parts, partIndexes := []authoredChanges{{author: trust.ReadCredential(summary.CommitterLeaf.Credential).User}}, map[string]int{}
	parts[0].isRepeated = string(summary.AuthenticatedData) == RepeatedRemovalsLabel
	for _, entry := range carried {
		if edit := entry.GetEdit(); edit != nil && entry.Err == nil {
			for _, user := range entry.Users {
				partIndexes[user] = len(parts)
			}
			parts = append(parts, authoredChanges{author: entry.Author, nonce: edit.Nonce})
		}
	}
	for _, change := range changes {
		part := &parts[partIndexes[change.User]]
		part.changes = append(part.changes, change)
	}
	return slices.DeleteFunc(parts, func(part authoredChanges) bool { return len(part.changes) == 0 })
}

// reportAuthoredChanges adds one event for each of parts, those of the commit in record, which ended epoch.
func (t *Transaction) reportAuthoredChanges(epoch uint64, record *korvelv1.Record, parts []authoredChanges) {
	var users []string
	for _, part := range parts {
		event := t.addEvent(inbox.EventMembersChanged, record, nil)
		event.Sender, event.Changes = part.author, slices.Clip(part.changes)
		for _, change := range part.changes {
			if users = append(users, change.User); change.Kind == inbox.MemberRemoved && !part.isRepeated {
				t.rememberRemoval(change.User, record.Sequence)
			}
		}
		if part.nonce != nil && part.author == t.replica.pool.session.User() {
			t.replica.owner.HandleCarriedEdit(part.nonce, record)
		}
	}
	t.memberHistory = t.memberHistory.WithCommit(epoch, users)
}

// findChangeAuthor returns the Sender with which the transaction has reported the change of user in record.
func (t *Transaction) findChangeAuthor(record *korvelv1.Record, user string) string {
	isOfUser := func(change inbox.MemberChange) bool { return change.User == user }
	for _, event := range t.events {
		if event.Sequence == record.Sequence && slices.ContainsFunc(event.Changes, isOfUser) {
			return event.Sender
		}
	}
	return record.User
}

// RepeatedRemovalsLabel is the authenticated data of the commit that removes the leaves of ended memberships.
const RepeatedRemovalsLabel = "korvel repeated removals"

// reportCancellations adds MemberRemoved to the committer's event for each user whom the commit in record cancels. It
// omits users with a leaf in previous or from the commit, so that a false cancellation cannot hide a reader.
func (t *Transaction) reportCancellations(previous *mls.PublicGroup, record *korvelv1.Record, summary *mls.CommitSummary) {
	var changes []inbox.MemberChange
	for _, user := range slices.Compact(slices.Sorted(slices.Values(escrow.ParseCancellation(summary.AuthenticatedData)))) {
		_, leaf, err := previous.Tree().FindLeaf([]byte(user))
		isAdded := slices.ContainsFunc(summary.Added, func(addition mls.LeafChange) bool {
			return trust.ReadCredential(addition.New.Credential).User == user
		})
		if err == nil && leaf == nil && !isAdded {
			changes = append(changes, inbox.MemberChange{User: user, Kind: inbox.MemberRemoved})
			t.rememberRemoval(user, record.Sequence)
		}
	}
	if len(changes) == 0 {
		return
	}
	// A commit with a cancellation carries no other member's edit, so it has at most one event.
	if count := len(t.events); count == 0 || t.events[count-1].Kind != inbox.EventMembersChanged ||
		t.events[count-1].Sequence != record.Sequence {
		t.addEvent(inbox.EventMembersChanged, record, nil).Sender = trust.ReadCredential(summary.CommitterLeaf.Credential).User
	}
	event := &t.events[len(t.events)-1]
	event.Changes = slices.Concat(event.Changes, changes)
}
