package accountservice

import (
	"cmp"
	"context"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
)

// expiryInterval is the resolution of the retention clock.
const expiryInterval = time.Minute

// runExpiry advances the retention clock by the time that this leader measures, and deletes expired rows.
// Only the clock's first value is from a wall clock.
func (s *service) runExpiry(ctx context.Context) {
	var startMs int64
	err := s.replica.View(func(reader shard.Reader) error {
		startMs = cmp.Or(account.GetShardState(reader).RetentionClockMs, s.readUnixMs())
		return nil
	})
	s.logFailure(ctx, "read the retention clock", err)
	for start, isActive := time.Now(), err == nil; isActive; isActive = shard.SleepContext(ctx, expiryInterval) {
		s.logFailure(ctx, "expire rows", s.expireRows(ctx, startMs+time.Since(start).Milliseconds()))
	}
}

func (s *service) expireRows(ctx context.Context, clockMs int64) error {
	for {
		body := &accountpb.Command_ExpireRows{ExpireRows: &accountpb.ExpireRows{RetentionClockMs: clockMs}}
		if _, err := s.proposeCommand(ctx, &accountpb.Command{Body: body}); err != nil {
			return err
		}
		found, err := readThrough(s.replica.ViewSnapshot, func(reader shard.Reader) (bool, error) {
			return account.HasExpiredRows(reader, clockMs), nil
		})
		if err != nil || !found {
			return err
		}
	}
}
