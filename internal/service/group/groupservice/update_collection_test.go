package groupservice

import (
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
)

// startUpdates makes each of members update its leaf repeatedly for duration. The result waits for that
// and returns the longest time that one update took.
func (f *fixture) startUpdates(members []*grouptest.Member, roundTrip, duration time.Duration) (waitForUpdates func() time.Duration) {
	var updaters sync.WaitGroup
	end, latencies := time.Now().Add(duration), make([]time.Duration, len(members))
	for index, member := range members {
		updaters.Go(func() {
			for start := time.Now(); start.Before(end); start = time.Now() {
				f.updateLeaf(member, roundTrip+time.Duration(index)*time.Millisecond, true)
				latencies[index] = max(latencies[index], time.Since(start))
				f.syncMembers(member)
			}
		})
	}
	return func() time.Duration { updaters.Wait(); return slices.Max(latencies) }
}

func TestWaitingUpdatesShareACommit(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		runWithGroup(t, 30, func(f *fixture) {
			if latency := f.startUpdates(f.members, roundTrip, 10*roundTrip)(); latency > 8*roundTrip {
				f.Errorf("an update took %v of virtual time, expected at most 8 round trips of %v", latency, roundTrip)
			}
			f.requireAgreement()
		})
	}
}

func TestSharedCommitsStarveNoOtherCommit(t *testing.T) {
	const busyDuration = 10 * time.Second
	for name, commit := range map[string]func(*fixture, *grouptest.Member){
		"slow proposer": func(f *fixture, member *grouptest.Member) { f.updateLeaf(member, 900*time.Millisecond, true) },
		"no proposal":   func(f *fixture, member *grouptest.Member) { f.updateLeaf(member, 400*time.Millisecond, false) },
		"refresh": func(f *fixture, member *grouptest.Member) {
			member.IssueCredential(1)
			f.updateLeaf(member, 900*time.Millisecond, true)
		},
	} {
		runWithGroup(t, 10, func(f *fixture) {
			defer f.startUpdates(f.members[1:], 200*time.Millisecond, busyDuration)()
			start := time.Now()
			commit(f, f.members[0])
			if time.Since(start) >= busyDuration {
				f.Errorf("%s: the commit waited until the other members stopped", name)
			}
		})
	}
}

func TestHolderThatHasMissedItsProposalsGetsThemOnceMore(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		holder, proposer := f.members[0], f.members[1]
		lost := holder.BuildCommit(nil)
		lost.CanPropose, lost.RoundTripMs = true, 100
		f.commitProposals(f.members[2])
		f.syncMembers(holder, proposer)
		update := proposer.BuildUpdate()
		update.RoundTripMs = 100
		f.requireConflict(proposer, update) // It lets this turn expire.
		answered := f.startRequest(holder, lost)
		time.Sleep(400 * time.Millisecond)
		f.requireConflict(proposer, update)
		if conflict := (<-answered).GetCommit().GetConflict(); len(conflict.GetProposals()) != 1 {
			f.Fatalf("the turn is %v, expected one proposal", conflict)
		}
		unaware := holder.BuildCommit(nil)
		unaware.CanPropose = true
		if conflict := f.requireConflict(holder, unaware); len(conflict.Proposals) != 1 {
			f.Fatalf("the conflict has %d proposals, expected 1", len(conflict.Proposals))
		}
		f.requireSuccess(holder, holder.BuildCommit(nil))
	})
}
