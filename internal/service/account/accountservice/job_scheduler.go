package accountservice

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// maxBatchCost bounds the work of one call, in units of one sealed group, which takes up to 100 µs with cold rows.
	// Another revocation waits for one such call of each account shard.
	maxBatchCost = 512
	// requestCost is added for each user.
	requestCost     = 2
	maxJobReads     = 2
	maxJobProposals = 64
	// An eviction that the logs propose needs no repetition, unless a group shard has been restored since.
	proposedEvictionInterval = 5 * time.Minute
)

// jobScheduler bounds the work that the revocations of jobs have in flight on one leader, so that any other revocation
// waits only for that much. It holds no slot while it waits for a group shard, so an unavailable one delays no other.
type jobScheduler struct {
	readSlots, proposalSlots *semaphore.Weighted
	// batches has a queue for each group shard. checkpoints also has one for the leader's own shard.
	batches, checkpoints map[shard.ID]*callQueue
}

func newJobScheduler(ctx context.Context, s *service) *jobScheduler {
	j := &jobScheduler{
		readSlots: semaphore.NewWeighted(maxJobReads), proposalSlots: semaphore.NewWeighted(maxJobProposals),
		batches: map[shard.ID]*callQueue{}, checkpoints: map[shard.ID]*callQueue{},
	}
	for _, id := range append(s.router.Layout().ListShards(shard.KindGroup), s.replica.ShardID()) {
		j.checkpoints[id] = &callQueue{call: func(*servicepb.RevocationBatch) ([]bool, bool) {
			return nil, s.waitForCheckpoint(ctx, id)
		}}
		j.batches[id] = &callQueue{call: func(batch *servicepb.RevocationBatch) (isProposed []bool, hasSucceeded bool) {
			hasSucceeded = s.retryUntilSuccess(ctx, "send a revocation batch", func() error {
				response, err := servicepb.ApplyRevocationBatch.Call(ctx, s.router, id, batch)
				isProposed = response.GetIsProposed()
				return err
			})
			return isProposed, hasSucceeded
		}}
	}
	return j
}

// revocationTask is the part of the service that works on the revocations of one account.
type revocationTask struct {
	*service
	user string
	// jobs is nil unless account.IsRevokedByJob.
	jobs *jobScheduler
}

func (r *reconciler) newTask(user string, state *accountpb.Account) revocationTask {
	if account.IsRevokedByJob(state) {
		return revocationTask{r.service, user, r.jobs}
	}
	return revocationTask{r.service, user, nil}
}

// viewMemberships is Replica.ViewSnapshot for a read of all the user's memberships.
func (t revocationTask) viewMemberships(ctx context.Context, read func(shard.Reader)) error {
	if t.jobs != nil {
		if err := t.jobs.readSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.jobs.readSlots.Release(1)
	}
	return t.replica.ViewSnapshot(func(reader shard.Reader) error {
		read(reader)
		return nil
	})
}

// proposeStep replicates a command that records a step of the user's revocations.
func (t revocationTask) proposeStep(ctx context.Context, command *accountpb.Command) error {
	if t.jobs != nil {
		if err := t.jobs.proposalSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.jobs.proposalSlots.Release(1)
	}
	command.Caller = &servicepb.Caller{User: t.user}
	_, err := t.proposeCommand(ctx, command)
	return err
}

// callQueue merges requests into one call at a time. Seals go first, and otherwise the order is FIFO.
type callQueue struct {
	// call repeats a failed call until the term has ended. It returns RevocationBatchResponse.is_proposed.
	call func(*servicepb.RevocationBatch) (isProposed []bool, hasSucceeded bool)

	mutex         sync.Mutex
	seals, others []queuedRequest
	isRunning     bool
}

type queuedRequest struct {
	ctx       context.Context
	batch     *servicepb.RevocationBatch
	onSuccess func(isProposed bool)
}

