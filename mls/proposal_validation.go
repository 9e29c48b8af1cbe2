package mls

import (
	"bytes"
	"fmt"
)

// VerifiedProposal is a proposal whose sender has been authenticated.
type VerifiedProposal struct {
	Proposal *Proposal
	Sender   Sender
	// Reference is the ProposalRef, or nil for a proposal that a commit carries by value.
	Reference []byte
	// AuthenticatedData is that of the proposal's own message, if it has one.
	AuthenticatedData []byte
}

// VerifyProposal authenticates a proposal in a PublicMessage and validates it on
// its own. It cannot check the membership tag.
func (p *PublicGroup) VerifyProposal(message *Message) (*VerifiedProposal, error) {
	content, err := p.unwrapHandshake(message, ContentProposal)
	if err != nil {
		return nil, err
	}
	return p.verifyProposal(p.config, content)
}

// ComputeProposalRef returns the reference by which a commit covers message, a
// proposal of the current epoch (RFC 9420, section 5.2). It verifies no signature.
func (p *PublicGroup) ComputeProposalRef(message *Message) ([]byte, error) {
	content, err := p.unwrapHandshake(message, ContentProposal)
	if err != nil {
		return nil, err
	}
	return content.computeProposalRef(p.Context().Suite), nil
}

// VerifyProposal authenticates a proposal of either wire format and validates it
// on its own. A Group stores no proposals: the caller keeps message and passes it
// to [Group.Commit] or [Group.ProcessCommit].
func (g *Group) VerifyProposal(message *Message) (*VerifiedProposal, error) {
	content, err := g.unwrapHandshake(message, ContentProposal)
	if err != nil {
		return nil, err
	}
	return g.public.verifyProposal(g.config, content)
}

// verifyProposal stages a commit of only this proposal by no particular member,
// so that a proposal that no commit could carry is rejected.
func (p *PublicGroup) verifyProposal(config *Config, content *authenticatedContent) (*VerifiedProposal, error) {
	if err := p.verifyHandshakeSignature(config, content); err != nil {
		return nil, err
	}
	proposal := VerifiedProposal{content.Proposal, content.Sender, content.computeProposalRef(p.context.Suite), content.AuthenticatedData}
	stage, err := p.stageProposals(config, Sender{SenderMember, uint32(NoLeaf)}, []VerifiedProposal{proposal})
	if err == nil && stage.hasNewLeaves() {
		_, err = stage.editor.finish(true)
	}
	if err != nil {
		return nil, err
	}
	return &proposal, nil
}

// checkProposalSender applies the sender restrictions of RFC 9420 sections 12.1.8 and 12.2.
func checkProposalSender(proposal *VerifiedProposal, committer Sender) error {
	var isAllowed bool
	proposalType := proposal.Proposal.Type
	switch {
	case committer.Type == SenderNewMemberCommit:
		isAllowed = proposal.Reference == nil &&
			(proposalType == ProposalExternalInit || proposalType == ProposalRemove || proposalType == ProposalPreSharedKey)
	case proposalType == ProposalUpdate:
		isAllowed = proposal.Sender.Type == SenderMember
	default:
		isAllowed = proposalType != ProposalExternalInit
	}
	if !isAllowed {
		return fmt.Errorf("%w: type %d from sender type %d is not allowed in a commit from sender type %d",
			ErrInvalidProposal, proposalType, proposal.Sender.Type, committer.Type)
	}
	return nil
}

// classifyProposals validates the list as RFC 9420 section 12.2 requires and
// records the effect of each proposal, without changing the tree.
func (s *commitStage) classifyProposals() error {
	var counts [ProposalGroupContextExtensions + 1]int
	changedLeaves, pskIDs := map[LeafIndex]bool{}, map[string]bool{}
	for i := range s.summary.Proposals {
		entry := &s.summary.Proposals[i]
		err := checkProposalSender(entry, s.sender)
		if err != nil {
			return err
		}
		counts[entry.Proposal.Type]++
		switch proposal := entry.Proposal; proposal.Type {
		case ProposalAdd:
			s.summary.Added = append(s.summary.Added, LeafChange{New: proposal.KeyPackage.Leaf, KeyPackage: proposal.KeyPackage})
		case ProposalUpdate:
			err = s.recordLeafChange(&s.summary.Updated, changedLeaves, LeafIndex(entry.Sender.Index), proposal.Leaf)
		case ProposalRemove:
			err = s.recordLeafChange(&s.summary.Removed, changedLeaves, proposal.Removed, nil)
		case ProposalPreSharedKey:
			err = s.recordPSK(pskIDs, proposal.PSK)
		case ProposalReInit:
			if s.next.isReinitialized = true; len(s.summary.Proposals) > 1 || proposal.ReInit.Version < protocolVersion {
				err = fmt.Errorf("%w: ReInit lowers the protocol version or is not the only proposal", ErrInvalidProposal)
			}
		case ProposalExternalInit:
			s.kemOutput = bytes.Clone(proposal.KEMOutput)
			err = checkPublicKey(s.editor.suite, "ExternalInit kem_output", s.kemOutput)
		case ProposalGroupContextExtensions:
			s.next.context.Extensions = proposal.Extensions
			s.next.context = s.next.context.clone()
			s.changesExtensions = true
		}
		if err != nil {
			return err
		}
	}
	if counts[ProposalGroupContextExtensions] > 1 {
		return fmt.Errorf("%w: %d GroupContextExtensions proposals", ErrInvalidProposal, counts[ProposalGroupContextExtensions])
	}
	if s.summary.External && (counts[ProposalExternalInit] != 1 || counts[ProposalRemove] > 1) {
		return fmt.Errorf("%w: external commit has %d ExternalInit and %d Remove proposals",
			ErrInvalidProposal, counts[ProposalExternalInit], counts[ProposalRemove])
	}
	s.requiresPath = len(s.summary.Proposals) == 0 ||
		counts[ProposalAdd]+counts[ProposalPreSharedKey]+counts[ProposalReInit] < len(s.summary.Proposals)
	return nil
}

