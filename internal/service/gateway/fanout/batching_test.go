package fanout

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyConnectionsAboveOneRecordASecondAreBatched(t *testing.T) {
	const pushCount = 100_000
	for _, test := range []struct{ rate, minFraction, maxFraction float64 }{{0.34, 0, 0}, {1, 0, 0.01}, {2.8, 0.99, 1}} {
		q, random := &Queue{hub: &Hub{}}, rand.New(rand.NewPCG(1, 2))
		q.hub.batching.delay.Store(int64(150 * time.Millisecond))
		now, delayedCount := time.Hour, 0.0
		for range pushCount {
			now += time.Duration(random.ExpFloat64() / test.rate * float64(time.Second))
			if q.selectDelay(&update{isMessage: true}, now) > FlushInterval {
				delayedCount++
			}
		}
		if fraction := delayedCount / pushCount; fraction < test.minFraction || fraction > test.maxFraction {
			t.Errorf("at %v pushes a second, a fraction of %v was delayed, expected %v to %v", test.rate, fraction, test.minFraction, test.maxFraction)
		}
	}
}

func TestShortMaximumDelayIsReachedAtAModerateLoad(t *testing.T) {
	const maxDelay = 2 * FlushInterval
	for pushRate, expected := range map[float64]time.Duration{500: 0, 900: FlushInterval, 1200: maxDelay, 10_000: maxDelay} {
		policy := &batchPolicy{maxDelay: maxDelay, coreCount: 1}
		policy.pushCount.Store(int64(pushRate * maintenanceInterval.Seconds()))
		policy.adjustDelay()
		if delay := time.Duration(policy.delay.Load()); delay != expected {
			t.Errorf("at %v pushes a second the delay is %v, expected %v", pushRate, delay, expected)
		}
	}
}
