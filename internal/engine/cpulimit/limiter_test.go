package cpulimit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestLimiterOrdersQueuesWithoutStarvingAny(t *testing.T) {
	const backlogLength = 2000
	limiter, release := New(1), make(chan struct{})
	limiter.Submit(PriorityNormal, func() { <-release })
	var order []Priority
	var jobs sync.WaitGroup
	for level, count := range map[Priority]int{
		PriorityHandshakes: backlogLength, PriorityMessages: backlogLength, PriorityNormal: 1, PriorityRefresh: 1, PriorityRetry: 1,
	} {
		jobs.Add(count)
		for range count {
			limiter.Submit(level, func() {
				order = append(order, level)
				jobs.Done()
			})
		}
	}
	close(release)
	jobs.Wait()
	for level, maxIndex := range map[Priority]int{
		PriorityRetry: 0, PriorityRefresh: 1, PriorityMessages: 3, PriorityNormal: 3, PriorityHandshakes: handshakeTurnInterval,
	} {
		if index := slices.Index(order, level); index > maxIndex {
			t.Errorf("the first job of priority %d ran at index %d, expected at most %d", level, index, maxIndex)
		}
	}
}

func TestRefreshesUseHalfAsManySlotsAgain(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		limiter, release := New(4), make(chan struct{})
		var startedCount atomic.Int32
		for index, level := range []Priority{PriorityMessages, PriorityRefresh} {
			for range 10 {
				limiter.Submit(level, func() {
					startedCount.Add(1)
					<-release
				})
			}
			synctest.Wait()
			if expected := []int32{4, 6}[index]; startedCount.Load() != expected {
				t.Errorf("%d jobs run after those of priority %d, expected %d", startedCount.Load(), level, expected)
			}
		}
		close(release)
		time.Sleep(2 * slotIdleTimeout)
		if startedCount.Load() != 20 {
			t.Errorf("%d jobs have run, expected 20", startedCount.Load())
		}
	})
}

func TestLowerSlotCountAppliesToQueuedJobs(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const jobCount = 8
		limiter, release := New(3), make(chan struct{})
		var runningCount atomic.Int32
		for range jobCount {
			limiter.Submit(PriorityMessages, func() {
				runningCount.Add(1)
				<-release
				runningCount.Add(-1)
			})
		}
		if previous := limiter.SetSlotCount(0); previous != 3 {
			t.Errorf("SetSlotCount returned %d, expected 3", previous)
		}
		for finishedCount, expected := range [jobCount]int32{3, 2, 1, 1, 1, 1, 1, 1} {
			synctest.Wait()
			if runningCount.Load() != expected {
				t.Errorf("%d jobs run after %d have finished, expected %d", runningCount.Load(), finishedCount, expected)
			}
			release <- struct{}{}
		}
		time.Sleep(2 * slotIdleTimeout)
	})
}

func TestQueuedWorkEndsAtItsDeadline(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		limiter, start := New(1), time.Now()
		limiter.Submit(PriorityRefresh, func() { time.Sleep(time.Minute) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := limiter.Run(ctx, func() error {
			t.Error("the work ran after its deadline")
			return nil
		})
		if elapsed := time.Since(start); elapsed != time.Second || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("run returned %v after %s, expected the deadline's error after 1s", err, elapsed)
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestStartedWorkOutlastsItsDeadline(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := New(1).Run(ctx, func() error {
			time.Sleep(time.Minute)
			return nil
		})
		if err != nil {
			t.Errorf("run returned %v, expected the result of the work", err)
		}
		time.Sleep(2 * slotIdleTimeout)
	})
}
