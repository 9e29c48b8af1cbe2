package mls

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// minTasksPerWorker keeps the cost of starting a goroutine small against tasks of
// about one signature verification each.
const minTasksPerWorker = 8

// runParallel calls runTask for each index in [0, taskCount) and returns the error
// of the lowest failing index. No task starts after a failure.
func runParallel(taskCount int, runTask func(index int) error) error {
	var nextIndex atomic.Int64
	taskErrors := make([]error, taskCount)
	runWorker := func() {
		for index := nextIndex.Add(1) - 1; index < int64(taskCount); index = nextIndex.Add(1) - 1 {
			if taskErrors[index] = runTask(int(index)); taskErrors[index] != nil {
				nextIndex.Store(int64(taskCount))
			}
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), taskCount/minTasksPerWorker) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
	return cmp.Or(taskErrors...)
}
