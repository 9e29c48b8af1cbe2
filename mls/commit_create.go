package mls

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// CommitOptions describes a commit. The zero value updates the committer's keys.
type CommitOptions struct {
	// Proposals are included by value.
	Proposals []*Proposal
	// References are proposal messages of this epoch, included by reference.
	References []*Message
	// Leaf describes the committer's new leaf.
	Leaf LeafOptions
	// PathSecret is the path secret of the lowest parent. The default is random.
	PathSecret []byte
	// EncryptionSeed, if not nil, replaces the randomness with which the path secrets are encrypted, for
	// [Group.VerifyOwnCommit]. It must be as secret as PathSecret, and independent of it.
	EncryptionSeed []byte
	// OmitPath leaves out the update path, which only Add, PreSharedKey and ReInit allow.
	OmitPath          bool
	AuthenticatedData []byte
	// Encrypt selects a PrivateMessage. The default is a PublicMessage.
	Encrypt *EncryptOptions
	PSKs    PSKLookup
	// Welcome applies to the GroupInfo inside the Welcome, not to CommitResult.GroupInfo.
	Welcome GroupInfoOptions
	// OmitGroupInfo leaves CommitResult.GroupInfo nil.
	OmitGroupInfo bool
	// Now is the time at which the added KeyPackages must be valid. The default is Config.Now.
	Now time.Time
	// RecoveryKeys are the public keys for which CommitResult.RecoveryEntries are made.
	RecoveryKeys [][]byte
}

// CommitResult is a commit that is ready to be sent.
type CommitResult struct {
	// Group is the state to adopt if the delivery service accepts Message.
	Group *Group
	// Previous is the state to keep otherwise. It differs from the committer's state
	// only if Message is encrypted, and is nil for an external commit.
	Previous *Group
	Message  *Message
	// Welcome is nil if the commit has no Add proposal.
	Welcome *Welcome
	// GroupInfo describes the new epoch. Its only extension is external_pub.
	GroupInfo *GroupInfo
	Summary   *CommitSummary
	// RecoveryEntries has one element for each of CommitOptions.RecoveryKeys. See [TreeFollower.RecoverGroup].
	RecoveryEntries [][]byte
}

// Commit creates a commit (RFC 9420 section 12.4.1).
func (g *Group) Commit(options CommitOptions) (*CommitResult, error) {
	return g.createCommit(g.getSecret(secretInit), options)
}

// ExternalCommitOptions describes an external commit.
type ExternalCommitOptions struct {
	Leaf LeafOptions
	// PathSecret and EncryptionSeed are as in CommitOptions.
	PathSecret, EncryptionSeed []byte
	// LeafExtensions, if set, computes Leaf.Extensions from the external init secret.
	LeafExtensions func(initSecret []byte) (Extensions, error)
	// Proposals may hold the Remove of the joiner's previous leaf, and PreSharedKeys.
	Proposals         []*Proposal
	AuthenticatedData []byte
	PSKs              PSKLookup
}

// CommitExternally creates an external commit (RFC 9420 section 12.4.3.2). p must
// be the result of [NewPublicGroup], and its tree may be pruned.
func (p *PublicGroup) CommitExternally(options ExternalCommitOptions) (*CommitResult, error) {
	if p.externalPublicKey == nil {
		return nil, fmt.Errorf("%w: epoch %d did not come from a GroupInfo with a usable external_pub",
			ErrInvalidGroupInfo, p.Epoch())
	}
	suite := p.context.Suite
	kemOutput, initSecret, err := suite.SendExport(p.externalPublicKey, nil, externalInitLabel, suite.HashSize())
	if err != nil {
		return nil, fmt.Errorf("%w: external_pub: %w", ErrInvalidKey, err)
	}
	if options.LeafExtensions != nil {
		if options.Leaf.Extensions, err = options.LeafExtensions(initSecret); err != nil {
			return nil, err
		}
	}
	joiner := p.newNonMember()
	joiner.signatureKey = options.Leaf.SignatureKey
	return joiner.createCommit(initSecret, CommitOptions{
		Proposals: slices.Concat([]*Proposal{{Type: ProposalExternalInit, KEMOutput: kemOutput}}, options.Proposals),
		Leaf:      options.Leaf, PathSecret: options.PathSecret, EncryptionSeed: options.EncryptionSeed,
		AuthenticatedData: options.AuthenticatedData, PSKs: options.PSKs,
	})
}

// commitBuilder holds the intermediate values of one commit.
type commitBuilder struct {
	*commitStage
	options                    CommitOptions
	committer, successor       *Group
	commit                     Commit
	pathSecrets                pathSecrets
	initSecret                 []byte
	joinerSecret, memberSecret []byte
	result                     CommitResult
}

