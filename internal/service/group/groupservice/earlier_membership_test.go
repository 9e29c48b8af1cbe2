package groupservice

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestUndoCoversAMembershipBeforeAColleaguesAddition(t *testing.T) {
	for _, additionCount := range []int{1, 12} { // The first span then leaves the member's row.
		runWithGroup(t, 2, func(f *fixture) {
			colleague := f.members[1]
			added, query := f.addAccomplice()
			var colleagueAddition uint64
			for index := range additionCount {
				f.commitProposals(colleague, added.BuildRemove())
				f.addMembers(colleague, added)
				if index == 0 {
					colleagueAddition = colleague.Cursor
				}
			}
			f.requireChanges(query, " ADDED accomplice UNDOABLE")
			f.requireUndo(query, 0)
			f.requireChanges(query, " ADDED accomplice SUPERSEDED")
			f.requireMembership(added, korvelv1.Membership_MEMBER, 0)
			if records := f.fetchRecords(added, 0).Records; len(records) == 0 || records[0].Sequence != colleagueAddition {
				f.Fatalf("fetched %d records, expected those from sequence %d on", len(records), colleagueAddition)
			}
			f.requireError(added, &korvelv1.GetTreeRequest{Epoch: 2}, korvelv1.Error_NOT_MEMBER)
		})
	}
}
