package outergroup

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/trust"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The commit with recovery entries is the last of a repair. See journal/recovery-entries.md.

// commitWholeRepair does in one commit all that reply asks for, if that includes recovery entries and claimed has every
// user. Otherwise, or after a failure that concerns a replacement, it returns false.
func (g *Group) commitWholeRepair(
	ctx context.Context, reply *korvelv1.LeaseRepairResponse, claimed []handshake.Replacement,
) (isDone bool, _ error) {
	if reply.GetRecoveryKeys() == nil || len(claimed) < len(reply.UnjoinedUsers) {
		return false, nil
	}
	_, err := g.submitUntilAccepted(ctx, handshake.Plan{Replace: claimed, RecoveryKeys: reply.RecoveryKeys}, g.ensureCurrentWithoutRepair)
	if err != nil && len(claimed) > 0 {
		return false, nil //nolint:nilerr // commitReplacements isolates the user, or meets the same error.
	}
	return err == nil, err
}

// repairMalformedCommit restores the members in the background. It waits for no seal, and evicts only offenders. The
// members who remain are left to the next Send.
func (g *Group) repairMalformedCommit(ctx context.Context, epoch uint64) error {
	repair := groupstate.PendingRepair{UnrepairedEpoch: epoch}
	leaves, reply, err := g.listUnjoinedLeaves(ctx, buildRepairRequest(repair))
	if err != nil {
		return err
	}
	claimed, unanswered := g.pool.claimReplacements(ctx, leaves, claimRoundTimeout)
	if isDone, err := g.commitWholeRepair(ctx, reply, claimed); isDone || err != nil {
		return err
	} else if err := g.commitReplacements(ctx, claimed); err != nil {
		return err
	} else if err := g.replaceUnchangedLeaves(ctx, unanswered); err != nil || reply.GetRecoveryKeys() == nil {
		return err
	}
	offenders, err := g.selectUnchangedLeaves(ctx, slices.DeleteFunc(leaves, func(entry handshake.Replacement) bool {
		return !slices.Contains(reply.RecoveryKeys.Offenders, trust.ReadCredential(entry.Leaf.Credential).User)
	}))
	if err == nil && len(offenders) > 0 {
		err = g.evictSkippedUsers(ctx, repair, offenders)
	}
	if err != nil {
		return err
	}
	if reply, err = g.queryUnjoinedUsers(ctx, buildRepairRequest(repair)); err != nil || reply.GetRecoveryKeys() == nil {
		return err
	}
	reply.RecoveryKeys.ConfirmsEpoch = reply.RecoveryKeys.ConfirmsEpoch && len(reply.UnjoinedUsers) == 0
	_, err = g.submitUntilAccepted(ctx, handshake.Plan{RecoveryKeys: reply.RecoveryKeys}, g.ensureCurrentWithoutRepair)
	return err
}
