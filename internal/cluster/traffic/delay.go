package traffic

import "time"

// DelayEstimator derives from probes how long they were queued on the way to one peer, and on the way
// back. The clocks may differ in origin and rate.
// The zero value is ready for use.
type DelayEstimator struct {
	hasSample    bool
	minRoundTrip time.Duration
	// baseTransit is the peer's clock at arrival minus the local clock at departure, with empty queues.
	baseTransit time.Duration
}

// EstimateDelays returns those of a probe that the peer received at peerTime on its own clock, and of its reply.
func (e *DelayEstimator) EstimateDelays(sendTime, peerTime, replyTime time.Duration) (delay, returnDelay time.Duration) {
	roundTrip, transit := replyTime-sendTime, peerTime-sendTime
	if !e.hasSample || roundTrip < e.minRoundTrip {
		e.hasSample, e.minRoundTrip = true, roundTrip
	}
	// The delay lies between zero and that of both ways together. This also corrects drift and restarts.
	e.baseTransit = min(max(e.baseTransit, transit-(roundTrip-e.minRoundTrip)), transit)
	delay = transit - e.baseTransit
	return delay, roundTrip - e.minRoundTrip - delay
}

// GetMinRoundTrip returns the shortest round trip of any probe.
func (e *DelayEstimator) GetMinRoundTrip() time.Duration { return e.minRoundTrip }
