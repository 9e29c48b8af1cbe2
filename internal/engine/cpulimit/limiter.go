package cpulimit

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// slotIdleTimeout is how long a slot's goroutine waits for another job. Reusing it keeps its stack,
	// whose growth would otherwise be a sixth of the cost of a delivery.
	slotIdleTimeout = 200 * time.Millisecond
	// The shared queues take turns, so that a backlog in one neither delays another by its whole length
	// nor starves. Handshakes get one turn in handshakeTurnInterval. See journal/load-generator.md.
	handshakeTurnInterval = 32
)

// Priority selects the queue of CPU work.
type Priority int

const (
	// PriorityNormal is for the application's calls. It shares the slots with the next two.
	PriorityNormal Priority = iota
	// PriorityMessages is for pushed records that include or may precede a message, and PriorityHandshakes for others.
	PriorityMessages
	PriorityHandshakes
	// PriorityRefresh precedes all of the above.
	PriorityRefresh
	// PriorityRetry is for a commit that holds a commit lease, which blocks other members' commits.
	PriorityRetry
	priorityCount
)

type priorityKey struct{}

// WithPriority returns a context whose work Run queues at level.
func WithPriority(ctx context.Context, level Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, level)
}

// Limiter bounds concurrent public-key work to the cores, so that the first commits of a refresh
// are on the wire while later ones are computed, and a retry does not queue behind them.
type Limiter struct {
	// handoff passes a job to an idle goroutine.
	handoff chan func()

	mutex                    sync.Mutex
	slotCount, busySlotCount int
	jobs                     [priorityCount][]func()
	turnCount                uint
}

// New returns a Limiter with slotCount slots.
func New(slotCount int) *Limiter {
	return &Limiter{handoff: make(chan func()), slotCount: slotCount}
}

// countSlots returns how many jobs may be running when one of level starts. A refresh waits for the store and
// for locks a third of its time, so one slot for each core would leave cores idle.
func (l *Limiter) countSlots(level Priority) int {
	if level >= PriorityRefresh {
		return l.slotCount + l.slotCount/2
	}
	return l.slotCount
}

// Run calls work in a slot, at the priority of ctx. The caller must hold no state mutex, and work
// must not wait for the network. work runs on the slot's goroutine, so callers keep small stacks.
// If ctx ends while work is queued, run returns at once and work is never called.
func (l *Limiter) Run(ctx context.Context, work func() error) error {
	level, _ := ctx.Value(priorityKey{}).(Priority)
	result := make(chan error, 1)
	// Whichever of the slot and the caller sets isDecided first determines whether work is called.
	var isDecided atomic.Bool
	l.Submit(level, func() {
		if ctx.Err() == nil && !isDecided.Swap(true) {
			result <- work()
		}
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if isDecided.Swap(true) {
			return <-result
		}
		return context.Cause(ctx)
	}
}

// Submit is run for a caller that does not wait.
func (l *Limiter) Submit(level Priority, job func()) {
	l.mutex.Lock()
	if l.busySlotCount >= l.countSlots(level) {
		l.jobs[level] = append(l.jobs[level], job)
		l.mutex.Unlock()
		return
	}
	l.busySlotCount++
	l.mutex.Unlock()
	select {
	case l.handoff <- job:
	default:
		go l.runJobs(job)
	}
}

func (l *Limiter) runJobs(job func()) {
	for timeout := time.NewTimer(slotIdleTimeout); ; {
		job()
		for job = l.takeJob(); job != nil; job = l.takeJob() {
			// Callers and the network run now, instead of after this goroutine's time slice.
			runtime.Gosched()
			job()
		}
		timeout.Reset(slotIdleTimeout)
		select {
		case job = <-l.handoff:
		case <-timeout.C:
			return
		}
	}
}

// takeJob returns the job of the next turn, or frees the caller's slot and returns nil.
func (l *Limiter) takeJob() func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.turnCount++
	preferred := [...]Priority{PriorityNormal, PriorityMessages}[l.turnCount%2]
	if l.turnCount%handshakeTurnInterval == 0 {
		preferred = PriorityHandshakes
	}
	for _, level := range [...]Priority{PriorityRetry, PriorityRefresh, preferred, PriorityNormal, PriorityMessages, PriorityHandshakes} {
		if queue := l.jobs[level]; len(queue) > 0 && l.busySlotCount <= l.countSlots(level) {
			job := queue[0]
			queue[0], l.jobs[level] = nil, queue[1:]
			return job
		}
	}
	l.busySlotCount--
	return nil
}

// SetSlotCount bounds the concurrent jobs to count, or to one if count is lower, and returns the previous bound.
func (l *Limiter) SetSlotCount(count int) (previous int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous, l.slotCount = l.slotCount, max(count, 1)
	return previous
}

// CountQueuedJobs returns the number of jobs that wait for a slot.
func (l *Limiter) CountQueuedJobs() (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queue := range l.jobs {
		count += len(queue)
	}
	return count
}

// CountJobsAt is CountQueuedJobs for one priority.
func (l *Limiter) CountJobsAt(level Priority) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.jobs[level])
}
