package engine

import (
	"context"
	"time"
)

// DeleteExpiredSends runs the cleanup of idempotency keys as if the time were now.
func (d *Device) DeleteExpiredSends(ctx context.Context, now time.Time) error {
	return d.groupPool.DeleteExpiredSends(ctx, now)
}

// CleanSendLog runs the cleanup of idempotency keys.
func (d *Device) CleanSendLog(ctx context.Context) error { return d.groupPool.CleanSendLog(ctx) }
