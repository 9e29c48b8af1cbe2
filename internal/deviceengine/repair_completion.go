package deviceengine

import (
	"context"
	"math"
	"slices"

	"korvel.example/korvel/internal/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A device can regain its state while other members are still locked out: by its own or a sibling's resync, or
// from a repair that is incomplete. Before its next message it therefore waits for the repair, or finishes it (P7).

const (
	// maxUnleasedReplacements lets senders pass the few users without a KeyPackage concurrently.
	maxUnleasedReplacements = 8
	// maxClaimDoublings bounds the growth of a round of claims, which must outlast the queues of an overload.
	maxClaimDoublings = 4
)

// recordUnrepairedEpoch notes that a malformed commit may have locked out the leaves of epoch.
func (t *transaction) recordUnrepairedEpoch(epoch uint64) {
	t.unrepairedEpoch, t.isUnrepaired = epoch, !t.group.device.config.Hooks.DisableRefresh
}

// finishRepair returns once each locked-out member has a new leaf, or has no usable KeyPackage.
func (g *group) finishRepair(ctx context.Context) error {
	if err := g.rebuildMutex.lock(ctx); err != nil {
		return err
	}
	defer g.rebuildMutex.unlock()
	view := g.getView()
	if !view.isUnrepaired {
		return nil
	}
	if err := g.replaceLockedOutLeaves(ctx, view.unrepairedEpoch); err != nil && !isUnusable(err) {
		return err
	}
	return g.update(func(t *transaction) error {
		t.isUnrepaired = t.isUnrepaired && t.unrepairedEpoch != view.unrepairedEpoch
		return nil
	})
}

func (g *group) replaceLockedOutLeaves(ctx context.Context, epoch uint64) error {
	var remaining []replacement
	for roundCount := 0; ; {
		// Only the service can tell that a leaf was replaced by the same last-resort KeyPackage.
		reply, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{LockoutEpoch: &epoch})
		if err != nil || len(reply.GetUnjoinedUsers()) == 0 {
			return err
		}
		if remaining == nil {
			if remaining, err = g.listLeaves(ctx, epoch); err != nil {
				return err
			}
		}
		if remaining, err = g.selectLockedOutLeaves(ctx, remaining, reply.UnjoinedUsers); err != nil {
			return err
		} else if view := g.getView(); len(remaining) == 0 || !view.isUnrepaired || view.unrepairedEpoch != epoch {
			return nil
		}
		err = g.runWithRepairLease(ctx, len(remaining) > maxUnleasedReplacements, func() error {
			var claimed []replacement
			claimed, remaining = g.device.claimReplacements(ctx, remaining, claimRoundTimeout<<min(roundCount, maxClaimDoublings))
			roundCount++
			return g.commitReplacements(ctx, claimed)
		})
		if err != nil || len(remaining) == 0 {
			return err
		}
	}
}

// selectLockedOutLeaves returns the candidates of unjoinedUsers, which is sorted, that the group still has.
func (g *group) selectLockedOutLeaves(
	ctx context.Context, candidates []replacement, unjoinedUsers []string,
) (selected []replacement, err error) {
	candidates = slices.DeleteFunc(candidates, func(entry replacement) bool {
		_, isUnjoined := slices.BinarySearch(unjoinedUsers, readCredential(entry.leaf.Credential).User)
		return !isUnjoined
	})
	if err := g.ensureCurrentWithoutRepair(ctx); err != nil {
		return nil, err
	}
	err = g.compute(ctx, func(t *transaction) (err error) {
		selected, _, err = t.selectReplacements(candidates)
		return err
	})
	return selected, err
}

// runWithRepairLease only waits for one poll interval if needsLease is set and another device holds the lease.
func (g *group) runWithRepairLease(ctx context.Context, needsLease bool, work func() error) error {
	if !needsLease {
		return work()
	}
	lease, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{AfterSequence: math.MaxUint64})
	if err != nil {
		return err
	} else if !lease.GetGranted() {
		return backoff.Sleep(ctx, minRepairPollInterval+backoff.DrawJitter(minRepairPollInterval))
	} else if err := work(); err != nil {
		return err
	}
	_, err = g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{Release: true})
	return err
}
