package bubble

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test instead of RunTest, this crashes the race detector.
func TestConcurrentDueTimersDoNotCrash(t *testing.T) {
	RunTest(t, func(t *testing.T) {
		start := time.Now()
		var group sync.WaitGroup
		for range 16 {
			group.Go(func() {
				for range 3000 {
					<-time.After(0)
				}
			})
		}
		group.Wait()
		if elapsed := time.Since(start); elapsed != 0 {
			t.Errorf("due timers took %v of virtual time, expected 0", elapsed)
		}
	})
}
