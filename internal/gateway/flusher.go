package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/gateway/fanout"
	"korvel.example/korvel/internal/gateway/wakeup"
	"korvel.example/korvel/internal/shard"
)

// flushInterval is the resolution of delayed writes.
const flushInterval = fanout.FlushInterval

// flusher writes the delayed output of all connections in ticks, because waking a thread costs more
// than the write that it is woken for. See journal/push-transport.md.
type flusher struct {
	wake  wakeup.Signal
	mutex sync.Mutex
	// due is indexed by a multiple of flushInterval in readClock time.
	due map[time.Duration][]*outbox
}

func newFlusher() *flusher {
	return &flusher{wake: make(wakeup.Signal, 1), due: map[time.Duration][]*outbox{}}
}

// flushBatch is the work of one tick.
type flushBatch struct {
	outboxes  []*outbox
	now       time.Duration
	nextIndex atomic.Int64
}

// scheduleFlush calls o.flushIfDue at flushTime.
func (f *flusher) scheduleFlush(o *outbox, flushTime time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.due) == 0 {
		f.wake.Notify()
	}
	f.due[flushTime] = append(f.due[flushTime], o)
}

// run gives each batch to one goroutine. If that blocks on a slow reader or has too much work, the
// next tick gives each remaining outbox a goroutine of its own.
func (f *flusher) run(ctx context.Context) {
	for batch := new(flushBatch); shard.SleepContext(ctx, flushInterval-readClock()%flushInterval); {
		for o := batch.takeOutbox(); o != nil; o = batch.takeOutbox() {
			go o.flushIfDue(batch.now)
		}
		if next := f.takeBatch(readClock()); next == nil {
			f.wake.Wait(ctx, nil)
		} else if batch = next; len(batch.outboxes) > 0 {
			go batch.flushAll()
		}
	}
}

// takeBatch returns nil if nothing is scheduled.
func (f *flusher) takeBatch(now time.Duration) *flushBatch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.due) == 0 {
		return nil
	}
	batch := &flushBatch{now: now}
	for flushTime, outboxes := range f.due {
		if flushTime <= now {
			batch.outboxes = append(batch.outboxes, outboxes...)
			delete(f.due, flushTime)
		}
	}
	return batch
}

func (b *flushBatch) takeOutbox() *outbox {
	if index := int(b.nextIndex.Add(1)) - 1; index < len(b.outboxes) {
		return b.outboxes[index]
	}
	return nil
}

func (b *flushBatch) flushAll() {
	for o := b.takeOutbox(); o != nil; o = b.takeOutbox() {
		o.flushIfDue(b.now)
	}
}
