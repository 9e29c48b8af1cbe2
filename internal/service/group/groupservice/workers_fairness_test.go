package groupservice

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestTasksOfOneOrganizationDoNotDelayAnother(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const floodingHash, otherHash, taskDuration = 1, 2, time.Millisecond
		pool := newWorkerPool(2, time.Minute)
		for range 1000 {
			pool.submitTask(floodingHash, 0, func(error) { time.Sleep(taskDuration) })
		}
		start := time.Now()
		err := (&call{organizationHash: otherHash}).runOnWorker(pool, func() error { return nil })
		if delay := time.Since(start); err != nil || delay > 2*taskDuration {
			t.Errorf("the task waited for %v and returned %v, expected at most %v", delay, err, 2*taskDuration)
		}
		time.Sleep(time.Second)
	})
}
