package account

import (
	"context"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// After a revocation a sibling uploads one Replacement, which other members commit in all groups. See
// journal/replacement.md.

// ScheduleReplacementUpload uploads it in the background.
func (a *Account) ScheduleReplacementUpload() {
	a.session.ScheduleTask(&a.replacementTask, a.uploadReplacement)
}

// uploadReplacement is that background work. If it fails, the refresh stalls and the device commits itself.
func (a *Account) uploadReplacement(ctx context.Context) error {
	ctx = session.WithRetryPriority(ctx)
	if !a.refresher.NeedsReplacement() {
		return nil
	}
	return a.UseGeneration(ctx, virtualclient.OperationKeyPackage, func(generation Generation) error {
		batch, err := a.keyring.CreateReplacement(generation.Generation, mls.NewLifetime(a.session.Clock().ReadTime(), mls.DefaultLifetime))
		if err != nil {
			return err
		}
		request := &korvelv1.UploadKeyPackagesRequest{Upload: batch.Upload}
		request.Replacement, err = pendingchange.EndorseReplacement(batch.KeyPackages[0], a.ListStaleSigningKeys(generation.RevocationCount))
		if err != nil {
			return err
		}
		_, err = a.session.CallWithPriority(ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}})
		if err == nil {
			a.refresher.ReportReplacement(generation.RevocationCount)
		}
		return err
	})
}

// ListStaleSigningKeys returns the keys that a leaf below revocationCount may have: first those of the known leaves,
// which a sibling's inner commits must not displace, and then the latest others.
func (a *Account) ListStaleSigningKeys(revocationCount uint64) []mls.KeyPair {
	isInUse := map[uint64]bool{}
	for _, view := range a.groups.ListViews() {
		if view.IsMember() {
			isInUse[view.CredentialEpoch] = true
		}
	}
	var usedKeys, otherKeys []mls.KeyPair
	for _, epoch := range slices.Backward(a.keyring.Epochs()) {
		switch issued, err := credential.Parse(epoch.Credential()); {
		case err != nil || !issued.IsStale(revocationCount):
		case isInUse[issued.Epoch]:
			usedKeys = append(usedKeys, epoch.ExportSigningKey())
		default:
			otherKeys = append(otherKeys, epoch.ExportSigningKey())
		}
	}
	keys := slices.Concat(usedKeys, otherKeys)
	return keys[:min(len(keys), korvelv1.MaxEndorsements)]
}

// dropUsedReplacements deletes the seed of each Replacement that no unread commit can have used.
func (a *Account) dropUsedReplacements() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, epoch := range a.keyring.Epochs() {
		issued, err := credential.Parse(epoch.Credential())
		// From doneCount on, the index has every join that the Replacement has made.
		if err == nil && issued.RevocationCount <= a.doneCount && epoch.HasReplacement() && !a.hasUnreadJoin() {
			a.keyring.DropReplacements(epoch.ID())
			a.save(nil)
		}
	}
}

func (a *Account) hasUnreadJoin() bool {
	for _, view := range a.groups.ListViews() {
		if view.NeedsJoin() || view.IsActive() && view.GetLatestJoin() > view.Sequence {
			return true
		}
	}
	return false
}
