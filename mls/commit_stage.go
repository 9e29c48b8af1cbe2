package mls

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

// LeafChange describes a leaf that a commit added, removed or replaced.
type LeafChange struct {
	Index LeafIndex
	// OldIndex differs from Index only if an external commit moved the member.
	OldIndex LeafIndex
	// Old is nil for an added leaf and New is nil for a removed leaf.
	Old, New *LeafNode
	// KeyPackage is set for an Add proposal.
	KeyPackage *KeyPackage
}

// CommitSummary describes a valid commit. It may be shared and must not be modified.
type CommitSummary struct {
	// Committer and CommitterLeaf refer to the new tree.
	Committer         LeafIndex
	CommitterLeaf     *LeafNode
	External, HasPath bool
	// IsAbridgeable reports that the leaf of the update path has [ExtensionCommitBinding].
	IsAbridgeable bool
	// The leaf of an update path is the last entry of Updated. An external commit
	// that removes a leaf counts as an update of it; any other is an entry of Added.
	Added, Removed, Updated []LeafChange
	Proposals               []VerifiedProposal
	AuthenticatedData       []byte
	path                    []pathStep
}

// commitOutcome is everything about a commit that is the same for all members.
type commitOutcome struct {
	next           *PublicGroup
	summary        CommitSummary
	path           []pathStep
	psks           []*PreSharedKeyID
	kemOutput      []byte
	replacedLeaves []replacedLeaf
}

// commitStage computes a commitOutcome. The committer, the other members and the
// delivery service all run its steps in the same order: stageProposals, mergePath
// and setCommitterLeaf if there is a path, finishTree, finishTranscript.
type commitStage struct {
	*commitOutcome
	previous          *PublicGroup
	sender            Sender
	editor            *treeEditor
	validator         *leafValidator
	requiresPath      bool
	changesExtensions bool
	// addedLeaves is sorted.
	addedLeaves []LeafIndex
	// committerChange is completed by setCommitterLeaf.
	committerChange LeafChange
}

// stageProposals validates proposals and applies them (RFC 9420 section 12.3).
func (p *PublicGroup) stageProposals(config *Config, sender Sender, proposals []VerifiedProposal) (_ *commitStage, err error) {
	if err := p.checkActive(); err != nil {
		return nil, err
	}
	if p.Epoch() == math.MaxUint64 {
		return nil, fmt.Errorf("%w: epoch %d has no successor", ErrInvalidCommit, p.Epoch())
	}
	outcome := &commitOutcome{
		next:    &PublicGroup{config: config, context: new(*p.context)},
		summary: CommitSummary{Committer: LeafIndex(sender.Index), Proposals: proposals},
	}
	if sender.Type == SenderNewMemberCommit {
		outcome.summary.External, outcome.summary.Committer = true, NoLeaf
	}
	outcome.next.context.Epoch++
	s := &commitStage{commitOutcome: outcome, previous: p, sender: sender, editor: p.tree.newEditor()}
	if err := s.classifyProposals(); err != nil {
		return nil, err
	}
	if s.validator, err = newLeafValidator(config, s.next.context); err != nil {
		return nil, err
	}
	if err := s.validateProposedLeaves(); err != nil {
		return nil, err
	}
	if err := s.applyLeafChanges(); err != nil {
		return nil, err
	}
	return s, s.locateCommitter()
}

func (s *commitStage) hasNewLeaves() bool { return len(s.summary.Added)+len(s.summary.Updated) > 0 }

func (s *commitStage) applyLeafChanges() (err error) {
	for _, change := range s.summary.Updated {
		s.editor.updateLeaf(change.Index, change.New)
	}
	for _, change := range s.summary.Removed {
		s.editor.removeLeaf(change.Index)
	}
	leaves := make([]*LeafNode, len(s.summary.Added))
	for i, change := range s.summary.Added {
		leaves[i] = change.New
	}
	s.addedLeaves, err = s.editor.addLeaves(leaves)
	for i, index := range s.addedLeaves {
		s.summary.Added[i].Index, s.summary.Added[i].OldIndex = index, index
	}
	return err
}

// locateCommitter finds the committer's index in the new tree and its previous leaf.
func (s *commitStage) locateCommitter() (err error) {
	summary, change := &s.summary, &s.committerChange
	if !summary.External {
		change.Index, change.OldIndex = summary.Committer, summary.Committer
		change.Old, err = s.previous.tree.Leaf(summary.Committer)
		summary.CommitterLeaf = change.Old
		return err
	}
	if err := s.editor.extendFor(1); err != nil {
		return err
	}
	summary.Committer = s.editor.findBlankLeaf(s.editor.root, s.editor.depth)
	if change.OldIndex = summary.Committer; len(summary.Removed) > 0 {
		*change, summary.Removed = summary.Removed[0], nil
	}
	change.Index = summary.Committer
	return s.editor.err
}

// setCommitterLeaf writes an update path to the tree.
func (s *commitStage) setCommitterLeaf(leaf *LeafNode, parents *pathContents) {
	e, change := s.editor, &s.committerChange
	e.replacePath(change.Index, leaf, parents)
	// The tree's copy of the leaf does not keep the whole commit in memory.
	change.New = e.decodeLeaf(e.findNode(e.root, e.depth, change.Index.ancestor(0)))
	s.summary.HasPath, s.summary.CommitterLeaf = true, change.New
	if change.Old == nil {
		s.summary.Added = append(s.summary.Added, *change)
	} else {
		s.summary.Updated = append(s.summary.Updated, *change)
	}
}

// finishTree completes the provisional GroupContext (RFC 9420 section 12.4.1).
func (s *commitStage) finishTree(requireUniqueness bool) (err error) {
	if s.next.tree, err = s.editor.finish(requireUniqueness); err != nil {
		return err
	}
	s.next.context.TreeHash = s.next.tree.Hash()
	if s.changesExtensions {
		if err := s.validateNewExtensions(); err != nil {
			return err
		}
	}
	return s.collectReplacedLeaves()
}

func (s *commitStage) collectReplacedLeaves() error {
	var indexes []LeafIndex
	for _, changes := range [...][]LeafChange{s.summary.Added, s.summary.Removed, s.summary.Updated} {
		for _, change := range changes {
			indexes = append(indexes, change.Index, change.OldIndex)
		}
	}
	slices.Sort(indexes)
	oldTree, w := s.previous.tree, &s.editor.treeWalker
	for _, index := range selectLeavesUnder(rootIndex(oldTree.depth), slices.Compact(indexes)) {
		s.replacedLeaves = append(s.replacedLeaves, replacedLeaf{index, oldTree.findNode(w, index.ancestor(0)).content})
	}
	return w.err
}

// finishTranscript completes the GroupContext from the signed commit.
func (s *commitStage) finishTranscript(commit *authenticatedContent) {
	if commit.abridgement != nil {
		s.next.context.ConfirmedTranscriptHash = bytes.Clone(commit.abridgement.ConfirmedTranscriptHash)
	} else {
		s.next.context.ConfirmedTranscriptHash = commit.computeConfirmedTranscriptHash(s.editor.suite, s.previous.InterimTranscriptHash())
	}
	s.summary.AuthenticatedData = bytes.Clone(commit.AuthenticatedData)
}
