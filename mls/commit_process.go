package mls

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"fmt"
	"slices"
)

// ProcessCommit validates a commit in a PublicMessage as far as is possible
// without the group's secrets and returns the next epoch. proposals must include
// each proposal that the commit references; other entries are ignored.
func (p *PublicGroup) ProcessCommit(commit *Message, proposals []*Message) (*PublicGroup, *CommitSummary, error) {
	content, outcome, err := p.evaluateCommit(p.config, p.unwrapHandshake, commit, proposals)
	if err != nil {
		return nil, nil, err
	}
	content.releaseBuffer()
	return outcome.next.withConfig(p.config), &outcome.summary, nil
}

// handshakeUnwrapper is the unwrapHandshake method of a PublicGroup or a Group.
type handshakeUnwrapper func(*Message, ContentType) (*authenticatedContent, error)

// evaluateCommit returns the public outcome of a commit, from the cache if possible.
func (p *PublicGroup) evaluateCommit(
	config *Config, unwrap handshakeUnwrapper, message *Message, proposals []*Message,
) (*authenticatedContent, *commitOutcome, error) {
	commit, err := unwrap(message, ContentCommit)
	if err != nil {
		return nil, nil, err
	}
	if err := p.checkCompleteTree(); err != nil {
		return nil, nil, err
	}
	commit.abridgement = message.abridgement
	validate := func() (*commitOutcome, error) { return p.validateCommit(config, unwrap, commit, proposals) }
	var outcome *commitOutcome
	// The content of a PrivateMessage is not public, so its outcome is never shared.
	if !config.Cache.canShareTree(p.tree) || message.Public == nil {
		outcome, err = validate()
	} else {
		outcome, err = config.Cache.commits.memoize(p.computeCommitKey(commit), validate)
	}
	return commit, outcome, err
}

// computeCommitKey identifies commit and its epoch. A verified membership tag is a
// collision-resistant digest of both, so the commit need not be hashed again.
func (p *PublicGroup) computeCommitKey(commit *authenticatedContent) cacheKey {
	if commit.abridgement != nil {
		return newCacheKey(p.confirmationTag, commit.marshalTBM(p.context), commit.abridgement.ConfirmedTranscriptHash)
	} else if commit.hasValidMembershipTag {
		return newCacheKey(p.confirmationTag, nil, commit.MembershipTag)
	}
	return newCacheKey(p.confirmationTag, commit.marshalTBM(p.context))
}

// validateCommit performs the public steps of RFC 9420 section 12.4.2.
func (p *PublicGroup) validateCommit(
	config *Config, unwrap handshakeUnwrapper, commit *authenticatedContent, messages []*Message,
) (*commitOutcome, error) {
	if err := p.verifyHandshakeSignature(config, commit); err != nil {
		return nil, err
	}
	if len(commit.ConfirmationTag) != p.context.Suite.HashSize() {
		return nil, fmt.Errorf("%w: %d bytes", ErrConfirmationTag, len(commit.ConfirmationTag))
	}
	proposals, err := p.resolveProposals(config, unwrap, commit, messages)
	if err != nil {
		return nil, err
	}
	stage, err := p.stageProposals(config, commit.Sender, proposals)
	if err != nil {
		return nil, err
	}
	if path := commit.Commit.Path; path != nil {
		err = cmp.Or(stage.applyUpdatePath(path, commit.abridgement != nil), stage.verifyBinding(commit))
	} else {
		err = stage.checkPathOptional()
	}
	if err != nil {
		return nil, err
	}
	if err := stage.finishTree(true); err != nil {
		return nil, err
	}
	stage.finishTranscript(commit)
	stage.next.confirmationTag = bytes.Clone(commit.ConfirmationTag)
	config.Cache.storeJoinedTree(stage.commitOutcome)
	return stage.commitOutcome, nil
}

func (s *commitStage) checkPathOptional() error {
	if s.requiresPath {
		return fmt.Errorf("%w: these proposals require an update path", ErrInvalidCommit)
	}
	return nil
}

// resolveProposals returns the proposals of commit and authenticates the referenced ones.
func (p *PublicGroup) resolveProposals(
	config *Config, unwrap handshakeUnwrapper, commit *authenticatedContent, messages []*Message,
) ([]VerifiedProposal, error) {
	supplied := make(map[string]*authenticatedContent, len(messages))
	for _, message := range messages {
		if content, err := unwrap(message, ContentProposal); err == nil {
			supplied[string(content.computeProposalRef(p.context.Suite))] = content
		}
	}
	var referenced []*authenticatedContent
	proposals := make([]VerifiedProposal, len(commit.Commit.Proposals))
	for i, entry := range commit.Commit.Proposals {
		if entry.Proposal != nil {
			proposals[i] = VerifiedProposal{Proposal: entry.Proposal, Sender: commit.Sender}
			continue
		}
		content, found := supplied[string(entry.Reference)]
		if !found {
			return nil, fmt.Errorf("%w: reference %.64x", ErrMissingProposal, entry.Reference)
		}
		if content == nil {
			return nil, fmt.Errorf("%w: reference %x occurs twice", ErrInvalidProposal, entry.Reference)
		}
		supplied[string(entry.Reference)] = nil
		proposals[i] = VerifiedProposal{content.Proposal, content.Sender, entry.Reference, content.AuthenticatedData}
		referenced = append(referenced, content)
	}
	if config.SkipsProposalSignatures {
		return proposals, nil
	}
	return proposals, runParallel(len(referenced), func(i int) error { return p.verifyHandshakeSignature(config, referenced[i]) })
}

