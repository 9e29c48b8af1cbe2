package restore

import (
	"context"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

func (r *resumption) replayLedgers(ctx context.Context) error {
	return r.visitRolledBack(ctx, r.replayLedger, r.advanceShard)
}

// visitRolledBack finishes each of steps for all rolled-back shards before it starts the next.
func (r *resumption) visitRolledBack(ctx context.Context, steps ...func(context.Context, shard.ID) error) error {
	ids := r.listRolledBack(shard.KindAccount, shard.KindGroup)
	for _, step := range steps {
		if err := visitShards(ids, func(id shard.ID) error { return step(ctx, id) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *resumption) replayLedger(ctx context.Context, id shard.ID) error {
	target := r.rolledBack[id]
	entryCount, err := target.plan.ReplayEntries(ctx, target.hasLostLedger)
	if err == nil {
		r.printProgress("%s: replayed %d ledger entries", id, entryCount)
	}
	return err
}

func (r *resumption) advanceShard(ctx context.Context, id shard.ID) error {
	target := r.rolledBack[id]
	advance := target.plan.BuildAdvance()
	if !target.hasLostLedger && r.Policy != TrustNewestCopy {
		advance.VerifiedPosition = target.head.GetLedger().GetPosition()
	}
	advance.Incarnation, advance.FollowsLoss, advance.CloneId = r.incarnation, target.hasLostLedger, r.cluster.GetCloneID()
	advance.IncludesAllShards = len(r.rolledBack) == r.layout.AccountShardCount+r.layout.GroupShardCount
	_, err := r.controlLedger(ctx, id, &ledgerpb.Command{Body: &ledgerpb.Command_Advance{Advance: advance}})
	return err
}
