package mls

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/mls/wire"
)

// PublicGroup is the state of one epoch that needs no secret. A delivery service
// tracks a group with it, and a [Group] validates commits with the same code. It
// is immutable and safe for concurrent use.
type PublicGroup struct {
	config *Config
	// context is allocated separately, so that a past epoch can retain it without the tree.
	context         *GroupContext
	tree            *Tree
	confirmationTag []byte
	isReinitialized bool
	// externalPublicKey is set only if the epoch came from a GroupInfo that has a usable one.
	externalPublicKey []byte
}

// NewPublicGroup verifies info and returns the epoch that it describes. tree must
// come from [ParseTree], [ParsePrunedTree] or trusted storage. If it is nil, the
// ratchet_tree extension of info is parsed.
func NewPublicGroup(config *Config, info *GroupInfo, tree *Tree) (_ *PublicGroup, err error) {
	if tree == nil {
		data, found := info.Extensions.Find(ExtensionRatchetTree)
		if !found {
			return nil, fmt.Errorf("%w: no ratchet_tree extension and no separate tree", ErrInvalidGroupInfo)
		}
		if tree, err = ParseTree(config, &info.Context, data); err != nil {
			return nil, err
		}
	}
	if err := tree.checkContext(&info.Context); err != nil {
		return nil, err
	}
	config = config.orDefault()
	public, err := config.Cache.memoizeEpoch(info, tree, func() (*PublicGroup, error) {
		public := &PublicGroup{
			config: config, context: info.Context.clone(), tree: tree, confirmationTag: bytes.Clone(info.ConfirmationTag),
		}
		if key, err := info.ExternalPublicKey(); err == nil {
			public.externalPublicKey = bytes.Clone(key)
		}
		return public, public.verifyGroupInfoSignature(info)
	})
	if err != nil {
		return nil, err
	}
	return public.withConfig(config), nil
}

// withConfig adapts a PublicGroup that another Config may have stored in the cache.
func (p *PublicGroup) withConfig(config *Config) *PublicGroup {
	if p.config != config {
		p = new(*p)
		p.config = config
	}
	return p
}

// Context returns the GroupContext.
func (p *PublicGroup) Context() *GroupContext { return p.context }

// Tree returns the ratchet tree.
func (p *PublicGroup) Tree() *Tree { return p.tree }

// Epoch returns the epoch number.
func (p *PublicGroup) Epoch() uint64 { return p.context.Epoch }

// InterimTranscriptHash returns the interim transcript hash (RFC 9420 section 8.2).
func (p *PublicGroup) InterimTranscriptHash() []byte {
	return computeInterimTranscriptHash(p.context, p.confirmationTag)
}

func (p *PublicGroup) checkActive() error {
	if p.isReinitialized {
		return ErrReinitialized
	}
	return nil
}

func (p *PublicGroup) checkCompleteTree() error {
	if p.tree.IsPruned() {
		return fmt.Errorf("%w: the complete tree of epoch %d has not been validated", ErrPrunedTree, p.Epoch())
	}
	return nil
}

// VerifyGroupInfo checks that info describes this epoch, is signed by a member and
// has a usable external_pub extension.
func (p *PublicGroup) VerifyGroupInfo(info *GroupInfo) error {
	if !bytes.Equal(info.Context.Marshal(), p.context.Marshal()) {
		return fmt.Errorf("%w: GroupContext differs from that of epoch %d", ErrInvalidGroupInfo, p.Epoch())
	}
	if !bytes.Equal(info.ConfirmationTag, p.confirmationTag) {
		return fmt.Errorf("%w: confirmation_tag differs from that of epoch %d", ErrInvalidGroupInfo, p.Epoch())
	}
	if _, err := info.ExternalPublicKey(); err != nil {
		return err
	}
	return p.verifyGroupInfoSignature(info)
}

func (p *PublicGroup) verifyGroupInfoSignature(info *GroupInfo) error {
	signer, err := p.tree.requireLeaf(info.Signer, ErrInvalidSender)
	if err == nil {
		err = info.Extensions.checkUniqueTypes()
	}
	if err == nil {
		err = p.config.verifySignature(p.context.Suite, signer.SignatureKey, "GroupInfoTBS", info.marshalTBS(), info.Signature)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidGroupInfo, err)
	}
	return nil
}

