package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) listLedgerSteps() (steps []*servicepb.RestoreStep) {
	prefix := []byte{shard.ReservedPrefix, 'e'}
	_ = f.cluster.Replica(groupShard).View(func(reader shard.Reader) error {
		reader.Scan(prefix, shard.ComputePrefixEnd(prefix), func(_, value []byte) bool {
			entry, command := &ledgerpb.Entry{}, &grouppb.Command{}
			if entry.UnmarshalVT(value) != nil || command.UnmarshalVT(entry.Command[1:]) != nil {
				f.Errorf("invalid ledger entry %x", value)
			}
			steps = append(steps, command.GetRestore())
			return true
		})
		return nil
	})
	return steps
}

type theftStep func(f *fixture, added *grouptest.Member, query *servicepb.ChangeQuery)

// verifyAfterEachRestore calls verify for a backup after each prefix of steps, with the rest of the ledger replayed.
func verifyAfterEachRestore(t *testing.T, steps []theftStep, verify theftStep) {
	var ledgerSteps []*servicepb.RestoreStep
	for keptCount := len(steps); keptCount >= 0; keptCount-- {
		runWithGroup(t, 3, func(f *fixture) {
			f.Logf("the backup has %d steps", keptCount)
			added, query := f.authority.NewMember("added"), f.startTheft()
			for _, step := range steps[:keptCount] {
				step(f, added, query)
			}
			if keptCount == len(steps) {
				ledgerSteps = f.listLedgerSteps()
			}
			for _, step := range ledgerSteps[len(f.listLedgerSteps()):] {
				grouptest.Must(servicepb.Restore.Call(f.Context(), f.cluster.Router(1), groupShard, step))
			}
			f.restoreGroup()
			verify(f, added, query)
		})
	}
}

func addByThief(f *fixture, added *grouptest.Member, _ *servicepb.ChangeQuery) {
	f.addMembers(f.members[0], added)
}

func removeByThief(f *fixture, added *grouptest.Member, _ *servicepb.ChangeQuery) {
	f.commitProposals(f.members[0], added.BuildRemove())
}

func undoAllChanges(f *fixture, _ *grouptest.Member, query *servicepb.ChangeQuery) {
	query.Undo = &korvelv1.UndoMembershipChangesRequest{All: true, GroupIds: [][]byte{f.id[:]}}
	grouptest.Must(servicepb.UndoChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query))
}

func requireNoAccess(f *fixture, added *grouptest.Member, _ *servicepb.ChangeQuery) {
	f.requireError(added, &korvelv1.GetJoinRequest{MinSequence: 1}, korvelv1.Error_NOT_MEMBER)
	if records := f.submitRequest(added, &korvelv1.FetchRequest{}).GetFetch().GetRecords(); len(records) > 0 {
		f.Fatalf("fetched %d records, expected none", len(records))
	}
}

func TestUndoCoversAnEndedMembership(t *testing.T) {
	verifyAfterEachRestore(t, []theftStep{addByThief, removeByThief, undoAllChanges}, requireNoAccess)
}

func TestEndedMembershipIsUndoableWhileItIsReadable(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		added, query := f.addAccomplice()
		f.syncMembers(f.members[1])
		f.commitProposals(f.members[1], added.BuildRemove())
		f.requireChanges(query, " ADDED accomplice UNDOABLE")
		f.requireUndo(query, 0, added.User)
		f.requireChanges(query, " ADDED accomplice UNDONE")
		requireNoAccess(f, added, query)
	})
}

func TestRestoreKeepsTheUndoOfARepeatedAddition(t *testing.T) {
	verifyAfterEachRestore(t, []theftStep{addByThief, removeByThief, addByThief, undoAllChanges}, requireNoAccess)
}

func TestUndoAfterARestoreKeepsAnEarlierMembership(t *testing.T) {
	remove := func(f *fixture, _ *grouptest.Member, _ *servicepb.ChangeQuery) { removeByThief(f, f.members[1], nil) }
	add := func(f *fixture, _ *grouptest.Member, _ *servicepb.ChangeQuery) { addByThief(f, f.members[1], nil) }
	steps := []theftStep{remove, add, remove, undoAllChanges}
	verifyAfterEachRestore(t, steps, func(f *fixture, _ *grouptest.Member, query *servicepb.ChangeQuery) {
		undoAllChanges(f, nil, query)
		if records := f.fetchRecords(f.members[1], 0).Records; len(records) == 0 || records[0].Sequence != 2 {
			f.Fatalf("fetched %d records, expected those of the first membership", len(records))
		}
	})
}

