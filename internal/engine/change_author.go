package engine

import (
	"slices"

	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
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
	parts[0].isRepeated = string(summary.AuthenticatedData) == repeatedRemovalsLabel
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
func (t *transaction) reportAuthoredChanges(epoch uint64, record *korvelv1.Record, parts []authoredChanges) {
	var users []string
	for _, part := range parts {
		event := t.addEvent(inbox.EventMembersChanged, record, nil)
		event.Sender, event.Changes = part.author, slices.Clip(part.changes)
		for _, change := range part.changes {
			if users = append(users, change.User); change.Kind == inbox.MemberRemoved && !part.isRepeated {
				t.rememberRemoval(change.User, record.Sequence)
			}
		}
		if part.nonce != nil && part.author == t.group.device.User() {
			t.group.completeEdit(part.nonce, record)
		}
	}
	t.memberHistory = t.memberHistory.WithCommit(epoch, users)
}

// findChangeAuthor returns the Sender with which the transaction has reported the change of user in record.
func (t *transaction) findChangeAuthor(record *korvelv1.Record, user string) string {
	for _, event := range t.events {
		if event.Sequence == record.Sequence && slices.ContainsFunc(event.Changes, func(c inbox.MemberChange) bool { return c.User == user }) {
			return event.Sender
		}
	}
	return record.User
}
