package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRetriesAreLimitedUntilOneSucceeds(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const callCount, outageDuration = 3000, 10 * time.Second
		var budget retryBudget
		var retryCount, finishedCount atomic.Int64
		start := time.Now()
		for range callCount {
			go func() {
				for isServed := false; !isServed; isServed = time.Since(start) > outageDuration {
					budget.waitForToken(t.Context(), 0, nil)
					retryCount.Add(1)
					time.Sleep(50 * time.Millisecond)
				}
				budget.addTokens(2)
				finishedCount.Add(1)
			}()
		}
		time.Sleep(outageDuration)
		if limit := int64(maxRetryTokens + outageDuration/retryTokenInterval); retryCount.Load() > limit {
			t.Errorf("%d retries were sent during the outage, expected at most %d", retryCount.Load(), limit)
		}
		time.Sleep(time.Second)
		if finishedCount.Load() != callCount {
			t.Errorf("%d of %d calls finished within 1 s of the recovery", finishedCount.Load(), callCount)
		}
	})
}

func TestRepeatedUploadsHaveAByteRate(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const requestBytes, retryCount = 512, 30
		var budget retryBudget
		start := time.Now()
		for range maxRetryTokens + retryCount {
			budget.waitForToken(t.Context(), requestBytes, nil)
		}
		const expected = retryCount * requestBytes * time.Second / retryBytesPerSecond
		if elapsed := time.Since(start).Round(time.Millisecond); elapsed != expected {
			t.Errorf("%d retries beyond the first %d took %v, expected %v", retryCount, maxRetryTokens, elapsed, expected)
		}
	})
}

func TestOverloadLeavesOneToken(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var budget retryBudget
		budget.discardTokens()
		start := time.Now()
		for index := range time.Duration(2) {
			budget.waitForToken(t.Context(), 0, nil)
			if elapsed := time.Since(start).Round(time.Millisecond); elapsed != index*retryTokenInterval {
				t.Errorf("retry %d started after %v, expected %v", index, elapsed, index*retryTokenInterval)
			}
		}
	})
}

func TestOldUploadsOfALostConnectionAreRepeatedOneAtATime(t *testing.T) {
	for callAge, expected := range map[time.Duration]time.Duration{0: 0, 2 * maxRetryTokenInterval: retryTokenInterval} {
		bubble.RunTest(t, func(t *testing.T) {
			session, conn, start := &Session{ctx: t.Context()}, newConnection(t.Context()), time.Now()
			conn.cancel(errReadTimeout)
			refusal := &korvelv1.Error{Code: korvelv1.Error_OUTCOME_UNKNOWN}
			for range 2 {
				session.waitUntilRetry(t.Context(), conn, sendRequest, refusal, 0, callAge)
			}
			if elapsed := time.Since(start).Round(time.Millisecond); elapsed != expected {
				t.Errorf("two retries of calls that are %v old took %v, expected %v", callAge, elapsed, expected)
			}
		})
	}
}
