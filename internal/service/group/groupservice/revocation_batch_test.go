package groupservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// collectionTime is above the wait of a group whose stale leaves all have an offer.
const collectionTime = 700 * time.Millisecond

func (f *fixture) submitBatch(batch *servicepb.RevocationBatch) {
	grouptest.Must(servicepb.ApplyRevocationBatch.Call(f.Context(), f.cluster.Router(2), groupShard, batch))
	synctest.Wait()
}

// startJob seals the leaves of all users, and queues the evictions of lockedOut.
func (f *fixture) startJob(lockedOut *grouptest.Member, others ...*grouptest.Member) {
	groupIDs := [][]byte{f.id[:]}
	batch := &servicepb.RevocationBatch{
		Evictions: []*servicepb.EvictRequest{{User: lockedOut.User, RevocationCount: 1, MayRejoin: true, GroupIds: groupIDs}},
	}
	for _, member := range append(others, lockedOut) {
		batch.Seals = append(batch.Seals, &servicepb.SealRequest{User: member.User, RevocationCount: 1, GroupIds: groupIDs})
	}
	f.submitBatch(batch)
}

func (f *fixture) submitJobOffer(owner *grouptest.Member) {
	owner.IssueCredential(1)
	f.submitBatch(&servicepb.RevocationBatch{Offers: []*servicepb.OfferRequest{
		{User: owner.User, RevocationCount: 1, Replacement: owner.BuildReplacement(), GroupIds: [][]byte{f.id[:]}},
	}})
}

func (f *fixture) requireNoInvitation() {
	f.Helper()
	if taken := f.gateway.takeInvitations(); len(taken) > 0 {
		f.Fatalf("got %d invitations, expected none", len(taken))
	}
}

func TestOneRecordCarriesTheReplacementsAndEvictionsOfAJob(t *testing.T) {
	runWithGroup(t, 5, func(f *fixture) {
		lockedOut, first, second, committer := f.members[0], f.members[1], f.members[2], f.members[3]
		f.gateway.connectMembers(committer)
		f.syncMembers(f.members...)
		head := committer.Cursor
		f.startJob(lockedOut, first, second)
		f.submitJobOffer(first)
		time.Sleep(4 * time.Second)
		f.requireNoInvitation()
		f.submitJobOffer(second)
		time.Sleep(backlogPollInterval)

		f.requireSequence(f.requireSuccess(committer, f.buildInvitedCommit(f.requireInvitation(committer))), head+1)
		f.requireMembership(lockedOut, korvelv1.Membership_EVICTED, 0)
		f.requireMembership(first, korvelv1.Membership_MEMBER, 1)
		f.requireMembership(second, korvelv1.Membership_MEMBER, 1)
		f.members = f.members[1:]
		f.requireAgreement()
		f.requireSuccess(committer, committer.BuildMessage("text"))
	})
}

func TestMissingUploadDelaysAJobForABoundedTime(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		f.gateway.connectMembers(f.members[2])
		f.startJob(f.members[0], f.members[1])
		time.Sleep(5*time.Second + backlogPollInterval)
		f.requireSuccess(f.members[2], f.buildInvitedCommit(f.requireInvitation(f.members[2])))
		f.requireMembership(f.members[0], korvelv1.Membership_EVICTED, 0)
	})
}

func TestLogProposesTheEvictionThatNoInvitedMemberCommits(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		runWithGroup(t, 2, func(f *fixture) {
			if isConnected {
				f.gateway.connectMembers(f.members[1])
			}
			f.startJob(f.members[0])
			time.Sleep(collectionTime + 2*invitationTerm)
			f.commitServiceProposals(f.members[1])
			f.requireMembership(f.members[0], korvelv1.Membership_EVICTED, 0)
		})
	}
}

func TestRepeatedEvictionIsReportedOnceTheLogProposesIt(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		requireProposed := func(expected ...bool) {
			f.Helper()
			groupIDs := [][]byte{f.id[:]}
			batch := &servicepb.RevocationBatch{Evictions: []*servicepb.EvictRequest{
				{User: f.members[0].User, RevocationCount: 1, MayRejoin: true, GroupIds: groupIDs},
				{User: f.members[0].User, RevocationCount: 2, MayRejoin: true, GroupIds: groupIDs},
			}[:len(expected)]}
			response := grouptest.Must(servicepb.ApplyRevocationBatch.Call(f.Context(), f.cluster.Router(2), groupShard, batch))
			if !slices.Equal(response.IsProposed, expected) {
				f.Fatalf("is_proposed is %v, expected %v", response.IsProposed, expected)
			}
		}
		f.startJob(f.members[0])
		requireProposed(false)
		time.Sleep(collectionTime)
		requireProposed(true, false)
	})
}

