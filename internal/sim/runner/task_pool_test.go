package runner

import (
	"context"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/test/bubble"
)

func TestTaskPoolIsBoundedAndReusesGoroutines(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		pool, release := newTaskPool(t.Context(), 1), make(chan struct{})
		var finishedCount int
		runTask := func(context.Context) {
			<-release
			finishedCount++
		}
		if !pool.tryStart(runTask) || pool.tryStart(runTask) {
			t.Error("a pool of size 1 did not start exactly the first of two tasks")
		}
		close(release)
		synctest.Wait()
		if !pool.tryStart(runTask) {
			t.Error("a pool with an idle goroutine refused a task")
		}
		pool.waitForTasks()
		if finishedCount != 2 {
			t.Errorf("finished tasks = %d, expected 2", finishedCount)
		}
	})
}
