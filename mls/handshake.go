package mls

import (
	"fmt"
	"time"

	"korvel.example/korvel/mls/ciphersuite"
)

// signContent signs content from the own leaf, for a PrivateMessage if encrypt is set.
func (g *Group) signContent(content FramedContent, encrypt *EncryptOptions) (*authenticatedContent, error) {
	format := wirePublicMessage
	if encrypt != nil {
		format = wirePrivateMessage
	}
	content.Sender = g.ownSender()
	return signContent(g.Context(), format, content, g.signatureKey)
}

func (g *Group) ownSender() Sender {
	if !g.isMember() {
		return Sender{Type: SenderNewMemberCommit}
	}
	return Sender{SenderMember, uint32(g.ownIndex)}
}

func (g *Group) computeMembershipTag(content *authenticatedContent) []byte {
	return g.suite().MAC(g.getSecret(secretMembership), content.marshalTBM(g.Context()))
}

// wrapHandshake adds the membership tag or encrypts. It also returns the group
// that has consumed the message key, if one was used.
func (g *Group) wrapHandshake(content *authenticatedContent, encrypt *EncryptOptions) (*Group, *Message, error) {
	if encrypt == nil {
		if g.isMember() {
			content.MembershipTag = g.computeMembershipTag(content)
		}
		return g, &Message{Public: content.PublicMessage}, nil
	}
	keys := g.currentMessageKeys()
	// The sender decrypts its own proposal again when a commit references it.
	encrypted, err := keys.seal(content, EncryptOptions{ReuseGuard: encrypt.ReuseGuard, RetainKey: true})
	if err != nil {
		return nil, nil, err
	}
	return g.withMessageKeys(keys), encrypted.Message, nil
}

// decodeHandshake checks the framing of a message of either wire format, and either
// decrypts it or records whether its membership tag is valid. It does not verify
// the signature.
func (g *Group) decodeHandshake(message *Message, expected ContentType) (*authenticatedContent, error) {
	if message != nil && message.Private != nil && message.Private.ContentType == expected {
		keys := g.currentMessageKeys()
		content, _, err := keys.open(message.Private, nil)
		return content, err
	}
	content, err := g.public.unwrapHandshake(message, expected)
	if err == nil && content.Sender.Type == SenderMember {
		content.hasValidMembershipTag = g.suite().VerifyMAC(g.getSecret(secretMembership),
			content.marshalTBM(g.Context()), content.MembershipTag)
	}
	return content, err
}

// unwrapHandshake is decodeHandshake followed by checkMembershipTag.
func (g *Group) unwrapHandshake(message *Message, expected ContentType) (*authenticatedContent, error) {
	content, err := g.decodeHandshake(message, expected)
	if err != nil {
		return nil, err
	}
	return content, checkMembershipTag(message, content)
}

func checkMembershipTag(message *Message, content *authenticatedContent) error {
	if message.Public != nil && content.Sender.Type == SenderMember && !content.hasValidMembershipTag {
		return fmt.Errorf("%w: message from leaf %d", ErrMembershipTag, content.Sender.Index)
	}
	return nil
}

// ProposalOptions controls the framing of a proposal.
type ProposalOptions struct {
	AuthenticatedData []byte
	// Encrypt selects a PrivateMessage. The default is a PublicMessage.
	Encrypt *EncryptOptions
}

// ProposalResult is a proposal that is ready to be sent.
type ProposalResult struct {
	// Group differs from the proposer's state only if the proposal is encrypted.
	Group   *Group
	Message *Message
	// Secrets is set for an Update. ProcessOptions.OwnLeafSecrets must return it
	// when the proposal is committed.
	Secrets *LeafSecrets
}

