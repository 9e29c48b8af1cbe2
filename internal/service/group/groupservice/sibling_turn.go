package groupservice

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
)

type senderKey struct {
	id   group.ID
	user string
}

// siblingTurns holds a queue for each user and group in which a device has lost repeatedly to its siblings' messages.
// It has its own mutex, because a coordinator's is held during a commit.
type siblingTurns struct {
	// queueCount spares other messages the mutex.
	queueCount atomic.Int64
	mutex      sync.Mutex
	queues     map[senderKey]*senderQueue
}

type senderQueue struct {
	scheduler.SenderQueue
	// changed is closed and replaced when Version changes.
	changed chan struct{}
}

// updateQueue calls change with the queue of key. It creates one only with mayCreate, and deletes an empty one.
func (t *siblingTurns) updateQueue(key senderKey, mayCreate bool, change func(*senderQueue)) {
	if !mayCreate && t.queueCount.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	if queue == nil && !mayCreate {
		return
	} else if queue == nil {
		if queue = (&senderQueue{changed: make(chan struct{})}); t.queues == nil {
			t.queues = map[senderKey]*senderQueue{}
		}
		t.queues[key] = queue
	}
	version := queue.Version
	if mayCreate || !queue.IsEmpty(time.Now()) {
		change(queue)
	}
	if queue.IsEmpty(time.Now()) {
		delete(t.queues, key)
	}
	if queue.Version != version {
		close(queue.changed)
		queue.changed = make(chan struct{})
	}
	t.queueCount.Store(int64(len(t.queues)))
}

func (t *siblingTurns) hasQueue(key senderKey) (found bool) {
	t.updateQueue(key, false, func(*senderQueue) { found = true })
	return found
}

func (t *siblingTurns) requestTurn(key senderKey, send scheduler.Send) {
	t.updateQueue(key, true, func(queue *senderQueue) { queue.RequestTurn(send, time.Now()) })
}

func (t *siblingTurns) endTurn(key senderKey, device uint64) {
	t.updateQueue(key, false, func(queue *senderQueue) { queue.EndTurn(device, time.Now()) })
}

// awaitTurn returns false if a sibling still has the turn after maxWaitTime. The device keeps its position.
func (t *siblingTurns) awaitTurn(ctx context.Context, key senderKey, send scheduler.Send) bool {
	for deadline := time.Now().Add(maxWaitTime); ctx.Err() == nil && time.Now().Before(deadline); {
		var delay time.Duration
		var changed chan struct{}
		t.updateQueue(key, false, func(queue *senderQueue) { delay, changed = queue.RequestTurn(send, time.Now()), queue.changed })
		if delay == 0 {
			return true
		}
		select {
		case <-changed:
		case <-backoff.StartTimer(min(delay, time.Until(deadline))):
		case <-ctx.Done():
		}
	}
	return false
}

func (t *siblingTurns) deleteEmptyQueues() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.queues, func(_ senderKey, queue *senderQueue) bool { return queue.IsEmpty(time.Now()) })
	t.queueCount.Store(int64(len(t.queues)))
}
