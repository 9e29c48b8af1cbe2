package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/prefetch"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/gateway/wakeup"
)

const (
	// flushInterval is the resolution of delayed writes.
	flushInterval = fanout.FlushInterval
	// maxBatchWrites take about a third of flushInterval.
	maxBatchWrites = 256
	// prefetchedWrites is the number of connections whose cache misses overlap.
	prefetchedWrites = 16
)

// flusher writes the output of many connections in one goroutine, because waking a thread costs more
// than the write that it is woken for. See journal/push-transport.md and journal/gateway-cpu.md.
type flusher struct {
	wake  wakeup.Signal
	mutex sync.Mutex
	// due is indexed by a multiple of flushInterval in readClock time.
	due map[time.Duration][]*outbox
	// prompt holds the outboxes that wait for no tick. Unless it is empty, flushPrompt is about to run.
	prompt []*outbox
}

func newFlusher() *flusher {
	return &flusher{wake: make(wakeup.Signal, 1), due: map[time.Duration][]*outbox{}}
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

// schedulePromptFlush calls o.flushIfDue now, in a goroutine that it shares with a record's other recipients.
func (f *flusher) schedulePromptFlush(o *outbox) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.prompt = append(f.prompt, o); len(f.prompt) == 1 {
		go f.flushPrompt()
	}
}

func (f *flusher) flushPrompt() {
	f.mutex.Lock()
	outboxes := f.prompt
	f.prompt = nil
	f.mutex.Unlock()
	flushOutboxes(outboxes, readClock())
}

func (f *flusher) run(ctx context.Context) {
	for shard.SleepContext(ctx, flushInterval-readClock()%flushInterval) {
		now := readClock()
		if outboxes, isIdle := f.takeDueOutboxes(now); isIdle {
			f.wake.Wait(ctx, nil)
		} else if len(outboxes) > 0 {
			go flushOutboxes(outboxes, now)
		}
	}
}

func (f *flusher) takeDueOutboxes(now time.Duration) (taken []*outbox, isIdle bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isIdle = len(f.due) == 0
	for flushTime, outboxes := range f.due {
		if flushTime <= now {
			taken = append(outboxes, taken...)
			delete(f.due, flushTime)
		}
	}
	return taken, isIdle
}

// flushOutboxes writes the last batch of outboxes itself, and starts a goroutine for each other one.
func flushOutboxes(outboxes []*outbox, now time.Duration) {
	for len(outboxes) > maxBatchWrites {
		go flushOutboxes(outboxes[:maxBatchWrites], now)
		outboxes = outboxes[maxBatchWrites:]
	}
	batch := &flushBatch{outboxes: outboxes, now: now}
	if len(outboxes) > 1 {
		defer time.AfterFunc(flushInterval, batch.flushConcurrently).Stop()
	}
	for chunk := range slices.Chunk(outboxes, prefetchedWrites) {
		prefetchOutboxes(chunk)
		for range chunk {
			o := batch.takeOutbox()
			if o == nil {
				return
			}
			o.flushIfDue(now)
		}
	}
}

// flushBatch is the work of one goroutine.
type flushBatch struct {
	outboxes  []*outbox
	now       time.Duration
	nextIndex atomic.Int64
}

func (b *flushBatch) takeOutbox() *outbox {
	if index := int(b.nextIndex.Add(1)) - 1; index < len(b.outboxes) {
		return b.outboxes[index]
	}
	return nil
}

// flushConcurrently gives each remaining outbox a goroutine, because a write may be blocked on a slow reader.
func (b *flushBatch) flushConcurrently() {
	for o := b.takeOutbox(); o != nil; o = b.takeOutbox() {
		go o.flushIfDue(b.now)
	}
}

// prefetchOutboxes has a loop for each level of pointers.
func prefetchOutboxes(outboxes []*outbox) {
	for _, o := range outboxes {
		prefetch.LoadObject(o)
	}
	for _, o := range outboxes {
		prefetch.LoadObject(o.pushes)
	}
	for _, o := range outboxes {
		o.writePath.Load()
		o.pushes.PrefetchPushes()
	}
	for _, o := range outboxes {
		o.pushes.PrefetchRecords()
	}
}