func (g *Group) createCommit(initSecret []byte, options CommitOptions) (*CommitResult, error) {
	b := &commitBuilder{options: options, committer: g, initSecret: initSecret}
	for _, runStep := range [...]func() error{b.collectProposals, b.updateTree, b.signCommit, b.describeEpoch, b.encryptRecoveryEntries} {
		if err := runStep(); err != nil {
			return nil, err
		}
	}
	g.config.Cache.storeJoinedTree(b.commitOutcome)
	return new(b.result), nil
}

func (b *commitBuilder) collectProposals() error {
	g, references := b.committer, b.options.References
	proposals := make([]VerifiedProposal, len(references), len(references)+len(b.options.Proposals))
	b.commit.Proposals = make([]ProposalOrRef, len(references), cap(proposals))
	err := runParallel(len(references), func(i int) error {
		content, err := g.unwrapHandshake(references[i], ContentProposal)
		if err != nil {
			return err
		}
		proposals[i] = VerifiedProposal{content.Proposal, content.Sender, content.computeProposalRef(g.suite()), content.AuthenticatedData}
		b.commit.Proposals[i].Reference = proposals[i].Reference
		return g.public.verifyHandshakeSignature(g.config, content)
	})
	if err != nil {
		return fmt.Errorf("CommitOptions.References: %w", err)
	}
	now := cmp.Or(b.options.Now, g.config.readClock())
	for _, proposal := range b.options.Proposals {
		if err := checkOwnProposal(proposal, now, g.config.MaxLifetime); err != nil {
			return err
		}
		proposals = append(proposals, VerifiedProposal{Proposal: proposal, Sender: g.ownSender()})
		b.commit.Proposals = append(b.commit.Proposals, ProposalOrRef{Proposal: proposal})
	}
	b.commitStage, err = g.public.stageProposals(g.config, g.ownSender(), proposals)
	return err
}

func (b *commitBuilder) updateTree() error {
	g, suite := b.committer, b.committer.suite()
	// The committer's own fresh keys need no uniqueness check, so a commit without
	// other new leaves never loads more of the tree than its copath resolution.
	isNewMember := b.committerChange.Old == nil
	requireUniqueness := b.hasNewLeaves() || isNewMember && !g.Tree().IsPruned()
	if b.options.OmitPath {
		if err := b.checkPathOptional(); err != nil {
			return err
		}
		if err := b.finishTree(requireUniqueness); err != nil {
			return err
		}
		b.pathSecrets.commitSecret, b.successor = make([]byte, suite.HashSize()), g.newSuccessor(b.commitOutcome)
		return nil
	}
	leaf, err := g.newReplacementLeaf(b.committerChange.Old, b.options.Leaf, LeafSourceCommit)
	if err != nil {
		return err
	}
	pathSecret, err := selectSecret(suite, "PathSecret", b.options.PathSecret)
	if err != nil {
		return err
	}
	b.commit.Path, b.pathSecrets, err = b.createUpdatePath(leaf, pathSecret, b.options.EncryptionSeed, requireUniqueness, b.bindLeaf)
	if err != nil {
		return err
	}
	next := g.newSuccessor(b.commitOutcome)
	b.successor, next.ownIndex, next.signatureKey = next, b.summary.Committer, leaf.signatureKeyPair
	leafKey := NodeSecret{next.ownIndex.ancestor(0), leaf.encryptionKeyPair.Private}
	next.privateKeys = b.pathSecrets.appendPrivateKeys([]NodeSecret{leafKey}, next.ownIndex, b.path)
	return nil
}

func (b *commitBuilder) signCommit() error {
	g, next := b.committer, b.successor
	content, err := g.signContent(FramedContent{
		AuthenticatedData: b.options.AuthenticatedData, ContentType: ContentCommit, Commit: new(b.commit),
	}, b.options.Encrypt)
	if err != nil {
		return err
	}
	b.finishTranscript(content)
	b.joinerSecret, b.memberSecret, err = next.advanceKeySchedule(b.initSecret, b.pathSecrets.commitSecret,
		b.psks, g.extendPSKLookup(b.options.PSKs))
	if err != nil {
		return err
	}
	content.ConfirmationTag = next.schedule.computeConfirmationTag(next.Context())
	next.public.confirmationTag = content.ConfirmationTag
	previous, message, err := g.wrapHandshake(content, b.options.Encrypt)
	b.result = CommitResult{Group: next, Message: message, Summary: &b.summary}
	if g.isMember() {
		b.result.Previous = previous
	}
	return err
}

// describeEpoch creates the GroupInfo and the Welcome.
func (b *commitBuilder) describeEpoch() (err error) {
	if !b.options.OmitGroupInfo {
		if b.result.GroupInfo, err = b.successor.SignGroupInfo(GroupInfoOptions{}); err != nil {
			return err
		}
	}
	if len(b.addedLeaves) == 0 {
		return nil
	}
	info := b.result.GroupInfo
	if options := b.options.Welcome; info == nil || options.IncludeTree || len(options.Extensions) > 0 {
		if info, err = b.successor.SignGroupInfo(options); err != nil {
			return err
		}
	}
	b.result.Welcome, err = b.createWelcome(info)
	return err
}
