package traffic

import (
	"cmp"
	"math"
	"time"
)

const (
	// An interval lasts at least this duration, a round trip and this number of samples, so that neither a
	// burst nor one late thread is taken for congestion.
	minIntervalDuration = 50 * time.Millisecond
	minIntervalSamples  = 4
	// A window doubles in each round trip only after this many intervals without a standing queue.
	slowStartIntervalCount = 16
	// The target is at least this part of a long round trip, over which a window reacts slowly.
	roundTripTargetDivisor = 2
	// The target is at least jitterFactor times the mean difference between about jitterSampleCount consecutive
	// samples. A standing queue changes slowly, and a smaller window would not remove a delay that does not. Uniform
	// jitter spans three times that difference, and most probes are near its maximum, because each waits for the
	// earlier ones on its connection. With fewer samples, a queue that has just started to grow would raise its own
	// target. See journal/recovery.md.
	jitterFactor, jitterSampleCount = 3, 24
	// A delay that remains when 1/unresponsiveDivisor as much is in flight becomes part of the base, up to
	// maxUnresponsiveDelay. That of a full queue, which drops packets, also remains. So a sample that shows a
	// retransmission, after TCP's minimum timeout, takes it out again.
	unresponsiveDivisor  = 4
	maxUnresponsiveDelay = 100 * time.Millisecond
	retransmissionDelay  = 200 * time.Millisecond
	// baseDelayDivisor is the inverse of the part of a foreign delay that one interval adds to the base.
	baseDelayDivisor = 8
	// A delay is sudden only above suddenDelayFactor times the target. Windows that share a saturated leader reach their
	// minimum below that, while the others are still larger.
	suddenDelayFactor = 2
	// slowBaseDelayStep, in each interval, follows a route that has become longer.
	slowBaseDelayStep = 50 * time.Microsecond
)

// WindowPolicy configures a Window. The sizes are in the unit of Sample.InFlight.
type WindowPolicy struct {
	// TargetDelay is the standing queue that the window permits.
	TargetDelay                   time.Duration
	MinSize, InitialSize, MaxSize int64
	// MaxForeignDelay, unless it is zero, is the base delay beyond which the base rises only slowly. A full
	// network queue drops packets instead of growing, so a base as long as that queue would hide it.
	MaxForeignDelay time.Duration
	// HasVariableDelay means that samples differ for other reasons than the queue, as requests do. A
	// small part of them within the target then shows that it is short.
	HasVariableDelay bool
}

// Sample is the measurement of one probe or request.
type Sample struct {
	SendTime, ReplyTime time.Duration
	// Delay includes the time in the controlled queue. Its minimum is taken for an empty queue.
	Delay time.Duration
	// InFlight is what the window held at SendTime.
	InFlight int64
}

// Window computes how much may be in flight towards a bottleneck of unknown capacity, so that the
// bottleneck is busy and its queue is near the target. It does no I/O and is not safe for concurrent use.
//
// By Little's law, a sample implies a rate of InFlight per round trip, and so the size at which the
// queue would be at the target. The window falls towards that size after an interval in which over three
// quarters of the samples exceed the target, and grows by up to a quarter if half are within it. Long
// after a decrease it doubles in each round trip instead. A delay that remains at the minimum size has
// another cause, and becomes part of the base delay.
type Window struct {
	policy    WindowPolicy
	size      int64
	baseDelay time.Duration
	// jitter is zero unless the policy has a MaxForeignDelay.
	previousDelay, jitter time.Duration
	// excessDelay is the time by which the latest sample exceeded the target, and excessTime that sample's ReplyTime.
	excessDelay, excessTime time.Duration
	// decreaseTime excludes the samples that were sent under a larger size.
	decreaseTime time.Duration
	// cautiousIntervalCount counts down to the next slow start.
	cautiousIntervalCount int
	interval              windowInterval
	// reference is the first of the consecutive intervals with about the same standing delay, or zero.
	reference windowInterval
}

type windowInterval struct {
	endTime time.Duration
	// shortCount is the number of samples within the target.
	sampleCount, shortCount   int64
	minDelay                  time.Duration
	maxInFlight, idealSizeSum int64
}

// NewWindow returns a Window with the policy of kind and its initial size.
func NewWindow(kind Kind) Window {
	policy := kind.GetPolicy().Window
	return Window{policy: policy, size: policy.InitialSize, baseDelay: cmp.Or(policy.MaxForeignDelay, math.MaxInt64)}
}

// GetSize returns the limit of what may be in flight.
func (w *Window) GetSize() int64 { return w.size }

