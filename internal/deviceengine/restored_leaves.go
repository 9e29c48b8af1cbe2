package deviceengine

import (
	"bytes"
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// replaceAllLeaves gives each other member a Welcome, unless its account has no usable KeyPackage. A member
// without one may lose the next messages, so an unanswered claim is repeated for as long as the rebuild is pending.
func (g *group) replaceAllLeaves(ctx context.Context, restoreSequence uint64, claim claimFunc) error {
	remaining, err := g.listLeaves(ctx, g.getView().epoch)
	for round := 0; err == nil; round++ {
		err = g.compute(ctx, func(t *transaction) (err error) {
			remaining, err = t.selectLeavesWithoutWelcome(remaining)
			return err
		})
		if err != nil || len(remaining) == 0 {
			return err
		}
		if round > 0 {
			if err := backoff.Sleep(ctx, backoff.ComputeDelay(round, minRepairPollInterval)); err != nil {
				return err
			} else if isPending, err := g.isRebuildPending(ctx, restoreSequence); !isPending {
				return err
			}
		}
		var claimed []replacement
		claimed, remaining = claimReplacements(ctx, remaining, claim)
		if round < maxClaimRounds { // A member who commits without end must not block the group.
			remaining = slices.Concat(remaining, claimed)
		}
		err = g.commitReplacements(ctx, claimed)
	}
	return err
}

// selectLeavesWithoutWelcome returns the current leaf of each candidate that has no KeyPackage yet, or whose user
// has since updated the leaf. A sibling that had applied a lost commit cannot follow that update.
func (t *transaction) selectLeavesWithoutWelcome(candidates []replacement) (selected []replacement, _ error) {
	for _, candidate := range candidates {
		index, leaf, err := t.mls.Tree().FindLeaf(ReadIdentity(candidate.leaf.Credential))
		if err != nil {
			return nil, err
		} else if leaf == nil || index == t.mls.OwnIndex() {
			continue
		}
		isUnchanged := bytes.Equal(leaf.EncryptionKey, candidate.leaf.EncryptionKey)
		if isUnchanged && candidate.keyPackage == nil || !isUnchanged && leaf.Source != mls.LeafSourceKeyPackage {
			selected = append(selected, replacement{leaf: leaf})
		}
	}
	return selected, nil
}

// newRebuildClaim returns a claimFunc that waits for the uploads of connected users during the next maxUploadWait.
// The restore has voided the single-use KeyPackages, and a last-resort one may be older than its leaf (I3).
func (d *Device) newRebuildClaim() claimFunc {
	deadline := time.Now().Add(maxUploadWait)
	return func(ctx context.Context, user string, minCredentialEpoch uint64) (*KeyPackage, error) {
		if time.Now().Before(deadline) {
			return d.claimAfterUpload(ctx, user, minCredentialEpoch)
		}
		return d.claimKeyPackage(ctx, user, minCredentialEpoch)
	}
}

// isRebuildPending is false once another holder of the lease has finished, or another restore has followed.
func (g *group) isRebuildPending(ctx context.Context, restoreSequence uint64) (bool, error) {
	lease, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{OnlyForRebuild: true})
	return err == nil && lease.GetRestoreSequence() == restoreSequence, err
}
