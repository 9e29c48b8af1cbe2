package gateway

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// saturatingWriteRate is the number of writes per second and core at which pushes wait for the
	// maximum delay. It costs about a tenth of a core.
	saturatingWriteRate = 3000
	// Commits and notifications wait a fraction of the delay, because a device that lacks a commit
	// loses its next epoch race.
	urgentDelayDivisor = 8
	// fullBatchBytes, one TLS record, is written without delay.
	fullBatchBytes = 16 << 10
)

// pushDelay is the time for which a push waits for others to the same connection. A write costs
// much more than one more record in it, so the delay grows with the node's write rate.
// It is negligible on a lightly loaded node. See journal/push-transport.md.
type pushDelay struct {
	writeCount atomic.Int64
	load       float64
	current    atomic.Int64
}

// adjustDelay is called once in each controlInterval.
func (d *pushDelay) adjustDelay(maximum time.Duration) {
	rate := float64(d.writeCount.Swap(0)) / controlInterval.Seconds() / float64(runtime.GOMAXPROCS(0))
	d.load += (rate/saturatingWriteRate - d.load) * smoothingFactor
	d.current.Store(int64(time.Duration(min(1, d.load*d.load) * float64(maximum)).Truncate(time.Millisecond)))
}

func (d *pushDelay) getDelay(isUrgent bool) time.Duration {
	if isUrgent {
		return time.Duration(d.current.Load()) / urgentDelayDivisor
	}
	return time.Duration(d.current.Load())
}
