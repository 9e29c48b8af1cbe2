package groupservice

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) evictMember(member *grouptest.Member, mayRejoin bool) {
	f.Helper()
	request := &servicepb.EvictRequest{User: member.User, GroupIds: [][]byte{f.id[:]}, RevocationCount: 1, MayRejoin: mayRejoin}
	if _, err := servicepb.Evict.Call(f.Context(), f.cluster.Router(1), groupShard, request); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireProposalCount(member *grouptest.Member, expected int) {
	f.Helper()
	f.syncMembers(member)
	if len(member.Proposals) != expected {
		f.Fatalf("the epoch has %d proposals, expected %d", len(member.Proposals), expected)
	}
}

func TestLeaveIsRepeatedUntilCommitted(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		leaver, other := f.members[0], f.members[1]
		f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		f.requireProposalCount(other, 1)
		f.cluster.ChangeLeader(groupShard)
		leaver.IssueCredential(1)
		f.commitProposals(leaver)
		f.requireProposalCount(other, 1)
		f.commitServiceProposals(other)
		f.requireProposalCount(other, 0)
		f.requireMembership(leaver, korvelv1.Membership_REMOVED, 1)
		f.requireSuccess(other, &korvelv1.LeaveRequest{})
		f.requireMembership(other, korvelv1.Membership_REMOVED, 0)
		f.requireError(other, other.BuildCommit(nil), korvelv1.Error_NOT_MEMBER)
	})
}

func TestRevocationCancelsLeave(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		refreshed, committed, other := f.members[0], f.members[1], f.members[2]
		for _, leaver := range f.members[:2] {
			f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
			f.accounts.devices = append(f.accounts.devices, &korvelv1.Device{Key: []byte(leaver.User), State: korvelv1.Device_REVOKED})
		}
		refreshed.IssueCredential(1)
		f.commitProposals(refreshed)
		f.commitServiceProposals(other)
		f.requireMembership(refreshed, korvelv1.Membership_MEMBER, 1)
		f.requireMembership(committed, korvelv1.Membership_EVICTED, 0)
	})
}

func TestRefreshCancelsEviction(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		stale := f.members[0]
		f.evictMember(stale, true)
		f.evictMember(stale, true)
		f.requireProposalCount(stale, 1)
		stale.IssueCredential(1)
		f.commitProposals(stale)
		f.evictMember(stale, true)
		f.requireProposalCount(stale, 0)
	})
}

func TestRightToRejoin(t *testing.T) {
	for name, endRight := range map[string]func(f *fixture, stale, other *grouptest.Member){
		"kept":             nil,
		"removed by value": func(f *fixture, stale, other *grouptest.Member) { f.commitProposals(other, stale.BuildRemove()) },
		"removed since": func(f *fixture, stale, other *grouptest.Member) {
			f.requireError(other, &korvelv1.CancelRejoinRequest{User: stale.User}, korvelv1.Error_WRONG_EPOCH)
			f.commitServiceProposals(other)
			f.requireSuccess(other, &korvelv1.CancelRejoinRequest{User: stale.User})
		},
		"left since": func(f *fixture, stale, other *grouptest.Member) {
			f.commitServiceProposals(other)
			f.requireSuccess(stale, &korvelv1.LeaveRequest{})
		},
		"deactivated before": func(f *fixture, stale, other *grouptest.Member) {
			f.evictMember(stale, false)
			f.commitServiceProposals(other)
		},
		"deactivated since": func(f *fixture, stale, other *grouptest.Member) {
			f.commitServiceProposals(other)
			f.evictMember(stale, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				stale, other := f.members[0], f.members[1]
				stale.IssueCredential(1)
				f.evictMember(stale, true)
				if endRight != nil {
					endRight(f, stale, other)
					f.requireMembership(stale, korvelv1.Membership_REMOVED, 0)
					f.requireError(stale, stale.BuildExternalCommit(f.getGroupInfo(other)), korvelv1.Error_NOT_MEMBER)
					return
				}
				f.commitServiceProposals(other)
				f.requireMembership(stale, korvelv1.Membership_EVICTED, 0)
				f.requireSuccess(stale, stale.BuildExternalCommit(f.getGroupInfo(stale)))
				f.requireMembership(stale, korvelv1.Membership_MEMBER, 1)
			})
		})
	}
}

