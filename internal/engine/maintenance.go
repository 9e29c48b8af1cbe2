package engine

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/virtualclient"
)

const (
	maintenanceInterval = groupstate.MaxTimerDelay
	// firstMaintenanceDelay lets a device that is only woken briefly delete its secrets too.
	firstMaintenanceDelay = 5 * time.Second
	// innerUpdateFactor is the lifetime of a derivation epoch in units of SelfUpdateInterval.
	innerUpdateFactor = 4
	// keyPackageRetention exceeds the lifetime of a single-use KeyPackage, and the time for which the
	// service accepts a last-resort one after its replacement.
	keyPackageRetention = 90 * 24 * time.Hour
)

// runMaintenance is the background work that resyncs, rejoins after an eviction, commits the service's
// proposals and updates the own leaf, each when it is due.
func (g *group) runMaintenance(ctx context.Context) error {
	isObsolete := func(view groupstate.State) bool {
		return !view.IsMaintenanceDue(g.device.session.Clock().ReadTime().UnixMilli(), g.device.account.revocationCount.Load())
	}
	// A group that lacks records is scheduled again after their download. The commit would fetch them instead.
	mayStart := func() bool { return !isObsolete(g.getView()) && g.getReceivedSequence() >= g.getView().Head }
	if err := g.device.session.WaitUntilResumed(ctx); err != nil || !mayStart() {
		return err
	}
	return g.device.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		plan := commitPlan{isObsolete: isObsolete}
		// Many members commit the service's proposals. The losers would each get a turn, and leave it unused.
		if view := g.getView(); view.IsActive() && view.RepairTime != 0 {
			plan.onlyEndsEpoch, plan.isMaintenance = true, true
			plan.isObsolete = func(later groupstate.State) bool { return later.Epoch > view.Epoch || isObsolete(later) }
		}
		if mayStart() {
			_, err = g.commit(ctx, plan)
		}
		return err
	})
}

// runMaintenance is the device's only periodic work. It holds a timer, but no goroutine, between runs.
func (d *Device) runMaintenance(ctx context.Context) error {
	defer d.startMaintenanceTimer(maintenanceInterval)
	for _, g := range d.getGroups() {
		g.handleEvent(groupstate.IntervalElapsed{})
		g.schedule()
	}
	if err := d.session.WaitUntilResumed(ctx); err != nil {
		return err
	}
	d.session.ScheduleTask(&d.consumedSecrets.task, d.dropUnneededSecrets)
	return d.maintainKeyring(ctx)
}

// finishAccountWork does the background work that a device would miss if it closed now. Only the end of ctx is an
// error, because the background repeats that work.
func (d *Device) finishAccountWork(ctx context.Context) error {
	if readLocked(d.account, d.account.needsInnerWork) {
		err := d.account.maintainInnerGroup(ctx)
		if err != nil {
			d.config.Logger.Warn("maintaining the inner group failed", "error", err)
		}
	}
	if err := errors.Join(d.dropUnneededSecrets(ctx), d.maintainKeyring(ctx)); err != nil {
		d.config.Logger.Warn("maintaining the keyring failed", "error", err)
	}
	d.finishUpload(ctx)
	return context.Cause(ctx)
}

// finishUpload refills the pool if an account update has shown it to be low.
func (d *Device) finishUpload(ctx context.Context) {
	if !d.account.mayNeedUpload.Swap(false) {
		return
	}
	if err := d.replenishKeyPackages(ctx); err != nil {
		d.account.mayNeedUpload.Store(true)
		d.config.Logger.Warn("uploading KeyPackages failed", "error", err)
	}
}

func (d *Device) maintainKeyring(ctx context.Context) error {
	if d.config.Hooks.DisableRefresh {
		return nil
	}
	d.account.dropUsedReplacements()
	d.account.applyDeferredTransfers()
	if err := d.account.dropUnusedEpochs(ctx); err != nil {
		return err
	}
	rotationErr := d.account.rotateCatchUpKey(ctx)
	return errors.Join(rotationErr, d.account.updateOldEpoch(ctx))
}

func (d *Device) startMaintenanceTimer(interval time.Duration) {
	if d.config.SelfUpdateInterval > 0 {
		interval = min(interval, d.config.SelfUpdateInterval)
	}
	d.session.ScheduleMaintenance(interval)
}