func TestInvitedEvictionThatTheLogHasProposedMeanwhileIsAccepted(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		lockedOut, committer := f.members[0], f.members[1]
		f.gateway.connectMembers(committer)
		f.startJob(lockedOut)
		time.Sleep(collectionTime)
		request := f.buildInvitedCommit(f.requireInvitation(committer))
		eviction := &servicepb.EvictRequest{User: lockedOut.User, RevocationCount: 1, MayRejoin: true, GroupIds: [][]byte{f.id[:]}}
		grouptest.Must(servicepb.Evict.Call(f.Context(), f.cluster.Router(2), groupShard, eviction))
		f.requireSuccess(committer, request)
		f.requireMembership(lockedOut, korvelv1.Membership_EVICTED, 0)
		f.members = f.members[1:]
		f.requireAgreement()
	})
}

func TestWaitingSenderEndsTheCollectionOfAJob(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender := f.members[2]
		f.startJob(f.members[0], f.members[1])
		f.submitJobOffer(f.members[1])
		f.gateway.connectMembers(sender)
		start := time.Now()
		reply := f.startRequest(sender, &korvelv1.AwaitUnsealRequest{})
		invited := f.gateway.takeInvitations()
		if len(invited) == 0 {
			invited = []invitation{{(<-reply).GetUnseal().GetCommitInvitation(), sender}}
		}
		if count := len(invited[0].GetReplacements()); count != 2 || time.Since(start) > 0 {
			f.Fatalf("the sender got %d offers after %v, expected 2 at once", count, time.Since(start))
		}
		f.requireSuccess(sender, f.buildInvitedCommit(invited[0]))
		f.syncMembers(sender)
		f.requireSuccess(sender, sender.BuildMessage("text"))
	})
}

func TestOtherTheftDoesNotWaitForAJob(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		f.gateway.connectMembers(f.members[3])
		f.sealMember(f.members[2], 1)
		f.startJob(f.members[0])
		time.Sleep(collectionTime)
		f.offerReplacement(f.members[2])
		f.requireSuccess(f.members[3], f.buildInvitedCommit(f.requireInvitation(f.members[3])))
		f.requireMembership(f.members[2], korvelv1.Membership_MEMBER, 1)
		time.Sleep(backlogPollInterval) // The job has waited for that leaf's offer.
		f.requireSuccess(f.members[3], f.buildInvitedCommit(f.requireInvitation(f.members[3])))
		f.requireMembership(f.members[0], korvelv1.Membership_EVICTED, 0)
	})
}

func TestOneOtherRefreshOvertakesTheInvitationOfAJob(t *testing.T) {
	runWithGroup(t, 5, func(f *fixture) {
		f.gateway.connectMembers(f.members[3], f.members[4])
		f.startJob(f.members[0])
		time.Sleep(collectionTime)
		f.requireInvitation(f.members[3])
		start := time.Now()
		f.sealMember(f.members[1], 1)
		f.refreshMember(f.members[1], 1)
		if time.Since(start) > 0 {
			f.Fatalf("the first refresh waited for %v, expected no wait", time.Since(start))
		}

		invited, second := f.requireInvitation(f.members[3]), f.members[2]
		f.sealMember(second, 1)
		f.syncMembers(second)
		second.IssueCredential(1)
		blocked := f.startRequest(second, second.BuildCommit(nil))
		f.requireSuccess(f.members[3], f.buildInvitedCommit(invited))
		if response := <-blocked; response.GetCommit().GetConflict() == nil {
			f.Fatalf("the second refresh got %.200v, expected a conflict", response)
		}
		f.requireMembership(f.members[0], korvelv1.Membership_EVICTED, 0)
	})
}

func TestUnansweredInvitationOfAJobIsReportedToFewSiblings(t *testing.T) {
	runWithGroup(t, maxUnattendedJobOffers+4, func(f *fixture) {
		owners := f.members[2:]
		for _, owner := range owners {
			f.sealMember(owner, 1)
			f.submitJobOffer(owner)
		}
		time.Sleep(collectionTime)
		synctest.Wait()
		f.accounts.mutex.Lock()
		defer f.accounts.mutex.Unlock()
		if count := len(f.accounts.unattendedCounts); count != maxUnattendedJobOffers {
			f.Fatalf("%d of %d users were told, expected %d", count, len(owners), maxUnattendedJobOffers)
		}
	})
}
