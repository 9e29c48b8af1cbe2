package groupservice

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) joinExternally(member *grouptest.Member, proposals ...*mls.Proposal) {
	f.Helper()
	f.requireSuccess(member, member.BuildExternalCommit(f.getGroupInfo(member), proposals...))
	f.syncMembers(member)
}

// startTheft returns the query for the first member's changes from now on.
func (f *fixture) startTheft() *servicepb.ChangeQuery {
	time.Sleep(time.Second)
	return f.buildChangeQuery(time.Now())
}

func (f *fixture) requireChangeState(
	query *servicepb.ChangeQuery, member *grouptest.Member, expected korvelv1.MembershipChange_State,
) {
	f.Helper()
	changes := slices.DeleteFunc(f.listChanges(query), func(change *korvelv1.MembershipChange) bool {
		return change.User != member.User || change.Kind == korvelv1.MembershipChange_ADDED
	})
	if len(changes) != 1 || changes[0].State != expected {
		f.Fatalf("the removals of %s are %v, expected one in state %s", member.User, changes, expected)
	}
}

func TestLeafOfLastMemberSealsTheGroupAfterARejoin(t *testing.T) {
	leaveGroup := func(f *fixture, last *grouptest.Member) { f.requireSuccess(last, &korvelv1.LeaveRequest{}) }
	deactivateUser := func(f *fixture, last *grouptest.Member) { f.evictMember(last, false) }
	for name, test := range map[string]struct {
		endMembership    func(*fixture, *grouptest.Member)
		precedesEviction bool
	}{
		"leave":                            {leaveGroup, false},
		"deactivation":                     {deactivateUser, false},
		"leave before the eviction":        {leaveGroup, true},
		"deactivation before the eviction": {deactivateUser, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				evicted, last := f.members[0], f.members[1]
				evicted.IssueCredential(1)
				f.evictMember(evicted, true)
				if test.precedesEviction {
					test.endMembership(f, last)
				}
				f.syncMembers(last)
				f.requireSuccess(last, last.BuildCommit(last.Proposals[:1]))
				test.endMembership(f, last)
				f.accounts.devices = []*korvelv1.Device{{Key: []byte(last.User), State: korvelv1.Device_REVOKED}}

				f.joinExternally(evicted)
				for range 2 {
					f.requireError(evicted, evicted.BuildMessage("refused"), korvelv1.Error_GROUP_SEALED)
					f.commitProposals(evicted)
				}
				f.commitServiceProposals(evicted)
				f.requireSuccess(evicted, evicted.BuildMessage("accepted"))
				f.requireMembership(last, korvelv1.Membership_REMOVED, 0)
			})
		})
	}
}

func TestUndoRestoresAnEmptiedGroup(t *testing.T) {
	for name, restoreOwner := range map[string]func(f *fixture, owner, colleague *grouptest.Member){
		"the owner replaces the old leaf": func(f *fixture, owner, _ *grouptest.Member) {
			f.joinExternally(owner, owner.BuildRemove())
		},
		"the old leaf is removed first": func(f *fixture, owner, colleague *grouptest.Member) {
			f.commitServiceProposals(colleague)
			f.requireSuccess(colleague, colleague.BuildMessage("needs no deposit"))
			f.joinExternally(owner)
		},
		"a repair replaces the old leaf": func(f *fixture, owner, colleague *grouptest.Member) {
			f.commitProposals(colleague, owner.BuildRemove(), owner.BuildAdd())
			owner.AcceptWelcome(f.requireSuccess(owner, &korvelv1.GetJoinRequest{}).GetJoin())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				owner, colleague := f.members[0], f.members[1]
				accomplice, query := f.addAccomplice()
				f.commitProposals(owner, colleague.BuildRemove(), accomplice.BuildRemove())
				f.requireSuccess(owner, &korvelv1.LeaveRequest{})
				f.syncMembers(owner)
				removalSequence := owner.Cursor
				owner.IssueCredential(1)
				grouptest.Must(servicepb.Seal.Call(f.Context(), f.cluster.Router(1), groupShard, &servicepb.SealRequest{
					User: owner.User, RevocationCount: 1, DeviceKeys: [][]byte{make([]byte, 32)},
				}))

				f.requireUndo(f.buildChangeQuery(time.Time{}), 0)
				f.requireChangeState(f.buildChangeQuery(time.Time{}), colleague, korvelv1.MembershipChange_GROUP_EMPTY)
				f.requireChangeState(query, colleague, korvelv1.MembershipChange_UNDOABLE)
				f.requireUndo(query, 0, colleague.User)
				f.joinExternally(colleague)
				f.requireUndo(query, 0)
				f.requireChangeState(query, owner, korvelv1.MembershipChange_UNDONE)
				f.requireMembership(owner, korvelv1.Membership_EVICTED, 0)
				f.requireMembership(accomplice, korvelv1.Membership_REMOVED, 0)
				f.requireError(colleague, colleague.BuildMessage("refused"), korvelv1.Error_GROUP_SEALED)

				restoreOwner(f, owner, colleague)
				f.requireMembership(owner, korvelv1.Membership_MEMBER, 1)
				f.requireSuccess(owner, owner.BuildMessage("accepted"))
				if fetched := f.fetchRecords(owner, removalSequence); len(fetched.Records) != 2 || !fetched.FollowsRemoval {
					f.Fatalf("the owner fetches %.300v after its removal, expected only its join and message", fetched.String())
				}
				f.requireNoIntents()
			})
		})
	}
}

