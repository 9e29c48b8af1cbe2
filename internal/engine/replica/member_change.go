package replica

import (
	"slices"

	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// listMemberChanges derives the changes from the verified commit, so the service can neither hide nor
// invent one.
func listMemberChanges(summary *mls.CommitSummary) (changes []inbox.MemberChange) {
	if summary.External {
		change := inbox.MemberChange{User: trust.ReadCredential(summary.CommitterLeaf.Credential).User, Kind: inbox.MemberResynced}
		if len(summary.Added) > 0 {
			change.Kind = inbox.MemberJoinedExternally
		}
		return []inbox.MemberChange{change}
	}
	isProposedByService, removalIndexes := map[mls.LeafIndex]bool{}, map[string]int{}
	for _, entry := range summary.Proposals {
		if entry.Proposal.Type == mls.ProposalRemove && entry.Sender.Type == mls.SenderExternal {
			isProposedByService[entry.Proposal.Removed] = true
		}
	}
	for index, removal := range summary.Removed {
		change := inbox.MemberChange{User: trust.ReadCredential(removal.Old.Credential).User, Kind: inbox.MemberRemoved}
		if isProposedByService[removal.Index] {
			change.Kind = inbox.MemberRemovedByService
		}
		changes, removalIndexes[change.User] = append(changes, change), index
	}
	for _, addition := range summary.Added {
		user := trust.ReadCredential(addition.New.Credential).User
		if index, isRemoved := removalIndexes[user]; isRemoved {
			changes[index].Kind = inbox.MemberReplaced
		} else {
			changes = append(changes, inbox.MemberChange{User: user, Kind: inbox.MemberAdded})
		}
	}
	return changes
}

// listReportedChanges is listMemberChanges by author, and without the Replacements that are refreshes. previous is the
// epoch that the commit ended.
func listReportedChanges(previous *mls.PublicGroup, record *korvelv1.Record, summary *mls.CommitSummary) []authoredChanges {
	// After a failure to read the tree, every change is reported as the committer's.
	carried, _ := pendingchange.VerifyCarried(previous, korvelv1.GetIncarnation(record.Sequence), summary)
	changes, isEndorsed := listMemberChanges(summary), map[string]bool{}
	for _, entry := range carried {
		if entry.Err == nil && entry.GetReplacement() != nil {
			isEndorsed[entry.Author] = !entry.IsUnendorsed
		}
	}
	changes = slices.DeleteFunc(changes, func(change inbox.MemberChange) bool { return isEndorsed[change.User] })
	for index, change := range changes {
		if _, isReplaced := isEndorsed[change.User]; isReplaced {
			changes[index].Kind = inbox.MemberResynced
		}
	}
	return groupByAuthor(changes, summary, carried)
}

// reportMemberChanges adds events if the commit in record, which summary describes, adds, removes
// or replaces leaves, or removes evicted users. previous is the epoch that it ended.
func (t *Transaction) reportMemberChanges(previous *mls.PublicGroup, record *korvelv1.Record, summary *mls.CommitSummary) {
	var changes []authoredChanges
	if summary.External || len(summary.Added)+len(summary.Removed) > 0 {
		if cached := t.replica.pool.commits.findParsedCommit(record.Body); cached != nil {
			cached.changesOnce.Do(func() { cached.changes = listReportedChanges(previous, record, summary) })
			changes = cached.changes
		} else {
			changes = listReportedChanges(previous, record, summary)
		}
	}
	// A Replacement neither starts nor ends an eviction.
	if len(changes) > 0 || len(summary.Removed) == 0 {
		t.recordEvictions(summary)
	}
	t.reportAuthoredChanges(previous.Epoch(), record, changes)
	t.reportCancellations(previous, record, summary)
}

// FollowPublicCommit reports the changes of a commit of the epoch public, whose secrets the device
// cannot derive. It returns the next epoch, or nil if the commit fails a public check too.
func (t *Transaction) FollowPublicCommit(public *mls.PublicGroup, record *korvelv1.Record, proposals [][]byte) *mls.PublicGroup {
	next, summary, err := ProcessPublicCommit(public, record, proposals)
	if err == nil {
		t.reportMemberChanges(public, record, summary)
	}
	return next
}
