package transport

import (
	"context"
	"sync"
	"time"
)

const (
	maxRetryTokens = 16
	// A session whose calls all fail earns one retry in retryTokenInterval. After a larger retry that takes as long
	// as retryBytesPerSecond implies, up to maxRetryTokenInterval. A node cannot give its peers' packets priority
	// over those of devices, so repeated uploads must not fill its link (journal/triple-load.md).
	retryTokenInterval    = 250 * time.Millisecond
	maxRetryTokenInterval = 3 * time.Second
	retryBytesPerSecond   = 256
)

// retryBudget bounds the rate at which a session repeats failed calls, however many there are. A
// successful retry earns two more, so a backlog drains in a few round trips once the service has
// recovered. The zero value is full.
type retryBudget struct {
	mutex sync.Mutex
	// spentCount is the number of tokens that had not been earned again at updateTime.
	spentCount float64
	updateTime time.Time
	// lastRetryBytes is the size of the latest retry.
	lastRetryBytes int
	waiters        []retryWaiter
	timer          *time.Timer
}

type retryWaiter struct {
	ctx       context.Context
	byteCount int
	granted   chan struct{}
}

// waitForToken waits until a request of byteCount bytes may be repeated. It returns early if ctx or stopped ends.
func (b *retryBudget) waitForToken(ctx context.Context, byteCount int, stopped <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	granted := make(chan struct{})
	b.mutex.Lock()
	b.waiters = append(b.waiters, retryWaiter{ctx, byteCount, granted})
	b.mutex.Unlock()
	b.addTokens(0)
	select {
	case <-granted:
	case <-ctx.Done():
	case <-stopped:
	}
}

// discardTokens keeps the sessions of an overloaded node from spending their saved tokens at the same time.
func (b *retryBudget) discardTokens() {
	b.addTokens(0)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentCount = max(b.spentCount, maxRetryTokens-1)
}

func (b *retryBudget) getTokenInterval() time.Duration {
	interval := time.Duration(b.lastRetryBytes) * time.Second / retryBytesPerSecond
	return min(max(interval, retryTokenInterval), maxRetryTokenInterval)
}

func (b *retryBudget) addTokens(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	earnedCount := float64(count) + float64(now.Sub(b.updateTime))/float64(b.getTokenInterval())
	b.spentCount, b.updateTime = max(0, b.spentCount-earnedCount), now
	for ; len(b.waiters) > 0 && b.spentCount <= maxRetryTokens-1; b.waiters = b.waiters[1:] {
		if waiter := b.waiters[0]; waiter.ctx.Err() == nil {
			b.spentCount, b.lastRetryBytes = b.spentCount+1, waiter.byteCount
			close(waiter.granted)
		}
	}
	switch delay := time.Duration((b.spentCount-(maxRetryTokens-1))*float64(b.getTokenInterval())) + 1; {
	case len(b.waiters) == 0:
	case b.timer == nil:
		b.timer = time.AfterFunc(delay, func() { b.addTokens(0) })
	default:
		b.timer.Reset(delay)
	}
}
