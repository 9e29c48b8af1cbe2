package grouptable

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/outergroup"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RejoinEvictingGroups ends the user's evictions, because a recovered device cannot open their deposits.
func (t *Table) RejoinEvictingGroups(ctx context.Context) error {
	if t.account.GetRevocationCount() == 0 || t.config.DisableRefresh {
		return nil
	} else if err := t.account.Sync(ctx); err != nil {
		return err
	}
	groups := slices.DeleteFunc(t.List(), func(g *outergroup.Group) bool {
		return g.GetView().Membership.GetState() != korvelv1.Membership_EVICTED
	})
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return groups[index].SkipRefusal(groups[index].Sync(ctx))
	})
}

// ReplaceStaleLeaves waits for the resync of each group. A seal does not prevent an eviction, whose deposits would be
// for the keys of the revoked devices (P7). A group that cannot be joined does not fail the recovery.
func (t *Table) ReplaceStaleLeaves(ctx context.Context) error {
	if t.account.GetRevocationCount() == 0 || t.config.DisableRefresh {
		return nil
	}
	groups := slices.DeleteFunc(t.List(), func(g *outergroup.Group) bool {
		return g.GetView().Membership.GetState() == korvelv1.Membership_REMOVED
	})
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		err := groups[index].Sync(ctx)
		if err != nil && (ctx.Err() != nil || failure.IsTransient(err) ||
			failure.IsAny(err, failure.ErrRevoked, failure.ErrDeactivated, failure.ErrQuotaExceeded)) {
			return fmt.Errorf("the account is recovered, but the device has not joined group %s; "+
				"keep the store, and either repeat the recovery or open the device: %w", groups[index].ID, err)
		}
		return nil
	})
}
