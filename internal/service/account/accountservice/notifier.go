package accountservice

import (
	"context"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
)

// retryInterval is the delay before a failed or unanswered background call is repeated.
const retryInterval = 100 * time.Millisecond

// notifier wakes one goroutine. Notifications that it has not consumed coalesce.
type notifier chan struct{}

func newNotifier() notifier { return make(notifier, 1) }

func (n notifier) notify() {
	select {
	case n <- struct{}{}:
	default:
	}
}

// waitWithTimeout blocks until a notification, the timeout or the end of ctx.
func (n notifier) waitWithTimeout(ctx context.Context, timeout time.Duration) {
	select {
	case <-n:
	case <-backoff.StartTimer(timeout):
	case <-ctx.Done():
	}
}
