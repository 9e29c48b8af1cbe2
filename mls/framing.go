package mls

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// ContentType says what a message carries.
type ContentType uint8

// The content types of RFC 9420 section 6.
const (
	ContentApplication ContentType = 1
	ContentProposal    ContentType = 2
	ContentCommit      ContentType = 3
)

// SenderType says who sent a message.
type SenderType uint8

// The sender types of RFC 9420 section 6.
const (
	SenderMember            SenderType = 1
	SenderExternal          SenderType = 2
	SenderNewMemberProposal SenderType = 3
	SenderNewMemberCommit   SenderType = 4
)

// Sender identifies the signer of a message. Index is a leaf index for
// SenderMember and an index into external_senders for SenderExternal.
type Sender struct {
	Type  SenderType
	Index uint32
}

func (s Sender) hasIndex() bool { return s.Type == SenderMember || s.Type == SenderExternal }

// FramedContent is the signed part of a message. ContentType selects which of
// Application, Proposal and Commit is set.
type FramedContent struct {
	GroupID           []byte
	Epoch             uint64
	Sender            Sender
	AuthenticatedData []byte
	ContentType       ContentType
	Application       []byte
	Proposal          *Proposal
	Commit            *Commit
}

// estimateSize returns a buffer capacity that usually holds the encoding, a
// GroupContext and the authentication data.
func (c *FramedContent) estimateSize() int {
	size := 448 + len(c.AuthenticatedData) + len(c.Application)
	if c.Commit != nil {
		size += c.Commit.estimateSize()
	}
	return size
}

func (c *FramedContent) appendTo(dst []byte) []byte {
	dst = append(wire.AppendUint64(wire.AppendVector(dst, c.GroupID), c.Epoch), byte(c.Sender.Type))
	if c.Sender.hasIndex() {
		dst = wire.AppendUint32(dst, c.Sender.Index)
	}
	return c.appendBody(append(wire.AppendVector(dst, c.AuthenticatedData), byte(c.ContentType)))
}

func (c *FramedContent) appendBody(dst []byte) []byte {
	switch c.ContentType {
	case ContentProposal:
		return c.Proposal.appendTo(dst)
	case ContentCommit:
		return c.Commit.appendTo(dst)
	default:
		return wire.AppendVector(dst, c.Application)
	}
}

func readContentType(d *wire.Decoder) ContentType {
	contentType := ContentType(d.ReadUint8())
	if contentType < ContentApplication || contentType > ContentCommit {
		d.Fail(ErrMalformed, "content type %d", contentType)
	}
	return contentType
}

func readFramedContent(d *wire.Decoder) FramedContent {
	content := FramedContent{GroupID: d.ReadVector(), Epoch: d.ReadUint64(), Sender: Sender{Type: SenderType(d.ReadUint8())}}
	if content.Sender.Type < SenderMember || content.Sender.Type > SenderNewMemberCommit {
		d.Fail(ErrMalformed, "sender type %d", content.Sender.Type)
	}
	if content.Sender.hasIndex() {
		content.Sender.Index = d.ReadUint32()
	}
	content.AuthenticatedData = d.ReadVector()
	content.ContentType = readContentType(d)
	content.readBody(d)
	return content
}

func (c *FramedContent) readBody(d *wire.Decoder) {
	switch c.ContentType {
	case ContentProposal:
		c.Proposal = readProposal(d)
	case ContentCommit:
		c.Commit = readCommit(d)
	default:
		c.Application = d.ReadVector()
	}
}

// authenticatedContent is a message of either wire format while one goroutine
// signs or verifies it. The signature, membership tag, transcript hash and
// proposal reference all start with the same bytes, so these are encoded once.
// The result of a marshal method is valid until the next call of one.
type authenticatedContent struct {
	*PublicMessage
	// prefix is the protocol version, the wire format and the FramedContent.
	prefix                []byte
	hasValidMembershipTag bool
	abridgement           *Abridgement
}

// contentPool recycles the buffers of authenticatedContent, each as large as its message.
var contentPool = sync.Pool{New: func() any { return &authenticatedContent{} }}

func newAuthenticatedContent(format wireFormat, message *PublicMessage) *authenticatedContent {
	a := contentPool.Get().(*authenticatedContent)
	header := appendMessageHeader(slices.Grow(a.prefix, message.estimateSize()), format)
	a.PublicMessage, a.prefix = message, message.FramedContent.appendTo(header)
	return a
}

