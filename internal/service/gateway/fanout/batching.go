package fanout

import (
	"sync/atomic"
	"time"
)

// A write costs much more than one more record in it. See journal/push-transport.md.
const (
	// FlushInterval is the resolution of Connection.ScheduleWrite.
	FlushInterval = 10 * time.Millisecond
	// promptDelay lets the recipients of a message share a goroutine, without waiting for a tick.
	promptDelay = time.Nanosecond
	// saturatingPushRate is the number of pushes per second and core at which a busy connection gets saturatedDelay,
	// if Config.MaxPushDelay permits that. Writing each at once would cost about a tenth of a core.
	saturatingPushRate = 3000
	saturatedDelay     = 150 * time.Millisecond
	// A connection is busy while the mean interval of its last intervalSampleCount pushes is below
	// busyPushInterval. Delaying a slower one would seldom save a write.
	busyPushInterval    = 700 * time.Millisecond
	intervalSampleCount = 32
	// maxSampledInterval lets a connection become busy soon after an idle period.
	maxSampledInterval = 4 * time.Second
	// fullBatchBytes of pushes wait only for the next tick, because a larger batch saves little more.
	fullBatchBytes = 8 << 10
	// A message for a connection in the background waits up to backgroundDelay, at any load. The coarser ticks
	// make larger batches of connections.
	backgroundDelay, backgroundResolution = 10 * time.Second, 100 * time.Millisecond
	// After a burst of pushBurstCount writes, one device's pushes are written once in each
	// devicePushInterval. Waking up costs a busy device more than a record; see journal/one-machine.md.
	pushBurstCount     = 20
	devicePushInterval = 50 * time.Millisecond
)

// batchPolicy holds the time for which a push to a busy connection waits for others. It grows with the
// node's push rate, and is zero on a lightly loaded node.
type batchPolicy struct {
	maxDelay  time.Duration
	coreCount int
	pushCount atomic.Int64
	load      float64
	delay     atomic.Int64
}

// adjustDelay is called once in each maintenanceInterval. It follows a burst at once.
func (p *batchPolicy) adjustDelay() {
	const smoothingFactor = 0.2
	load := min(1, float64(p.pushCount.Swap(0))/maintenanceInterval.Seconds()/float64(p.coreCount)/saturatingPushRate)
	p.load = max(load, p.load+(load-p.load)*smoothingFactor)
	delay := time.Duration(p.load * p.load * float64(max(p.maxDelay, saturatedDelay)))
	p.delay.Store(int64(min(delay, p.maxDelay).Truncate(FlushInterval)))
}

// pushRate is the recent rate of one connection's pushes.
type pushRate struct {
	lastPushTime time.Duration
	// excessInterval is the moving average of the interval between pushes, minus busyPushInterval.
	excessInterval time.Duration
	// nextWriteTime is when the limit on one device's writes permits the latest one.
	nextWriteTime time.Duration
}

// selectDelay returns how long pushed, which is queued, may wait for further pushes.
func (q *Queue) selectDelay(pushed *update, now time.Duration) time.Duration {
	policy, rate := &q.hub.batching, &q.rate
	interval := min(now-rate.lastPushTime, maxSampledInterval)
	rate.lastPushTime = now
	rate.excessInterval += (interval - busyPushInterval - rate.excessInterval) / intervalSampleCount
	if pushed.isImmediate {
		return 0
	}
	if q.isBackground && pushed.isMessage && q.liveBytes < fullBatchBytes {
		return backgroundDelay - (now+backgroundDelay)%backgroundResolution
	}
	delay := time.Duration(policy.delay.Load())
	if !pushed.isMessage || rate.excessInterval > 0 || q.liveBytes >= fullBatchBytes {
		delay = min(delay, FlushInterval)
	}
	if pushed.isMessage {
		delay = max(delay, promptDelay)
	}
	if len(q.live) == 1 && q.subscriberCount.Load() == 1 {
		writeInterval := min(devicePushInterval, policy.maxDelay)
		rate.nextWriteTime = max(rate.nextWriteTime, now-pushBurstCount*writeInterval) + writeInterval
		rate.nextWriteTime = min(rate.nextWriteTime, now+writeInterval)
	}
	return max(delay, (rate.nextWriteTime - now).Truncate(FlushInterval))
}

// SetBackground sets whether later messages wait for backgroundDelay. Any other push or write takes them along.
func (q *Queue) SetBackground(isBackground bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isBackground = isBackground
}

// ResetWriteLimit permits a new burst. A device that writes to groups would lose epoch races while its
// pushes wait.
func (q *Queue) ResetWriteLimit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rate.nextWriteTime = 0
}
