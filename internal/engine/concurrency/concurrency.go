package concurrency

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	MaxParallelCalls = 128
	// MaxSmallCalls replaces MaxParallelCalls if the replies are about 1 KB, or if the caller also bounds their bytes.
	MaxSmallCalls = 1024
)

// Signal wakes every goroutine that waits for a change. The zero value allocates nothing.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next broadcast closes. Call it before testing the condition.
func (s *Signal) GetChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast wakes the current waiters.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil tests condition at once, and then after each broadcast.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	if condition() {
		return nil
	}
	for changed := s.GetChannel(); !condition(); changed = s.GetChannel() {
		if err := WaitForChannel(ctx, changed); err != nil {
			return err
		}
	}
	return nil
}

// NewLatch returns a channel and an idempotent function that closes it and then calls handleClose.
func NewLatch(handleClose func()) (chan struct{}, func()) {
	channel := make(chan struct{})
	return channel, sync.OnceFunc(func() {
		close(channel)
		handleClose()
	})
}

// IsClosed reports, without waiting, whether latch is closed.
func IsClosed(latch <-chan struct{}) bool {
	select {
	case <-latch:
		return true
	default:
		return false
	}
}

// RunParallel calls work for each index below count, at most limit at once, and cancels the rest at
// the first error.
func RunParallel(ctx context.Context, count, limit int, work func(ctx context.Context, index int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(limit)
	for index := range count {
		calls.Go(func() error { return work(ctx, index) })
	}
	return calls.Wait()
}

// ContextMutex is a mutex that may be held across network calls, because a waiter can cancel.
type ContextMutex struct {
	// released is nil while the mutex is free.
	released atomic.Pointer[chan struct{}]
}

// Lock returns the cause of ctx if that ends first.
func (m *ContextMutex) Lock(ctx context.Context) error {
	for {
		released := m.TryLock()
		if released == nil {
			return nil
		}
		if err := WaitForChannel(ctx, released); err != nil {
			return err
		}
	}
}

// TryLock returns nil if it acquired m, and otherwise a channel that the holder's unlock closes.
func (m *ContextMutex) TryLock() <-chan struct{} {
	for {
		if released := m.released.Load(); released != nil {
			return *released
		} else if m.released.CompareAndSwap(nil, new(make(chan struct{}))) {
			return nil
		}
	}
}

// Unlock must follow a successful Lock or TryLock.
func (m *ContextMutex) Unlock() { close(*m.released.Swap(nil)) }

// WaitForChannel receives once from channel, or returns the cause of ctx.
func WaitForChannel[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
