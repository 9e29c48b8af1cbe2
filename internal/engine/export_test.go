package engine

import (
	"bytes"
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// GetBacklogSequences returns the sequence up to which the device has applied or queued a group's log, and
// the head that it knows.
func (d *Device) GetBacklogSequences(id GroupID) (received, head uint64) {
	g := d.groups.Find(id)
	return g.GetQueuedSequence(), g.GetView().Head
}

// MaintainConsumedSecrets is that step of a maintenance run.
func (d *Device) MaintainConsumedSecrets(ctx context.Context) error {
	return d.groups.DropUnneededSecrets(ctx)
}

// HasConsumedSecrets reports whether the keyring keeps a consumed secret of a sibling.
func (d *Device) HasConsumedSecrets() bool { return !d.keyring.ListConsumedSecrets().IsEmpty() }

// StartDerivationEpoch makes the inner commit that is otherwise periodic.
func (d *Device) StartDerivationEpoch(ctx context.Context) error {
	return d.account.StartDerivationEpoch(ctx)
}

// AdvanceEpochAges makes every derivation epoch older by duration, then runs the maintenance.
func (d *Device) AdvanceEpochAges(ctx context.Context, duration time.Duration) error {
	d.account.EditStored(func(stored *storepb.Account) {
		for id := range stored.EpochStartUnixMs {
			stored.EpochStartUnixMs[id] -= duration.Milliseconds()
		}
		for _, element := range stored.EpochChain {
			element.RetentionClockMs -= duration.Milliseconds()
		}
	})
	return d.runMaintenance(ctx)
}

// ListEndorsingKeys returns the keys that would endorse a Replacement after the next revocation.
func (d *Device) ListEndorsingKeys() []mls.KeyPair {
	return d.account.ListStaleSigningKeys(d.account.GetRevocationCount() + 1)
}

// CountReplacedLeaves returns the number of replaced leaves, including those from a sibling's transfer.
func (d *Device) CountReplacedLeaves() (count int) {
	d.account.EditStored(func(stored *storepb.Account) { count = len(stored.ReplacedLeaves) })
	return count
}

// HasSigningKey reports whether the device has the private key of a derivation epoch's publicKey.
func (d *Device) HasSigningKey(publicKey []byte) bool {
	keys := d.account.GetSigningKeys()
	return slices.ContainsFunc(keys, func(key mls.KeyPair) bool { return bytes.Equal(key.Public, publicKey) })
}

// CountGroupEntries returns the number of groups for which the device holds memory.
func (d *Device) CountGroupEntries() int { return len(d.groups.List()) }

// IsGroupIndexed reports whether the device has the group's entry of the account's membership index.
func (d *Device) IsGroupIndexed(id GroupID) bool {
	return d.groups.GetOrAdd(id).GetView().Membership != nil
}

// DeleteExpiredSends runs the cleanup of idempotency keys as if the time were now.
func (d *Device) DeleteExpiredSends(ctx context.Context, now time.Time) error {
	return d.groupPool.DeleteExpiredSends(ctx, now)
}

// CleanSendLog runs the cleanup of idempotency keys.
func (d *Device) CleanSendLog(ctx context.Context) error { return d.groupPool.CleanSendLog(ctx) }

// UploadShortLivedLastResort uploads a last-resort KeyPackage with mls.DefaultLifetime, as release 0.1.0 does.
func (d *Device) UploadShortLivedLastResort(ctx context.Context) error {
	return d.account.UseGeneration(ctx, virtualclient.OperationKeyPackage, func(generation account.Generation) error {
		batch, err := d.keyring.CreateKeyPackages(generation.Generation, virtualclient.KeyPackageOptions{LastResort: true})
		if err != nil {
			return err
		}
		body := &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: account.BuildUploadRequest(batch)}
		_, err = d.session.CallWithPriority(ctx, &korvelv1.Request{Body: body})
		return err
	})
}

// IsIndexed reports whether the device has read an entry for the group in the account's index.
func (d *Device) IsIndexed(id GroupID) bool { return d.groups.Find(id).GetView().Membership != nil }

// DropUsedReplacements runs the maintenance, and reports whether the device has no Replacement's seed left.
func (d *Device) DropUsedReplacements() bool {
	_ = d.runMaintenance(d.session.Context()) // Only its later steps can fail.
	return !slices.ContainsFunc(d.keyring.Epochs(), (*virtualclient.Epoch).HasReplacement)
}

// GetUpdateTime returns when the device updates its leaf in a group.
func (d *Device) GetUpdateTime(id GroupID) time.Time {
	return time.UnixMilli(d.groups.Find(id).GetView().UpdateTime)
}

// HasUnreportedEpoch reports whether the device has yet to send a ReportVerifiedEpochsRequest for the group.
func (d *Device) HasUnreportedEpoch(id GroupID) bool {
	return d.groups.Find(id).GetView().UnreportedEpoch != 0
}

// FetchRecords is the step of Send and SyncGroup that follows their check of the group's status.
func (d *Device) FetchRecords(ctx context.Context, id GroupID) error {
	return d.groups.Find(id).Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes)
}

// ReportRestore leaves the group as a restore does that another member has rebuilt.
func (d *Device) ReportRestore(id GroupID) {
	d.groups.Find(id).HandleEvent(groupstate.RestoreSurvived{})
}

// DropEarlierEpochs deletes every derivation epoch but the current one.
func (d *Device) DropEarlierEpochs() (droppedCount int, err error) {
	return d.account.DropEarlierEpochs()
}

// ExtendTransferWait makes the device wait timeout for a sibling's transfer.
func (d *Device) ExtendTransferWait(timeout time.Duration) { d.account.ExtendTransferWait(timeout) }

// SyncEpochs returns once the device has every derivation epoch that it can still get.
func (d *Device) SyncEpochs(ctx context.Context) error { return d.account.SyncEpochs(ctx) }

// QueueAccountPush does what the transport does with a pushed update.
func (d *Device) QueueAccountPush(update *korvelv1.AccountUpdate) { d.account.HandlePush(update) }

// HasPendingRevocation reports whether the device knows a revocation that is not done.
func (d *Device) HasPendingRevocation() bool { return d.account.HasPendingRevocation() }
