package groupservice

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// updateLeaf follows the client protocol until the member's leaf has a new key and its latest credential.
func (f *fixture) updateLeaf(member *grouptest.Member, roundTrip time.Duration, canPropose bool) {
	oldKey := grouptest.Must(member.Group.OwnLeaf()).EncryptionKey
	for conflict := (&korvelv1.Conflict{}); bytes.Equal(grouptest.Must(member.Group.OwnLeaf()).EncryptionKey, oldKey); {
		var references []*mls.Message
		for _, proposal := range conflict.Proposals {
			references = append(references, grouptest.Must(mls.ParseMessage(proposal.Body)))
		}
		var request proto.Message
		if conflict.SubmitProposal && canPropose {
			request = member.BuildUpdate()
		} else if len(conflict.Replacements) > 0 && canPropose {
			request = member.BuildReplacingCommit(conflict.Replacements)
		} else {
			commit := member.BuildCommit(references)
			commit.CanPropose, request = canPropose, commit
		}
		time.Sleep(roundTrip + time.Duration(conflict.RetryAfterMs)*time.Millisecond)
		response := f.submitRequest(member, request)
		if conflict = response.GetCommit().GetConflict(); conflict == nil {
			if response.GetError() != nil {
				f.Errorf("refresh of %s: %v", member.User, response)
			}
			return
		}
		member.ProcessRecords(conflict.Records)
	}
}

// refreshAllLeaves returns the virtual time that the refreshes took.
func (f *fixture) refreshAllLeaves(getRoundTrip func(index int) time.Duration, canPropose bool) time.Duration {
	start := time.Now()
	var refreshes sync.WaitGroup
	for _, member := range f.members {
		f.startReplacement(member) // No member is connected.
	}
	for index, member := range f.members {
		refreshes.Go(func() { f.updateLeaf(member, getRoundTrip(index), canPropose) })
	}
	refreshes.Wait()
	elapsed := time.Since(start)
	f.requireAgreement()
	for _, member := range f.members {
		f.requireMembership(member, korvelv1.Membership_MEMBER, 1)
	}
	f.Logf("%d refreshes took %v and %d epochs", len(f.members), elapsed, f.members[0].Group.Epoch()-1)
	return elapsed
}

func TestManyRefreshesShareFewCommits(t *testing.T) {
	runWithGroup(t, 60, func(f *fixture) {
		getRoundTrip := func(index int) time.Duration { return time.Duration(200+index) * time.Millisecond }
		if elapsed := f.refreshAllLeaves(getRoundTrip, true); elapsed > 5*getRoundTrip(60) {
			f.Fatalf("refreshes took %v, expected at most 5 round trips", elapsed)
		}
	})
}

func TestSlowAndNonProposingClientsFinish(t *testing.T) {
	for _, canPropose := range []bool{true, false} {
		runWithGroup(t, 10, func(f *fixture) {
			getRoundTrip := func(index int) time.Duration { return time.Duration(1+index*index) * 30 * time.Millisecond }
			if elapsed := f.refreshAllLeaves(getRoundTrip, canPropose); elapsed > time.Minute {
				f.Fatalf("refreshes took %v", elapsed)
			}
		})
	}
}

func TestBusyGroupDoesNotStarveARefresh(t *testing.T) {
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
		runWithGroup(t, 2, func(f *fixture) {
			slow, busy, start := f.members[0], f.members[1], time.Now()
			slow.IssueCredential(1)
			done := make(chan struct{})
			go func() { f.updateLeaf(slow, roundTrip, true); close(done) }()
			for time.Since(start) < time.Minute {
				select {
				case <-done:
					f.requireMembership(slow, korvelv1.Membership_MEMBER, 1)
					return
				case <-time.After(230 * time.Millisecond):
					f.syncMembers(busy)
					f.requireSuccess(busy, busy.BuildMessage("messages flow during a commit lease"))
					f.submitRequest(busy, busy.BuildCommit(nil))
				}
			}
			f.Error("the refresh took over a minute")
			<-done
		})
	}
}

func TestUnusedCommitLeasesLengthenAndExhaustTheQuota(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		idle, other := f.members[0], f.members[1]
		idle.IssueCredential(1)
		lostCommit := idle.BuildCommit(nil)
		for _, expectedSeconds := range []uint32{1, 2, 4, 8, 8, 0} {
			f.commitProposals(other)
			reservedMs := f.submitRequest(idle, lostCommit).GetCommit().GetConflict().GetReservedMs()
			if reservedMs/1000 != expectedSeconds {
				f.Fatalf("reserved for %d ms, expected about %d s", reservedMs, expectedSeconds)
			}
			if reservedMs > 0 {
				blocked := other.BuildCommit(nil)
				f.requireConflict(other, blocked)
				time.Sleep(time.Duration(reservedMs) * time.Millisecond)
				f.requireConflict(other, blocked) // A refusal is final.
			}
		}
		f.commitProposals(other)
	})
}

