package gateway

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/shard"
)

const (
	// saturatingPushRate is the number of pushes per second and core at which they wait for the
	// maximum delay. Writing each at once would cost about a tenth of a core.
	saturatingPushRate = 3000
	// fullBatchBytes of output wait only for the next tick, because a larger batch saves little more.
	fullBatchBytes = 8 << 10
	// After a burst of pushBurstCount writes, one device's pushes are written once in each
	// devicePushInterval. Waking up costs a busy device more than a record; see journal/one-machine.md.
	pushBurstCount     = 20
	devicePushInterval = 50 * time.Millisecond
)

// pushDelay is the time for which a push waits for others to the same connection. A write costs
// much more than one more record in it, so the delay grows with the node's push rate.
// It is zero on a lightly loaded node. See journal/push-transport.md.
type pushDelay struct {
	// deviceInterval is devicePushInterval, or the maximum delay if that is lower.
	deviceInterval time.Duration

	pushCount atomic.Int64
	load      float64
	current   atomic.Int64
}

// adjustDelay is called once in each controlInterval. It follows a burst at once.
func (d *pushDelay) adjustDelay(maximum time.Duration) {
	load := min(1, float64(d.pushCount.Swap(0))/controlInterval.Seconds()/float64(runtime.GOMAXPROCS(0))/saturatingPushRate)
	d.load = max(load, d.load+(load-d.load)*smoothingFactor)
	d.current.Store(int64(time.Duration(d.load * d.load * float64(maximum)).Truncate(flushInterval)))
}

func (d *pushDelay) getDelay() time.Duration { return time.Duration(d.current.Load()) }

// smoothingFactor is the weight of the latest interval in a moving average.
const smoothingFactor = 0.2

func (d *pushDelay) run(ctx context.Context, maxDelay time.Duration) {
	for shard.SleepContext(ctx, controlInterval) {
		d.adjustDelay(maxDelay)
	}
}