func TestRemoveAndAddInOneCommitKeepsTheMembership(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		healthy, lockedOut := f.members[0], f.members[1]
		f.evictMember(lockedOut, true)
		lockedOut.IssueCredential(1)
		f.commitProposals(healthy, lockedOut.BuildRemove(), lockedOut.BuildAdd())
		lockedOut.AcceptWelcome(f.requireSuccess(lockedOut, &korvelv1.GetJoinRequest{}).GetJoin())
		f.requireMembership(lockedOut, korvelv1.Membership_MEMBER, 1)
		f.requireProposalCount(lockedOut, 0)
		if removed := f.events[len(f.events)-1].RemovedUsers; len(removed) > 0 {
			f.Fatalf("the event ends the subscriptions of %v", removed)
		}
	})
}

func TestLeafOfLastLeaverIsRemovedAfterARejoin(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		evicted, leaver := f.members[0], f.members[1]
		evicted.IssueCredential(1)
		f.evictMember(evicted, true)
		f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		f.requireProposalCount(leaver, 2)
		f.requireSuccess(leaver, leaver.BuildCommit(leaver.Proposals[:1]))
		f.requireMembership(leaver, korvelv1.Membership_REMOVED, 0)
		sequence := f.requireSuccess(evicted, evicted.BuildExternalCommit(f.getGroupInfo(evicted))).GetCommit().Sequence
		records := f.requireSuccess(evicted, &korvelv1.FetchRequest{AfterSequence: sequence}).GetFetch().Records
		if len(records) != 1 || records[0].Kind != korvelv1.Record_PROPOSAL {
			f.Fatalf("the rejoin is followed by %v, expected the proposal to remove the leaver's leaf", records)
		}
	})
}

func TestLastDeactivatedMembersAreRemovedWithoutACommit(t *testing.T) {
	for _, endsWithUndo := range []bool{false, true} {
		runWithGroup(t, 3, func(f *fixture) {
			first, evicted := f.evictSecondMember(generateDeviceKey())
			time.Sleep(time.Second)
			start, last := time.Now(), f.authority.NewMember("user3")
			f.addMembers(first, last)
			f.evictMember(first, false)
			f.evictMember(f.members[2], false)
			f.requireMembership(first, korvelv1.Membership_MEMBER, 0)
			if endsWithUndo {
				f.requireUndo(f.buildChangeQuery(start), 1, last.User)
			} else {
				f.evictMember(last, false)
			}
			for _, member := range []*grouptest.Member{first, f.members[2], last} {
				f.requireMembership(member, korvelv1.Membership_REMOVED, 0)
			}
			f.rejoinGroup(evicted, 1)
			if unseal := f.requireSuccess(evicted, &korvelv1.AwaitUnsealRequest{}).GetUnseal(); !unseal.CommitRequired {
				f.Fatal("the group accepts messages while it has the leaves of deactivated users")
			}
		})
	}
}

func TestInvitedCommitTellsARemovedUserNoLaterEpoch(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		remover, removed := f.members[0], f.members[1]
		request := removed.BuildCommit(nil)
		request.Invited = true
		f.commitProposals(remover, removed.BuildRemove())
		expected := remover.Group.Epoch()
		f.commitProposals(remover)
		if epoch := f.submitRequest(removed, request).GetCommit().GetConflict().GetEpoch(); epoch != expected {
			f.Fatalf("the conflict has epoch %d, expected %d", epoch, expected)
		}
	})
}

func TestRefreshDoesNotWaitForTheAccountOfALeavingUser(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, leaver := f.members[0], f.members[1]
		f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
		f.cluster.SetAvailable(servicepb.LocateAccount(testLayout, leaver.User), false)
		f.syncMembers(owner)
		owner.IssueCredential(1)
		if conflict := f.requireConflict(owner, owner.BuildCommit(owner.Proposals)); !conflict.OmitServiceProposals {
			f.Fatalf("the conflict is %v, expected omit_service_proposals", conflict)
		}
		f.commitProposals(owner)
		f.requireProposalCount(owner, 1)
	})
}
