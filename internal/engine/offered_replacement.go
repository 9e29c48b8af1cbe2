package engine

import (
	"context"
	"errors"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// After a revocation a sibling uploads one Replacement, which other members commit in all groups. See
// journal/replacement.md.

// uploadReplacement is the background work that does so. If it fails, the refresh stalls and the device commits itself.
func (d *Device) uploadReplacement(ctx context.Context) error {
	ctx = session.WithRetryPriority(ctx)
	if !queryScheduler(&d.refresher, (*refresh.Scheduler).NeedsReplacement) {
		return nil
	}
	return d.account.useGeneration(ctx, virtualclient.OperationKeyPackage, func(generation generation) error {
		batch, err := d.keyring.CreateReplacement(generation.Generation, mls.NewLifetime(d.session.Clock().ReadTime(), mls.DefaultLifetime))
		if err != nil {
			return err
		}
		request := &korvelv1.UploadKeyPackagesRequest{Upload: batch.Upload}
		request.Replacement, err = pendingchange.EndorseReplacement(batch.KeyPackages[0], d.listStaleSigningKeys(generation.revocationCount))
		if err != nil {
			return err
		}
		_, err = d.session.CallWithPriority(ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}})
		if err == nil {
			d.refresher.handleEvent(refresh.ReplacementUploaded{RevocationCount: generation.revocationCount})
		}
		return err
	})
}

// listStaleSigningKeys returns the keys that a leaf below revocationCount may have: first those of the known leaves,
// which a sibling's inner commits must not displace, and then the latest others.
func (d *Device) listStaleSigningKeys(revocationCount uint64) []mls.KeyPair {
	isInUse := map[uint64]bool{}
	for _, g := range d.getGroups() {
		if view := g.getView(); view.IsMember() {
			isInUse[view.CredentialEpoch] = true
		}
	}
	var usedKeys, otherKeys []mls.KeyPair
	for _, epoch := range slices.Backward(d.keyring.Epochs()) {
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
func (a *account) dropUsedReplacements() {
	d := a.device
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, epoch := range d.keyring.Epochs() {
		issued, err := credential.Parse(epoch.Credential())
		// From doneCount on, the index has every join that the Replacement has made.
		if err == nil && issued.RevocationCount <= a.doneCount && epoch.HasReplacement() && !d.hasUnreadJoin() {
			d.keyring.DropReplacements(epoch.ID())
			a.save(nil)
		}
	}
}

func (d *Device) hasUnreadJoin() bool {
	return slices.ContainsFunc(d.getGroups(), func(g *group) bool {
		view := g.getView()
		return view.NeedsJoin() || view.IsActive() && view.GetLatestJoin() > view.Sequence
	})
}

// resolveReplacements returns those of offered that apply to another member's leaf, one for each.
func (t *transaction) resolveReplacements(offered []*korvelv1.Replacement) (resolved []pendingchange.Replacement, _ error) {
	isCovered := map[mls.LeafIndex]bool{t.mls.OwnIndex(): true}
	for _, candidate := range offered {
		replacement, err := pendingchange.ResolveReplacement(t.mls.Public(), candidate)
		if err != nil && !errors.Is(err, pendingchange.ErrInvalid) {
			return nil, err
		} else if err == nil && !isCovered[replacement.Removed] {
			isCovered[replacement.Removed], resolved = true, append(resolved, replacement)
		}
	}
	return resolved, nil
}

// prepareReplacements builds a commit of the own leaf and of offered. If one of them makes it invalid, it takes a half
// that is valid, and the service offers the others again. It returns errStateChanged if there is none.
func (t *transaction) prepareReplacements(offered []*korvelv1.Replacement, generation generation) (*submission, error) {
	resolved, err := t.resolveReplacements(offered)
	if err != nil {
		return nil, err
	}
	for parts := [][]pendingchange.Replacement{resolved}; len(parts) > 0 && len(resolved) > 0; parts = parts[1:] {
		prepared, err := t.prepareHandshake(planReplacements(parts[0]), nil, generation)
		if !failure.IsAny(err, mls.ErrInvalidKeyPackage, mls.ErrDuplicateKey, mls.ErrInvalidLeaf) || failure.IsTransient(err) {
			return prepared, err
		} else if half := len(parts[0]) / 2; half > 0 {
			parts = append(parts, parts[0][:half], parts[0][half:])
		} else {
			t.group.device.config.Logger.Warn("replacement is invalid", "group", t.group.id, "error", err)
		}
	}
	return nil, errStateChanged
}

func planReplacements(replacements []pendingchange.Replacement) commitPlan {
	plan, changes := commitPlan{needsPath: true}, make([]*korvelv1.PendingChange, len(replacements))
	for index, replacement := range replacements {
		plan.remove = append(plan.remove, pendingchange.ReadUser(replacement.KeyPackage.Leaf))
		plan.add, changes[index] = append(plan.add, replacement.KeyPackage), replacement.Change
	}
	plan.authenticatedData = pendingchange.EncodeCarried(changes)
	return plan
}
