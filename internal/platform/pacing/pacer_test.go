package pacing

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func applyLoad(pacer *Pacer, requestRate int64, connectionCount, coreCount int) {
	for range 30 {
		pacer.requestCount.Add(requestRate)
		pacer.AdjustPeriod(time.Second, connectionCount, coreCount)
	}
}

func TestPeriodFollowsLoadWithHysteresis(t *testing.T) {
	var pacer Pacer
	for _, step := range []struct {
		requestRate     int64
		connectionCount int
		expected        time.Duration
	}{{2900, 100, 0}, {7000, 8, 3}, {50000, 8, 6}, {50000, 100, 12}, {7000, 100, 6}, {6000, 8, 3}, {100, 8, 0}} {
		applyLoad(&pacer, step.requestRate, step.connectionCount, 8)
		if pacer.GetPeriod() != step.expected*time.Millisecond {
			t.Errorf("period is %v after %+v", pacer.GetPeriod(), step)
		}
	}
}

func TestThresholdsScaleWithUpToEightCores(t *testing.T) {
	for coreCount, expected := range map[int]time.Duration{2: 6 * time.Millisecond, 8: 3 * time.Millisecond, 64: 3 * time.Millisecond} {
		var pacer Pacer
		applyLoad(&pacer, 4000, 8, coreCount)
		if pacer.GetPeriod() != expected {
			t.Errorf("period is %v with %d cores, expected %v", pacer.GetPeriod(), coreCount, expected)
		}
	}
}

func TestStagesFollowEachOtherWithinOnePeriod(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var pacer Pacer
		applyLoad(&pacer, 10000, 8, 8)
		time.Sleep(pacer.GetDelay(StageForward))
		if delay := pacer.GetDelay(StageReplicate); delay != pacer.GetPeriod()/stagesPerPeriod {
			t.Errorf("replication is %v after forwarding, expected a quarter of %v", delay, pacer.GetPeriod())
		}
	})
}
