package session

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/engine/concurrency"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// The window is what the link has carried in about the last transferPeriod, within these bounds.
	minBackgroundBytes, MaxBackgroundBytes = 256 << 10, 2 << 20
	transferPeriod                         = time.Second
	initialCallBytes                       = 32 << 10
	// More than concurrency.MaxParallelCalls tasks run only if, by Little's law, a call then takes at most
	// maxCallRoundTrips. That fills a fast link, and hardly lengthens the queue of a slow one. See journal/bulk-calls.md.
	maxCallRoundTrips = 3
	// meanCallCount is about the number of calls in the mean size.
	meanCallCount = 8
	// stallTimeout is how long a full window waits for a task to end before it tests the link.
	stallTimeout = time.Second
)

// backgroundWindow bounds the bytes that background tasks have on the link, behind which the application's
// calls wait. A reply's size is unknown in advance, so each task counts as one call of the recent mean.
type backgroundWindow struct {
	// turn orders the waiting tasks.
	turn         *semaphore.Weighted
	changed      concurrency.Signal
	getRoundTrip func() time.Duration

	mutex sync.Mutex
	// Only the tasks that have started since resetCount last rose are in taskCount.
	taskCount, resetCount      int
	meanCallBytes, recentBytes float64
	recentCallCount            float64
	lastCallTime               time.Time
}

func newBackgroundWindow(getRoundTrip func() time.Duration) *backgroundWindow {
	return &backgroundWindow{turn: semaphore.NewWeighted(1), getRoundTrip: getRoundTrip, meanCallBytes: initialCallBytes}
}

// computeDecay returns the present weight of recentBytes and recentCallCount.
func (w *backgroundWindow) computeDecay() float64 {
	return math.Exp(-float64(time.Since(w.lastCallTime)) / float64(transferPeriod))
}

func (w *backgroundWindow) hasSpace() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	decay := w.computeDecay()
	size := min(max(decay*w.recentBytes, minBackgroundBytes), MaxBackgroundBytes)
	callsPerRoundTrip := decay * w.recentCallCount * float64(w.getRoundTrip()) / float64(transferPeriod)
	maxTaskCount := min(max(int(maxCallRoundTrips*callsPerRoundTrip), concurrency.MaxParallelCalls), concurrency.MaxSmallCalls)
	return float64(w.taskCount)*w.meanCallBytes < size && w.taskCount < maxTaskCount
}

// startTask waits for space and then for waitUntilReady. drainLink must return once the replies that are
// on the link have arrived.
func (w *backgroundWindow) startTask(
	ctx context.Context, drainLink, waitUntilReady func() error,
) (endTask func(), err error) {
	if w.turn.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer w.turn.Release(1)
	if err := w.waitForSpace(ctx, drainLink); err != nil {
		return nil, err
	}
	if err := waitUntilReady(); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.taskCount++
	resetCount := w.resetCount
	return func() { w.endTask(resetCount) }, nil
}

func (w *backgroundWindow) waitForSpace(ctx context.Context, drainLink func() error) error {
	for {
		start := time.Now()
		stall, cancel := context.WithTimeout(ctx, stallTimeout)
		err := w.changed.WaitUntil(stall, w.hasSpace)
		cancel()
		if err == nil {
			return nil
		}
		if err := drainLink(); err != nil {
			return err
		}
		// After a slow response, the task of the last reply may not have recorded it yet.
		if time.Since(start) < 2*stallTimeout {
			w.resetIfIdleSince(start)
		}
	}
}

// resetIfIdleSince forgets the tasks if none has completed a call. They then wait for something other than
// the link, such as an unavailable shard, and must not block the others.
func (w *backgroundWindow) resetIfIdleSince(start time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.lastCallTime.After(start) {
		w.taskCount, w.resetCount = 0, w.resetCount+1
	}
}

func (w *backgroundWindow) endTask(resetCount int) {
	defer w.changed.Broadcast()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if resetCount == w.resetCount {
		w.taskCount--
	}
}

// recordCall takes the size of a task's request and response.
func (w *backgroundWindow) recordCall(byteCount int) {
	defer w.changed.Broadcast()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.meanCallBytes += (float64(byteCount) - w.meanCallBytes) / meanCallCount
	decay := w.computeDecay()
	w.recentBytes, w.recentCallCount, w.lastCallTime = decay*w.recentBytes+float64(byteCount), decay*w.recentCallCount+1, time.Now()
}

type backgroundKey struct{}

// isBackground reports whether ctx belongs to work of RunDeferred.
func isBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

// LimitFetchBytes returns maxBytes, or less in a background task.
func LimitFetchBytes(ctx context.Context, maxBytes uint32) uint32 {
	if isBackground(ctx) {
		return min(maxBytes, backgroundFetchBytes)
	}
	return maxBytes
}

// RunDeferred calls work within the background window, once WaitForBackgroundTurn allows it.
func (s *Session) RunDeferred(ctx context.Context, work func(context.Context) error) error {
	c, err := s.GetConnection()
	if err != nil {
		return err
	}
	drainLink := func() error {
		// The node answers this by itself, behind its earlier responses. That of a ping would pass them.
		_, err := s.CallSubscribe(ctx, &korvelv1.SubscribeRequest{})
		return err
	}
	endTask, err := c.backgroundWindow.startTask(ctx, drainLink, func() error { return s.WaitForBackgroundTurn(ctx) })
	if err != nil {
		return err
	}
	defer endTask()
	return work(context.WithValue(ctx, backgroundKey{}, true))
}

// WaitForBackgroundTurn waits until no refresh needs the link and the store keeps up.
func (s *Session) WaitForBackgroundTurn(ctx context.Context) error {
	return errors.Join(s.WaitUntilResumed(ctx), s.handler.WaitUntilIdle(ctx), s.writer.WaitForCapacity(ctx))
}

// backgroundFetchBytes keeps the replies in flight small, since a refresh may start at any time.
const backgroundFetchBytes = 64 << 10
