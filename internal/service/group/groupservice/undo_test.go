package groupservice

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildChangeQuery is the owner's query about the device of the first member.
func (f *fixture) buildChangeQuery(since time.Time) *servicepb.ChangeQuery {
	user := f.members[0].User
	return &servicepb.ChangeQuery{User: user, DeviceKey: []byte(user), SinceUnixMs: since.UnixMilli()}
}

// addAccomplice has the first member add a user. The query selects that and later changes.
func (f *fixture) addAccomplice() (*grouptest.Member, *servicepb.ChangeQuery) {
	time.Sleep(time.Second)
	accomplice, query := f.authority.NewMember("accomplice"), f.buildChangeQuery(time.Now())
	f.addMembers(f.members[0], accomplice)
	return accomplice, query
}

func (f *fixture) listChanges(query *servicepb.ChangeQuery) []*korvelv1.MembershipChange {
	return grouptest.Must(servicepb.ListChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query)).Changes
}

func (f *fixture) requireChanges(query *servicepb.ChangeQuery, expected ...string) {
	f.Helper()
	var listed []string
	for _, change := range f.listChanges(query) {
		listed = append(listed, fmt.Sprintf("%s %s %s %s", change.Actor, change.Kind, change.User, change.State))
	}
	slices.Sort(listed)
	slices.Sort(expected)
	if !slices.Equal(listed, expected) {
		f.Fatalf("the changes are %q, expected %q", listed, expected)
	}
}

// requireUndo undoes the additions of users, or all if there are none. It returns the removed users.
func (f *fixture) requireUndo(query *servicepb.ChangeQuery, expectedCount uint32, users ...string) []string {
	f.Helper()
	query.Undo = &korvelv1.UndoMembershipChangesRequest{GroupIds: [][]byte{f.id[:]}, All: len(users) == 0}
	for _, change := range f.listChanges(query) {
		if slices.Contains(users, change.User) {
			query.Undo.ChangeIds = append(query.Undo.ChangeIds, change.Id)
		}
	}
	reply := grouptest.Must(servicepb.UndoChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query))
	if len(reply.RemovedUsers) != int(expectedCount) {
		f.Fatalf("the undo removed %q, expected %d users", reply.RemovedUsers, expectedCount)
	}
	return reply.RemovedUsers
}

func TestUndoLocksOutAtOnceAndSealsUntilTheLeafIsRemoved(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, colleague := f.members[0], f.members[1]
		accomplice, query := f.addAccomplice()
		f.commitProposals(accomplice, owner.BuildRemove())
		f.requireUndo(query, 1)
		f.cluster.ChangeLeader(groupShard)
		f.requireUndo(query, 0)
		f.requireChanges(query, " ADDED accomplice UNDONE", "accomplice REMOVED "+owner.User+" NEEDS_ADD")
		f.requireMembership(accomplice, korvelv1.Membership_REMOVED, 0)
		f.requireError(accomplice, accomplice.BuildCommit(nil, colleague.BuildRemove()), korvelv1.Error_NOT_MEMBER)
		lastSequence := f.fetchRecords(accomplice, 0).HeadSequence

		// Neither a commit that ignores the proposal nor one that replaces the leaf ends the seal.
		for _, proposals := range [][]*mls.Proposal{nil, {accomplice.BuildRemove(), accomplice.BuildAdd()}, nil} {
			f.syncMembers(colleague)
			f.requireError(colleague, colleague.BuildMessage("refused"), korvelv1.Error_GROUP_SEALED)
			f.commitProposals(colleague, proposals...)
			f.requireMembership(accomplice, korvelv1.Membership_REMOVED, 0)
		}
		f.commitServiceProposals(colleague)
		f.requireSuccess(colleague, colleague.BuildMessage("accepted"))
		if head := f.fetchRecords(accomplice, 0).HeadSequence; head != lastSequence {
			f.Fatalf("the accomplice reads up to sequence %d, expected %d", head, lastSequence)
		}
		f.requireNoIntents()
	})
}

func TestUndoFollowsAdditionsThroughRemovedUsers(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		accomplice, query := f.addAccomplice()
		second, third := f.authority.NewMember("second"), f.authority.NewMember("third")
		f.addMembers(accomplice, second)
		f.addMembers(second, third)
		f.commitProposals(third, second.BuildRemove(), f.members[0].BuildRemove())
		f.requireUndo(query, 1, "second", "third")
		removal := "third REMOVED " + f.members[0].User
		common := []string{"accomplice ADDED second UNDONE", "second ADDED third UNDONE", "third REMOVED second SUPERSEDED"}
		f.requireChanges(query, append(common, " ADDED accomplice UNDOABLE", removal+" UNDOABLE")...)
		f.requireUndo(query, 1)
		f.requireChanges(query, append(common, " ADDED accomplice UNDONE", removal+" UNDONE")...)
	})
}

