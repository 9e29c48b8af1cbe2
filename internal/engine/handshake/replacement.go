package handshake

import (
	"bytes"
	"errors"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ErrNothingToReplace reports that the leaves of a Plan have changed since it was planned.
var ErrNothingToReplace = errors.New("device: the leaves to replace have changed")

// Replacement is the Remove of leaf and the Add of its user in one commit.
type Replacement struct {
	Leaf       *mls.LeafNode
	KeyPackage *mls.KeyPackage
}

// SelectReplacements returns the candidates whose leaves the tree still has, and their indexes. Each
// attempt calls it, so a repair never adds a user whom another commit has removed.
func (b Builder) SelectReplacements(candidates []Replacement) (selected []Replacement, indexes []mls.LeafIndex, _ error) {
	for _, candidate := range candidates {
		index, leaf, err := b.t.MLS().Tree().FindLeaf(trust.ReadIdentity(candidate.Leaf.Credential))
		if err != nil {
			return nil, nil, err
		} else if leaf != nil && index != b.t.MLS().OwnIndex() && bytes.Equal(leaf.EncryptionKey, candidate.Leaf.EncryptionKey) {
			selected, indexes = append(selected, candidate), append(indexes, index)
		}
	}
	return selected, indexes, nil
}

// proposeReplacements returns the proposals for candidates, and the leaves that they remove.
func (b Builder) proposeReplacements(
	candidates []Replacement,
) (proposals []*mls.Proposal, removed []mls.LeafIndex, err error) {
	selected, removed, err := b.SelectReplacements(candidates)
	if err == nil && len(selected) == 0 && len(candidates) > 0 {
		err = ErrNothingToReplace
	}
	for index, entry := range selected {
		proposals = append(proposals, mls.NewRemoveProposal(removed[index]), mls.NewAddProposal(entry.KeyPackage))
	}
	return proposals, removed, err
}

// resolveReplacements returns those of offered that apply to another member's leaf, one for each.
func (b Builder) resolveReplacements(offered []*korvelv1.Replacement) (resolved []pendingchange.Replacement, _ error) {
	isCovered := map[mls.LeafIndex]bool{b.t.MLS().OwnIndex(): true}
	for _, candidate := range offered {
		replacement, err := pendingchange.ResolveReplacement(b.t.MLS().Public(), candidate)
		if err != nil && !errors.Is(err, pendingchange.ErrInvalid) {
			return nil, err
		} else if err == nil && !isCovered[replacement.Removed] {
			isCovered[replacement.Removed], resolved = true, append(resolved, replacement)
		}
	}
	return resolved, nil
}

// verifyEvictions returns the valid evictions of other members among offered, unless the commit must defer them.
func (b Builder) verifyEvictions(offered []*korvelv1.Replacement) (evictions [][]byte, _ error) {
	if b.defersEvictions(Plan{}) {
		return nil, nil
	}
	for _, candidate := range offered {
		if len(candidate.Eviction) == 0 {
			continue
		}
		message, err := replica.VerifyServiceRemove(b.t.MLS(), candidate.Eviction)
		if failure.IsTransient(err) {
			return nil, err
		} else if err == nil && message.Public.Proposal.Removed != b.t.MLS().OwnIndex() {
			evictions = append(evictions, candidate.Eviction)
		}
	}
	return evictions, nil
}

// PrepareReplacements builds a commit of the own leaf and of offered. If one of them makes it invalid, it takes a half
// that is valid, and the service offers the others again. It returns ErrStateChanged if there is none.
func (b Builder) PrepareReplacements(offered []*korvelv1.Replacement, generation account.Generation) (*Submission, error) {
	resolved, err := b.resolveReplacements(offered)
	if err != nil {
		return nil, err
	}
	evictions, err := b.verifyEvictions(offered)
	if err != nil {
		return nil, err
	}
	for parts := [][]pendingchange.Replacement{resolved}; len(parts) > 0 && len(resolved)+len(evictions) > 0; parts = parts[1:] {
		plan := planReplacements(parts[0])
		plan.evictions = evictions
		prepared, err := b.Prepare(plan, nil, generation)
		if !failure.IsAny(err, mls.ErrInvalidKeyPackage, mls.ErrDuplicateKey, mls.ErrInvalidLeaf) || failure.IsTransient(err) {
			return prepared, err
		} else if half := len(parts[0]) / 2; half > 0 {
			parts = append(parts, parts[0][:half], parts[0][half:])
		} else {
			b.author.Logger.Warn("replacement is invalid", "group", b.replica.ID, "error", err)
		}
	}
	return nil, ErrStateChanged
}

func planReplacements(replacements []pendingchange.Replacement) Plan {
	plan, changes := Plan{NeedsPath: true}, make([]*korvelv1.PendingChange, len(replacements))
	for index, replacement := range replacements {
		plan.Remove = append(plan.Remove, pendingchange.ReadUser(replacement.KeyPackage.Leaf))
		plan.Add, changes[index] = append(plan.Add, replacement.KeyPackage), replacement.Change
	}
	plan.AuthenticatedData = pendingchange.EncodeCarried(changes)
	return plan
}