func TestReinstatedUserCannotUseTheOldLeaf(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		owner, query := f.members[0], f.startTheft()
		f.requireSuccess(owner, &korvelv1.LeaveRequest{})
		f.requireUndo(query, 0)
		f.requireMembership(owner, korvelv1.Membership_EVICTED, 0)
		owner.IssueCredential(1)
		f.requireError(owner, owner.BuildCommit(nil), korvelv1.Error_NOT_MEMBER)
		f.requireError(owner, owner.BuildUpdate(), korvelv1.Error_NOT_MEMBER)
		f.requireError(owner, owner.BuildMessage("refused"), korvelv1.Error_NOT_MEMBER)
	})
}

func TestUndoReinstatesNobodyBesideOtherMembers(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, colleague := f.members[0], f.members[1]
		accomplice, query := f.addAccomplice()
		f.commitProposals(accomplice, owner.BuildRemove())
		f.requireChangeState(query, owner, korvelv1.MembershipChange_NEEDS_ADD)
		f.commitProposals(accomplice, colleague.BuildRemove())
		f.requireUndo(query, 0, owner.User, colleague.User)
		f.requireMembership(owner, korvelv1.Membership_REMOVED, 0)

		f.requireUndo(query, 1)
		f.joinExternally(owner)
		f.joinExternally(colleague)
		f.requireError(colleague, colleague.BuildMessage("refused"), korvelv1.Error_GROUP_SEALED)

		// A repeated undo does not reverse a colleague's removal.
		f.commitProposals(colleague, owner.BuildRemove())
		f.requireUndo(query, 0)
		f.requireMembership(owner, korvelv1.Membership_REMOVED, 0)
	})
}

func TestRemovalOfAColleagueWhomTheDeviceAddedNeedsAnAdd(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, removed, leaver, query := f.members[0], f.members[1], f.members[2], f.buildChangeQuery(time.Time{})
		f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		f.commitServiceProposals(owner)
		f.commitProposals(owner, removed.BuildRemove())
		f.requireChangeState(query, removed, korvelv1.MembershipChange_NEEDS_ADD)
		f.requireChangeState(query, leaver, korvelv1.MembershipChange_SUPERSEDED)
		f.addMembers(owner, removed)
		f.requireChangeState(query, removed, korvelv1.MembershipChange_SUPERSEDED)
	})
}

func TestReinstatementDoesNotEndTheTraceOfAnAddedUser(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		owner, added, indirect := f.members[0], f.authority.NewMember("added"), f.authority.NewMember("indirect")
		query := f.startTheft()
		f.addMembers(owner, added)
		f.commitProposals(added, owner.BuildRemove())
		f.requireSuccess(added, &korvelv1.LeaveRequest{})
		ownQuery := query.CloneVT()
		ownQuery.User, ownQuery.DeviceKey = added.User, []byte(added.User)
		ownQuery.Undo = &korvelv1.UndoMembershipChangesRequest{All: true, GroupIds: [][]byte{f.id[:]}}
		grouptest.Must(servicepb.UndoChanges.Call(f.Context(), f.cluster.Router(1), groupShard, ownQuery))
		f.joinExternally(added, added.BuildRemove())
		f.joinExternally(owner)
		f.addMembers(added, indirect)
		f.requireUndo(query, 2, added.User, indirect.User)
		f.requireMembership(indirect, korvelv1.Membership_REMOVED, 0)
	})
}
