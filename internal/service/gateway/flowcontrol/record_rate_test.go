package flowcontrol

import (
	"cmp"
	"math"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// pushModel is a link whose lag the recordRate learns of late, as it does that of its peers.
type pushModel struct {
	rate         recordRate
	backlogCount float64
	recentLags   [4]time.Duration
}

// runIntervals returns the range of the lag. The rates are in records a second.
func (m *pushModel) runIntervals(offeredRate, capacity float64, duration time.Duration) (lowest, highest time.Duration) {
	lowest = time.Hour
	for range duration / controlInterval {
		startRate := offeredRate
		if m.rate.limit > 0 {
			startRate = min(startRate, m.rate.limit)
		}
		m.backlogCount = max(0, m.backlogCount+(startRate-capacity)*controlInterval.Seconds())
		lag := time.Duration(m.backlogCount / capacity * float64(time.Second))
		m.rate.adjustLimit(m.recentLags[0], int64(startRate*controlInterval.Seconds()))
		m.recentLags = [4]time.Duration(append(m.recentLags[1:], lag))
		lowest, highest = min(lowest, lag), max(highest, lag)
	}
	return lowest, highest
}

func TestPushLagSettlesAtItsTargetAndTheLimitEnds(t *testing.T) {
	for _, capacity := range []float64{30, 1000, 30_000} {
		var m pushModel
		m.runIntervals(3*capacity, capacity, 15*time.Second)
		const target = traffic.TargetPushLag
		if lowest, highest := m.runIntervals(3*capacity, capacity, time.Minute); lowest < target/2 || highest > 2*target {
			t.Errorf("capacity %g: the lag was %v to %v, expected about %v", capacity, lowest, highest, target)
		}
		m.runIntervals(3*capacity, 10*capacity, 3*time.Second)
		if m.rate.limit != 0 {
			t.Errorf("capacity %g: the limit is %g at 3 s after the overload, expected none", capacity, m.rate.limit)
		}
	}
}

func TestRateFollowsTheSessionsThatMoveBetweenGateways(t *testing.T) {
	const sessionCount, ratePerSession, movesPerInterval = 1000, 2, 10
	var source, destination recordRate
	runInterval := func(r *recordRate, sessionCount int64, lag time.Duration) {
		rate := min(cmp.Or(r.limit, math.Inf(1)), float64(sessionCount*ratePerSession))
		r.setSessionCount(sessionCount)
		r.adjustLimit(lag, int64(rate*controlInterval.Seconds()))
	}
	for range 20 {
		runInterval(&source, sessionCount, 0)
		runInterval(&destination, movesPerInterval, 0)
	}
	for movedCount := int64(movesPerInterval); movedCount <= sessionCount/2; movedCount += movesPerInterval {
		lag := traffic.TargetPushLag + 100*time.Millisecond
		runInterval(&source, sessionCount-movedCount, lag)
		runInterval(&destination, movedCount, lag)
	}
	if ratio := destination.limit / source.limit; !(ratio > 0.5 && ratio < 2) {
		t.Errorf("the limits are %g and %g with equal sessions, expected about the same", source.limit, destination.limit)
	}
}
