package runner

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// poolIdleTimeout lets a pool shrink after a burst.
const poolIdleTimeout = time.Second

// taskPool starts each task at once, on an idle goroutine if it has one. A new goroutine would grow its stack to
// sign a message, under locks that the whole process shares. See journal/load-generator.md.
type taskPool struct {
	ctx        context.Context
	handoff    chan func(context.Context)
	goroutines errgroup.Group
}

func newTaskPool(ctx context.Context, maxTaskCount int) *taskPool {
	p := &taskPool{ctx: ctx, handoff: make(chan func(context.Context))}
	p.goroutines.SetLimit(maxTaskCount)
	return p
}

// tryStart returns false if the pool is full.
func (p *taskPool) tryStart(task func(context.Context)) bool {
	select {
	case p.handoff <- task:
		return true
	default:
		// The contexts that tasks derive lock this one. New goroutines would contend for the pool's.
		ctx, cancel := context.WithCancel(p.ctx)
		isStarted := p.goroutines.TryGo(func() error {
			defer cancel()
			p.runTasks(ctx, task)
			return nil
		})
		if !isStarted {
			cancel()
		}
		return isStarted
	}
}

func (p *taskPool) runTasks(ctx context.Context, task func(context.Context)) {
	for timeout := time.NewTimer(poolIdleTimeout); task != nil; {
		task(ctx)
		timeout.Reset(poolIdleTimeout)
		select {
		case task = <-p.handoff:
		case <-timeout.C:
			return
		}
	}
}

// waitForTasks follows the last tryStart.
func (p *taskPool) waitForTasks() {
	close(p.handoff)
	_ = p.goroutines.Wait() // No goroutine returns an error.
}
