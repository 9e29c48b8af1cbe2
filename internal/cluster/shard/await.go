package shard

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
)

// SleepContext reports whether ctx is still active after duration.
func SleepContext(ctx context.Context, duration time.Duration) bool {
	return backoff.Sleep(ctx, duration) == nil
}

// AwaitCallback calls start and blocks until its callback runs. If ctx ends
// first, it returns an error that wraps ErrOutcomeUnknown and the context's error.
func AwaitCallback[T any](ctx context.Context, start func(callback func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	done := make(chan outcome, 1)
	start(func(value T, err error) { done <- outcome{value, err} })
	var result outcome
	select {
	case result = <-done:
	case <-ctx.Done():
		select {
		case result = <-done:
		default:
			result.err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
		}
	}
	return result.value, result.err
}