// LeafSecrets are the secrets behind a leaf that another holder of the own leaf created.
type LeafSecrets struct {
	EncryptionKey KeyPair
	// SignatureKey may be zero if the key is unchanged.
	SignatureKey KeyPair
	// PathSecret and EncryptionSeed are those of CommitOptions, if the leaf came with an update path.
	PathSecret, EncryptionSeed []byte
	// InitSecret is the init secret of an external commit. If it is nil, a Group
	// decapsulates it from the ExternalInit proposal.
	InitSecret []byte
}

// ProcessOptions supplies what a commit may depend on.
type ProcessOptions struct {
	// Proposals must include each proposal that the commit references.
	Proposals []*Message
	PSKs      PSKLookup
	// OwnLeafSecrets is called after public validation if the commit replaces the own
	// leaf, by its path or by an Update proposal. external says whether leaf came
	// from an external commit. A nil function or result causes ErrMissingSecret.
	OwnLeafSecrets func(leaf *LeafNode, external bool) (*LeafSecrets, error)
	// Readmit is called after public validation if the commit removes the own leaf. A nil function
	// or result causes ErrRemoved.
	Readmit func(*CommitSummary) (*Readmission, error)
}

// ProcessCommit validates a commit and returns the member's state in the next epoch.
//
// If the commit is publicly valid but this member cannot follow it, for example
// with [ErrRemoved], [ErrMembershipTag], [ErrDecrypt] or [ErrConfirmationTag], the
// summary is returned together with the error and identifies the committer.
func (g *Group) ProcessCommit(message *Message, options ProcessOptions) (*Group, *CommitSummary, error) {
	commit, outcome, err := g.public.evaluateCommit(g.config, g.decodeHandshake, message, options.Proposals)
	if err != nil {
		return nil, nil, err
	}
	defer commit.releaseBuffer()
	path := commit.Commit.Path
	readmission, readmissionErr := g.findReadmission(&outcome.summary, options)
	isRemoved := readmission == nil && readmissionErr == nil && g.isRemovedBy(&outcome.summary)
	// A removed member cannot verify the confirmation tag, which otherwise replaces the membership tag.
	if g.config.MinAbridgedRecipients == 0 || !outcome.summary.IsAbridgeable || isRemoved {
		if err := checkMembershipTag(message, commit); err != nil {
			return nil, &outcome.summary, err
		}
	}
	if readmissionErr != nil {
		return nil, &outcome.summary, readmissionErr
	} else if readmission != nil {
		next, err := g.followReadmission(outcome, readmission, options.PSKs)
		return next, &outcome.summary, err
	}
	if commit.abridgement != nil {
		if path, err = commit.abridgement.expandPath(path, outcome, g.ownIndex); err != nil {
			return nil, &outcome.summary, err
		}
	}
	next, err := g.followCommit(path, outcome, options)
	return next, &outcome.summary, err
}

// JoinFromExternalCommit returns the state of the member that an external commit
// adds, for a client that did not create the commit but knows its [LeafSecrets].
func (p *PublicGroup) JoinFromExternalCommit(message *Message, options ProcessOptions) (*Group, *CommitSummary, error) {
	commit, outcome, err := p.evaluateCommit(p.config, p.unwrapHandshake, message, nil)
	if err != nil {
		return nil, nil, err
	}
	if !outcome.summary.External {
		return nil, &outcome.summary, fmt.Errorf("%w: not an external commit", ErrInvalidCommit)
	}
	next, err := p.newNonMember().followCommit(commit.Commit.Path, outcome, options)
	return next, &outcome.summary, err
}

// followCommit performs the steps of RFC 9420 section 12.4.2 that need secrets.
func (g *Group) followCommit(path *UpdatePath, outcome *commitOutcome, options ProcessOptions) (*Group, error) {
	next := g.newSuccessor(outcome)
	own, err := next.adoptOwnLeaf(&outcome.summary, options)
	if err != nil {
		return nil, err
	}
	commitSecret := make([]byte, g.suite().HashSize())
	if path != nil {
		if commitSecret, err = next.decryptUpdatePath(g.public, path, outcome, own.PathSecret); err != nil {
			return nil, err
		}
	}
	initSecret, err := g.selectInitSecret(outcome, own.InitSecret)
	if err != nil {
		return nil, err
	}
	if g.isMember() && own.InitSecret != nil {
		decapsulated, _ := g.selectInitSecret(outcome, nil) // After an error it is nil.
		next.usedWrongExternalKey = !hmac.Equal(decapsulated, initSecret)
	}
	return next.confirmEpoch(initSecret, commitSecret, outcome.psks, g.extendPSKLookup(options.PSKs))
}

