package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

const (
	// streamPollInterval bounds the time to detect a lost push or a dead leader.
	streamPollInterval = 500 * time.Millisecond
	// maxBatchSize bounds the subscriptions, and separately the head comparisons, of one request. It
	// does not shrink for a slow shard, whose backlog would then last longer (journal/reconnects.md).
	maxBatchSize = 4096
	// A request costs the leader a round of heartbeats, so a busy node collects changes for this many
	// periods of its pacer.
	batchPeriodCount = 4
	maxInboxBytes    = 8 << 20
	retryDelay       = 50 * time.Millisecond
)

var (
	updateStream    = servicepb.NewStub[servicepb.StreamRequest, servicepb.StreamResponse](servicepb.MethodSubscribe)
	errStreamClosed = errors.New("the shard's leader closed the push stream")
)

// topicTable is the part of a feed that depends on the kind of shard. The feed holds its mutex
// during every call, including that of finishBatch.
type topicTable interface {
	// isIdle reports whether there is neither a topic nor a queued change.
	isIdle() bool
	// invalidateTopics queues a subscription and head comparison for every topic.
	invalidateTopics()
	// takeBatch moves queued changes into request, and returns the handler of its outcome.
	takeBatch(request *servicepb.StreamRequest) (finishBatch func(*servicepb.HeadsResponse, error))
	// failQueued refuses the queued subscriptions.
	failQueued(err error)
	deliverPush(push *servicepb.Push)
}

// feed is the gateway's side of the push stream of one shard. It has one request in flight, so
// changes are batched and ordered.
type feed struct {
	gateway *Gateway
	id      shard.ID
	table   topicTable
	wake    wakeSignal

	mutex         sync.Mutex
	streamID      uint64 // 0 while no stream is open
	requestNumber uint64
	pushCount     uint64

	inboxMutex sync.Mutex
	inbox      [][]byte // encoded pushes
	inboxBytes int      // includes the pushes being delivered
}

func (f *feed) run(ctx context.Context) {
	for ctx.Err() == nil {
		f.mutex.Lock()
		isIdle, isOpen := f.table.isIdle(), f.streamID != 0
		f.mutex.Unlock()
		switch {
		case isIdle:
			f.wake.wait(ctx, nil)
		case !isOpen:
			f.openStream(ctx)
		default:
			f.sendBatch(ctx)
		}
	}
}

func (f *feed) openStream(ctx context.Context) {
	streamID := rand.Uint64() | 1
	_, err := f.callLeader(ctx, &servicepb.StreamRequest{StreamId: streamID})
	f.mutex.Lock()
	if err != nil {
		f.table.failQueued(err)
		f.mutex.Unlock()
		shard.SleepContext(ctx, retryDelay)
		return
	}
	f.streamID, f.requestNumber, f.pushCount = streamID, 0, 0
	f.table.invalidateTopics()
	f.mutex.Unlock()
}

func (f *feed) sendBatch(ctx context.Context) {
	f.mutex.Lock()
	f.requestNumber++
	request := &servicepb.StreamRequest{StreamId: f.streamID, RequestNumber: f.requestNumber, ReceivedPushCount: f.pushCount}
	finishBatch := f.table.takeBatch(request)
	f.mutex.Unlock()

	heads, err := f.callLeader(ctx, request)

	f.mutex.Lock()
	if err != nil {
		f.streamID = 0
	}
	finishBatch(heads, err)
	f.mutex.Unlock()
	if err == nil {
		if request.Subscribe.CountTopics() < maxBatchSize {
			shard.SleepContext(ctx, batchPeriodCount*f.gateway.pacer.GetPeriod())
		}
		f.wake.wait(ctx, time.After(streamPollInterval))
	} else if !errors.Is(err, errStreamClosed) {
		shard.SleepContext(ctx, retryDelay)
	}
}

func (f *feed) callLeader(ctx context.Context, request *servicepb.StreamRequest) (*servicepb.HeadsResponse, error) {
	response, err := updateStream.Call(ctx, f.gateway.router, f.id, request)
	if err != nil {
		return nil, err
	}
	if response.IsClosed {
		return nil, errStreamClosed
	}
	heads := &servicepb.HeadsResponse{}
	return heads, heads.UnmarshalVT(response.Heads)
}

// enqueuePush moves fan-out off the caller, which is a shard's apply loop or a peer's read loop. A
// push that does not fit is dropped, and detected as lost.
func (f *feed) enqueuePush(encoded []byte) {
	f.inboxMutex.Lock()
	defer f.inboxMutex.Unlock()
	if f.inboxBytes == 0 {
		go f.drainInbox()
	}
	if f.inboxBytes < maxInboxBytes {
		f.inbox, f.inboxBytes = append(f.inbox, encoded), f.inboxBytes+len(encoded)
	}
}

func (f *feed) drainInbox() {
	f.inboxMutex.Lock()
	defer f.inboxMutex.Unlock()
	for f.inboxBytes > 0 {
		batch, byteCount := f.inbox, f.inboxBytes
		f.inbox = nil
		f.inboxMutex.Unlock()
		for _, encoded := range batch {
			if push := new(servicepb.Push); push.UnmarshalVT(encoded) == nil {
				f.receivePush(push)
			}
		}
		f.inboxMutex.Lock()
		f.inboxBytes -= byteCount
	}
}

// receivePush delivers push whichever stream it belongs to, because its records are committed.
func (f *feed) receivePush(push *servicepb.Push) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if push.StreamId == f.streamID {
		if f.pushCount++; push.PushNumber != f.pushCount {
			f.streamID = 0
			f.wake.notify()
		}
	}
	f.table.deliverPush(push)
}

// takeElements removes up to maxBatchSize elements from queue, and wakes f if more remain.
func takeElements[T any](queue *[]T, f *feed) []T {
	taken := *queue
	if len(taken) <= maxBatchSize {
		*queue = nil
		return taken
	}
	f.wake.notify()
	*queue = taken[maxBatchSize:]
	return taken[:maxBatchSize:maxBatchSize]
}

// wakeSignal wakes one goroutine. Its capacity is 1.
type wakeSignal chan struct{}

func (w wakeSignal) notify() {
	select {
	case w <- struct{}{}:
	default:
	}
}

func (w wakeSignal) wait(ctx context.Context, timeout <-chan time.Time) {
	select {
	case <-w:
	case <-timeout:
	case <-ctx.Done():
	}
}
