package restore

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/servicepb"
)

// segmentListingTime covers a listing of all segments of a shard.
const segmentListingTime = time.Minute

// acceptLostSegments lets devices report a gap for the records that they would otherwise wait for until expiry (P7, P9).
func (r *resumption) acceptLostSegments(ctx context.Context) error {
	ctx = traffic.WithHoldTime(ctx, segmentListingTime)
	err := visitShards(r.layout.ListShards(shard.KindGroup), func(id shard.ID) error {
		result, err := r.executeStep(ctx, id, r.newStep(servicepb.RestoreStep_ACCEPT_LOST_SEGMENTS))
		if count := result.GetRestoredCount(); count > 0 {
			r.printProgress("%s: the archive has lost %d segments, whose records are now a gap", id, count)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("all shards are serving, but lost segments may block devices; repeat the command: %w", err)
	}
	return nil
}
