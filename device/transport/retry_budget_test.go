package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRetriesAreLimitedUntilOneSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, outageDuration = 3000, 10 * time.Second
		var budget retryBudget
		var retryCount, finishedCount atomic.Int64
		start := time.Now()
		for range callCount {
			go func() {
				for isServed := false; !isServed; isServed = time.Since(start) > outageDuration {
					budget.waitForToken(t.Context(), nil)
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
