package deviceengine

import (
	"fmt"
	"slices"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// MemberChangeKind says how a commit changed a user's membership. Its values are stored.
type MemberChangeKind uint8

// Package device describes the values.
const (
	MemberAdded MemberChangeKind = iota + 1
	MemberJoinedExternally
	MemberRemoved
	MemberRemovedByService
	MemberReplaced
	MemberResynced
	MemberEvicted
)

var memberChangeKindNames = map[MemberChangeKind]string{
	MemberAdded: "added", MemberJoinedExternally: "joined_externally", MemberRemoved: "removed",
	MemberRemovedByService: "removed_by_service", MemberReplaced: "replaced", MemberResynced: "resynced",
	MemberEvicted: "evicted",
}

// String returns the kind's name in snake case.
func (k MemberChangeKind) String() string { return memberChangeKindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k MemberChangeKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// MemberChange is the effect of one commit on one user.
type MemberChange struct {
	User string           `json:"user"`
	Kind MemberChangeKind `json:"kind"`
}

// String returns the kind and the quoted user.
func (c MemberChange) String() string { return fmt.Sprintf("%s %q", c.Kind, c.User) }

// listMemberChanges derives the changes from the verified commit, so the service can neither hide nor
// invent one.
func listMemberChanges(summary *mls.CommitSummary) (changes []MemberChange) {
	if summary.External {
		change := MemberChange{readCredential(summary.CommitterLeaf.Credential).User, MemberResynced}
		if len(summary.Added) > 0 {
			change.Kind = MemberJoinedExternally
		}
		return []MemberChange{change}
	}
	isProposedByService, removalIndexes := map[mls.LeafIndex]bool{}, map[string]int{}
	for _, entry := range summary.Proposals {
		if entry.Proposal.Type == mls.ProposalRemove && entry.Sender.Type == mls.SenderExternal {
			isProposedByService[entry.Proposal.Removed] = true
		}
	}
	for index, removal := range summary.Removed {
		change := MemberChange{readCredential(removal.Old.Credential).User, MemberRemoved}
		if isProposedByService[removal.Index] {
			change.Kind = MemberRemovedByService
		}
		changes, removalIndexes[change.User] = append(changes, change), index
	}
	for _, addition := range summary.Added {
		user := readCredential(addition.New.Credential).User
		if index, isRemoved := removalIndexes[user]; isRemoved {
			changes[index].Kind = MemberReplaced
		} else {
			changes = append(changes, MemberChange{user, MemberAdded})
		}
	}
	return changes
}

// reportMemberChanges adds an event if the commit in record, which summary describes, adds, removes
// or replaces a leaf.
func (t *transaction) reportMemberChanges(record *korvelv1.Record, summary *mls.CommitSummary) {
	if !summary.External && len(summary.Added)+len(summary.Removed) == 0 {
		return
	}
	event := t.addEvent(EventMembersChanged, record, nil)
	// record.User is only the service's statement.
	event.Sender = readCredential(summary.CommitterLeaf.Credential).User
	if cached := t.group.device.config.Shared.findParsedCommit(record.Body); cached != nil {
		cached.changesOnce.Do(func() { cached.changes = slices.Clip(listMemberChanges(summary)) })
		event.Changes = cached.changes
	} else {
		event.Changes = listMemberChanges(summary)
	}
	if len(summary.Removed) > 0 {
		t.recordRemovals(event.Changes)
	}
	for index := 0; index < len(summary.Removed) && !summary.External; index++ { // The removals come first.
		if change := event.Changes[index]; change.Kind == MemberRemoved {
			t.rememberRemoval(change.User, record.Sequence)
		}
	}
}

// followPublicCommit reports the changes of a commit of the epoch public, whose secrets the device
// cannot derive. It returns the next epoch, or nil if the commit fails a public check too.
func (t *transaction) followPublicCommit(public *mls.PublicGroup, record *korvelv1.Record, proposals [][]byte) *mls.PublicGroup {
	messages, err := parseMessages(slices.Concat([][]byte{record.Body}, proposals, record.Proposals))
	if err != nil {
		return nil
	}
	next, summary, err := public.ProcessCommit(messages[0], messages[1:])
	if err == nil {
		t.reportMemberChanges(record, summary)
	}
	return next
}
