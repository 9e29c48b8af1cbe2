package groupservice

import (
	"slices"
	"sync"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The round trips exceed the first terms, as on full links.
func TestSlowCommittersAreServedInTurn(t *testing.T) {
	const memberCount = 12
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond, 1800 * time.Millisecond} {
		runWithGroup(t, memberCount, func(f *fixture) {
			var committers sync.WaitGroup
			round := memberCount * roundTrip
			end, latencies := time.Now().Add(4*round), make([]time.Duration, memberCount)
			for index, member := range f.members {
				committers.Go(func() {
					for start := time.Now(); time.Now().Before(end); {
						f.syncMembers(member)
						request := member.BuildCommit(nil)
						time.Sleep(roundTrip + time.Duration(index)*time.Millisecond)
						isAccepted := f.submitRequest(member, request).GetCommit().GetSequence() != 0
						if latencies[index] = max(latencies[index], time.Since(start)); isAccepted {
							start = time.Now()
						}
					}
				})
			}
			committers.Wait()
			f.requireAgreement()
			f.Logf("round trip %v: %d epochs, slowest commit %v", roundTrip, f.members[0].Group.Epoch(), slices.Max(latencies))
			if slices.Max(latencies) > 5*round/2 {
				f.Errorf("expected no commit slower than %v", 5*round/2)
			}
		})
	}
}

func TestCommitThatOnlyEndsALostEpochTakesNoTurn(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		lostCommit := f.members[0].BuildCommit(nil)
		lostCommit.OnlyEndsEpoch = true
		f.commitProposals(f.members[1])
		if conflict := f.requireConflict(f.members[0], lostCommit); conflict.ReservedMs != 0 {
			f.Fatalf("the conflict has a turn of %d ms, expected none", conflict.ReservedMs)
		}
	})
}

func TestOrdinaryCommitWaitsInTheLeaderForTheTurnOfARefresh(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		refresher, ordinary := f.members[0], f.members[1]
		refresher.IssueCredential(1)
		lostRefresh := refresher.BuildCommit(nil)
		f.commitProposals(ordinary)
		f.requireConflict(refresher, lostRefresh)
		response := f.startRequest(ordinary, ordinary.BuildCommit(nil))
		time.Sleep(500 * time.Millisecond)
		f.commitProposals(refresher)
		conflict := (<-response).GetCommit().GetConflict()
		if conflict.GetEpoch() != refresher.Group.Epoch() || conflict.ReservedMs == 0 {
			f.Fatalf("the conflict is for epoch %d with a turn of %d ms, expected a turn in epoch %d",
				conflict.GetEpoch(), conflict.GetReservedMs(), refresher.Group.Epoch())
		}
	})
}

func TestPauseDoesNotConsumeATurn(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, first, second := f.members[0], f.members[1], f.members[2]
		late, firstCommit, secondCommit := sender.BuildMessage("late"), first.BuildCommit(nil), second.BuildCommit(nil)
		late.CommitPauseMs = 1000
		f.addMembers(sender, f.authority.NewMember("joiner"))
		f.requireError(sender, late, korvelv1.Error_WRONG_EPOCH)
		f.requireConflict(first, firstCommit)
		response := f.startRequest(second, secondCommit)
		f.commitProposals(first)
		if epoch := (<-response).GetCommit().GetConflict().GetEpoch(); epoch != first.Group.Epoch() {
			f.Fatalf("the second turn is for epoch %d, expected %d", epoch, first.Group.Epoch())
		}
	})
}

// The records of an evicted user's conflict end in an earlier epoch than that of the turn.
func TestEvictedUserIsToldOfItsTurn(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		member, evicted := f.evictSecondMember()
		evicted.IssueCredential(1)
		lostRejoin := evicted.BuildExternalCommit(f.getGroupInfo(evicted))
		f.commitProposals(member)
		if conflict := f.requireConflict(evicted, lostRejoin); conflict.Epoch != member.Group.Epoch() || conflict.ReservedMs == 0 {
			f.Fatalf("the conflict is for epoch %d with a turn of %d ms, expected a turn in epoch %d",
				conflict.Epoch, conflict.ReservedMs, member.Group.Epoch())
		}
	})
}
