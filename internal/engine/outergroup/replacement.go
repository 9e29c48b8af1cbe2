package outergroup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// A round of claims ends after claimRoundTimeout plus claimTimePerUser for each user, so that the
	// accounts of an unavailable shard do not delay the others.
	claimRoundTimeout = 2 * time.Second
	claimTimePerUser  = 500 * time.Microsecond
	// maxClaimRounds outlasts the election of a leader.
	maxClaimRounds = 5
)

// replaceUnchangedLeaves replaces those of leaves that the group still has. A user with no usable KeyPackage keeps
// the leaf.
func (g *Group) replaceUnchangedLeaves(ctx context.Context, leaves []handshake.Replacement) (err error) {
	for round := 0; err == nil && len(leaves) > 0 && round < maxClaimRounds; round++ {
		if leaves, err = g.selectUnchangedLeaves(ctx, leaves); err != nil {
			return err
		}
		var claimed []handshake.Replacement
		claimed, leaves = g.pool.claimReplacements(ctx, leaves, claimRoundTimeout)
		err = g.commitReplacements(ctx, claimed)
	}
	return err
}

// listLeaves returns a replacement without a KeyPackage for each leaf of the current epoch.
func (g *Group) listLeaves(ctx context.Context) (leaves []handshake.Replacement, err error) {
	err = g.Compute(ctx, func(t *replica.Transaction) error {
		return t.MLS().Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
			leaves = append(leaves, handshake.Replacement{Leaf: leaf})
			return nil
		})
	})
	return leaves, err
}

func (g *Group) selectUnchangedLeaves(
	ctx context.Context, leaves []handshake.Replacement,
) (unchanged []handshake.Replacement, err error) {
	err = g.Compute(ctx, func(t *replica.Transaction) (err error) {
		unchanged, _, err = g.newBuilder(t).SelectReplacements(leaves)
		return err
	})
	return unchanged, err
}

// claimReplacements claims a KeyPackage that satisfies I3 for each of leaves. The leaf of a user whose
// account refuses is in neither result.
func (p *Pool) claimReplacements(
	ctx context.Context, leaves []handshake.Replacement, timeout time.Duration,
) (claimed, unanswered []handshake.Replacement) {
	ctx, cancel := context.WithTimeout(ctx, timeout+claimTimePerUser*time.Duration(len(leaves)))
	defer cancel()
	// A random order keeps the same unanswered claims from filling the window in every round.
	order, isAnswered := rand.Perm(len(leaves)), make([]bool, len(leaves))
	_ = concurrency.RunParallel(ctx, len(leaves), concurrency.MaxSmallCalls, func(ctx context.Context, position int) error {
		if index := order[position]; ctx.Err() == nil {
			owner := trust.ReadCredential(leaves[index].Leaf.Credential)
			keyPackage, err := p.claimKeyPackage(ctx, owner.User, owner.Epoch)
			if err == nil {
				leaves[index].KeyPackage, _ = mls.ParseKeyPackage(keyPackage.Data) // claimKeyPackage has parsed it.
			}
			refusal, isRefusal := errors.AsType[*korvelv1.Error](err)
			isFinal := isRefusal && !refusal.Code.IsRetryable() || errors.Is(err, failure.ErrInvalidResponse)
			isAnswered[index] = isFinal && ctx.Err() == nil
		}
		return nil
	})
	for index, entry := range leaves {
		if entry.KeyPackage != nil {
			claimed = append(claimed, entry)
		} else if !isAnswered[index] {
			unanswered = append(unanswered, entry)
		}
	}
	return claimed, unanswered
}

// commitReplacements commits as many of replacements as it can. It drops one whose user a refusal
// names. If the commit is invalid or too large it commits each half, so that one user's KeyPackage
// cannot block the others.
func (g *Group) commitReplacements(ctx context.Context, replacements []handshake.Replacement) error {
	for len(replacements) > 0 {
		_, err := g.submitUntilAccepted(ctx, handshake.Plan{Replace: replacements}, g.ensureCurrentWithoutRepair)
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		index := slices.IndexFunc(replacements, func(entry handshake.Replacement) bool {
			return refusal != nil && trust.ReadCredential(entry.Leaf.Credential).User == refusal.User
		})
		switch {
		case err == nil || errors.Is(err, handshake.ErrNothingToReplace):
			return nil
		case ctx.Err() != nil || failure.IsTransient(err) ||
			failure.IsAny(err, failure.ErrNotMember, failure.ErrOffline, failure.ErrQuotaExceeded):
			return err
		case index >= 0:
			replacements = slices.Delete(replacements, index, index+1)
		case len(replacements) == 1:
			g.pool.config.Logger.Warn("leaf cannot be replaced", "group", g.ID, "error", err)
			return nil
		default:
			if err := g.commitReplacements(ctx, replacements[:len(replacements)/2]); err != nil {
				return err
			}
			replacements = replacements[len(replacements)/2:]
		}
	}
	return nil
}
