package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestUndoneUserReadsNothingOfThatMembership(t *testing.T) {
	for _, resyncCount := range []int{0, 10} { // The first join then leaves the member's row.
		runWithGroup(t, 1, func(f *fixture) {
			owner, added, query := f.members[0], f.authority.NewMember("added"), f.startTheft()
			f.addMembers(owner, added)
			f.requireSendResult(owner, 0)
			for range resyncCount {
				f.resyncMember(added)
			}
			f.requireUndo(query, 1, added.User)
			if fetched := f.fetchRecords(added, 0); len(fetched.Records) > 0 || !fetched.IsRemoved {
				f.Fatalf("fetched %d records with is_removed %t, expected none and true", len(fetched.Records), fetched.IsRemoved)
			}
			for minSequence := range uint64(2) {
				f.requireError(added, &korvelv1.GetJoinRequest{MinSequence: minSequence}, korvelv1.Error_NOT_MEMBER)
			}
			f.requireError(added, &korvelv1.GetTreeRequest{Epoch: 1}, korvelv1.Error_NOT_MEMBER)

			f.commitServiceProposals(owner)
			f.addMembers(owner, added)
			join := f.requireSuccess(added, &korvelv1.GetJoinRequest{MinSequence: 1}).GetJoin()
			if records := f.fetchRecords(added, 0).Records; len(records) != 1 || join.Sequence != owner.Cursor {
				f.Fatalf("got %d records and join %d, expected only the new join %d", len(records), join.Sequence, owner.Cursor)
			}
		})
	}
}

func TestUndoCoversEachAdditionByTheDeviceAndNoEarlierOne(t *testing.T) {
	for _, additionCount := range []int{2, 12} {
		runWithGroup(t, 2, func(f *fixture) {
			owner, added, query := f.members[0], f.members[1], f.startTheft()
			const firstRemoval = 3
			for range additionCount {
				f.commitProposals(owner, added.BuildRemove())
				f.addMembers(owner, added)
			}
			f.requireUndo(query, 1, added.User)
			for cursor := range owner.Cursor {
				if records := f.fetchRecords(added, cursor).Records; len(records) > 0 != (cursor < firstRemoval) {
					f.Fatalf("fetched %d records after sequence %d, expected only those up to %d", len(records), cursor, firstRemoval)
				}
			}
			f.requireError(added, &korvelv1.GetJoinRequest{MinSequence: firstRemoval}, korvelv1.Error_NOT_MEMBER)
		})
	}
}

func TestUndoneUserReadsNothingAfterARestore(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		added := f.members[1]
		membership := &korvelv1.Membership{GroupId: f.id[:], State: korvelv1.Membership_REMOVED, Sequence: 100}
		ledgerEntry := &servicepb.RestoreStep{
			Kind:    servicepb.RestoreStep_APPLY_REMOVALS,
			Reports: []*servicepb.MembershipReport{{User: added.User, Membership: membership}},
			Changes: []*servicepb.ChangeLogEntry{{RemovedUsers: []string{added.User}, FirstUndoneSequences: []uint64{2}}},
		}
		grouptest.Must(servicepb.Restore.Call(f.Context(), f.cluster.Router(1), groupShard, ledgerEntry))
		f.restoreGroup()
		f.requireError(added, &korvelv1.GetJoinRequest{}, korvelv1.Error_NOT_MEMBER)
	})
}

func TestUndoRequiresTheRepairOfTheAddedUsersCommits(t *testing.T) {
	for _, isRemovedFirst := range []bool{false, true} {
		runWithGroup(t, 2, func(f *fixture) {
			owner, added, query := f.members[0], f.authority.NewMember("added"), f.startTheft()
			f.addMembers(owner, added)
			f.commitProposals(added)
			if isRemovedFirst {
				f.commitProposals(owner, added.BuildRemove())
			}
			query.Undo = &korvelv1.UndoMembershipChangesRequest{All: true, GroupIds: [][]byte{f.id[:]}}
			grouptest.Must(servicepb.UndoChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query))
			f.commitServiceProposals(owner)
			message := owner.BuildMessage("text")
			message.CanRepair = true
			f.requireError(owner, message, korvelv1.Error_REPAIR_REQUIRED)
		})
	}
}

func TestLastMemberReadsTheEpochOfItsLeave(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		last := f.members[0]
		f.commitProposals(last)
		f.requireSuccess(last, &korvelv1.LeaveRequest{})
		f.requireSuccess(last, &korvelv1.GetTreeRequest{Epoch: last.Group.Epoch()})
	})
}
