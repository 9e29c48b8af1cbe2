package session

import (
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func getLinkRoundTrip() time.Duration { return 50 * time.Millisecond }

// simulatedLink carries replies in order.
type simulatedLink struct {
	timePerByte time.Duration

	mutex          sync.Mutex
	busyUntil      time.Time
	maxQueuedBytes int
}

func (l *simulatedLink) receiveReply(byteCount int) {
	l.mutex.Lock()
	delay := max(time.Until(l.busyUntil), 0) + time.Duration(byteCount)*l.timePerByte
	l.busyUntil, l.maxQueuedBytes = time.Now().Add(delay), max(l.maxQueuedBytes, int(delay/l.timePerByte))
	l.mutex.Unlock()
	time.Sleep(delay + getLinkRoundTrip())
}

func TestBackgroundWindowFillsALinkWithoutALongQueue(t *testing.T) {
	const taskCount, callsPerTask, replyBytes = 200, 4, 100 << 10
	for _, bytesPerSecond := range []time.Duration{10_000, 1_000_000, 20_000_000} {
		bubble.RunTest(t, func(t *testing.T) {
			window, link, start := newBackgroundWindow(getLinkRoundTrip), &simulatedLink{timePerByte: time.Second / bytesPerSecond}, time.Now()
			drainLink := func() error {
				link.receiveReply(0)
				return nil
			}
			var tasks sync.WaitGroup
			for range taskCount {
				endTask, err := window.startTask(t.Context(), drainLink, func() error { return nil })
				if err != nil {
					t.Fatal(err)
				}
				tasks.Go(func() {
					defer endTask()
					for range callsPerTask {
						link.receiveReply(replyBytes)
						window.recordCall(replyBytes)
					}
				})
			}
			tasks.Wait()
			if limit := MaxBackgroundBytes + replyBytes; link.maxQueuedBytes > limit {
				t.Errorf("at %d B/s the link queued %d bytes, expected at most %d", bytesPerSecond, link.maxQueuedBytes, limit)
			}
			limit := taskCount * callsPerTask * replyBytes * link.timePerByte * 5 / 4
			if time.Since(start) > limit {
				t.Errorf("at %d B/s the tasks took %v, expected at most %v", bytesPerSecond, time.Since(start), limit)
			}
		})
	}
}

func TestSmallBackgroundCallsFillAFastLinkAndQueueLittleOnASlowOne(t *testing.T) {
	const taskCount, replyBytes = 40_000, 2 << 10
	for _, bytesPerSecond := range []time.Duration{1_000_000, 10_000_000} {
		bubble.RunTest(t, func(t *testing.T) {
			window, link := newBackgroundWindow(getLinkRoundTrip), &simulatedLink{timePerByte: time.Second / bytesPerSecond}
			start, succeed := time.Now(), func() error { return nil }
			var tasks sync.WaitGroup
			for range taskCount {
				endTask, err := window.startTask(t.Context(), succeed, succeed)
				if err != nil {
					t.Fatal(err)
				}
				tasks.Go(func() {
					defer endTask()
					link.receiveReply(replyBytes)
					window.recordCall(replyBytes)
				})
			}
			tasks.Wait()
			if delay, limit := time.Duration(link.maxQueuedBytes)*link.timePerByte, 300*time.Millisecond; delay > limit {
				t.Errorf("at %d B/s a reply queued for %v, expected at most %v", bytesPerSecond, delay, limit)
			}
			if limit := taskCount * replyBytes * link.timePerByte * 5 / 4; time.Since(start) > limit {
				t.Errorf("at %d B/s the tasks took %v, expected at most %v", bytesPerSecond, time.Since(start), limit)
			}
		})
	}
}

func TestStalledBackgroundTasksDoNotBlockOthers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const windowCount = 3
		window, start, succeed := newBackgroundWindow(getLinkRoundTrip), time.Now(), func() error { return nil }
		for range windowCount*minBackgroundBytes/initialCallBytes + 1 {
			if _, err := window.startTask(t.Context(), succeed, succeed); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(start); elapsed != windowCount*stallTimeout {
			t.Errorf("starting the tasks took %v, expected %v", elapsed, windowCount*stallTimeout)
		}
	})
}
