package gateway

import (
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

const (
	controlInterval = 100 * time.Millisecond
	// smoothingFactor is the weight of the latest interval in a moving average.
	smoothingFactor = 0.2
	// The retry delay is retryDelayPerRefusal for each refusal per admission, within its bounds.
	retryDelayPerRefusal = time.Second
	minRetryDelay        = servicepb.OverloadRetryMilliseconds * time.Millisecond
	// minAdmissionRate, per interval, keeps a few refusals on an idle node from raising the delay.
	minAdmissionRate = 100
	maxRetryDelay    = 3 * time.Second
	// maxRetryDelayIncrease, per interval, keeps the delay below the age of the overload.
	maxRetryDelayIncrease = controlInterval / 3
)

// controlLoad adapts the windows, the retry delay and the push delay until the gateway closes.
func (g *Gateway) controlLoad(maxPushDelay time.Duration) {
	a := &g.admission
	var refusalRate, admissionRate float64
	for shard.SleepContext(g.ctx, controlInterval) {
		for _, windows := range g.shardWindows {
			g.controlWindow(windows.send)
			g.controlWindow(windows.read)
			g.controlWindow(windows.other)
		}
		// A refusal costs CPU too, so a growing backlog of retries must return less often.
		refusalRate += (float64(a.refusedCount.Swap(0)) - refusalRate) * smoothingFactor
		admissionRate += (float64(a.admittedCount.Swap(0)) - admissionRate) * smoothingFactor
		delay := time.Duration(float64(retryDelayPerRefusal) * refusalRate / max(admissionRate, minAdmissionRate))
		a.retryDelay.Store(int64(min(delay, a.getRetryDelay()+maxRetryDelayIncrease)))
		g.pushDelay.adjustDelay(maxPushDelay)
	}
}

func (g *Gateway) controlWindow(w *window) {
	now := readClock()
	for _, call := range w.takeExpiredCalls(now) {
		call.refuse(g.shedRequest("queue", "the shard is offered more requests than it can serve"))
	}
	w.adjustSize(now)
}

func (a *admission) getRetryDelay() time.Duration {
	return min(max(time.Duration(a.retryDelay.Load()), minRetryDelay), maxRetryDelay)
}
