package groupservice

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxQueuedFetches  = 1 << 16
	fetchQueueTimeout = 2 * time.Second
)

var errFetchQueueFull = fmt.Errorf("%w: fetches are queued beyond the limit of %d or %v", shard.ErrOverloaded, maxQueuedFetches, fetchQueueTimeout)

// fetchQueue serves a node's fetches on at most half of its cores. After the loss of a node, tens of
// thousands wait at once. A goroutine for each would make a garbage collection stall Raft
// (journal/group-state.md). The workers also bound the memory of responses.
type fetchQueue struct {
	mutex           sync.Mutex
	fetches         []queuedFetch
	freeWorkerCount int
}

type queuedFetch struct {
	*call
	request       *korvelv1.FetchRequest
	reply         replyFunc
	queueDeadline time.Time
}

func newFetchQueue() *fetchQueue {
	return &fetchQueue{freeWorkerCount: max(2, runtime.GOMAXPROCS(0)/2)}
}

// serveFetch confirms leadership first, so that a deposed leader never reports an old head.
func (c *call) serveFetch(request *korvelv1.FetchRequest, reply replyFunc) {
	c.replica.ReadBarrierAsync(func(err error) {
		if err == nil {
			err = c.fetchQueue.pushFetch(queuedFetch{c, request, reply, time.Now().Add(fetchQueueTimeout)})
		}
		if err != nil {
			reply(nil, err)
		}
	})
}

func (q *fetchQueue) pushFetch(fetch queuedFetch) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.fetches) >= maxQueuedFetches {
		return errFetchQueueFull
	}
	if q.fetches = append(q.fetches, fetch); q.freeWorkerCount > 0 {
		q.freeWorkerCount--
		go q.runWorker()
	}
	return nil
}

func (q *fetchQueue) runWorker() {
	growStack(0)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.fetches) > 0 {
		fetch := q.fetches[0]
		q.fetches[0], q.fetches = queuedFetch{}, q.fetches[1:]
		q.mutex.Unlock()
		fetch.reply.sendResponse(fetch.buildResponse())
		q.mutex.Lock()
	}
	q.freeWorkerCount++
}

func (f *queuedFetch) buildResponse() (*korvelv1.Response, error) {
	if time.Now().After(f.queueDeadline) || f.deadline.HasPassed() {
		return nil, errFetchQueueFull
	}
	response, err := f.fetchRecords(f.request)
	f.logUnreadable(err)
	if korvelv1.GetErrorCode(err) != korvelv1.Error_UNSPECIFIED {
		return servicepb.NewErrorResponse(err), nil
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: response}}, err
}
