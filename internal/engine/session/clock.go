package session

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Clock is the service's wall clock: its time at the latest authentication plus the monotonic
// time since. Every lifetime and stored due time uses it, because the device's own wall
// clock may be wrong by any amount. A delayed response or a suspension can only make it late.
type Clock struct {
	sample atomic.Pointer[clockSample]
}

type clockSample struct{ serviceTime, retentionTime, localTime time.Time }

// setTime ignores zero, which a node that does not report its time sends. Only an active device gets
// retentionClockMs, and the reply from before its enrolment may be handled last.
func (c *Clock) setTime(unixMs, retentionClockMs int64) {
	if unixMs == 0 {
		return
	} else if retentionClockMs == 0 && c.IsSet() {
		retentionClockMs = c.ReadRetentionTime().UnixMilli()
	}
	c.sample.Store(&clockSample{time.UnixMilli(unixMs), time.UnixMilli(cmp.Or(retentionClockMs, unixMs)), time.Now()})
}

// IsSet reports that the device has authenticated at least once.
func (c *Clock) IsSet() bool { return c.sample.Load() != nil }

// ReadTime returns the device's own time before the first authentication.
func (c *Clock) ReadTime() time.Time {
	if sample := c.sample.Load(); sample != nil {
		return sample.serviceTime.Add(time.Since(sample.localTime))
	}
	return time.Now()
}

// ReadRetentionTime is ReadTime for AuthenticateResponse.retention_clock_ms. Every deletion uses it, because one
// node's wall clock may be wrong too.
func (c *Clock) ReadRetentionTime() time.Time {
	if sample := c.sample.Load(); sample != nil {
		return sample.retentionTime.Add(time.Since(sample.localTime))
	}
	return time.Now()
}