// addRequest calls onSuccess, which must not block, after a call that starts later. It drops batch if ctx ends first.
// batch has at most one eviction, and isProposed means that the logs of all its groups propose it.
func (q *callQueue) addRequest(ctx context.Context, batch *servicepb.RevocationBatch, onSuccess func(isProposed bool)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := &q.others
	if len(batch.GetSeals()) > 0 && len(batch.Evictions) == 0 {
		queue = &q.seals
	}
	*queue = append(*queue, queuedRequest{ctx, batch, onSuccess})
	if !q.isRunning {
		q.isRunning = true
		go q.runCalls()
	}
}

func (q *callQueue) runCalls() {
	for requests := q.takeRequests(); len(requests) > 0; requests = q.takeRequests() {
		merged := &servicepb.RevocationBatch{}
		for _, request := range requests {
			merged.Seals = append(merged.Seals, request.batch.GetSeals()...)
			merged.Evictions = append(merged.Evictions, request.batch.GetEvictions()...)
			merged.Offers = append(merged.Offers, request.batch.GetOffers()...)
		}
		isProposed, hasSucceeded := q.call(merged)
		if !hasSucceeded {
			return
		}
		evictionIndex := 0
		for _, request := range requests {
			evictionCount := len(request.batch.GetEvictions())
			request.onSuccess(evictionCount > 0 && evictionIndex < len(isProposed) && isProposed[evictionIndex])
			evictionIndex += evictionCount
		}
	}
}

// takeRequests returns the next batch, which has only seals if any are waiting. An empty one ends runCalls.
func (q *callQueue) takeRequests() (requests []queuedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queue := range []*[]queuedRequest{&q.seals, &q.others} {
		for cost := 0; len(*queue) > 0 && cost < maxBatchCost; {
			request := (*queue)[0]
			(*queue)[0], *queue = queuedRequest{}, (*queue)[1:]
			if request.ctx.Err() == nil {
				requests, cost = append(requests, request), cost+computeBatchCost(request.batch)
			}
		}
		if len(requests) > 0 {
			return requests
		}
	}
	q.isRunning = false
	return nil
}

func computeBatchCost(batch *servicepb.RevocationBatch) (cost int) {
	for _, seal := range batch.GetSeals() {
		cost += requestCost + len(seal.GroupIds)
	}
	for _, eviction := range batch.GetEvictions() {
		cost += requestCost + len(eviction.GroupIds)
	}
	for _, offer := range batch.GetOffers() {
		cost += requestCost + len(offer.GroupIds)
	}
	return cost
}

// requestRepeater enqueues the repetitions of one user's offers or evictions. A group shard keeps them only in memory.
type requestRepeater map[shard.ID]*repeatedRequest

type repeatedRequest struct {
	isQueued atomic.Bool
	// proposedDigest identifies an eviction that the logs of all its groups proposed at proposedTime. Both belong to
	// the queue while isQueued is set.
	proposedDigest uint64
	proposedTime   time.Time
}

// enqueueRequest skips batch while the previous one for the shard id is still queued, and for proposedEvictionInterval
// after that shard has found the same eviction in its groups' logs.
func (r requestRepeater) enqueueRequest(ctx context.Context, jobs *jobScheduler, id shard.ID, batch *servicepb.RevocationBatch) {
	if r[id] == nil {
		r[id] = &repeatedRequest{}
	}
	request := r[id]
	if request.isQueued.Load() {
		return
	}
	var digest uint64
	if len(batch.Evictions) > 0 {
		digest = xxhash.Sum64(wirefield.EncodeMessage(batch))
	}
	if digest == request.proposedDigest && time.Since(request.proposedTime) < proposedEvictionInterval {
		return
	}
	request.isQueued.Store(true)
	jobs.batches[id].addRequest(ctx, batch, func(isProposed bool) {
		if isProposed {
			request.proposedDigest, request.proposedTime = digest, time.Now()
		}
		request.isQueued.Store(false)
	})
}