func (s *commitStage) recordLeafChange(
	changes *[]LeafChange, changedLeaves map[LeafIndex]bool, index LeafIndex, newLeaf *LeafNode,
) error {
	oldLeaf, err := s.previous.tree.requireLeaf(index, ErrInvalidProposal)
	switch {
	case err != nil:
		return err
	case index == s.summary.Committer:
		return fmt.Errorf("%w: Update or Remove of the committer, leaf %d", ErrInvalidProposal, index)
	case changedLeaves[index]:
		return fmt.Errorf("%w: more than one Update or Remove of leaf %d", ErrInvalidProposal, index)
	}
	changedLeaves[index] = true
	*changes = append(*changes, LeafChange{Index: index, OldIndex: index, Old: oldLeaf, New: newLeaf})
	return nil
}

func (s *commitStage) recordPSK(pskIDs map[string]bool, id *PreSharedKeyID) error {
	encoded := string(id.appendTo(nil))
	switch {
	case len(id.Nonce) != s.editor.suite.HashSize():
		return fmt.Errorf("%w: psk_nonce has %d bytes, expected %d", ErrInvalidProposal, len(id.Nonce), s.editor.suite.HashSize())
	case id.startsGroup() && s.previous.Epoch() != 0:
		return fmt.Errorf("%w: resumption PSK usage %d after the first commit", ErrInvalidProposal, id.Usage)
	case pskIDs[encoded]:
		return fmt.Errorf("%w: a PreSharedKeyID occurs twice", ErrInvalidProposal)
	}
	pskIDs[encoded] = true
	s.psks = append(s.psks, id)
	return nil
}

// validateProposedLeaves validates the leaves of all Update and Add proposals in parallel.
func (s *commitStage) validateProposedLeaves() error {
	updated, added := s.summary.Updated, s.summary.Added
	if err := s.validateReaddedLeaves(); err != nil {
		return err
	}
	return runParallel(len(updated)+len(added), func(i int) error {
		if i >= len(updated) {
			return s.validator.validateKeyPackage(added[i-len(updated)].KeyPackage)
		}
		if s.validator.config.SkipsProposalSignatures && s.summary.Committer != NoLeaf { // It is not verifyProposal.
			return s.validator.validateContent(updated[i].New, updated[i].Old)
		}
		return s.validator.validateLeaf(updated[i].New, updated[i].Old, updated[i].Index, LeafSourceUpdate)
	})
}

// validateReaddedLeaves validates each added leaf as the successor of a removed leaf
// of the same identity, if the commit has one.
func (s *commitStage) validateReaddedLeaves() error {
	config, added, removed := s.validator.config, s.summary.Added, s.summary.Removed
	if config.Identity == nil || config.ValidateCredential == nil || len(added) == 0 || len(removed) == 0 {
		return nil
	}
	removedLeaves := make(map[string]*LeafNode, len(removed))
	for _, change := range removed {
		removedLeaves[string(config.Identity(change.Old.Credential))] = change.Old
	}
	delete(removedLeaves, "")
	return runParallel(len(added), func(i int) error {
		if previous := removedLeaves[string(config.Identity(added[i].New.Credential))]; previous != nil {
			if err := config.ValidateCredential(added[i].New, previous); err != nil {
				return fmt.Errorf("%w: %w: %w", ErrInvalidKeyPackage, ErrCredential, err)
			}
		}
		return nil
	})
}

// validateNewExtensions checks a GroupContextExtensions proposal against the new
// tree. It is the only part of a commit that visits every leaf.
func (s *commitStage) validateNewExtensions() error {
	oldDictionary, _ := s.previous.context.Extensions.Find(ExtensionAppDataDictionary)
	newDictionary, _ := s.next.context.Extensions.Find(ExtensionAppDataDictionary)
	if !bytes.Equal(oldDictionary, newDictionary) {
		return fmt.Errorf("%w: GroupContextExtensions changes the app_data_dictionary", ErrInvalidProposal)
	}
	return s.next.tree.VisitLeaves(func(_ LeafIndex, leaf *LeafNode) error { return s.validator.required.checkLeaf(leaf) })
}
