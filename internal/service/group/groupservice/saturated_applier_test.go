package groupservice

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const saturatedBatchDuration = 300 * time.Millisecond

// saturatedReplica delays each view that excludes Apply by one batch, as an applier does that is never idle.
type saturatedReplica struct {
	shard.Replica
	isSaturated *atomic.Bool
}

func (r saturatedReplica) waitForBatch() {
	if r.isSaturated.Load() {
		time.Sleep(saturatedBatchDuration)
	}
}

func (r saturatedReplica) View(read func(shard.Reader) error) error {
	r.waitForBatch()
	return r.Replica.View(read)
}

func (r saturatedReplica) ViewSnapshot(read func(shard.Reader) error) error {
	r.waitForBatch()
	return r.Replica.ViewSnapshot(read)
}

func TestSaturatedApplierDoesNotOccupyRefreshWorkers(t *testing.T) {
	var isSaturated atomic.Bool
	var workers *workerPool
	wrapFactory := func(_ *fixture, factory shard.ServiceFactory) shard.ServiceFactory {
		return func(replica shard.Replica, router shard.Router) shard.Service {
			s := factory(saturatedReplica{replica, &isSaturated}, router).(*service)
			workers = s.refreshWorkers
			return s
		}
	}
	runWithWrapper(t, 3, wrapFactory, func(f *fixture) {
		owner, committer := f.members[0], f.members[1]
		f.gateway.connectMembers(f.members...)
		f.sealMember(owner, 1)
		isSaturated.Store(true)
		defer isSaturated.Store(false)
		f.offerReplacement(owner)
		time.Sleep(saturatedBatchDuration / 2)
		if !workers.isIdle() {
			f.Error("the inviter occupies a worker while it waits for Apply")
		}
		f.requireInvitation(committer)

		// Each worker would serve fewer of these requests before the queue's timeout if they waited for Apply.
		requestCount := 2 * workers.maxWorkerCount * int(refreshQueueTimeout/saturatedBatchDuration)
		var requests sync.WaitGroup
		var failureCount atomic.Int64
		for range requestCount {
			requests.Go(func() {
				if f.submitRequest(owner, &korvelv1.FetchRequest{UseReplayLimit: true}).GetError() != nil {
					failureCount.Add(1)
				}
			})
		}
		if requests.Wait(); failureCount.Load() > 0 {
			f.Errorf("%d of %d reads of a refresh failed, expected none", failureCount.Load(), requestCount)
		}
	})
}
