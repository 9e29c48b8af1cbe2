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
		return p.goroutines.TryGo(func() error {
			p.runTasks(task)
			return nil
		})
	}
}

func (p *taskPool) runTasks(task func(context.Context)) {
	// The contexts that tasks derive then lock this one, not the pool's.
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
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
