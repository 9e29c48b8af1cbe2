package scheduler

import (
	"testing"
	"time"
)

func TestUnavailableAccountShardRestartsTheSealDeadline(t *testing.T) {
	var deadline sealDeadline
	failureTime := time.Unix(1000, 0)
	for _, age := range []time.Duration{20 * time.Second, 10 * time.Second} {
		deadline.selectEvictions(nil, 15*time.Second, failureTime.Add(-age))
	}
	deadline.recordFailure(failureTime)
	for elapsed := time.Duration(0); elapsed < 15*time.Second; elapsed += SealPollInterval {
		deadline.recordSender(time.Hour)
		if len(deadline.selectEvictions([]string{"kofi"}, 15*time.Second, failureTime.Add(elapsed))) == 0 {
			continue
		} else if elapsed < 10*time.Second {
			t.Fatalf("the eviction came %v after the failure, expected at least 10s", elapsed)
		}
		return
	}
	t.Fatal("no eviction came within 15s of the failure")
}
