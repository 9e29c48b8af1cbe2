package runner

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	progressInterval = 5 * time.Second
	tasksPerCore     = 8
)

// runStep calls runTask for each item, in parallel, and prints progress. It stops at the first error.
func runStep[T any](ctx context.Context, w *worker, name string, items []T, runTask func(context.Context, T) error) error {
	if len(items) == 0 {
		return nil
	}
	var finishedCount atomic.Int64
	result := make(chan error)
	go func() {
		tasks, groupContext := errgroup.WithContext(ctx)
		tasks.SetLimit(tasksPerCore * runtime.GOMAXPROCS(0))
		for index := 0; index < len(items) && groupContext.Err() == nil; index++ {
			tasks.Go(func() error {
				taskContext, cancel := context.WithTimeout(groupContext, stepTimeout)
				defer cancel()
				defer finishedCount.Add(1)
				return runTask(taskContext, items[index])
			})
		}
		result <- tasks.Wait()
	}()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			w.printProgress("%s: %d of %d", name, finishedCount.Load(), len(items))
		case err := <-result:
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			w.printProgress("%s: %d finished", name, finishedCount.Load())
			return ctx.Err()
		}
	}
}

// sleepUntil waits for deadline and reports whether ctx is still live.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	if remaining := time.Until(deadline); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	return sleepUntil(ctx, time.Now().Add(duration))
}

// waitForClose waits until signal is closed and reports whether ctx is still live.
func waitForClose(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
