package session

import (
	"testing"
	"time"
)

func TestClockCountsSuspensionsAndNeverRunsBackwards(t *testing.T) {
	clock := newSuspendAwareClock()
	var monotonic, wall, previous time.Duration
	for _, step := range []struct {
		name                      string
		monotonic, wall, expected time.Duration
	}{
		{"running", time.Second, time.Second, time.Second},
		{"suspension", 0, time.Minute, time.Minute},
		{"backward correction", time.Second, -time.Hour, time.Second},
		{"suspension shorter than the correction", 0, 3 * time.Second, 3 * time.Second},
	} {
		monotonic, wall = monotonic+step.monotonic, wall+step.wall
		now := clock.readTime(func() (time.Duration, time.Duration) { return monotonic, wall })
		if now-previous != step.expected {
			t.Errorf("%s: the clock advanced by %v, expected %v", step.name, now-previous, step.expected)
		}
		previous = now
	}
}
