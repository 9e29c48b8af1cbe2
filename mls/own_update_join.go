package mls

import (
	"bytes"
	"fmt"
)

// ExportInitSecret returns the init_secret of the epoch, which the next commit uses.
func (g *Group) ExportInitSecret() []byte { return bytes.Clone(g.getSecret(secretInit)) }

// JoinFromOwnUpdate returns the state of the member at ownIndex after a commit that replaces its leaf, by the update path
// or by an Update proposal. It is for a client that has no secret of p, but knows the [LeafSecrets] of the new leaf. Their
// InitSecret is that of p. This is an extension of RFC 9420.
func (p *PublicGroup) JoinFromOwnUpdate(message *Message, ownIndex LeafIndex, options ProcessOptions) (*Group, *CommitSummary, error) {
	commit, outcome, err := p.evaluateCommit(p.config, p.unwrapHandshake, message, options.Proposals)
	if err != nil {
		return nil, nil, err
	}
	summary, path := &outcome.summary, commit.Commit.Path
	if summary.External || path == nil || commit.abridgement != nil || ownIndex == NoLeaf {
		return nil, summary, fmt.Errorf("%w: expected a member's complete commit with an update path", ErrInvalidCommit)
	}
	next := &Group{config: p.config, public: outcome.next, ownIndex: ownIndex}
	own, err := next.adoptOwnLeaf(summary, options)
	if err != nil {
		return nil, summary, err
	} else if own.InitSecret == nil {
		return nil, summary, fmt.Errorf("%w: LeafSecrets.InitSecret for a new leaf %d", ErrMissingSecret, ownIndex)
	}
	commitSecret, err := next.decryptUpdatePath(p, path, outcome, own.PathSecret)
	if err != nil {
		return nil, summary, err
	}
	next, err = next.confirmEpoch(own.InitSecret, commitSecret, outcome.psks, options.PSKs)
	return next, summary, err
}
