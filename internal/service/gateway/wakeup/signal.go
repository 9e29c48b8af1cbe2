// Package wakeup has the signal with which the gateway's packages wake their goroutines.
package wakeup

import (
	"context"
	"time"
)

// Signal wakes one goroutine. Its capacity is 1.
type Signal chan struct{}

// Notify makes the current or the next Wait return.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns after a Notify, at timeout, which may be nil, or when ctx ends.
func (s Signal) Wait(ctx context.Context, timeout <-chan time.Time) {
	select {
	case <-s:
	case <-timeout:
	case <-ctx.Done():
	}
}