func occupyWorkers(pool *workerPool) (release func()) {
	released := make(chan struct{})
	for range pool.maxWorkerCount {
		pool.submitTask(0, 0, func(error) { <-released })
	}
	return func() { close(released) }
}

func TestOverloadIsShedAndDoesNotDelayARefresh(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		ordinary, committer, resyncer := f.members[0], f.members[1], f.members[2]
		workers, request := f.cluster.Service(groupShard).(*service).ordinaryWorkers, ordinary.BuildCommit(nil)
		time.AfterFunc(ordinaryQueueTimeout+time.Millisecond, occupyWorkers(workers))
		f.requireError(ordinary, request, korvelv1.Error_OVERLOADED)
		var retries sync.WaitGroup
		defer retries.Wait()
		defer occupyWorkers(workers)()
		for range 10 {
			retries.Go(func() { f.submitRequest(ordinary, request) })
		}
		synctest.Wait()
		start := time.Now()
		committer.IssueCredential(1)
		f.commitProposals(committer)
		resyncer.IssueCredential(1)
		f.requireSuccess(resyncer, resyncer.BuildExternalCommit(f.getGroupInfo(resyncer), resyncer.BuildRemove()))
		if elapsed := time.Since(start); elapsed > 0 {
			f.Fatalf("the refreshes waited for %v of virtual time", elapsed)
		}
	})
}

// commitUntilAccepted retries an ordinary commit without backoff and returns the number of attempts.
func (f *fixture) commitUntilAccepted(member *grouptest.Member, roundTrip time.Duration) (attemptCount int) {
	for attemptCount = 1; ; attemptCount++ {
		f.syncMembers(member)
		request := member.BuildCommit(nil)
		time.Sleep(roundTrip)
		if response := f.submitRequest(member, request); response.GetCommit().GetConflict() == nil {
			if response.GetError() != nil {
				f.Errorf("commit of %s: %v", member.User, response)
			}
			return attemptCount
		}
	}
}

func TestBusyGroupDoesNotStarveAnOrdinaryCommit(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		const busyDuration = 10 * time.Second
		var committers sync.WaitGroup
		defer committers.Wait()
		start := time.Now()
		for index, member := range f.members[1:] {
			committers.Go(func() {
				for time.Since(start) < busyDuration {
					f.commitUntilAccepted(member, time.Duration(60+index)*time.Millisecond)
				}
			})
		}
		if attemptCount := f.commitUntilAccepted(f.members[0], 700*time.Millisecond); attemptCount > 4 {
			f.Errorf("the slow member needed %d attempts, expected at most 4", attemptCount)
		}
	})
}

func TestLosersRetryOneAtATime(t *testing.T) {
	runWithGroup(t, 20, func(f *fixture) {
		var committers sync.WaitGroup
		defer committers.Wait()
		for index, member := range f.members {
			committers.Go(func() {
				if attemptCount := f.commitUntilAccepted(member, time.Duration(30+index)*time.Millisecond); attemptCount > 2 {
					f.Errorf("%s needed %d attempts, expected at most 2", member.User, attemptCount)
				}
			})
		}
	})
}

func TestUnusedTurnExpiresAndNeverDelaysARefresh(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		idle, ordinary, refresher := f.members[0], f.members[1], f.members[2]
		lostCommit := idle.BuildCommit(nil)
		lostCommit.RoundTripMs = 50
		f.commitProposals(ordinary)
		f.submitRequest(idle, lostCommit)
		reservedMs, start := f.submitRequest(idle, lostCommit).GetCommit().GetConflict().GetReservedMs(), time.Now()
		refresher.IssueCredential(1)
		f.commitProposals(refresher)
		if time.Since(start) > 0 {
			f.Fatalf("the refresh waited for %v of virtual time", time.Since(start))
		}
		f.commitProposals(ordinary)
		if reservedMs == 0 || roundUpMilliseconds(time.Since(start)) != reservedMs {
			f.Fatalf("the ordinary commit waited for %v, expected the turn of %d ms", time.Since(start), reservedMs)
		}
	})
}

func TestFetchThatWaitedTooLongIsShed(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		member, releaseWorkers := f.members[0], occupyWorkers(f.cluster.Service(groupShard).(*service).fetchWorkers)
		delayed := make(chan *korvelv1.Response)
		go func() { delayed <- f.submitRequest(member, &korvelv1.FetchRequest{}) }()
		f.requireSuccess(member, &korvelv1.FetchRequest{UseReplayLimit: true})
		time.Sleep(fetchQueueTimeout + time.Millisecond)
		releaseWorkers()
		f.requireSuccess(member, &korvelv1.FetchRequest{})
		if response := <-delayed; response.GetError().GetCode() != korvelv1.Error_OVERLOADED {
			f.Fatalf("response %v, expected OVERLOADED", response)
		}
	})
}
