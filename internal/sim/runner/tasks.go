package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/backoff"
)

const (
	progressInterval = 5 * time.Second
	tasksPerCore     = 16
	maxSetupAttempts = 6
	setupRetryDelay  = time.Second
)

// runPhases stops at the first error.
func runPhases(ctx context.Context, phases ...func(context.Context) error) error {
	for _, runPhase := range phases {
		if err := runPhase(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runStep calls runTask for each item, parallelism at a time on each core, and prints progress. It
// stops at the first error.
func runStep[T any](ctx context.Context, w *worker, name string, parallelism int, items []T, runTask func(context.Context, T) error) error {
	if len(items) == 0 {
		return nil
	}
	var finishedCount atomic.Int64
	describeProgress := func() string { return fmt.Sprintf("%d of %d", finishedCount.Load(), len(items)) }
	return w.runWithProgress(name, describeProgress, func() error {
		tasks, groupContext := errgroup.WithContext(ctx)
		tasks.SetLimit(parallelism * runtime.GOMAXPROCS(0))
		for index := 0; index < len(items) && groupContext.Err() == nil; index++ {
			tasks.Go(func() error {
				taskContext, cancel := context.WithTimeout(groupContext, stepTimeout)
				defer cancel()
				defer finishedCount.Add(1)
				return runTask(taskContext, items[index])
			})
		}
		return cmp.Or(tasks.Wait(), ctx.Err())
	})
}

func (w *worker) runWithProgress(name string, describeProgress func() string, runWork func() error) error {
	result := make(chan error)
	go func() { result <- runWork() }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			w.printProgress("%s: %s", name, describeProgress())
		case err := <-result:
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			w.printProgress("%s: finished %s", name, describeProgress())
			return nil
		}
	}
}

// retryCall repeats a call of set-up after a failure that the SDK does not retry, such as one of
// sign-in. ErrAlreadyMember on a repetition means that an earlier attempt took effect.
func (w *worker) retryCall(ctx context.Context, call func() error) error {
	err := call()
	for attemptCount := 1; err != nil && ctx.Err() == nil && attemptCount < maxSetupAttempts && !errors.Is(err, engine.ErrAlreadyMember); attemptCount++ {
		w.printProgress("attempt %d of %d failed: %v", attemptCount, maxSetupAttempts, err)
		sleepFor(ctx, time.Duration(attemptCount)*setupRetryDelay)
		if err = call(); errors.Is(err, engine.ErrAlreadyMember) {
			return nil
		}
	}
	return err
}

// sleepUntil waits for deadline and reports whether ctx is still live.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return sleepFor(ctx, time.Until(deadline))
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	return backoff.Sleep(ctx, duration) == nil
}

// waitForClose waits until signal is closed and reports whether ctx is still live.
func waitForClose(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
