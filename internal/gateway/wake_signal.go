package gateway

import (
	"context"
	"time"
)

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