// getEpochAge returns the time from when the service had no last-resort KeyPackage of an epoch before
// the derivation epoch id, until now. It is zero while the service may have one.
func (a *account) getEpochAge(id []byte, now time.Time) time.Duration {
	key := hex.EncodeToString(id)
	if a.stored.EpochStartUnixMs[key] != 0 {
		return now.Sub(time.UnixMilli(a.stored.EpochStartUnixMs[key]))
	}
	if a.lastResortSequence >= a.stored.Sequence {
		if a.stored.EpochStartUnixMs == nil {
			a.stored.EpochStartUnixMs = map[string]int64{}
		}
		a.stored.EpochStartUnixMs[key] = now.UnixMilli()
	}
	return 0
}

// saveEpochStarts stores what getEpochAge has recorded since EpochStartUnixMs had previousCount entries.
func (a *account) saveEpochStarts(previousCount int) {
	if len(a.stored.EpochStartUnixMs) != previousCount {
		a.save(nil)
	}
}

// updateOldEpoch starts a new derivation epoch when the current one is old, so that its skipped
// generations can be deleted in time.
func (a *account) updateOldEpoch(ctx context.Context) error {
	maxAge, now := innerUpdateFactor*a.device.config.SelfUpdateInterval, a.device.session.Clock().ReadRetentionTime()
	isOld := func() bool {
		defer a.saveEpochStarts(len(a.stored.EpochStartUnixMs))
		return a.getEpochAge(a.credential.EpochID, now) > maxAge
	}
	if maxAge < 0 || !readLocked(a, isOld) {
		return nil
	} else if err := a.operationMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.operationMutex.Unlock()
	_, err := a.attemptInnerCommit(ctx, virtualclient.InnerChange{})
	return err
}

// dropUnusedEpochs syncs the account before it deletes an epoch, because the user may have been
// added to a group while the device was offline.
func (a *account) dropUnusedEpochs(ctx context.Context) error {
	if err := a.device.session.WaitUntilResumed(ctx); err != nil {
		return err
	}
	now := a.device.session.Clock().ReadRetentionTime()
	if readLocked(a, func() bool { return len(a.listUnusedEpochs(now)) == 0 }) {
		return nil
	}
	if err := a.sync(ctx); err != nil {
		return err
	}
	return a.update(func() error {
		ids := a.listUnusedEpochs(now)
		a.dropEpochs(ids)
		for _, id := range ids {
			delete(a.stored.EpochStartUnixMs, hex.EncodeToString(id))
		}
		return nil
	})
}

// listUnusedEpochs returns the derivation epochs to which no leaf, KeyPackage or unread record can
// refer. By I3, a group's unread records refer to no epoch older than that of its own leaf.
func (a *account) listUnusedEpochs(now time.Time) (ids [][]byte) {
	defer a.saveEpochStarts(len(a.stored.EpochStartUnixMs))
	d, oldestInUse := a.device, a.credential.Epoch
	for _, g := range d.getGroups() {
		if view := g.getView(); view.NeedsJoin() || view.IsActive() && view.GetLatestJoin() > view.Sequence {
			// An unread Welcome can be for a KeyPackage of any epoch.
			return nil
		} else if view.IsMember() {
			oldestInUse = min(oldestInUse, view.CredentialEpoch)
		}
	}
	epochs := d.keyring.Epochs()
	slices.SortFunc(epochs, func(a, b *virtualclient.Epoch) int { return cmp.Compare(a.Number(), b.Number()) })
	for index, epoch := range epochs[:max(len(epochs)-1, 0)] {
		// An epoch without a credential was never used. Format version 2 stored transferred epochs without verifying them.
		issued, err := credential.Parse(epoch.Credential())
		if err == nil && (issued.Epoch <= a.credential.Epoch || d.isEpochCertified(epoch)) && !a.isEpochForged(epoch, issued) {
			hasKeyPackages := a.getEpochAge(epochs[index+1].ID(), now) < keyPackageRetention && !issued.IsStale(a.doneCount)
			if hasKeyPackages || issued.Epoch >= oldestInUse {
				continue
			}
		}
		ids = append(ids, epoch.ID())
	}
	return ids
}
