package mls

import (
	"fmt"
	"slices"
)

// Readmission lets a member follow a commit that removes its leaf and adds one of its KeyPackages.
//
// Only the path secret is taken from the Welcome. The epoch is derived from the commit and the previous epoch, as every
// other member derives it, so no tree is needed and a Welcome to a different epoch has no effect.
type Readmission struct {
	Welcome *OpenedWelcome
	// Added is the entry of CommitSummary.Added for the KeyPackage, whose leaf has the two keys.
	Added                       LeafChange
	EncryptionKey, SignatureKey KeyPair
}

// findReadmission returns nil unless the commit removes the own leaf and options supplies its successor.
func (g *Group) findReadmission(summary *CommitSummary, options ProcessOptions) (*Readmission, error) {
	if options.Readmit == nil || !g.isRemovedBy(summary) {
		return nil, nil
	}
	return options.Readmit(summary)
}

// followReadmission is followCommit for a member that the commit removes and adds.
func (g *Group) followReadmission(outcome *commitOutcome, readmission *Readmission, psks PSKLookup) (*Group, error) {
	next, added := g.newSuccessor(outcome), readmission.Added
	if !slices.Contains(outcome.summary.Added, added) || added.KeyPackage == nil {
		return nil, fmt.Errorf("%w: the commit has no Add for leaf %d", ErrInvalidWelcome, added.Index)
	}
	if err := next.setOwnLeaf(added.Index, added.New, readmission.EncryptionKey, readmission.SignatureKey); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWelcome, err)
	}
	// A Remove requires a path, and the added leaf keeps the common ancestor on it.
	commitSecret, err := next.adoptPathKeys(readmission.Welcome.pathSecret, outcome.path[outcome.findCommonStep(added.Index):])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWelcome, err)
	}
	return next.confirmEpoch(g.getSecret(secretInit), commitSecret, outcome.psks, g.extendPSKLookup(psks))
}
