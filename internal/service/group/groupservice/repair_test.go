package groupservice

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) requireRepairLease(member *grouptest.Member, expected bool) {
	f.Helper()
	if response := f.submitRequest(member, &korvelv1.LeaseRepairRequest{AfterSequence: math.MaxUint64}); response.GetRepairLease() == nil || response.GetRepairLease().Granted != expected {
		f.Fatalf("response to %s is %v, expected granted to be %t", member.User, response, expected)
	}
}

func TestRepairLeaseHasOneHolderAndIsNotRenewed(t *testing.T) {
	const firstTermLimit = 4 * time.Second
	runWithGroup(t, 3, func(f *fixture) {
		idle, second, third := f.members[0], f.members[1], f.members[2]
		f.requireRepairLease(idle, true)
		f.requireSuccess(second, &korvelv1.LeaseRepairRequest{Release: true})
		for range 2 {
			f.requireRepairLease(second, false)
			time.Sleep(firstTermLimit / 2)
			f.requireRepairLease(idle, true)
		}
		f.requireRepairLease(second, true)
		time.Sleep(firstTermLimit)
		f.requireRepairLease(third, false)
		f.requireSuccess(second, &korvelv1.LeaseRepairRequest{Release: true})
		f.requireRepairLease(third, true)
	})
}

func TestRepairLeaseIsRefusedAfterAJoinOrARemoval(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		if lease := f.submitRequest(f.members[1], &korvelv1.LeaseRepairRequest{AfterSequence: 1}).GetRepairLease(); lease.GetGranted() || lease.GetLatestJoinSequence() != 2 {
			f.Fatalf("lease is %v, expected a refusal that names the join at sequence 2", lease)
		}
		f.commitProposals(f.members[0], f.members[2].BuildRemove())
		f.requireError(f.members[2], &korvelv1.LeaseRepairRequest{AfterSequence: math.MaxUint64}, korvelv1.Error_NOT_MEMBER)
		f.requireRepairLease(f.members[0], true)
	})
}

func TestOnlyAnEarlierMemberOfAnotherImplementationConfirms(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		earlier, resynced, sender := f.members[0], f.members[1], f.members[2]
		f.resyncMember(resynced)
		f.resyncMember(sender)
		join := f.requireSuccess(sender, &korvelv1.GetJoinRequest{}).GetJoin()
		for _, test := range []struct {
			committer *grouptest.Member
			expected  []string
		}{{resynced, []string{earlier.User, resynced.User}}, {earlier, nil}} {
			f.foreignMember = test.committer
			f.commitProposals(test.committer)
			reply := f.requireSuccess(sender, &korvelv1.LeaseRepairRequest{UnconfirmedEpoch: join.UnconfirmedEpoch})
			if users := reply.GetRepairLease().UnjoinedUsers; !slices.Equal(users, test.expected) {
				f.Fatalf("after a commit of %s, unjoined_users is %v, expected %v", test.committer.User, users, test.expected)
			}
		}
	})
}

func TestRepairEvictsNoStaleLeaf(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, stale := f.members[0], f.members[1]
		f.sealMember(stale, 1)
		request := &korvelv1.LeaseRepairRequest{UnrepairedEpoch: 1, SkippedUsers: []string{stale.User}}
		f.requireError(sender, request, korvelv1.Error_GROUP_SEALED)
		request.SkippedUsers = make([]string, korvelv1.MaxSkippedUsers+1)
		f.requireError(sender, request, korvelv1.Error_TOO_LARGE)
		f.requireProposalCount(sender, 0)
	})
}

func TestRevokedCommitRequiresARepairWhateverTheOrderOfSealAndRefresh(t *testing.T) {
	for _, name := range []string{"seal first", "refresh first", "refresh between the parts of a seal"} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 3, func(f *fixture) {
				sender, owner, silent, phone := f.members[0], f.members[1], f.members[2], generateDeviceKey()
				f.commitProposals(owner)
				switch name {
				case "seal first":
					f.sealMember(owner, 1, phone)
				case "refresh between the parts of a seal":
					part := &servicepb.SealRequest{User: owner.User, RevocationCount: 1, DeviceKeys: [][]byte{phone}}
					grouptest.Must(servicepb.Seal.Call(f.Context(), f.cluster.Router(1), groupShard, part))
				}
				owner.IssueCredential(1)
				refresh := &servicepb.DeviceRequest{
					Caller:  &servicepb.Caller{User: owner.User, DeviceKey: phone, RevocationCount: 1, HandlesDeposits: true},
					Request: wrapRequest(f.id, owner.BuildCommit(nil)),
				}
				response := grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, refresh))
				f.requireSequence(response, owner.Cursor+1)
				f.syncMembers(sender)
				f.requireSendResult(sender, 0) // It cannot repair.
				message, query := sender.BuildMessage("text"), &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}
				message.CanRepair = true
				if users := f.requireSuccess(sender, query).GetRepairLease().UnjoinedUsers; !slices.Equal(users, []string{silent.User}) {
					f.Fatalf("unjoined_users is %q, expected %q", users, silent.User)
				}
				f.requireError(sender, message, korvelv1.Error_REPAIR_REQUIRED)
				f.commitProposals(silent)
				f.requireSuccess(sender, query)
				f.sealMember(owner, 1, phone)
				f.requireSuccess(sender, message)
			})
		})
	}
}