// Propose signs proposal. Use [Group.ProposeUpdate] for an Update.
func (g *Group) Propose(proposal *Proposal, options ProposalOptions) (*ProposalResult, error) {
	if err := checkOwnProposal(proposal, g.config.readClock(), g.config.MaxLifetime); err != nil {
		return nil, err
	}
	if err := g.public.checkActive(); err != nil {
		return nil, err
	}
	content, err := g.signContent(FramedContent{
		AuthenticatedData: options.AuthenticatedData, ContentType: ContentProposal, Proposal: proposal,
	}, options.Encrypt)
	if err != nil {
		return nil, err
	}
	next, message, err := g.wrapHandshake(content, options.Encrypt)
	if err != nil {
		return nil, err
	}
	return &ProposalResult{Group: next, Message: message}, nil
}

func checkOwnProposal(proposal *Proposal, now time.Time, maxLifetime time.Duration) error {
	if !proposal.isComplete() {
		return fmt.Errorf("%w: unknown type, or the field for its type is nil", ErrInvalidProposal)
	}
	if proposal.Type == ProposalAdd {
		return proposal.KeyPackage.checkLifetime(now, maxLifetime)
	}
	return nil
}

// ProposeUpdate proposes to replace the own leaf.
func (g *Group) ProposeUpdate(leafOptions LeafOptions, options ProposalOptions) (*ProposalResult, error) {
	proposal, secrets, err := g.buildUpdate(leafOptions)
	if err != nil {
		return nil, err
	}
	result, err := g.Propose(proposal, options)
	if err != nil {
		return nil, err
	}
	result.Secrets = secrets
	return result, nil
}

func (g *Group) buildUpdate(leafOptions LeafOptions) (*Proposal, *LeafSecrets, error) {
	previous, err := g.OwnLeaf()
	if err != nil {
		return nil, nil, err
	}
	leaf, err := g.newReplacementLeaf(previous, leafOptions, LeafSourceUpdate)
	if err != nil {
		return nil, nil, err
	}
	if err := leaf.sign(g.suite(), g.Context().GroupID, g.ownIndex); err != nil {
		return nil, nil, err
	}
	secrets := &LeafSecrets{EncryptionKey: leaf.encryptionKeyPair, SignatureKey: leaf.signatureKeyPair}
	return &Proposal{Type: ProposalUpdate, Leaf: leaf.LeafNode}, secrets, nil
}

// newReplacementLeaf fills the zero fields of options from previous. An external
// commit inherits nothing, because an attacker may have written the leaf that it replaces.
func (g *Group) newReplacementLeaf(previous *LeafNode, options LeafOptions, source LeafSource) (*ownLeaf, error) {
	if options.SignatureKey.Private == nil {
		options.SignatureKey = g.signatureKey
	}
	if g.isMember() {
		if options.Credential.Type == 0 {
			options.Credential = previous.Credential
		}
		if options.Capabilities == nil {
			options.Capabilities = &previous.Capabilities
		}
		if options.Extensions == nil {
			options.Extensions = removeBinding(previous.Extensions)
		}
	}
	return newOwnLeaf(g.suite(), options, source)
}

// NewExternalProposal signs proposal as entry senderIndex of the group's
// external_senders extension (RFC 9420 section 12.1.8). Its authenticated_data is
// the SafeAAD of items, which is valid whether or not the group requires that framing.
func NewExternalProposal(
	suite *ciphersuite.Suite, groupID []byte, epoch uint64, senderIndex uint32, signatureKey []byte, proposal *Proposal,
	items ...ComponentData,
) (*Message, error) {
	if err := checkOwnProposal(proposal, time.Now(), 0); err != nil {
		return nil, err
	}
	content, err := signContent(&GroupContext{Suite: suite, GroupID: groupID, Epoch: epoch}, wirePublicMessage, FramedContent{
		Sender: Sender{SenderExternal, senderIndex}, AuthenticatedData: Components(items).Marshal(),
		ContentType: ContentProposal, Proposal: proposal,
	}, KeyPair{Private: signatureKey})
	if err != nil {
		return nil, err
	}
	return &Message{Public: content.PublicMessage}, nil
}
