package account

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/virtualclient"
)

// innerUpdateFactor is the lifetime of a derivation epoch in units of SelfUpdateInterval.
const innerUpdateFactor = 4

// keyPackageRetention exceeds the lifetime of a single-use KeyPackage, and the time for which the
// service accepts a last-resort one after its replacement.
const keyPackageRetention = 90 * 24 * time.Hour

// FinishInnerWork does the pending work of maintainInnerGroup now.
func (a *Account) FinishInnerWork(ctx context.Context) error {
	if !readLocked(a, a.needsInnerWork) {
		return nil
	}
	return a.maintainInnerGroup(ctx)
}

// MaintainKeyring deletes the secrets that nothing needs, and replaces the old ones.
func (a *Account) MaintainKeyring(ctx context.Context) error {
	if a.config.DisableRefresh {
		return nil
	}
	a.dropUsedReplacements()
	a.applyDeferredTransfers()
	if err := a.dropUnusedEpochs(ctx); err != nil {
		return err
	}
	rotationErr := a.rotateCatchUpKey(ctx)
	return errors.Join(rotationErr, a.updateOldEpoch(ctx))
}

// getEpochAge returns the time from when the service had no last-resort KeyPackage of an epoch before
// the derivation epoch id, until now. It is zero while the service may have one.
func (a *Account) getEpochAge(id []byte, now time.Time) time.Duration {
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
func (a *Account) saveEpochStarts(previousCount int) {
	if len(a.stored.EpochStartUnixMs) != previousCount {
		a.save(nil)
	}
}

// updateOldEpoch starts a new derivation epoch when the current one is old, so that its skipped
// generations can be deleted in time.
func (a *Account) updateOldEpoch(ctx context.Context) error {
	maxAge, now := innerUpdateFactor*a.config.SelfUpdateInterval, a.session.Clock().ReadRetentionTime()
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
func (a *Account) dropUnusedEpochs(ctx context.Context) error {
	if err := a.session.WaitUntilResumed(ctx); err != nil {
		return err
	}
	now := a.session.Clock().ReadRetentionTime()
	if readLocked(a, func() bool { return len(a.listUnusedEpochs(now)) == 0 }) {
		return nil
	}
	if err := a.Sync(ctx); err != nil {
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
func (a *Account) listUnusedEpochs(now time.Time) (ids [][]byte) {
	defer a.saveEpochStarts(len(a.stored.EpochStartUnixMs))
	oldestInUse := a.credential.Epoch
	for _, view := range a.groups.ListViews() {
		if view.NeedsJoin() || view.IsActive() && view.GetLatestJoin() > view.Sequence {
			// An unread Welcome can be for a KeyPackage of any epoch.
			return nil
		} else if view.IsMember() {
			oldestInUse = min(oldestInUse, view.CredentialEpoch)
		}
	}
	epochs := a.keyring.Epochs()
	slices.SortFunc(epochs, func(a, b *virtualclient.Epoch) int { return cmp.Compare(a.Number(), b.Number()) })
	for index, epoch := range epochs[:max(len(epochs)-1, 0)] {
		// An epoch without a credential was never used. Format version 2 stored transferred epochs without verifying them.
		issued, err := credential.Parse(epoch.Credential())
		if err == nil && (issued.Epoch <= a.credential.Epoch || a.isEpochCertified(epoch)) && !a.isEpochForged(epoch, issued) {
			hasKeyPackages := a.getEpochAge(epochs[index+1].ID(), now) < keyPackageRetention && !issued.IsStale(a.doneCount)
			if hasKeyPackages || issued.Epoch >= oldestInUse {
				continue
			}
		}
		ids = append(ids, epoch.ID())
	}
	return ids
}
