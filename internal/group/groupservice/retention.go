package groupservice

import (
	"context"
	"math"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/shard"
)

// runRetention advances the shard's clock by the time that this leader measures, and deletes
// expired records in steps that are short enough not to delay other commands.
func (s *service) runRetention(ctx context.Context) {
	interval := min(max(s.config.Retention/100, time.Second), time.Minute)
	// A record is dated up to one interval before its append.
	retentionSeconds := uint32(min(math.Ceil(s.config.Retention.Seconds()+interval.Seconds()), math.MaxUint32))
	var clock uint32
	if err := s.readSnapshot(func(view *group.View) error { clock = view.GetClock(); return nil }); err != nil {
		s.config.Logger.Error("retention stopped", "shard", s.replica.ShardID(), "error", err)
		return
	}
	for shard.SleepContext(ctx, interval) {
		expire := &grouppb.Expire{Clock: clock + uint32(interval/time.Second), RetentionSeconds: retentionSeconds}
		if s.proposeUntilDone(ctx, &grouppb.Command{Body: &grouppb.Command_Expire{Expire: expire}}) == nil {
			clock = expire.Clock
		}
	}
}