// ExpandGroupInfo restores a GroupInfo of this epoch from the output of
// [GroupInfo.MarshalCompact]. It does not verify the result.
func (p *PublicGroup) ExpandGroupInfo(compact []byte, signer LeafIndex) (*GroupInfo, error) {
	return wire.Parse("compact GroupInfo", compact, func(d *wire.Decoder) *GroupInfo {
		return &GroupInfo{*p.context, readExtensions(d), p.confirmationTag, signer, d.ReadVector()}
	})
}

// unwrapHandshake checks the framing of a PublicMessage, but not its signature.
func (p *PublicGroup) unwrapHandshake(message *Message, expected ContentType) (*authenticatedContent, error) {
	if message == nil || message.Public == nil || message.Public.ContentType != expected {
		return nil, fmt.Errorf("%w: message is not a PublicMessage of content type %d", ErrMalformed, expected)
	}
	if err := p.context.checkFraming(message.Public.GroupID, message.Public.Epoch, message.Public.AuthenticatedData); err != nil {
		return nil, err
	}
	return newAuthenticatedContent(wirePublicMessage, message.Public), nil
}

// verifyHandshakeSignature selects the sender's key (RFC 9420 section 6.1) and verifies content.
func (p *PublicGroup) verifyHandshakeSignature(config *Config, content *authenticatedContent) error {
	var key []byte
	switch sender := content.Sender; {
	case sender.Type == SenderMember:
		leaf, err := p.tree.requireLeaf(LeafIndex(sender.Index), ErrInvalidSender)
		if err != nil {
			return err
		}
		key = leaf.SignatureKey
	case sender.Type == SenderExternal && content.Proposal != nil:
		senders, err := p.context.Extensions.ExternalSenders()
		if err != nil || sender.Index >= uint32(len(senders)) {
			return fmt.Errorf("%w: external sender %d is not in the GroupContext", ErrInvalidSender, sender.Index)
		}
		key = senders[sender.Index].SignatureKey
	case sender.Type == SenderNewMemberProposal && content.Proposal != nil && content.Proposal.Type == ProposalAdd:
		key = content.Proposal.KeyPackage.Leaf.SignatureKey
	case sender.Type == SenderNewMemberCommit && content.Commit != nil && content.Commit.Path != nil:
		key = content.Commit.Path.Leaf.SignatureKey
	default:
		return fmt.Errorf("%w: sender type %d cannot send this content of type %d",
			ErrInvalidSender, sender.Type, content.ContentType)
	}
	return content.verifySignature(config, p.context, key)
}

const publicStateFormatVersion = 0x41

// MarshalState encodes everything but the tree, for trusted storage.
func (p *PublicGroup) MarshalState() []byte {
	return p.appendState(append(make([]byte, 0, 256), publicStateFormatVersion))
}

func (p *PublicGroup) appendState(dst []byte) []byte {
	return wire.AppendOptional(wire.AppendVector(p.context.appendTo(dst), p.confirmationTag), p.isReinitialized)
}

// LoadPublicGroup decodes the output of [PublicGroup.MarshalState]. It checks only
// that tree has the stored tree hash.
func LoadPublicGroup(config *Config, state []byte, tree *Tree) (*PublicGroup, error) {
	return wire.Parse("public group state", state, func(d *wire.Decoder) *PublicGroup {
		d.ReadFormatVersion(publicStateFormatVersion)
		return readPublicState(d, config, tree)
	})
}

func readPublicState(d *wire.Decoder, config *Config, tree *Tree) *PublicGroup {
	context := readGroupContext(d)
	if err := tree.checkContext(&context); err != nil {
		d.SetError(err)
	}
	return &PublicGroup{
		config: config.orDefault(), context: context.clone(), tree: tree,
		confirmationTag: bytes.Clone(d.ReadVector()), isReinitialized: d.ReadOptional(),
	}
}
