package engine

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
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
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
		priorityRetry: 0, priorityRefresh: 1, priorityMessages: 3, priorityNormal: 3, priorityHandshakes: handshakeTurnInterval,
	} {
		if index := slices.Index(order, level); index > maxIndex {
			t.Errorf("the first job of priority %d ran at index %d, expected at most %d", level, index, maxIndex)
		}
	}
}

func TestRefreshesUseHalfAsManySlotsAgain(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		limiter, release := newCPULimiter(4), make(chan struct{})
		var startedCount atomic.Int32
		for index, level := range []priority{priorityMessages, priorityRefresh} {
			for range 10 {
				limiter.submit(level, func() {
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
		shared, release := &Shared{limiter: newCPULimiter(3)}, make(chan struct{})
		var runningCount atomic.Int32
		for range jobCount {
			shared.limiter.submit(priorityMessages, func() {
				runningCount.Add(1)
				<-release
				runningCount.Add(-1)
			})
		}
		if previous := shared.SetSlotCount(0); previous != 3 {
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

func TestCommitBeforeMissingRecordsHasThePriorityOfMessages(t *testing.T) {
	for head, expected := range map[uint64]priority{1: priorityHandshakes, 2: priorityMessages} {
		limiter := newCPULimiter(0)
		config := Config{Shared: &Shared{limiter: limiter}, Hooks: Hooks{DisableRefresh: true}}
		g := newActiveGroup(&Device{clock: &serviceClock{}, config: config}, 0)
		g.device.connection.Store(&connection{ctx: t.Context()})
		g.enqueue(head, &korvelv1.Record{Sequence: 1, Kind: korvelv1.Record_COMMIT})
		g.schedule()
		if len(limiter.jobs[expected]) != 1 {
			t.Errorf("with head %d, no job was queued at priority %d", head, expected)
		}
	}
}

func TestQueuedWorkEndsAtItsDeadline(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		limiter, start := newCPULimiter(1), time.Now()
		limiter.submit(priorityRefresh, func() { time.Sleep(time.Minute) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := limiter.run(ctx, func() error {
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
		err := newCPULimiter(1).run(ctx, func() error {
			time.Sleep(time.Minute)
			return nil
		})
		if err != nil {
			t.Errorf("run returned %v, expected the result of the work", err)
		}
		time.Sleep(2 * slotIdleTimeout)
	})
}
