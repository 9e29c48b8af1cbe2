package device

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// slotIdleTimeout is how long a slot's goroutine waits for another job. Reusing it keeps its stack,
// whose growth would otherwise be a sixth of the cost of a delivery.
const slotIdleTimeout = 200 * time.Millisecond

// priority selects the queue of CPU work.
type priority int

const (
	// priorityNormal is for the application's calls. It shares the slots with the next two by sharedTurns.
	priorityNormal priority = iota
	// priorityMessages is for pushed records that include a message, and priorityHandshakes for others.
	priorityMessages
	priorityHandshakes
	// priorityRefresh precedes all of the above.
	priorityRefresh
	// priorityRetry is for a commit that holds a reservation, which blocks other members' commits.
	priorityRetry
	priorityCount
)

// sharedTurns is a weighted round robin: a backlog in one queue neither delays another by its whole
// length nor starves. See journal/load-generator.md.
var sharedTurns = [...]priority{
	priorityNormal, priorityMessages, priorityNormal, priorityMessages, priorityNormal, priorityMessages, priorityHandshakes,
}

type priorityKey struct{}

func withPriority(ctx context.Context, level priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, level)
}

// cpuLimiter bounds concurrent public-key work to the cores, so that the first commits of a refresh
// are on the wire while later ones are computed, and a retry does not queue behind them.
type cpuLimiter struct {
	// handoff passes a job to an idle goroutine.
	handoff chan func()

	mutex     sync.Mutex
	freeSlots int
	jobs      [priorityCount][]func()
	turnIndex int
}

func newCPULimiter(slotCount int) *cpuLimiter {
	return &cpuLimiter{handoff: make(chan func()), freeSlots: slotCount}
}

// run calls work in a slot, at the priority of ctx. The caller must hold no state mutex, and work
// must not wait for the network. work runs on the slot's goroutine, so callers keep small stacks.
func (l *cpuLimiter) run(ctx context.Context, work func() error) error {
	level, _ := ctx.Value(priorityKey{}).(priority)
	result := make(chan error, 1)
	l.submit(level, func() {
		if ctx.Err() != nil {
			result <- context.Cause(ctx)
		} else {
			result <- work()
		}
	})
	return <-result
}

// submit is run for a caller that does not wait.
func (l *cpuLimiter) submit(level priority, job func()) {
	l.mutex.Lock()
	if l.freeSlots == 0 {
		l.jobs[level] = append(l.jobs[level], job)
		l.mutex.Unlock()
		return
	}
	l.freeSlots--
	l.mutex.Unlock()
	select {
	case l.handoff <- job:
	default:
		go l.runJobs(job)
	}
}

func (l *cpuLimiter) runJobs(job func()) {
	for timeout := time.NewTimer(slotIdleTimeout); ; {
		for job(); ; job() {
			if job = l.takeJob(); job == nil {
				break
			}
			// Callers and the network run now, instead of after this goroutine's time slice.
			runtime.Gosched()
		}
		timeout.Reset(slotIdleTimeout)
		select {
		case job = <-l.handoff:
		case <-timeout.C:
			return
		}
	}
}

// takeJob returns the next queued job, or frees the caller's slot and returns nil.
func (l *cpuLimiter) takeJob() func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	level, isFound := l.selectQueue()
	if !isFound {
		l.freeSlots++
		return nil
	}
	queue := l.jobs[level]
	job := queue[0]
	queue[0], l.jobs[level] = nil, queue[1:]
	return job
}

func (l *cpuLimiter) selectQueue() (level priority, isFound bool) {
	for level = priorityRetry; level >= priorityRefresh; level-- {
		if len(l.jobs[level]) > 0 {
			return level, true
		}
	}
	for range sharedTurns {
		l.turnIndex = (l.turnIndex + 1) % len(sharedTurns)
		if level = sharedTurns[l.turnIndex]; len(l.jobs[level]) > 0 {
			return level, true
		}
	}
	return 0, false
}