func TestRestoreKeepsTheChangesBeforeARemoval(t *testing.T) {
	removeColleague := func(f *fixture, added *grouptest.Member, _ *servicepb.ChangeQuery) {
		f.commitProposals(added, f.members[1].BuildRemove())
	}
	requestLeave := func(f *fixture, _ *grouptest.Member, _ *servicepb.ChangeQuery) {
		f.requireSuccess(f.members[0], &korvelv1.LeaveRequest{})
	}
	commitLeave := func(f *fixture, _ *grouptest.Member, _ *servicepb.ChangeQuery) {
		f.commitServiceProposals(f.members[2])
	}
	steps := []theftStep{addByThief, removeColleague, requestLeave, commitLeave}
	verifyAfterEachRestore(t, steps, func(f *fixture, added *grouptest.Member, query *servicepb.ChangeQuery) {
		addition := " ADDED added UNDOABLE"
		if f.submitRequest(added, &korvelv1.GetJoinRequest{}).GetJoin() == nil {
			addition = " ADDED added SUPERSEDED"
		}
		f.requireChanges(query, addition, "added REMOVED user1 NEEDS_ADD", " LEFT user0 NEEDS_ADD")
		total := grouptest.Must(servicepb.CountChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query))
		if total.Count != 2 {
			f.Fatalf("the device has %d changes, expected 2", total.Count)
		}
	})
}

func TestLostAdditionSupersedesNoRemoval(t *testing.T) {
	remove := func(f *fixture, _ *grouptest.Member, _ *servicepb.ChangeQuery) { removeByThief(f, f.members[1], nil) }
	addByColleague := func(f *fixture, added *grouptest.Member, _ *servicepb.ChangeQuery) {
		f.syncMembers(f.members[2])
		f.addMembers(f.members[2], f.members[1], added)
		f.commitProposals(f.members[2], added.BuildRemove())
	}
	verifyAfterEachRestore(t, []theftStep{remove, addByColleague}, func(f *fixture, added *grouptest.Member, query *servicepb.ChangeQuery) {
		if added.Group == nil { // The backup precedes addByColleague.
			f.requireChanges(query, " REMOVED user1 NEEDS_ADD")
		}
	})
}

func TestUndoneUserGetsNoWelcomeForAReplacedLeaf(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		added, query := f.addAccomplice()
		f.requireUndo(query, 1)
		f.syncMembers(f.members[0])
		f.commitProposals(f.members[0], added.BuildRemove(), added.BuildAdd())
		requireNoAccess(f, added, query)
	})
}

func TestUndoReinstatesNoUserWhoseAdditionIsLost(t *testing.T) {
	emptyGroup := func(f *fixture, added *grouptest.Member, _ *servicepb.ChangeQuery) {
		f.addMembers(f.members[1], added)
		f.commitProposals(f.members[0], f.members[1].BuildRemove(), f.members[2].BuildRemove(), added.BuildRemove())
		f.requireSuccess(f.members[0], &korvelv1.LeaveRequest{})
	}
	verifyAfterEachRestore(t, []theftStep{emptyGroup}, func(f *fixture, added *grouptest.Member, query *servicepb.ChangeQuery) {
		undoAllChanges(f, nil, query)
		f.requireChangeState(query, f.members[1], korvelv1.MembershipChange_UNDONE)
		if added.Group == nil { // The backup precedes emptyGroup.
			f.requireChangeState(query, added, korvelv1.MembershipChange_GROUP_EMPTY)
		}
	})
}

func TestLoggedReinstatementOfAnUnknownUserApplies(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		unknown := f.authority.NewMember("unknown")
		body := &grouppb.Command_Reinstate{Reinstate: &grouppb.Reinstate{Users: []string{unknown.User}}}
		command := grouptest.Must(group.EncodeCommand(&grouppb.Command{GroupId: f.id[:], Body: body}))
		grouptest.Must(f.cluster.Replica(groupShard).Propose(f.Context(), command))
		requireNoAccess(f, unknown, nil)
	})
}

func TestAddedUserCannotUndoTheOwnLeaveAfterAnUndo(t *testing.T) {
	for _, selected := range []string{"accomplice", "user0"} {
		runWithGroup(t, 1, func(f *fixture) {
			added, query := f.addAccomplice()
			f.commitProposals(added, f.members[0].BuildRemove())
			f.requireSuccess(added, &korvelv1.LeaveRequest{})
			f.requireUndo(query, 0, selected)
			query.User, query.DeviceKey = added.User, []byte(added.User)
			undoAllChanges(f, nil, query)
			f.requireMembership(added, korvelv1.Membership_REMOVED, 0)
		})
	}
}

func TestUndoReinstatesNoUserWhoHadAskedToLeave(t *testing.T) {
	emptyGroup := func(f *fixture, _ *grouptest.Member, _ *servicepb.ChangeQuery) {
		f.requireSuccess(f.members[1], &korvelv1.LeaveRequest{})
		f.commitProposals(f.members[0], f.members[1].BuildRemove(), f.members[2].BuildRemove())
		f.requireSuccess(f.members[0], &korvelv1.LeaveRequest{})
	}
	verifyAfterEachRestore(t, []theftStep{emptyGroup}, func(f *fixture, _ *grouptest.Member, query *servicepb.ChangeQuery) {
		undoAllChanges(f, nil, query)
		f.requireChangeState(query, f.members[1], korvelv1.MembershipChange_SUPERSEDED)
		f.requireChangeState(query, f.members[2], korvelv1.MembershipChange_UNDONE)
	})
}
