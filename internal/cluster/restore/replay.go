package restore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// checkLedgers changes no shard, so a run that fails because a copy is missing can be repeated with one.
func (r *resumption) checkLedgers(ctx context.Context) error {
	err := r.visitRolledBack(ctx, r.planReplay)
	if err != nil {
		return err
	}
	r.printArchiveAge()
	return r.visitRolledBack(ctx, r.checkPlan)
}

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

func (r *resumption) planReplay(ctx context.Context, id shard.ID) error {
	control := func(ctx context.Context, command *ledgerpb.Command) (*ledgerpb.Status, error) {
		return r.controlLedger(ctx, id, command)
	}
	chains, err := r.listChains(ctx, id)
	if err != nil {
		return err
	}
	copies := includeChains(ctx, ledger.FindCopies(ctx, id, r.Sources), chains)
	plan, err := copies.PlanReplay(ctx, control)
	if err != nil {
		return err
	}
	for _, source := range plan.UnrelatedSources {
		r.printProgress("%s: %s has the ledger of another history, which is ignored", id, source)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnation = max(r.incarnation, korvelv1.GetIncarnation(copies.GetNewestHead().GetPosition()))
	r.rolledBack[id].chains = chains
	r.rolledBack[id].plan, r.commonIncarnation = plan, max(r.commonIncarnation, plan.GetCommonIncarnation())
	return nil
}

func (r *resumption) checkPlan(_ context.Context, id shard.ID) error {
	doubt := r.findDoubt(r.rolledBack[id].plan)
	switch {
	case doubt == nil:
	case r.Policy != RevokeAllDevices:
		return fmt.Errorf("%w: %w", ErrUnverifiedLedger, doubt)
	case id.Kind() == shard.KindAccount:
		r.printProgress("%s: revoking all devices, because %s", id, doubt)
	default:
		r.printProgress("%s: recent removals of members may be lost, because %s", id, doubt)
	}
	r.rolledBack[id].hasLostLedger = doubt != nil
	return nil
}

// findDoubt returns the reason why the copies of plan may lack an acknowledged entry, or nil.
func (r *resumption) findDoubt(plan *ledger.ReplayPlan) error {
	switch {
	case plan.HasMissingEntries():
		return errors.New("no copy has all the entries that follow the restored data")
	case r.hasLostHistory && plan.HasBranches:
		return errors.New("the shard has written entries since its rollback, and a copy has others")
	case r.Policy == TrustNewestCopy:
		return nil
	case r.hasLostHistory:
		return errors.New("the ledgers were rolled back with the data, or a device has connected to a trial restore; " +
			"if the right volumes still exist, start the nodes on them instead")
	case plan.State.Position == 0: // The entries may not start where such data ends.
		return errors.New("the restored data is from before the shard had a ledger")
	}
	return plan.CheckCompleteness(r.commonIncarnation)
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
	advance := target.plan.BuildAdvance(!target.hasLostLedger && r.Policy != TrustNewestCopy)
	advance.Incarnation, advance.FollowsLoss = r.incarnation, target.hasLostLedger
	if r.IsTrial {
		advance.TrialId = rand.Uint64() | 1
	}
	advance.IncludesAllShards = len(r.rolledBack) == r.layout.AccountShardCount+r.layout.GroupShardCount
	_, err := r.controlLedger(ctx, id, &ledgerpb.Command{Body: &ledgerpb.Command_Advance{Advance: advance}})
	return err
}
