package flowcontrol

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/traffic"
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
