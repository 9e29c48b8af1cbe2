package traffic

import (
	"context"
	"math"
	"time"
)

var clockOrigin = time.Now()

// ReadClock returns the process's monotonic time, which is positive.
func ReadClock() time.Duration { return time.Since(clockOrigin) + 1<<61 }

// Deadline is the ReadClock time after which nobody waits for a request. Zero means none. Unlike the
// deadline of a context it needs no timer: it is checked where a request leaves a queue.
type Deadline time.Duration

// NewDeadline returns the Deadline that is timeout from now.
func NewDeadline(timeout time.Duration) Deadline { return Deadline(ReadClock() + timeout) }

// GetRemaining returns the time until d, which is negative after it.
func (d Deadline) GetRemaining() time.Duration {
	if d == 0 {
		return math.MaxInt64
	}
	return time.Duration(d) - ReadClock()
}

// HasPassed reports whether work for d should no longer start.
func (d Deadline) HasPassed() bool { return d.GetRemaining() <= 0 }

type deadlineKey struct{}

// WithDeadline returns a context whose calls to shards are not started, on any node, after deadline.
func WithDeadline(ctx context.Context, deadline Deadline) context.Context {
	return context.WithValue(ctx, deadlineKey{}, deadline)
}

// GetDeadline returns the Deadline of the calls of ctx.
func GetDeadline(ctx context.Context) Deadline {
	deadline, _ := ctx.Value(deadlineKey{}).(Deadline)
	return deadline
}

type holdTimeKey struct{}

// WithHoldTime returns a context for long polls, which a healthy leader may hold for holdTime.
func WithHoldTime(ctx context.Context, holdTime time.Duration) context.Context {
	return context.WithValue(ctx, holdTimeKey{}, holdTime)
}

// GetHoldTime returns the time after which the calls of ctx begin to count as slow.
func GetHoldTime(ctx context.Context) time.Duration {
	holdTime, _ := ctx.Value(holdTimeKey{}).(time.Duration)
	return holdTime
}
