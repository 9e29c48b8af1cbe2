package engine

import (
	"cmp"
	"sync/atomic"
	"time"
)

// serviceClock is the service's wall clock: its time at the latest authentication plus the monotonic
// time since. Every lifetime and stored due time uses it, because the device's own wall
// clock may be wrong by any amount. A delayed response or a suspension can only make it late.
type serviceClock struct {
	sample atomic.Pointer[clockSample]
}

type clockSample struct{ serviceTime, retentionTime, localTime time.Time }

// setTime ignores zero, which a node that does not report its time sends. Only an active device gets
// retentionClockMs, and the reply from before its enrolment may be handled last.
func (c *serviceClock) setTime(unixMs, retentionClockMs int64) {
	if unixMs == 0 {
		return
	} else if retentionClockMs == 0 && c.isSet() {
		retentionClockMs = c.readRetentionTime().UnixMilli()
	}
	c.sample.Store(&clockSample{time.UnixMilli(unixMs), time.UnixMilli(cmp.Or(retentionClockMs, unixMs)), time.Now()})
}

func (c *serviceClock) isSet() bool { return c.sample.Load() != nil }

// readTime returns the device's own time before the first authentication.
func (c *serviceClock) readTime() time.Time {
	if sample := c.sample.Load(); sample != nil {
		return sample.serviceTime.Add(time.Since(sample.localTime))
	}
	return time.Now()
}

// readRetentionTime is readTime for AuthenticateResponse.retention_clock_ms. Every deletion uses it, because one
// node's wall clock may be wrong too.
func (c *serviceClock) readRetentionTime() time.Time {
	if sample := c.sample.Load(); sample != nil {
		return sample.retentionTime.Add(time.Since(sample.localTime))
	}
	return time.Now()
}

// computeDueTime returns the service's time after delay, in Unix milliseconds.
func (t *transaction) computeDueTime(delay time.Duration) int64 {
	return t.group.device.clock.readTime().Add(delay).UnixMilli()
}
