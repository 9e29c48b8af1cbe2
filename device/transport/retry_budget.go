package transport

import (
	"context"
	"sync"
	"time"
)

const (
	maxRetryTokens = 16
	// retryTokenInterval is the time in which a session whose calls all fail earns one retry.
	retryTokenInterval = 250 * time.Millisecond
)

// retryBudget bounds the rate at which a session repeats refused calls, however many there are. A
// successful retry earns two more, so a backlog drains in a few round trips once the service has
// recovered. The zero value is full.
type retryBudget struct {
	mutex sync.Mutex
	// fullTime is when all spent tokens have been earned again.
	fullTime time.Time
	waiters  []retryWaiter
	timer    *time.Timer
}

type retryWaiter struct {
	ctx     context.Context
	granted chan struct{}
}

// waitForToken returns early if ctx or stopped ends.
func (b *retryBudget) waitForToken(ctx context.Context, stopped <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	granted := make(chan struct{})
	b.mutex.Lock()
	b.waiters = append(b.waiters, retryWaiter{ctx, granted})
	b.mutex.Unlock()
	b.addTokens(0)
	select {
	case <-granted:
	case <-ctx.Done():
	case <-stopped:
	}
}

func (b *retryBudget) addTokens(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	debt := max(0, max(0, b.fullTime.Sub(now))-time.Duration(count)*retryTokenInterval)
	for ; len(b.waiters) > 0 && debt <= (maxRetryTokens-1)*retryTokenInterval; b.waiters = b.waiters[1:] {
		if b.waiters[0].ctx.Err() == nil {
			debt += retryTokenInterval
			close(b.waiters[0].granted)
		}
	}
	b.fullTime = now.Add(debt)
	switch delay := debt - (maxRetryTokens-1)*retryTokenInterval; {
	case len(b.waiters) == 0:
	case b.timer == nil:
		b.timer = time.AfterFunc(delay, func() { b.addTokens(0) })
	default:
		b.timer.Reset(delay)
	}
}