// confirmEpoch completes g, which is under construction, and verifies the commit's confirmation tag.
func (g *Group) confirmEpoch(initSecret, commitSecret []byte, psks []*PreSharedKeyID, lookup PSKLookup) (*Group, error) {
	if _, _, err := g.advanceKeySchedule(initSecret, commitSecret, psks, lookup); err != nil {
		return nil, err
	}
	if err := g.schedule.verifyConfirmationTag(g.Context(), g.public.confirmationTag); err != nil {
		return nil, err
	}
	return g, nil
}

// UsedWrongExternalKey reports, for a result of [Group.ProcessCommit], that LeafSecrets.InitSecret is not the
// secret which the other members decapsulate. None of them can follow that commit. The value is not serialized.
func (g *Group) UsedWrongExternalKey() bool { return g.usedWrongExternalKey }

func (g *Group) isOwnChange(change LeafChange) bool { return change.OldIndex == g.ownIndex }

func (g *Group) isRemovedBy(summary *CommitSummary) bool {
	return slices.ContainsFunc(summary.Removed, g.isOwnChange)
}

// adoptOwnLeaf updates the index and leaf keys of g, which is under construction,
// if the commit replaced its leaf. Otherwise it returns empty secrets.
func (g *Group) adoptOwnLeaf(summary *CommitSummary, options ProcessOptions) (secrets *LeafSecrets, err error) {
	if g.isRemovedBy(summary) {
		return nil, fmt.Errorf("%w: leaf %d, removed by leaf %d", ErrRemoved, g.ownIndex, summary.Committer)
	}
	change := LeafChange{Index: summary.Committer, New: summary.CommitterLeaf}
	if g.isMember() {
		position := slices.IndexFunc(summary.Updated, g.isOwnChange)
		if position < 0 {
			return &LeafSecrets{}, nil
		}
		change = summary.Updated[position]
	}
	if options.OwnLeafSecrets != nil {
		if secrets, err = options.OwnLeafSecrets(change.New, summary.External); err != nil {
			return nil, err
		}
	}
	if secrets == nil {
		return nil, fmt.Errorf("%w: the commit replaces the own leaf %d", ErrMissingSecret, g.ownIndex)
	}
	return secrets, g.setOwnLeaf(change.Index, change.New, secrets.EncryptionKey, secrets.SignatureKey)
}

// decryptUpdatePath updates the private keys of g, which is under construction,
// and returns the commit secret. ownPathSecret is used if g's leaf committed.
func (g *Group) decryptUpdatePath(
	previous *PublicGroup, path *UpdatePath, outcome *commitOutcome, ownPathSecret []byte,
) ([]byte, error) {
	steps, pathSecret := outcome.path, ownPathSecret
	if g.ownIndex != outcome.summary.Committer {
		publicKeys, err := g.dropReplacedKeys(previous.tree)
		if err != nil {
			return nil, err
		}
		provisional := buildProvisionalContext(previous.context, outcome.next.context)
		stepIndex := outcome.findCommonStep(g.ownIndex)
		if pathSecret, err = outcome.decryptPathSecret(path, stepIndex, &provisional, g.privateKeys, &publicKeys); err != nil {
			return nil, err
		}
		steps = steps[stepIndex:]
	}
	return g.adoptPathKeys(pathSecret, steps)
}

// dropReplacedKeys deletes the private keys of the parents that were blanked or
// overwritten since oldTree, and returns the current public keys above the own leaf.
func (g *Group) dropReplacedKeys(oldTree *Tree) (pathPublicKeys, error) {
	oldKeys, err := oldTree.readPathKeys(g.ownIndex)
	if err != nil {
		return oldKeys, err
	}
	newKeys, err := g.Tree().readPathKeys(g.ownIndex)
	g.privateKeys = slices.DeleteFunc(slices.Clone(g.privateKeys), func(key NodeSecret) bool {
		level := key.Node.level()
		return level > 0 && !bytes.Equal(oldKeys[level], newKeys[level])
	})
	return newKeys, err
}

// selectInitSecret follows RFC 9420 section 8.3 for an external commit.
func (g *Group) selectInitSecret(outcome *commitOutcome, suppliedSecret []byte) ([]byte, error) {
	switch {
	case !outcome.summary.External:
		return g.getSecret(secretInit), nil
	case suppliedSecret != nil:
		return suppliedSecret, nil
	case !g.isMember():
		return nil, fmt.Errorf("%w: LeafSecrets.InitSecret", ErrMissingSecret)
	}
	secret, err := g.suite().ReceiveExport(g.deriveExternalKey(), outcome.kemOutput, nil, externalInitLabel, g.suite().HashSize())
	if err != nil {
		return nil, fmt.Errorf("%w: ExternalInit: %w", ErrDecrypt, err)
	}
	return secret, nil
}
