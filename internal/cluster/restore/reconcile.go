package restore

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

func (r *resumption) newStep(kind servicepb.RestoreStep_Kind) *servicepb.RestoreStep {
	return &servicepb.RestoreStep{Kind: kind, Incarnation: r.incarnation}
}

func (r *resumption) executeStep(
	ctx context.Context, id shard.ID, step *servicepb.RestoreStep,
) (*servicepb.RestoreResult, error) {
	return retryCall(ctx, func() (*servicepb.RestoreResult, error) { return servicepb.Restore.Call(ctx, r.router, id, step) })
}

// repeatStep executes step until it returns no cursor, and passes each result to handle.
func (r *resumption) repeatStep(
	ctx context.Context, id shard.ID, step *servicepb.RestoreStep, handle func(*servicepb.RestoreResult) error,
) error {
	for {
		result, err := r.executeStep(ctx, id, step)
		if err == nil {
			err = handle(result)
		}
		if err != nil || len(result.NextCursor) == 0 {
			return err
		}
		step.Cursor = result.NextCursor
	}
}

// stepsByShard collects one step of the same kind for each destination.
type stepsByShard struct {
	*resumption
	kind  servicepb.RestoreStep_Kind
	steps map[shard.ID]*servicepb.RestoreStep
}

func (r *resumption) newSteps(kind servicepb.RestoreStep_Kind) stepsByShard {
	return stepsByShard{r, kind, map[shard.ID]*servicepb.RestoreStep{}}
}

func (s stepsByShard) getStep(id shard.ID) *servicepb.RestoreStep {
	if s.steps[id] == nil {
		s.steps[id] = s.newStep(s.kind)
	}
	return s.steps[id]
}

func (s stepsByShard) addReport(id shard.ID, report *servicepb.MembershipReport) {
	step := s.getStep(id)
	step.Reports = append(step.Reports, report)
}

func (s stepsByShard) executeSteps(ctx context.Context) error {
	return visitShards(slices.Collect(maps.Keys(s.steps)), func(id shard.ID) error {
		_, err := s.executeStep(ctx, id, s.steps[id])
		return err
	})
}

// repeatIndexedRemovals takes the removals from the accounts too, which covers a group shard whose ledger
// is lost.
func (r *resumption) repeatIndexedRemovals(ctx context.Context) error {
	if len(r.listRolledBack(shard.KindGroup)) == 0 {
		return nil
	}
	return visitShards(r.layout.ListShards(shard.KindAccount), func(id shard.ID) error {
		step := r.newStep(servicepb.RestoreStep_LIST_REMOVALS)
		return r.repeatStep(ctx, id, step, func(result *servicepb.RestoreResult) error {
			removals := r.newSteps(servicepb.RestoreStep_APPLY_REMOVALS)
			for _, report := range result.Reports {
				if destination := servicepb.LocateGroup(r.layout, report.Membership.GroupId); r.rolledBack[destination] != nil {
					removals.addReport(destination, report)
				}
			}
			return removals.executeSteps(ctx)
		})
	})
}

func (r *resumption) restoreGroups(ctx context.Context) error {
	var groupCount atomic.Uint64
	err := visitShards(r.listRolledBack(shard.KindGroup), func(id shard.ID) error {
		step := r.newStep(servicepb.RestoreStep_RESTORE_GROUPS)
		return r.repeatStep(ctx, id, step, func(result *servicepb.RestoreResult) error {
			groupCount.Add(uint64(result.RestoredCount))
			return nil
		})
	})
	r.printProgress("Marked %d groups as restored", groupCount.Load())
	return err
}

// rebuildIndexes reports each membership to its account, unless neither shard was rolled back.
func (r *resumption) rebuildIndexes(ctx context.Context) error {
	sources := r.layout.ListShards(shard.KindGroup)
	if len(r.listRolledBack(shard.KindAccount)) == 0 {
		sources = r.listRolledBack(shard.KindGroup)
	}
	return visitShards(sources, func(id shard.ID) error {
		reportCount := 0
		step := r.newStep(servicepb.RestoreStep_LIST_MEMBERS)
		err := r.repeatStep(ctx, id, step, func(result *servicepb.RestoreResult) error {
			members := r.newSteps(servicepb.RestoreStep_APPLY_MEMBERS)
			for _, report := range result.Reports {
				destination := servicepb.LocateAccount(r.layout, report.User)
				if r.rolledBack[id] != nil || r.rolledBack[destination] != nil {
					members.addReport(destination, report)
					reportCount++
				}
			}
			return members.executeSteps(ctx)
		})
		r.printProgress("%s: reported %d memberships", id, reportCount)
		return err
	})
}

// restoreAccounts also seals the stale leaves, so that no group opens to messages that a revoked device
// can decrypt (P8).
func (r *resumption) restoreAccounts(ctx context.Context) error {
	var accountCount, revokedCount atomic.Uint64
	err := visitShards(r.layout.ListShards(shard.KindAccount), func(id shard.ID) error {
		step := r.newStep(servicepb.RestoreStep_RESTORE_ACCOUNTS)
		step.RevokesAllDevices = r.rolledBack[id] != nil && r.rolledBack[id].hasLostLedger
		for _, groupShard := range r.layout.ListShards(shard.KindGroup) {
			step.IsGroupShardRolledBack = append(step.IsGroupShardRolledBack, r.rolledBack[groupShard] != nil)
		}
		return r.repeatStep(ctx, id, step, func(result *servicepb.RestoreResult) error {
			accountCount.Add(uint64(result.RestoredCount))
			revokedCount.Add(uint64(result.RevokedAccountCount))
			seals := r.newSteps(servicepb.RestoreStep_APPLY_SEALS)
			for _, seal := range result.Seals {
				step := seals.getStep(servicepb.LocateGroup(r.layout, seal.GroupIds[0]))
				step.Seals = append(step.Seals, seal)
			}
			return seals.executeSteps(ctx)
		})
	})
	r.printProgress("Checked %d accounts, of which %d have lost all devices and must be recovered",
		accountCount.Load(), revokedCount.Load())
	return err
}
