// Package session holds the device sessions of a gateway, and the leases under which it may serve them (P6).
package session

import (
	"sync/atomic"
	"time"
)

// maxUncountedSuspension is below the margin that a shard adds to a lease's term.
const maxUncountedSuspension = 20 * time.Millisecond

// suspendAwareClock is a monotonic clock that also advances while the machine is suspended, which the
// operating system's does not. It takes a forward step of the wall clock for a suspension. If the step
// was a correction instead, leases only expire early.
type suspendAwareClock struct {
	state atomic.Pointer[clockState]
}

type clockState struct {
	// wallOffset is the wall clock minus the monotonic clock after the latest step.
	wallOffset time.Duration
	suspended  time.Duration
}

var (
	clockOrigin = time.Now()
	leaseClock  = newSuspendAwareClock()
)

func newSuspendAwareClock() *suspendAwareClock {
	c := &suspendAwareClock{}
	c.state.Store(&clockState{})
	return c
}

// ReadClock returns the time in which leases expire. Its offset puts the zero value in the distant past.
func ReadClock() time.Duration { return leaseClock.readTime(readSystemClocks) + 1<<62 }

func readSystemClocks() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(clockOrigin), time.Duration(now.UnixNano() - clockOrigin.UnixNano())
}

func (c *suspendAwareClock) readTime(readClocks func() (monotonic, wall time.Duration)) time.Duration {
	for {
		state := c.state.Load()
		monotonic, wall := readClocks()
		step := wall - monotonic - state.wallOffset
		if step.Abs() <= maxUncountedSuspension {
			return monotonic + state.suspended
		}
		c.state.CompareAndSwap(state, &clockState{wall - monotonic, state.suspended + max(step, 0)})
	}
}
