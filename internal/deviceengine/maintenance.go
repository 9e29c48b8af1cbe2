package deviceengine

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/backoff"
	"korvel.example/korvel/virtualclient"
)

const (
	maintenanceInterval = time.Minute
	// innerUpdateFactor is the lifetime of a derivation epoch in units of SelfUpdateInterval.
	innerUpdateFactor = 4
	// keyPackageRetention exceeds the lifetime of a KeyPackage.
	keyPackageRetention = 90 * 24 * time.Hour
)

// runUpkeep is the background work that resyncs, rejoins after an eviction, commits the service's
// proposals and updates the own leaf, each when it is due.
func (g *group) runUpkeep(ctx context.Context) error {
	isObsolete := func(view groupView) bool {
		dueTime, isNeeded := view.getUpkeepTime()
		// A stale leaf is left to the refresh, which may be a sibling's.
		return !isNeeded || dueTime > time.Now().UnixMilli() || view.isStale(g.device.account.revocationCount.Load())
	}
	if err := g.device.waitUntilResumed(ctx); err != nil || isObsolete(g.getView()) {
		return err
	}
	return g.device.runDeferred(ctx, estimatedJoinBytes, func(ctx context.Context) (err error) {
		if !isObsolete(g.getView()) {
			_, err = g.commit(ctx, commitPlan{isObsolete: isObsolete})
		}
		return err
	})
}

// runMaintenance is the device's only periodic work. It holds a timer, but no goroutine, between runs.
func (d *Device) runMaintenance(ctx context.Context) error {
	defer d.scheduleMaintenance()
	for _, g := range d.getGroups() {
		g.mutex.Lock()
		g.lossCount /= 2
		g.mutex.Unlock()
		g.schedule()
	}
	if d.config.Hooks.DisableRefresh {
		return nil
	}
	d.account.dropUnusedEpochs()
	return d.account.updateOldEpoch(ctx)
}

func (d *Device) scheduleMaintenance() {
	interval := maintenanceInterval
	if d.config.SelfUpdateInterval > 0 {
		interval = min(interval, d.config.SelfUpdateInterval)
	}
	if c := d.connection.Load(); c != nil {
		c.maintenanceTimer.Reset(interval/2 + backoff.DrawJitter(interval/2))
	}
}

// getEpochAge returns the time since the device first saw the derivation epoch id.
func (a *account) getEpochAge(id []byte) time.Duration {
	key := hex.EncodeToString(id)
	if a.stored.EpochSeenUnixMs == nil {
		a.stored.EpochSeenUnixMs = map[string]int64{}
	}
	if a.stored.EpochSeenUnixMs[key] == 0 {
		a.stored.EpochSeenUnixMs[key] = time.Now().UnixMilli()
		a.save(nil)
	}
	return time.Since(time.UnixMilli(a.stored.EpochSeenUnixMs[key]))
}

// updateOldEpoch starts a new derivation epoch when the current one is old, so that its skipped
// generations can be deleted in time.
func (a *account) updateOldEpoch(ctx context.Context) error {
	maxAge := innerUpdateFactor * a.device.config.SelfUpdateInterval
	if maxAge < 0 || !readLocked(a, func() bool { return a.getEpochAge(a.credential.EpochID) > maxAge }) {
		return nil
	} else if err := a.operationMutex.lock(ctx); err != nil {
		return err
	}
	defer a.operationMutex.unlock()
	_, err := a.attemptInnerCommit(ctx, virtualclient.InnerChange{})
	return err
}

// dropUnusedEpochs deletes the derivation epochs to which no leaf, KeyPackage or unread record can
// refer. By I3, a group's unread records refer to no epoch older than that of its own leaf.
func (a *account) dropUnusedEpochs() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	d, oldestInUse := a.device, a.credential.Epoch
	for _, g := range d.getGroups() {
		if view := g.getView(); view.needsJoin() || view.status == statusActive && view.getLatestJoin() > view.sequence {
			// An unread Welcome can be for a KeyPackage of any epoch.
			return
		} else if view.status == statusActive {
			oldestInUse = min(oldestInUse, view.credentialEpoch)
		}
	}
	epochs := d.keyring.Epochs()
	slices.SortFunc(epochs, func(a, b *virtualclient.Epoch) int { return cmp.Compare(a.Number(), b.Number()) })
	for index, epoch := range epochs[:len(epochs)-1] {
		// An epoch without a credential was never used.
		if issued, err := credential.Parse(epoch.Credential()); err == nil {
			hasKeyPackages := a.getEpochAge(epochs[index+1].ID()) < keyPackageRetention && !issued.IsStale(a.doneCount)
			if hasKeyPackages || issued.Epoch >= oldestInUse {
				continue
			}
		}
		d.keyring.DropEpoch(epoch.ID())
		delete(a.stored.EpochSeenUnixMs, hex.EncodeToString(epoch.ID()))
		a.save(nil)
	}
}
