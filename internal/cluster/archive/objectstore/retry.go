package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// CallTimeout bounds a read, with all its attempts.
	CallTimeout = defaultTimeout<<attemptCount - defaultTimeout

	attemptCount = 4
	// defaultTimeout is how long the first attempt runs alone. It doubles with each later attempt.
	defaultTimeout  = 2 * time.Second
	firstRetryDelay = 20 * time.Millisecond
)

// connectionPool is a Backend that reuses connections. Whatever has silenced one has probably silenced the others too.
type connectionPool interface{ CloseIdleConnections() }

// retryOperation is retryQuery without a value.
func (s *Store) retryOperation(
	ctx context.Context, name string, uploadDuration time.Duration, attempt func(context.Context) error,
) error {
	_, err := retryQuery(ctx, s, name, uploadDuration, func(ctx context.Context) (any, error) { return nil, attempt(ctx) })
	return err
}

// retryQuery returns the first result of attempt that is final, or the last error after attemptCount attempts or the end
// of ctx. An attempt that exceeds its timeout plus uploadDuration continues beside the next one, so a slow backend costs
// only its own latency.
func retryQuery[T any](
	ctx context.Context, s *Store, name string, uploadDuration time.Duration, attempt func(context.Context) (T, error),
) (T, error) {
	if s.isBulk {
		ctx = context.WithValue(ctx, bulkKey{}, true)
	}
	var attempts sync.WaitGroup
	defer attempts.Wait() // They read the caller's buffers.
	ctx, cancel := context.WithTimeout(ctx, s.timeout<<attemptCount-s.timeout+attemptCount*uploadDuration)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result, attemptCount)
	var last result
	var nextStart <-chan time.Time
	startedCount, pendingCount := 0, 0
	startAttempt := func() {
		attempts.Go(func() { value, err := attempt(ctx); results <- result{value, err} })
		nextStart = time.After(s.timeout<<startedCount + uploadDuration)
		startedCount, pendingCount = startedCount+1, pendingCount+1
	}
	canRetry := func() bool { return startedCount < attemptCount && ctx.Err() == nil }
	for startAttempt(); !isFinal(last.err) && (pendingCount > 0 || canRetry()); {
		select {
		case last = <-results:
			if last.err == nil {
				return last.value, nil
			}
			pendingCount, nextStart = pendingCount-1, time.After(firstRetryDelay<<(startedCount-1))
		case <-nextStart:
			if pool, isPool := s.backend.(connectionPool); isPool && pendingCount > 0 {
				pool.CloseIdleConnections()
			}
			if canRetry() {
				startAttempt()
			}
		}
	}
	return last.value, fmt.Errorf("archive: %s: %w", name, last.err)
}

// IsLost reports whether err, from a read, shows that the backend works and has no intact object.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupted) }

func isFinal(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists) || errors.Is(err, ErrCorrupted) || errors.Is(err, ErrFull)
}
