package traffic

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// measurePreemption returns how long a meter preempts if it gets requests for requestDuration.
func measurePreemption(t *testing.T, delay, requestDuration time.Duration) (total time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const step = 7 * time.Millisecond
		var meter ProcessorMeter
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

func TestRevocationShrinksAFullLinkOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeBytes = 16 << 10
		var latestProbe atomic.Pointer[Probe]
		link := NewLink(KindNodeLink, func(probe Probe) { latestProbe.Store(&probe) })
		windowBytes := link.GetStatistics().WindowBytes
		for range 9 * windowBytes / 4 / writeBytes {
			link.RequestWrite(QueuePush, writeBytes, func() {})
		}
		expectGrants := func(expected int64) {
			t.Helper()
			previous := link.GetStatistics().GrantedBytes
			link.DiscardProbe(*latestProbe.Load())
			if actual := link.GetStatistics().GrantedBytes - previous; actual != expected {
				t.Errorf("the link granted %d bytes, expected %d", actual, expected)
			}
		}
		time.Sleep(2 * fullLinkWait)
		link.RecordPreemptiveRequest()
		expectGrants(windowBytes / preemptedLinkDivisor)
		time.Sleep(preemptionDuration)
		expectGrants(windowBytes)
	})
}
