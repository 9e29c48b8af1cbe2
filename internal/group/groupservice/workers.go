package groupservice

import (
	"fmt"
	"runtime"
	"time"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
)

// A request's context does not end when its caller stops waiting. Without these timeouts, an
// overloaded node would spend its time on requests whose callers have already retried.
const (
	ordinaryQueueTimeout = time.Second
	refreshQueueTimeout  = 4 * time.Second
)

// workerLimit bounds the goroutines that do one class of CPU-bound work. Without it, a burst of
// commits fills the run queue and delays the goroutines that replicate messages.
type workerLimit struct {
	slots        chan struct{}
	queueTimeout time.Duration
}

func newWorkerLimit(queueTimeout time.Duration) workerLimit {
	return workerLimit{make(chan struct{}, max(2, runtime.GOMAXPROCS(0)-1)), queueTimeout}
}

// runTask must not be called with a group's lock held: a refresh would then wait for this queue
// once for each request ahead of it (P3, journal/reservations.md).
func (l workerLimit) runTask(task func() error) error {
	select {
	case l.slots <- struct{}{}:
	case <-time.After(l.queueTimeout):
		return fmt.Errorf("%w: no worker was free for %v", shard.ErrOverloaded, l.queueTimeout)
	}
	defer func() { <-l.slots }()
	return task()
}

// runTaskBefore is runTask for the first step of a request, which has had no effect yet.
func (l workerLimit) runTaskBefore(deadline traffic.Deadline, task func() error) error {
	return l.runTask(func() error {
		if deadline.HasPassed() {
			return shard.ErrDeadlinePassed
		}
		return task()
	})
}
