package groupservice

import (
	"fmt"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

const (
	// A request's context does not end when its caller stops waiting. Without these timeouts, an
	// overloaded node would spend its time on requests whose callers have already retried.
	ordinaryQueueTimeout = time.Second
	fetchQueueTimeout    = 2 * time.Second
	refreshQueueTimeout  = 4 * time.Second

	maxQueuedTasks = 1 << 16
	// backlogResolution keeps a growing backlog from waking the requests that wait for it too often.
	backlogResolution = 100 * time.Millisecond
)

var errQueueFull = fmt.Errorf("%w: %d tasks wait for a worker", shard.ErrOverloaded, maxQueuedTasks)

// workerPool runs one class of CPU-bound work on a bounded number of goroutines, which exist only while
// tasks do. Without it, a burst of requests fills the run queue and delays Raft, and each request grows a
// stack that the garbage collector must scan (journal/group-state.md, journal/recall.md). The organizations with
// queued tasks take turns.
type workerPool struct {
	maxWorkerCount int
	queueTimeout   time.Duration

	mutex       sync.Mutex
	tasks       traffic.FairQueue[uint32, traffic.List[queuedTask], *traffic.List[queuedTask]]
	taskCount   int
	workerCount int
	// waitingCount is the number of workers in runWaiting, which do not count towards maxWorkerCount.
	waitingCount int
}

type queuedTask struct {
	run           func(refusal error)
	deadline      traffic.Deadline
	queueDeadline time.Time
}

func newWorkerPool(maxWorkerCount int, queueTimeout time.Duration) *workerPool {
	return &workerPool{maxWorkerCount: max(2, maxWorkerCount), queueTimeout: queueTimeout}
}

// submitTask calls run once: with nil on a worker, or with the reason for which the task is dropped.
// organizationHash is that of servicepb.DeviceRequest, or 0 for the service's own work.
func (p *workerPool) submitTask(organizationHash uint32, deadline traffic.Deadline, run func(refusal error)) {
	p.mutex.Lock()
	if p.taskCount >= maxQueuedTasks {
		p.mutex.Unlock()
		run(errQueueFull)
		return
	}
	defer p.mutex.Unlock()
	p.tasks.GetBacklog(organizationHash).PushBack(queuedTask{run, deadline, time.Now().Add(p.queueTimeout)})
	p.taskCount++
	p.startWorkerIfNeeded()
}

func (p *workerPool) startWorkerIfNeeded() {
	if p.taskCount > 0 && p.workerCount-p.waitingCount < p.maxWorkerCount {
		p.workerCount++
		go p.runWorker()
	}
}

// runWaiting lets another worker replace the caller while wait does I/O.
func (p *workerPool) runWaiting(wait func()) {
	p.mutex.Lock()
	p.waitingCount++
	p.startWorkerIfNeeded()
	p.mutex.Unlock()
	wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitingCount--
}

func (p *workerPool) runWorker() {
	shard.GrowStack(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.taskCount > 0 && p.workerCount-p.waitingCount <= p.maxWorkerCount {
		var task queuedTask
		p.tasks.ServeNext(func(_ uint32, tasks *traffic.List[queuedTask]) (cost float64) {
			task = tasks.PopFront()
			return 1
		})
		p.taskCount--
		p.mutex.Unlock()
		task.run(p.checkDeadlines(task))
		p.mutex.Lock()
	}
	p.workerCount--
}

func (p *workerPool) checkDeadlines(task queuedTask) error {
	if time.Now().After(task.queueDeadline) {
		return fmt.Errorf("%w: no worker was free for %v", shard.ErrOverloaded, p.queueTimeout)
	} else if task.deadline.HasPassed() {
		return shard.ErrDeadlinePassed
	}
	return nil
}

// runTask must not be called with a group's lock held: a refresh would then wait for this queue
// once for each request ahead of it (P3, journal/reservations.md).
func (p *workerPool) runTask(task func() error) error { return p.runTaskBefore(0, task) }

// runTaskBefore is runTask for the first step of a request, which has had no effect yet.
func (p *workerPool) runTaskBefore(deadline traffic.Deadline, task func() error) error {
	return p.runOrganizationTask(0, deadline, task)
}

// runOnWorker is runTaskBefore in the turn of the caller's organization.
func (c *call) runOnWorker(workers *workerPool, task func() error) error {
	return workers.runOrganizationTask(c.organizationHash, c.deadline, c.wrapWorkerTask(task))
}

// wrapWorkerTask keeps the snapshots of task from waiting for Apply. A saturated applier admits readers once in each
// batch, which would limit the pool, for all shards, to a few tasks a second (P3, journal/fourth-peak-run.md).
func (c *call) wrapWorkerTask(task func() error) func() error {
	return func() error {
		c.isOnWorker.Store(true)
		defer c.isOnWorker.Store(false)
		return task()
	}
}

func (p *workerPool) runOrganizationTask(organizationHash uint32, deadline traffic.Deadline, task func() error) error {
	result := make(chan error, 1)
	p.submitTask(organizationHash, deadline, func(err error) {
		if err == nil {
			err = task()
		}
		result <- err
	})
	return <-result
}

// measureBacklog returns about how long the oldest queued task has waited.
func (p *workerPool) measureBacklog() (wait time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for tasks := range p.tasks.ScanBacklogs() {
		if tasks.Len() > 0 {
			wait = max(wait, p.queueTimeout-time.Until((*tasks)[0].queueDeadline))
		}
	}
	return wait.Round(backlogResolution)
}

func (p *workerPool) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.workerCount == 0
}
