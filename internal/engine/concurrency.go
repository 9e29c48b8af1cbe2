package engine

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	maxParallelCalls = 128
	// maxSmallCalls replaces maxParallelCalls if the replies are about 1 KB, so that latency is the limit.
	maxSmallCalls = 1024
)

// signal wakes every goroutine that waits for a change. The zero value allocates nothing.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next broadcast closes. Call it before testing the condition.
func (s *signal) getChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// waitUntil tests condition at once, and then after each broadcast.
func (s *signal) waitUntil(ctx context.Context, condition func() bool) error {
	if condition() {
		return nil
	}
	for changed := s.getChannel(); !condition(); changed = s.getChannel() {
		if err := waitForChannel(ctx, changed); err != nil {
			return err
		}
	}
	return nil
}

// newLatch returns a channel and an idempotent function that closes it and then calls handleClose.
func newLatch(handleClose func()) (chan struct{}, func()) {
	channel := make(chan struct{})
	return channel, sync.OnceFunc(func() {
		close(channel)
		handleClose()
	})
}

func isClosed(latch <-chan struct{}) bool {
	select {
	case <-latch:
		return true
	default:
		return false
	}
}

// runParallel calls work for each index below count, at most limit at once, and cancels the rest at
// the first error.
func runParallel(ctx context.Context, count, limit int, work func(ctx context.Context, index int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(limit)
	for index := range count {
		calls.Go(func() error { return work(ctx, index) })
	}
	return calls.Wait()
}

// contextMutex is a mutex that may be held across network calls, because a waiter can cancel.
type contextMutex struct {
	// released is nil while the mutex is free.
	released atomic.Pointer[chan struct{}]
}

func (m *contextMutex) lock(ctx context.Context) error {
	for {
		released := m.tryLock()
		if released == nil {
			return nil
		}
		if err := waitForChannel(ctx, released); err != nil {
			return err
		}
	}
}

// tryLock returns nil if it acquired m, and otherwise a channel that the holder's unlock closes.
func (m *contextMutex) tryLock() <-chan struct{} {
	for {
		if released := m.released.Load(); released != nil {
			return *released
		} else if m.released.CompareAndSwap(nil, new(make(chan struct{}))) {
			return nil
		}
	}
}

func (m *contextMutex) unlock() { close(*m.released.Swap(nil)) }

func waitForChannel[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
