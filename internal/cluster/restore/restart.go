package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
)

// ErrOtherCluster means that the disks and the archive may each have messages that the other lacks.
var ErrOtherCluster = errors.New("another cluster has served with this archive")

var errOldArchive = errors.New("the archive is empty, damaged, or older than the data")

// restartShards continues each shard that cannot elect a leader from the archive or its most current replica. That
// deletes the others, so it first checks the archive for all shards.
func (r *resumption) restartShards(ctx context.Context) (restartCount int, _ error) {
	planned, err := r.cluster.PlanRestarts(ctx)
	if err != nil {
		return 0, err
	}
	restarts := map[shard.ID]*cluster.ShardRestart{}
	for _, restart := range planned {
		if !restart.SuccessorTime.IsZero() && !r.KeepsDisks {
			return 0, fmt.Errorf("%w: it last wrote %s at %s", ErrOtherCluster, restart.ID, restart.SuccessorTime.Format(time.RFC3339))
		} else if !restart.IsNeeded {
			continue
		}
		restarts[restart.ID], restart.FallsBackToDisk = restart, r.Policy != RequireArchive
		r.printRestart(restart)
	}
	ids := slices.Sorted(maps.Keys(restarts))
	err = visitShards(ids, func(id shard.ID) error {
		// A clone's chain is empty until it serves.
		lacksLedger := restarts[id].Head.GetLedger().GetPosition() == 0 && r.cluster.GetCloneID() == 0
		if id.Kind() != shard.KindPlacement && r.Policy == RequireArchive && (restarts[id].FollowsLoss || lacksLedger) {
			return fmt.Errorf("%w: %w", ErrUnverifiedLedger, errOldArchive)
		}
		return nil
	})
	if err != nil || r.IsDryRun {
		return len(ids), err
	}
	err = visitShards(ids, func(id shard.ID) error { return r.cluster.RestartShard(ctx, restarts[id]) })
	if err != nil {
		return len(ids), err
	}
	return len(ids), visitShards(ids, func(id shard.ID) error {
		if !r.cluster.WaitForRebuild(ctx, restarts[id]) && ctx.Err() == nil {
			r.printProgress("%s: continuing although its other replicas are still being rebuilt", id)
		}
		return ctx.Err()
	})
}

func (r *resumption) printRestart(restart *cluster.ShardRestart) {
	source := fmt.Sprintf("entry %d on node %d", restart.Tail.Index, restart.Node)
	if restart.Point != nil {
		moment := time.UnixMilli(restart.Point.Shards[restart.ID].Head.UnixMs)
		source = strings.Join(append([]string{"the archive's state of " + moment.Format(time.RFC3339)}, restart.Point.Warnings...), "; ")
	}
	r.printProgress("%s: restarting from %s. Its status: %s", restart.ID, source, restart.Reason)
}
