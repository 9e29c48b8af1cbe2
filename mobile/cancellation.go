package mobile

import (
	"context"
	"math"
	"time"
)

// Cancellation ends the calls that it is passed to. A nil Cancellation never ends.
type Cancellation struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// NewCancellation returns a Cancellation that expires after timeoutMillis, or never if timeoutMillis is zero.
func NewCancellation(timeoutMillis int64) *Cancellation {
	c := &Cancellation{}
	if timeoutMillis == 0 || timeoutMillis > math.MaxInt64/int64(time.Millisecond) {
		c.ctx, c.cancel = context.WithCancel(context.Background())
	} else {
		c.ctx, c.cancel = context.WithTimeout(context.Background(), time.Duration(timeoutMillis)*time.Millisecond)
	}
	return c
}

// Cancel makes current and later calls with c fail with ErrorCancelled. Such a call may have taken effect.
func (c *Cancellation) Cancel() { c.cancel() }

// IsCancelled reports whether c is cancelled or has expired.
func (c *Cancellation) IsCancelled() bool { return c.ctx.Err() != nil }

func (c *Cancellation) getContext() context.Context {
	if c == nil {
		return context.Background()
	}
	return c.ctx
}