// releaseBuffer ends the use of a, but not of its PublicMessage. Calling it is optional.
func (a *authenticatedContent) releaseBuffer() {
	*a = authenticatedContent{prefix: a.prefix[:0]}
	contentPool.Put(a)
}

// marshalTBS returns FramedContentTBS (RFC 9420 section 6.1).
func (a *authenticatedContent) marshalTBS(context *GroupContext) []byte {
	if a.Sender.Type == SenderMember || a.Sender.Type == SenderNewMemberCommit {
		return context.appendTo(a.prefix)
	}
	return a.prefix
}

// marshalTBM returns AuthenticatedContentTBM (RFC 9420 section 6.2).
func (a *authenticatedContent) marshalTBM(context *GroupContext) []byte {
	return a.appendAuthData(a.marshalTBS(context))
}

func (a *authenticatedContent) computeProposalRef(suite *ciphersuite.Suite) []byte {
	return suite.RefHash("MLS 1.0 Proposal Reference", a.appendAuthData(a.prefix[2:]))
}

// computeConfirmedTranscriptHash follows RFC 9420 section 8.2.
func (a *authenticatedContent) computeConfirmedTranscriptHash(suite *ciphersuite.Suite, interimHash []byte) []byte {
	input := make([]byte, 0, len(interimHash)+len(a.prefix)+len(a.Signature))
	input = append(append(input, interimHash...), a.prefix[2:]...)
	return suite.Hash(wire.AppendVector(input, a.Signature))
}

func computeInterimTranscriptHash(context *GroupContext, confirmationTag []byte) []byte {
	input := append(make([]byte, 0, 130), context.ConfirmedTranscriptHash...)
	return context.Suite.Hash(wire.AppendVector(input, confirmationTag))
}

// signContent frames content for the epoch of context and signs it.
func signContent(
	context *GroupContext, format wireFormat, content FramedContent, key KeyPair,
) (_ *authenticatedContent, err error) {
	content.GroupID, content.Epoch = context.GroupID, context.Epoch
	content.AuthenticatedData = context.completeAuthenticatedData(content.AuthenticatedData)
	if size := len(content.AuthenticatedData) + len(content.Application); size > maxContentSize {
		return nil, fmt.Errorf("%w: content of %d bytes exceeds %d", ErrUnsupported, size, maxContentSize)
	}
	if err := context.checkFraming(content.GroupID, content.Epoch, content.AuthenticatedData); err != nil {
		return nil, err
	}
	signed := newAuthenticatedContent(format, &PublicMessage{FramedContent: content})
	signed.Signature, err = signWithLabel(context.Suite, key, "FramedContentTBS", signed.marshalTBS(context))
	return signed, err
}

// maxContentSize keeps every enclosing vector within wire.MaxVectorLength.
const maxContentSize = wire.MaxVectorLength / 2

func (a *authenticatedContent) verifySignature(config *Config, context *GroupContext, publicKey []byte) error {
	if a.abridgement != nil {
		return a.verifyAbridgedSignature(config, context, publicKey)
	}
	return config.verifySignature(context.Suite, publicKey, "FramedContentTBS", a.marshalTBS(context), a.Signature)
}

func (c *GroupContext) usesSafeAAD() bool {
	_, found := c.Extensions.FindComponent(ComponentSafeAAD)
	return found
}

// completeAuthenticatedData returns an empty SafeAAD for empty data, if the group requires that framing.
func (c *GroupContext) completeAuthenticatedData(data []byte) []byte {
	if len(data) == 0 && c.usesSafeAAD() {
		return Components{}.Marshal()
	}
	return data
}

// checkFraming checks the fields that both wire formats leave unencrypted.
func (c *GroupContext) checkFraming(groupID []byte, epoch uint64, authenticatedData []byte) error {
	if !bytes.Equal(groupID, c.GroupID) {
		return fmt.Errorf("%w: group_id %.32x, expected %.32x", ErrWrongGroup, groupID, c.GroupID)
	}
	if epoch != c.Epoch {
		return fmt.Errorf("%w: epoch %d, expected %d", ErrWrongEpoch, epoch, c.Epoch)
	}
	if c.usesSafeAAD() {
		if _, err := ParseComponents(authenticatedData); err != nil {
			return fmt.Errorf("authenticated_data is not a SafeAAD: %w", err)
		}
	}
	return nil
}
