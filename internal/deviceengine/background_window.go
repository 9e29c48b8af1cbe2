package deviceengine

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// The window is what the link has carried in about the last transferPeriod, within these bounds.
	minBackgroundBytes, maxBackgroundBytes = 256 << 10, 2 << 20
	transferPeriod                         = time.Second
	initialTaskBytes                       = 32 << 10
	// stallTimeout is how long a full window waits for a task to end before it tests the link.
	stallTimeout = time.Second
)

// backgroundWindow bounds the bytes that background tasks have on the link, behind which the application's
// calls wait. A reply's size is unknown in advance, so each task counts as the mean of the recent ones.
type backgroundWindow struct {
	// turn orders the waiting tasks.
	turn      *semaphore.Weighted
	taskEnded signal

	mutex sync.Mutex
	// Only the tasks that have started since resetCount last rose are in taskCount.
	taskCount, resetCount      int
	meanTaskBytes, recentBytes float64
	lastEndTime                time.Time
}

func newBackgroundWindow() *backgroundWindow {
	return &backgroundWindow{turn: semaphore.NewWeighted(1), meanTaskBytes: initialTaskBytes}
}

func (w *backgroundWindow) computeRecentBytes() float64 {
	return w.recentBytes * math.Exp(-float64(time.Since(w.lastEndTime))/float64(transferPeriod))
}

func (w *backgroundWindow) hasSpace() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	size := min(max(w.computeRecentBytes(), minBackgroundBytes), maxBackgroundBytes)
	return float64(w.taskCount)*w.meanTaskBytes < size && w.taskCount < maxParallelCalls
}

// startTask waits for space and then for waitUntilReady. drainLink must return once the replies that are
// on the link have arrived.
func (w *backgroundWindow) startTask(
	ctx context.Context, drainLink, waitUntilReady func() error,
) (endTask func(byteCount int64), err error) {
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
	return func(byteCount int64) { w.endTask(resetCount, float64(byteCount)) }, nil
}

func (w *backgroundWindow) waitForSpace(ctx context.Context, drainLink func() error) error {
	stall, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if w.taskEnded.waitUntil(stall, w.hasSpace) == nil {
		return nil
	}
	start := time.Now()
	if err := drainLink(); err != nil {
		return err
	}
	// On a slow link, a task may have sent its next request meanwhile.
	if time.Since(start) > stallTimeout {
		return w.waitForSpace(ctx, drainLink)
	}
	// The tasks wait for something else, such as an unavailable shard, and must not block the others.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.taskCount, w.resetCount = 0, w.resetCount+1
	return nil
}

func (w *backgroundWindow) endTask(resetCount int, byteCount float64) {
	defer w.taskEnded.broadcast()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if resetCount == w.resetCount {
		w.taskCount--
	}
	if byteCount > 0 {
		w.meanTaskBytes += (byteCount - w.meanTaskBytes) / 8
		w.recentBytes, w.lastEndTime = w.computeRecentBytes()+byteCount, time.Now()
	}
}

// taskBytesKey is the context key of the *atomic.Int64 to which Device.call adds the bytes of a background task.
type taskBytesKey struct{}

// limitFetchBytes returns maxBytes, or less in a background task.
func limitFetchBytes(ctx context.Context, maxBytes uint32) uint32 {
	if ctx.Value(taskBytesKey{}) != nil {
		return min(maxBytes, backgroundFetchBytes)
	}
	return maxBytes
}

// runDeferred calls work within the background window, once waitForBackgroundTurn allows it.
func (d *Device) runDeferred(ctx context.Context, work func(context.Context) error) error {
	c, err := d.getConnection()
	if err != nil {
		return err
	}
	drainLink := func() error {
		// The node answers this by itself, behind its earlier responses. That of a ping would pass them.
		_, err := d.callSubscribe(ctx, &korvelv1.SubscribeRequest{})
		return err
	}
	endTask, err := c.backgroundWindow.startTask(ctx, drainLink, func() error { return d.waitForBackgroundTurn(ctx) })
	if err != nil {
		return err
	}
	var byteCount atomic.Int64
	defer func() { endTask(byteCount.Load()) }()
	return work(context.WithValue(ctx, taskBytesKey{}, &byteCount))
}

// waitForBackgroundTurn waits until no refresh needs the link and the store keeps up.
func (d *Device) waitForBackgroundTurn(ctx context.Context) error {
	return errors.Join(d.waitUntilResumed(ctx), d.refresher.waitUntilIdle(ctx), d.writer.WaitForCapacity(ctx))
}
