package engine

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

// priority selects the queue of CPU work.
type priority int

const (
	// priorityNormal is for the application's calls. It shares the slots with the next two.
	priorityNormal priority = iota
	// priorityMessages is for pushed records that include or may precede a message, and priorityHandshakes for others.
	priorityMessages
	priorityHandshakes
	// priorityRefresh precedes all of the above.
	priorityRefresh
	// priorityRetry is for a commit that holds a commit lease, which blocks other members' commits.
	priorityRetry
	priorityCount
)

type priorityKey struct{}

func withPriority(ctx context.Context, level priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, level)
}

// cpuLimiter bounds concurrent public-key work to the cores, so that the first commits of a refresh
// are on the wire while later ones are computed, and a retry does not queue behind them.
type cpuLimiter struct {
	// handoff passes a job to an idle goroutine.
	handoff chan func()

	mutex                    sync.Mutex
	slotCount, busySlotCount int
	jobs                     [priorityCount][]func()
	turnCount                uint
}

func newCPULimiter(slotCount int) *cpuLimiter {
	return &cpuLimiter{handoff: make(chan func()), slotCount: slotCount}
}

// countSlots returns how many jobs may be running when one of level starts. A refresh waits for the store and
// for locks a third of its time, so one slot for each core would leave cores idle.
func (l *cpuLimiter) countSlots(level priority) int {
	if level >= priorityRefresh {
		return l.slotCount + l.slotCount/2
	}
	return l.slotCount
}

// run calls work in a slot, at the priority of ctx. The caller must hold no state mutex, and work
// must not wait for the network. work runs on the slot's goroutine, so callers keep small stacks.
// If ctx ends while work is queued, run returns at once and work is never called.
func (l *cpuLimiter) run(ctx context.Context, work func() error) error {
	level, _ := ctx.Value(priorityKey{}).(priority)
	result := make(chan error, 1)
	// Whichever of the slot and the caller sets isDecided first determines whether work is called.
	var isDecided atomic.Bool
	l.submit(level, func() {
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

// submit is run for a caller that does not wait.
func (l *cpuLimiter) submit(level priority, job func()) {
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

func (l *cpuLimiter) runJobs(job func()) {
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
func (l *cpuLimiter) takeJob() func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.turnCount++
	preferred := [...]priority{priorityNormal, priorityMessages}[l.turnCount%2]
	if l.turnCount%handshakeTurnInterval == 0 {
		preferred = priorityHandshakes
	}
	for _, level := range [...]priority{priorityRetry, priorityRefresh, preferred, priorityNormal, priorityMessages, priorityHandshakes} {
		if queue := l.jobs[level]; len(queue) > 0 && l.busySlotCount <= l.countSlots(level) {
			job := queue[0]
			queue[0], l.jobs[level] = nil, queue[1:]
			return job
		}
	}
	l.busySlotCount--
	return nil
}
