package engine

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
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

// errNothingToReplace reports that the leaves of a commitPlan have changed since it was planned.
var errNothingToReplace = errors.New("device: the leaves to replace have changed")

// replacement is the Remove of leaf and the Add of its user in one commit.
type replacement struct {
	leaf       *mls.LeafNode
	keyPackage *mls.KeyPackage
}

// replaceUnchangedLeaves replaces those of leaves that the group still has. A user with no usable KeyPackage keeps
// the leaf.
func (g *group) replaceUnchangedLeaves(ctx context.Context, leaves []replacement) (err error) {
	for round := 0; err == nil && len(leaves) > 0 && round < maxClaimRounds; round++ {
		if leaves, err = g.selectUnchangedLeaves(ctx, leaves); err != nil {
			return err
		}
		var claimed []replacement
		claimed, leaves = g.device.claimReplacements(ctx, leaves, claimRoundTimeout)
		err = g.commitReplacements(ctx, claimed)
	}
	return err
}

// listLeaves returns a replacement without a KeyPackage for each leaf of the current epoch.
func (g *group) listLeaves(ctx context.Context) (leaves []replacement, err error) {
	err = g.compute(ctx, func(t *transaction) error {
		return t.mls.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
			leaves = append(leaves, replacement{leaf: leaf})
			return nil
		})
	})
	return leaves, err
}

func (g *group) selectUnchangedLeaves(ctx context.Context, leaves []replacement) (unchanged []replacement, err error) {
	err = g.compute(ctx, func(t *transaction) (err error) {
		unchanged, _, err = t.selectReplacements(leaves)
		return err
	})
	return unchanged, err
}

// selectReplacements returns the candidates whose leaves the tree still has, and their indexes. Each
// attempt calls it, so a repair never adds a user whom another commit has removed.
func (t *transaction) selectReplacements(candidates []replacement) (selected []replacement, indexes []mls.LeafIndex, _ error) {
	for _, candidate := range candidates {
		index, leaf, err := t.mls.Tree().FindLeaf(trust.ReadIdentity(candidate.leaf.Credential))
		if err != nil {
			return nil, nil, err
		} else if leaf != nil && index != t.mls.OwnIndex() && bytes.Equal(leaf.EncryptionKey, candidate.leaf.EncryptionKey) {
			selected, indexes = append(selected, candidate), append(indexes, index)
		}
	}
	return selected, indexes, nil
}

// proposeReplacements returns the proposals for candidates, and the leaves that they remove.
func (t *transaction) proposeReplacements(
	candidates []replacement,
) (proposals []*mls.Proposal, removed []mls.LeafIndex, err error) {
	selected, removed, err := t.selectReplacements(candidates)
	if err == nil && len(selected) == 0 && len(candidates) > 0 {
		err = errNothingToReplace
	}
	for index, entry := range selected {
		proposals = append(proposals, mls.NewRemoveProposal(removed[index]), mls.NewAddProposal(entry.keyPackage))
	}
	return proposals, removed, err
}

// claimReplacements claims a KeyPackage that satisfies I3 for each of leaves. The leaf of a user whose
// account refuses is in neither result.
func (d *Device) claimReplacements(
	ctx context.Context, leaves []replacement, timeout time.Duration,
) (claimed, unanswered []replacement) {
	ctx, cancel := context.WithTimeout(ctx, timeout+claimTimePerUser*time.Duration(len(leaves)))
	defer cancel()
	// A random order keeps the same unanswered claims from filling the window in every round.
	order, isAnswered := rand.Perm(len(leaves)), make([]bool, len(leaves))
	_ = concurrency.RunParallel(ctx, len(leaves), concurrency.MaxSmallCalls, func(ctx context.Context, position int) error {
		if index := order[position]; ctx.Err() == nil {
			owner := trust.ReadCredential(leaves[index].leaf.Credential)
			keyPackage, err := d.claimKeyPackage(ctx, owner.User, owner.Epoch)
			if err == nil {
				leaves[index].keyPackage, _ = mls.ParseKeyPackage(keyPackage.Data) // claimKeyPackage has parsed it.
			}
			refusal, isRefusal := errors.AsType[*korvelv1.Error](err)
			isFinal := isRefusal && !refusal.Code.IsRetryable() || errors.Is(err, failure.ErrInvalidResponse)
			isAnswered[index] = isFinal && ctx.Err() == nil
		}
		return nil
	})
	for index, entry := range leaves {
		if entry.keyPackage != nil {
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
func (g *group) commitReplacements(ctx context.Context, replacements []replacement) error {
	for len(replacements) > 0 {
		_, err := g.submitUntilAccepted(ctx, commitPlan{replace: replacements}, g.ensureCurrentWithoutRepair)
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		index := slices.IndexFunc(replacements, func(entry replacement) bool {
			return refusal != nil && trust.ReadCredential(entry.leaf.Credential).User == refusal.User
		})
		switch {
		case err == nil || errors.Is(err, errNothingToReplace):
			return nil
		case ctx.Err() != nil || failure.IsTransient(err) || failure.IsAny(err, failure.ErrNotMember, failure.ErrOffline, failure.ErrQuotaExceeded):
			return err
		case index >= 0:
			replacements = slices.Delete(replacements, index, index+1)
		case len(replacements) == 1:
			g.device.config.Logger.Warn("leaf cannot be replaced", "group", g.id, "error", err)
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

// applyOwnRemoval applies a commit that removes the own leaf. If it also adds the user, the membership
// continues at its Welcome, for which the epoch stays.
func (t *transaction) applyOwnRemoval(record *korvelv1.Record) {
	d := t.group.device
	commit, _ := d.config.Shared.parseCommit(record.Body) // processCommit has parsed it.
	if commit.Public != nil && slices.ContainsFunc(commit.Public.Commit.Proposals, func(entry mls.ProposalOrRef) bool {
		return entry.Proposal != nil && entry.Proposal.Type == mls.ProposalAdd &&
			trust.ReadCredential(entry.Proposal.KeyPackage.Leaf.Credential).User == d.User()
	}) {
		t.group.handleEvent(groupstate.JoinReported{Sequence: record.Sequence})
		t.loseSecrets(0)
		return
	}
	author := t.findChangeAuthor(record, d.User())
	t.addEvent(inbox.EventRemoved, record, nil).Sender = author
	t.endMembership()
}
