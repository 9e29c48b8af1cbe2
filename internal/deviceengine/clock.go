package deviceengine

import (
	"sync/atomic"
	"time"
)

// serviceClock is the service's wall clock: its time at the latest authentication plus the monotonic
// time since. Every lifetime, stored due time and deletion uses it, because the device's own wall
// clock may be wrong by any amount. A delayed response or a suspension can only make it late.
type serviceClock struct {
	sample atomic.Pointer[clockSample]
}

type clockSample struct{ serviceTime, localTime time.Time }

// setTime ignores zero, which a node that does not report its time sends.
func (c *serviceClock) setTime(unixMs int64) {
	if unixMs != 0 {
		c.sample.Store(&clockSample{time.UnixMilli(unixMs), time.Now()})
	}
}

func (c *serviceClock) isSet() bool { return c.sample.Load() != nil }

// readTime returns the device's own time before the first authentication.
func (c *serviceClock) readTime() time.Time {
	if sample := c.sample.Load(); sample != nil {
		return sample.serviceTime.Add(time.Since(sample.localTime))
	}
	return time.Now()
}

// computeDueTime returns the service's time after delay, in Unix milliseconds.
func (t *transaction) computeDueTime(delay time.Duration) int64 {
	return t.group.device.clock.readTime().Add(delay).UnixMilli()
}
