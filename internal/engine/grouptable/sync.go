package grouptable

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/outergroup"
)

// Sync reads the account and each of its groups, does the account's pending work and waits for the store.
func (t *Table) Sync(ctx context.Context) error {
	if err := t.account.Sync(ctx); err != nil {
		return err
	} else if err := t.account.ReportDeviceChanges(ctx); err != nil {
		return err
	}
	groups := slices.DeleteFunc(t.List(), func(g *outergroup.Group) bool { return !g.GetView().IsMember() && !g.GetView().NeedsJoin() })
	isConfirmed, err := t.confirmHeads(ctx)
	if err != nil {
		return err
	}
	// Most groups are current, and need no goroutine.
	groups = slices.DeleteFunc(groups, func(g *outergroup.Group) bool {
		isCurrent := isConfirmed[g] && g.GetView().IsCurrent()
		if isCurrent {
			g.Schedule()
		}
		return isCurrent
	})
	err = concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		g := groups[index]
		syncGroup := g.Sync
		if isConfirmed[g] {
			syncGroup = g.EnsureCurrent
		}
		defer g.Schedule()
		return cmp.Or(g.SkipRefusal(syncGroup(ctx)), t.writer.WaitForCapacity(ctx))
	})
	if err == nil {
		err = t.finishAccountWork(ctx)
	}
	return cmp.Or(err, t.writer.Flush(ctx))
}

// finishAccountWork does the background work that a device would miss if it closed now. Only the end of ctx is an
// error, because the background repeats that work.
func (t *Table) finishAccountWork(ctx context.Context) error {
	if err := t.account.FinishInnerWork(ctx); err != nil {
		t.config.Logger.Warn("maintaining the inner group failed", "error", err)
	}
	if err := errors.Join(t.DropUnneededSecrets(ctx), t.account.MaintainKeyring(ctx)); err != nil {
		t.config.Logger.Warn("maintaining the keyring failed", "error", err)
	}
	t.account.FinishUpload(ctx)
	return context.Cause(ctx)
}
