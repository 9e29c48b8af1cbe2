// Package backoff has the retry delays that the SDK and its transport share.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for duration. If ctx ends first, it returns the cause.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return context.Cause(ctx)
	}
	select {
	case <-StartTimer(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// DrawJitter returns a uniformly random duration in [0, limit].
func DrawJitter(limit time.Duration) time.Duration {
	return rand.N(max(limit, 0) + 1)
}

// ComputeDelay returns the delay after failureCount failures: none after the first, then a jittered
// delay that starts at 10 to 20 ms and doubles up to limit.
func ComputeDelay(failureCount int, limit time.Duration) time.Duration {
	if failureCount <= 1 {
		return 0
	}
	delay := min(5*time.Millisecond<<min(failureCount, 24), limit)
	return delay/2 + DrawJitter(delay/2)
}

// StartTimer is time.After for a duration that may not be positive. Go 1.26 crashes if two timers that
// start expired fire concurrently in a synctest bubble under the race detector (go.dev/issue/78156).
func StartTimer(duration time.Duration) <-chan time.Time {
	if duration > 0 {
		return time.After(duration)
	}
	expired := make(chan time.Time)
	close(expired)
	return expired
}