func TestChangeLogSkipsReplacementsAndTheServicesProposals(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		time.Sleep(time.Second)
		query := f.buildChangeQuery(time.Now())
		owner, replaced, leaver, evicted := f.members[0], f.members[1], f.members[2], f.members[3]
		f.commitProposals(owner, replaced.BuildRemove(), replaced.BuildAdd())
		f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		f.evictMember(evicted, true)
		f.commitServiceProposals(owner)
		f.commitProposals(owner, evicted.BuildAdd())
		f.requireChanges(query)
	})
}

func TestUndoCoversEvictedUsers(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, colleague := f.members[0], f.members[1]
		accomplice, query := f.addAccomplice()
		f.evictMember(accomplice, true)
		f.evictMember(colleague, true)
		f.commitServiceProposals(owner)
		f.requireSuccess(owner, &korvelv1.CancelRejoinRequest{User: colleague.User})
		f.requireUndo(query, 1)
		f.requireChanges(query, " ADDED accomplice UNDONE", " REMOVED "+colleague.User+" NEEDS_ADD")
		f.requireError(accomplice, accomplice.BuildExternalCommit(f.getGroupInfo(owner)), korvelv1.Error_NOT_MEMBER)
	})
}

func TestAnotherMembersAddSupersedesAChange(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		accomplice, query := f.addAccomplice()
		colleague := f.members[1]
		f.requireUndo(query, 1)
		f.syncMembers(colleague)
		f.requireSuccess(colleague, colleague.BuildCommit(colleague.Proposals, accomplice.BuildAdd()))
		f.requireUndo(query, 0)
		f.requireChanges(query, " ADDED accomplice SUPERSEDED")
		f.requireMembership(accomplice, korvelv1.Membership_MEMBER, 0)
		f.syncMembers(colleague)
		f.requireSuccess(colleague, colleague.BuildMessage("accepted"))
	})
}

func TestUserWhomAColleagueRemovedNeedsAnAdministrator(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		accomplice, query := f.addAccomplice()
		f.commitProposals(f.members[1], f.members[0].BuildRemove())
		f.addMembers(accomplice, f.authority.NewMember("later"))
		f.requireUndo(query, 0)
		f.requireChanges(query, " ADDED accomplice NEEDS_ADMINISTRATOR")
		query.IsAdministrator = true
		f.requireUndo(query, 2)
	})
}

func TestOnlyAColleaguesRemovalConfinesAnAdministrator(t *testing.T) {
	for name, test := range map[string]struct {
		excludeOwner  func(f *fixture, accomplice *grouptest.Member)
		expectedUsers []string
	}{
		"removal by a colleague": {func(f *fixture, _ *grouptest.Member) {
			f.commitProposals(f.members[1], f.members[0].BuildRemove())
		}, []string{"accomplice"}},
		"removal by the added user": {func(f *fixture, accomplice *grouptest.Member) {
			f.commitProposals(accomplice, f.members[0].BuildRemove())
		}, []string{"accomplice", "foreign"}},
		"undo by the added user": {func(f *fixture, accomplice *grouptest.Member) {
			f.commitProposals(accomplice, f.members[0].BuildRemove())
			f.commitProposals(accomplice, f.members[0].BuildAdd())
			f.requireUndo(&servicepb.ChangeQuery{
				User: accomplice.User, DeviceKey: []byte(accomplice.User), ActorDeviceKey: []byte("sibling"), SinceUnixMs: 1,
			}, 1)
			f.commitServiceProposals(accomplice)
		}, []string{"accomplice", "foreign"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				accomplice, query := f.addAccomplice()
				test.excludeOwner(f, accomplice)
				f.addMembers(accomplice, f.authority.NewMember("foreign"))
				query.IsAdministrator, query.Organizations = true, []string{"home"}
				query.ForeignUsers = map[string]bool{"foreign": true, accomplice.User: false}
				for _, member := range f.members {
					query.ForeignUsers[member.User] = false
				}
				removedUsers := f.requireUndo(query, uint32(len(test.expectedUsers)))
				if slices.Sort(removedUsers); !slices.Equal(removedUsers, test.expectedUsers) {
					f.Fatalf("the undo removed %q, expected %q", removedUsers, test.expectedUsers)
				}
			})
		})
	}
}

func TestOnlyAgeDeletesAChange(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		_, query := f.addAccomplice()
		var adds []*mls.Proposal
		for index := range servicepb.MaxChangesPerPage {
			adds = append(adds, f.authority.NewMember(fmt.Sprint("flood", index)).BuildAdd())
		}
		f.commitProposals(f.members[0], adds...)
		time.Sleep(testRetention / 2)
		count := grouptest.Must(servicepb.CountChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query)).Count
		page := f.listChanges(query)
		query.Cursor = servicepb.BuildChangeCursor(page[len(page)-1])
		if rest := f.listChanges(query); int(count) != len(adds)+1 || len(page) != len(adds) || len(rest) != 1 {
			f.Fatalf("the count is %d and the pages have %d and %d changes, expected %d in all",
				count, len(page), len(rest), len(adds)+1)
		}
		query.Cursor = nil
		f.requireUndo(query, count)
		time.Sleep(2 * testRetention)
		f.requireChanges(query)
	})
}
