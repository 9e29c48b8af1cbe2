package groupservice

import (
	"context"
	"math"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
)

// getClockInterval returns the period at which a leader advances the shard's clock, which counts whole seconds.
func (c *Config) getClockInterval() time.Duration {
	return max(min(c.Retention/100, c.SegmentAge/5, time.Minute).Truncate(time.Second), time.Second)
}

func convertToClock(duration time.Duration) uint32 {
	return uint32(min(math.Ceil(duration.Seconds()), math.MaxUint32))
}

// runRetention advances the shard's clock by the time that this leader measures, and deletes
// expired records in steps that are short enough not to delay other commands.
func (s *service) runRetention(ctx context.Context) {
	interval := s.config.getClockInterval()
	// A record is dated up to one interval before its append.
	retentionSeconds := convertToClock(min(s.config.Retention, math.MaxInt64-interval) + interval)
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
