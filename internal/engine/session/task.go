package session

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/platform/backoff"
)

// MaxRetryDelay bounds the backoff of background work.
const MaxRetryDelay = 5 * time.Second

// Task is background work that runs in at most one goroutine, and in none while idle.
type Task struct {
	requestCount atomic.Int32
}

// ScheduleTask makes step run until it succeeds, starting after this call. It does not block, and
// does nothing while the device is offline.
func (s *Session) ScheduleTask(t *Task, step func(context.Context) error) {
	if t.requestCount.Add(1) > 1 {
		return
	}
	for {
		c := s.connection.Load()
		if c != nil && c.Spawn(func() { s.runTask(c.ctx, t, step) }) {
			return
		}
		// A request that a newer connection made meanwhile must not be dropped.
		if count := t.requestCount.Load(); s.connection.Load() == c && t.requestCount.CompareAndSwap(count, 0) {
			return
		}
	}
}

func (s *Session) runTask(ctx context.Context, t *Task, step func(context.Context) error) {
	for {
		count := t.requestCount.Load()
		s.Retry(ctx, step)
		if t.requestCount.CompareAndSwap(count, 0) {
			return
		}
	}
}

// Retry calls step, with backoff, until it succeeds or ctx ends.
func (s *Session) Retry(ctx context.Context, step func(context.Context) error) {
	for failureCount := 0; backoff.Sleep(ctx, backoff.ComputeDelay(failureCount, MaxRetryDelay)) == nil; failureCount++ {
		err := step(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		s.config.Logger.Warn("background work failed", "user", s.User(), "failure_count", failureCount+1, "error", err)
		if failureCount == 0 {
			s.ReconnectIfIssuerUnknown(err)
		}
	}
}

// ReconnectIfIssuerUnknown obtains a new Hello, which lists a rotated issuer key.
func (s *Session) ReconnectIfIssuerUnknown(err error) {
	if errors.Is(err, credential.ErrUnknownIssuer) {
		s.config.Client.Reconnect()
	}
}

// ScheduleMaintenance starts Handler.RunMaintenance in the second half of interval, if the device is online.
func (s *Session) ScheduleMaintenance(interval time.Duration) {
	if c := s.connection.Load(); c != nil {
		c.maintenanceTimer.Reset(interval/2 + backoff.DrawJitter(interval/2))
	}
}

// RequestMaintenance starts Handler.RunMaintenance now.
func (s *Session) RequestMaintenance() { s.ScheduleTask(&s.maintenanceTask, s.handler.RunMaintenance) }

// MaxConflictDelay bounds the backoff between attempts that lose races.
const MaxConflictDelay = 4 * time.Second