func TestRepairOfAnEvictedUserDelaysNoMember(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		member, evicted := f.evictSecondMember()
		f.requireRepairLease(evicted, true)
		f.requireRepairLease(member, true)
		f.requireRepairLease(evicted, false)
	})
}

func TestListOfUnjoinedUsersTakesAndReleasesTheLease(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		holder, other := f.members[0], f.members[1]
		request := &korvelv1.LeaseRepairRequest{UnrepairedEpoch: holder.Group.Epoch(), AfterSequence: math.MaxUint64}
		requireReply := func(member *grouptest.Member, expectedGranted bool, expectedUsers ...string) {
			f.Helper()
			reply := f.requireSuccess(member, request).GetRepairLease()
			if reply.Granted != expectedGranted || !slices.Equal(reply.UnjoinedUsers, expectedUsers) {
				f.Fatalf("%s got %v, expected granted=%t and users %q", member.User, reply, expectedGranted, expectedUsers)
			}
		}
		requireReply(holder, true, other.User)
		requireReply(other, false, holder.User)
		f.resyncMember(other)
		requireReply(holder, false)
		requireReply(other, true, holder.User)
	})
}

func buildRepairCommit(repairer, replaced *grouptest.Member) *korvelv1.CommitRequest {
	return repairer.BuildCommit(nil, replaced.BuildRemove(), replaced.BuildAdd())
}

func TestUpdateDoesNotUseTheTurnOfItsDevicesRepair(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		repairer, replaced, winner := f.members[0], f.members[1], f.members[2]
		lostRepair := buildRepairCommit(repairer, replaced)
		f.commitProposals(winner)
		f.requireConflict(repairer, lostRepair)
		update := f.startRequest(repairer, repairer.BuildCommit(nil))
		time.Sleep(100 * time.Millisecond)
		f.requireSequence(f.submitRequest(repairer, buildRepairCommit(repairer, replaced)), winner.Cursor+1)
		if reply := (<-update).GetCommit(); reply.GetConflict() == nil {
			f.Fatalf("the update got %v, expected a conflict", reply)
		}
	})
}

func TestRequiredRepairDoesNotWaitForAPause(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner, replaced := f.members[0], f.members[1], f.members[2]
		late := sender.BuildMessage("late")
		late.CommitPauseMs = 1000
		f.commitProposals(owner)
		f.sealMember(owner, 1, generateDeviceKey())
		f.refreshMember(owner, 1)
		f.requireError(sender, late, korvelv1.Error_WRONG_EPOCH)
		f.syncMembers(sender)
		start := time.Now()
		f.requireSequence(f.submitRequest(sender, buildRepairCommit(sender, replaced)), sender.Cursor+1)
		if elapsed := time.Since(start); elapsed != 0 {
			f.Fatalf("the repair took %v, expected no wait", elapsed)
		}
	})
}

func TestCoveredUpdateShowsThatItsSenderHasFollowed(t *testing.T) {
	runWithGroup(t, 6, func(f *fixture) {
		sender, owner, updaters, silent := f.members[0], f.members[1], f.members[2:5], f.members[5]
		f.commitProposals(owner)
		f.sealMember(owner, 1, generateDeviceKey())
		f.refreshMember(owner, 1)
		f.syncMembers(f.members...)
		var updates sync.WaitGroup
		for index, updater := range updaters {
			updates.Go(func() { f.updateLeaf(updater, time.Duration(100+index)*time.Millisecond, true) })
		}
		time.Sleep(10 * time.Millisecond)
		f.commitProposals(sender)
		updates.Wait()
		if records := f.fetchRecords(sender, sender.Cursor).Records; len(records) >= len(updaters) {
			f.Fatalf("%d updates made %d commits, expected them to share one", len(updaters), len(records))
		}
		reply := f.requireSuccess(sender, &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}).GetRepairLease()
		if !slices.Equal(reply.UnjoinedUsers, []string{silent.User}) {
			f.Fatalf("unjoined_users is %q, expected %q", reply.UnjoinedUsers, silent.User)
		}
	})
}

func TestSenderIsAskedForNoRepairIfNoOtherMemberNeedsOne(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, owner := f.members[0], f.members[1]
		f.commitProposals(owner)
		f.sealMember(owner, 1, generateDeviceKey())
		f.refreshMember(owner, 1)
		f.syncMembers(sender)
		ownMessage, message := owner.BuildMessage("text"), sender.BuildMessage("text")
		ownMessage.CanRepair, message.CanRepair = true, true
		f.requireError(owner, ownMessage, korvelv1.Error_REPAIR_REQUIRED)
		f.requireSuccess(sender, message)
		f.requireSuccess(owner, ownMessage)
	})
}
