package traffic

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// measurePreemption returns how long a meter preempts if it gets requests for requestDuration.
func measurePreemption(t *testing.T, delay, requestDuration time.Duration) (total time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const step = 7 * time.Millisecond
		var meter ProcessorMeter
		ctx, cancel := context.WithTimeout(t.Context(), requestDuration+time.Second)
		defer cancel()
		go meter.Run(ctx)
		for elapsed := time.Duration(0); elapsed < requestDuration+2*time.Second; elapsed += step {
			if elapsed < requestDuration {
				meter.delay.Store(int64(delay))
				meter.RecordPreemptiveRequest()
			}
			if DecodeProcessorState(meter.GetState().Encode()).IsPreempting {
				total += step
			}
			time.Sleep(step)
		}
	})
	return total.Round(100 * time.Millisecond)
}

func TestPreemptionNeedsSaturatedProcessorsAndEnds(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{
		saturatedProcessorDelay / 2: 0,
		saturatedProcessorDelay * 2: time.Second + preemptionDuration,
	} {
		if actual := measurePreemption(t, delay, time.Second); actual != expected {
			t.Errorf("with a delay of %v, preemption lasted %v, expected %v", delay, actual, expected)
		}
	}
}

func TestContinuousRevocationsPreemptForATenthOfTheTime(t *testing.T) {
	const duration = 100 * time.Second
	actual := measurePreemption(t, 2*saturatedProcessorDelay, duration)
	if actual < duration/10 || actual > duration/10+preemptionBudget {
		t.Errorf("preemption lasted %v of %v, expected a tenth plus at most %v", actual, duration, preemptionBudget)
	}
}
