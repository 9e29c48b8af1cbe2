package gateway

import (
	"sync"
	"time"

	"korvel.example/korvel/internal/service/gateway/wakeup"
)

const (
	// readBacklogBytes bounds the queued output of a connection plus the expected responses of its
	// reads.
	readBacklogBytes = 2 << 20
	// The expected size of a response is a moving average over about responseSampleCount reads.
	initialResponseBytes, minResponseBytes, responseSampleCount = 128 << 10, 2 << 10, 8
	// A read that takes one to two readCreditIntervals, as on an unavailable shard, delays no other.
	readCreditInterval = 500 * time.Millisecond
	// On a congested node, a connection has congestedReadCount reads in flight, or one for each session.
	congestedReadCount = 4
	// Above maxQueuedReadBytes for each session, no request is read.
	maxQueuedReadBytes      = 32 << 10
	queuedReadOverheadBytes = 256
)

// readQueue starts a connection's reads no faster than the client receives their responses, so the
// gateway does not compute responses that it cannot send. See journal/overload.md.
type readQueue struct {
	outbox *outbox

	mutex         sync.Mutex
	reads         []queuedRead
	queuedBytes   int
	wake          wakeup.Signal // nil while no dispatcher runs
	responseBytes int
	// activeCounts are the unanswered reads that started in interval and in the one before.
	activeCounts [2]int
	interval     time.Duration
}

// startReadFunc starts a read. It must call finish once, with the size of the queued response.
type startReadFunc func(finish func(responseBytes int))

type queuedRead struct {
	start     startReadFunc
	byteCount int
}

// tryStart returns nil if the read must be queued, and otherwise its finish function.
func (q *readQueue) tryStart() func(responseBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.reads) > 0 {
		return nil
	}
	return q.acquireReadCredit()
}

// enqueueRead calls start in another goroutine. byteCount counts towards isFull.
func (q *readQueue) enqueueRead(byteCount int, start startReadFunc) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reads, q.queuedBytes = append(q.reads, queuedRead{start, byteCount}), q.queuedBytes+byteCount; q.wake == nil {
		q.wake = make(wakeup.Signal, 1)
		go q.dispatchReads(q.wake)
	}
}

func (q *readQueue) isFull(sessionCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes > sessionCount*maxQueuedReadBytes
}

func (q *readQueue) dispatchReads(wake wakeup.Signal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ctx := q.outbox.connection.ctx; len(q.reads) > 0 && ctx.Err() == nil; q.mutex.Lock() {
		read, finish := q.reads[0], q.acquireReadCredit()
		if finish == nil {
			q.mutex.Unlock()
			wake.Wait(ctx, time.After(backlogPollInterval))
			continue
		}
		q.reads[0], q.reads, q.queuedBytes = queuedRead{}, q.reads[1:], q.queuedBytes-read.byteCount
		q.mutex.Unlock()
		read.start(finish)
	}
	q.reads, q.queuedBytes, q.wake = nil, 0, nil
}

// acquireReadCredit returns nil if the connection has no capacity for another response.
func (q *readQueue) acquireReadCredit() (finish func(responseBytes int)) {
	interval := readClock() / readCreditInterval
	for range min(interval-q.interval, 2) {
		q.activeCounts = [2]int{0, q.activeCounts[0]}
	}
	q.interval = interval
	limit, g := int64(readBacklogBytes), q.outbox.connection.gateway
	if g.outputBytes.Load() > g.limits.MaxOutputBytes/2 && q.outbox.byteCount.Load() > 0 {
		limit /= backlogDivisor
	}
	// On a congested node, reads wait here, where they hold none of its budget and need no retry.
	activeCount, isCongested := q.activeCounts[0]+q.activeCounts[1], g.flow.IsCongested()
	if isCongested && activeCount >= max(congestedReadCount, int(q.outbox.connection.sessionCount.Load())) ||
		q.outbox.byteCount.Load()+int64(activeCount*q.responseBytes) > limit {
		return nil
	}
	q.activeCounts[0]++
	return func(responseBytes int) { q.finishRead(interval, responseBytes) }
}

func (q *readQueue) finishRead(interval time.Duration, responseBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if age := int(q.interval - interval); age < len(q.activeCounts) {
		q.activeCounts[age]--
	}
	q.responseBytes = max(minResponseBytes, q.responseBytes+(responseBytes-q.responseBytes)/responseSampleCount)
	q.wake.Notify()
}
