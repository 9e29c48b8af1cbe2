package gateway

import (
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

const (
	controlInterval = 100 * time.Millisecond
	// smoothingFactor is the weight of the latest interval in a moving average.
	smoothingFactor = 0.2
	// A shard is congested when most requests take longer than their target.
	sendLatencyTarget  = 150 * time.Millisecond
	otherLatencyTarget = 400 * time.Millisecond
	maxWindowCostBytes = 2 * requestOverheadBytes
	minWindowBytes     = 16 * requestOverheadBytes
	// The retry delay is retryDelayPerRefusal for each refusal per admission, within its bounds.
	retryDelayPerRefusal = time.Second
	minRetryDelay        = servicepb.OverloadRetryMilliseconds * time.Millisecond
	// minAdmissionRate, per interval, keeps a few refusals on an idle node from raising the delay.
	minAdmissionRate = 100
	maxRetryDelay    = 3 * time.Second
)

// window limits one class of ordinary requests to one shard. It shrinks while they are slow, so the
// queues that a revocation shares with them (peer connection, log, apply loop) stay short whatever
// the hardware's capacity. See journal/overload.md.
type window struct {
	usage         usage
	limit         atomic.Int64
	latencyTarget time.Duration
	// The completions of this interval: within a quarter of the target, within it, and after it.
	fastCount, mediumCount, slowCount atomic.Int32
	// decreaseTime excludes the requests that were admitted under a larger limit.
	decreaseTime atomic.Int64
}

// shardWindows separates messages from requests that need public-key work or large reads.
type shardWindows struct{ send, other *window }

// addWindow must not be called once the gateway serves.
func (a *admission) addWindow(latencyTarget time.Duration) *window {
	w := &window{latencyTarget: latencyTarget}
	w.limit.Store(a.getMaxWindowBytes())
	a.windows = append(a.windows, w)
	return w
}

func (a *admission) getMaxWindowBytes() int64 { return a.maxBytes / 4 }

func (w *window) recordCompletion(startTime, now time.Duration) {
	switch {
	case int64(startTime) < w.decreaseTime.Load():
	case now-startTime > w.latencyTarget:
		w.slowCount.Add(1)
	case now-startTime > w.latencyTarget/4:
		w.mediumCount.Add(1)
	default:
		w.fastCount.Add(1)
	}
}

func (w *window) adjustLimit(maximum int64) {
	fastCount, mediumCount, slowCount := w.fastCount.Swap(0), w.mediumCount.Swap(0), w.slowCount.Swap(0)
	limit := w.limit.Load()
	switch usage := w.usage.Load(); {
	case usage <= minWindowBytes/2:
		limit *= 2 // whatever is slow, this window has no queue
	case slowCount > fastCount+mediumCount:
		limit = min(limit, usage) / 2
		w.decreaseTime.Store(int64(readClock()))
	case fastCount > mediumCount+slowCount:
		limit *= 2
	case fastCount+mediumCount > 0:
		limit += limit / 16
	}
	w.limit.Store(min(max(limit, minWindowBytes), maximum))
}

// controlLoad adapts the windows, the retry delay and the push delay until the gateway closes.
func (g *Gateway) controlLoad(maxPushDelay time.Duration) {
	a := &g.admission
	var refusalRate, admissionRate float64
	for shard.SleepContext(g.ctx, controlInterval) {
		for _, w := range a.windows {
			w.adjustLimit(a.getMaxWindowBytes())
		}
		// A refusal costs CPU too, so a growing backlog of retries must return less often.
		refusalRate += (float64(a.refusedCount.Swap(0)) - refusalRate) * smoothingFactor
		admissionRate += (float64(a.admittedCount.Swap(0)) - admissionRate) * smoothingFactor
		a.retryDelay.Store(int64(float64(retryDelayPerRefusal) * refusalRate / max(admissionRate, minAdmissionRate)))
		g.pushDelay.adjustDelay(maxPushDelay)
	}
}

func (a *admission) getRetryDelay() time.Duration {
	return min(max(time.Duration(a.retryDelay.Load()), minRetryDelay), maxRetryDelay)
}
