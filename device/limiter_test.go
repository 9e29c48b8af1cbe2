package device

import (
	"slices"
	"sync"
	"testing"
)

func TestLimiterOrdersQueuesWithoutStarvingAny(t *testing.T) {
	const backlogLength = 2000
	limiter, release := newCPULimiter(1), make(chan struct{})
	limiter.submit(priorityNormal, func() { <-release })
	var order []priority
	var jobs sync.WaitGroup
	for level, count := range map[priority]int{priorityHandshakes: backlogLength, priorityMessages: backlogLength, priorityNormal: 1, priorityRefresh: 1, priorityRetry: 1} {
		jobs.Add(count)
		for range count {
			limiter.submit(level, func() {
				order = append(order, level)
				jobs.Done()
			})
		}
	}
	close(release)
	jobs.Wait()
	for level, maxIndex := range map[priority]int{
		priorityRetry: 0, priorityRefresh: 1, priorityMessages: 3, priorityNormal: 2 + maxJobsPerTurn, priorityHandshakes: handshakeTurnInterval * maxJobsPerTurn,
	} {
		if index := slices.Index(order, level); index > maxIndex {
			t.Errorf("the first job of priority %d ran at index %d, expected at most %d", level, index, maxIndex)
		}
	}
}