// AddSample adapts the size.
func (w *Window) AddSample(sample Sample) {
	if w.baseDelay == math.MaxInt64 || !w.policy.HasVariableDelay {
		w.baseDelay = min(w.baseDelay, sample.Delay)
	}
	w.baseDelay -= max(0, w.baseDelay-sample.Delay) / baseDelayDivisor
	if w.policy.MaxForeignDelay != 0 {
		w.updateForeignDelay(sample.Delay)
	}
	if sample.SendTime < w.decreaseTime {
		return
	}
	delay := max(0, sample.Delay-w.baseDelay)
	roundTrip := max(sample.ReplyTime-sample.SendTime, delay, time.Microsecond)
	target := max(w.policy.TargetDelay, (roundTrip-delay)/roundTripTargetDivisor, jitterFactor*w.jitter)
	w.excessDelay, w.excessTime = max(0, delay-target), sample.ReplyTime
	interval := &w.interval
	if interval.sampleCount == 0 {
		*interval = windowInterval{endTime: sample.ReplyTime + max(minIntervalDuration, roundTrip-delay), minDelay: delay}
	}
	interval.sampleCount++
	if delay <= target {
		interval.shortCount++
	}
	interval.minDelay = min(interval.minDelay, delay)
	interval.maxInFlight = max(interval.maxInFlight, sample.InFlight)
	interval.idealSizeSum += int64(min(1, float64(roundTrip-delay+target)/float64(roundTrip)) * float64(sample.InFlight))
	if w.cautiousIntervalCount == 0 && delay <= target/2 && w.getShortFraction() > 0.5 {
		w.size = min(max(w.size, 2*sample.InFlight), 2*w.size, w.policy.MaxSize)
	}
	if interval.sampleCount >= minIntervalSamples && sample.ReplyTime >= interval.endTime {
		w.finishInterval(sample.ReplyTime)
	}
}

func (w *Window) updateForeignDelay(delay time.Duration) {
	if delay >= retransmissionDelay {
		w.jitter, w.baseDelay, w.reference = 0, min(w.baseDelay, w.policy.MaxForeignDelay), windowInterval{}
		return
	}
	w.jitter += ((delay - w.previousDelay).Abs() - w.jitter) / jitterSampleCount
	w.previousDelay = delay
}

// adoptUnresponsiveDelay reverses the decreases that have not shortened the delay, and reports whether it did.
func (w *Window) adoptUnresponsiveDelay() bool {
	interval := w.interval
	if w.reference.sampleCount == 0 || interval.minDelay < w.reference.minDelay/2 {
		w.reference = interval
	}
	if w.policy.MaxForeignDelay == 0 || interval.maxInFlight > w.reference.maxInFlight/unresponsiveDivisor ||
		w.baseDelay+interval.minDelay > maxUnresponsiveDelay {
		return false
	}
	w.baseDelay += interval.minDelay
	w.size, w.cautiousIntervalCount = min(max(w.size, w.reference.maxInFlight), w.policy.MaxSize), 0
	w.reference = windowInterval{}
	return true
}

func (w *Window) getShortFraction() float64 {
	const variableDelayFactor = 4
	fraction := float64(w.interval.shortCount) / float64(w.interval.sampleCount)
	if w.policy.HasVariableDelay {
		return min(1, variableDelayFactor*fraction)
	}
	return fraction
}

func (w *Window) finishInterval(now time.Duration) {
	switch interval, shortFraction := w.interval, w.getShortFraction(); {
	case shortFraction >= 0.5:
		w.cautiousIntervalCount, w.reference = max(0, w.cautiousIntervalCount-1), windowInterval{}
		usedSize := min(w.size, interval.maxInFlight)
		w.size = min(max(w.size, usedSize+int64(float64(usedSize)*shortFraction/4)), w.policy.MaxSize)
	case shortFraction >= 0.25:
	default:
		w.handleStandingDelay(now)
	}
	w.interval.sampleCount = 0
}

func (w *Window) handleStandingDelay(now time.Duration) {
	isAdopted := w.adoptUnresponsiveDelay()
	switch interval := w.interval; {
	case isAdopted:
	case w.size == w.policy.MinSize && w.isSuddenDelay(interval.minDelay):
		w.baseDelay, w.cautiousIntervalCount = w.baseDelay+interval.minDelay, 0
	case w.size == w.policy.MinSize:
		limit := max(cmp.Or(w.policy.MaxForeignDelay, math.MaxInt64), w.baseDelay+slowBaseDelayStep)
		w.baseDelay = min(w.baseDelay+interval.minDelay/baseDelayDivisor, limit)
	default:
		w.reduceSize(max(interval.idealSizeSum/interval.sampleCount, min(w.size, interval.maxInFlight)/2), now)
	}
}

// isSuddenDelay reports whether delay, which remains at the minimum size, is adopted at once, as that of a disk that has
// become slow. A base above the target may not rise that way again: the windows that share a saturated leader would
// each adopt the queue of the others. See journal/recovery.md.
func (w *Window) isSuddenDelay(delay time.Duration) bool {
	return w.policy.HasVariableDelay && w.baseDelay < w.policy.TargetDelay && delay > suddenDelayFactor*w.policy.TargetDelay
}

func (w *Window) reduceSize(size int64, now time.Duration) {
	// Larger windows give up a larger part, so those that share a bottleneck converge.
	w.size = w.policy.MinSize + max(0, min(size, w.size)-w.policy.MinSize)*15/16
	w.decreaseTime, w.cautiousIntervalCount = now, slowStartIntervalCount
}
