package pacing

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func applyLoad(pacer *Pacer, requestRate int64, connectionCount int) {
	for range 30 {
		pacer.requestCount.Add(requestRate)
		pacer.AdjustPeriod(time.Second, connectionCount)
	}
}

func TestPeriodFollowsLoadWithHysteresis(t *testing.T) {
	var pacer Pacer
	for _, step := range []struct {
		requestRate     int64
		connectionCount int
		expected        time.Duration
	}{{2900, 100, 0}, {7000, 8, 3}, {50000, 8, 6}, {50000, 100, 12}, {7000, 100, 6}, {6000, 8, 3}, {100, 8, 0}} {
		applyLoad(&pacer, step.requestRate, step.connectionCount)
		if pacer.GetPeriod() != step.expected*time.Millisecond {
			t.Errorf("period is %v after %+v", pacer.GetPeriod(), step)
		}
	}
}

func TestStagesFollowEachOtherWithinOnePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer Pacer
		applyLoad(&pacer, 10000, 8)
		time.Sleep(pacer.GetDelay(StageRead))
		for _, stage := range []Stage{StageForward, StageReplicate} {
			delay := pacer.GetDelay(stage)
			if delay != pacer.GetPeriod()/stagesPerPeriod {
				t.Errorf("stage %d is %v after the previous one", stage, delay)
			}
			time.Sleep(delay)
		}
	})
}

func TestReaderDelaysOnlyABusyDrainedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer Pacer
		applyLoad(&pacer, 10000, 8)
		for name, test := range map[string]struct {
			pacer     *Pacer
			input     string
			gap       time.Duration
			isDelayed bool
		}{
			"busy":         {&pacer, "a", time.Millisecond, true},
			"idle node":    {nil, "a", time.Millisecond, false},
			"rare input":   {&pacer, "a", time.Second, false},
			"full buffers": {&pacer, "ab", time.Millisecond, false},
		} {
			var reader Reader
			var delay time.Duration
			for range 2 * busyReadCount {
				time.Sleep(test.gap)
				start := time.Now()
				if count, err := reader.ReadPaced(test.pacer, strings.NewReader(test.input), make([]byte, 2)); count != len(test.input) || err != nil {
					t.Fatalf("%s: read %d bytes: %v", name, count, err)
				}
				delay += time.Since(start)
			}
			if delay > 0 != test.isDelayed {
				t.Errorf("%s: total delay is %v", name, delay)
			}
		}
	})
}
