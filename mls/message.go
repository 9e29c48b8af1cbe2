package mls

import "korvel.example/korvel/mls/wire"

type wireFormat uint16

const (
	wirePublicMessage  wireFormat = 1
	wirePrivateMessage wireFormat = 2
	wireWelcome        wireFormat = 3
	wireGroupInfo      wireFormat = 4
	wireKeyPackage     wireFormat = 5
)

// Message is an MLSMessage (RFC 9420 section 6). Exactly one field is set.
type Message struct {
	Public     *PublicMessage
	Private    *PrivateMessage
	Welcome    *Welcome
	GroupInfo  *GroupInfo
	KeyPackage *KeyPackage
	// abridgement is not encoded. See WithAbridgement.
	abridgement *Abridgement
}

// PublicMessage is a signed, unencrypted message (RFC 9420 section 6.2).
type PublicMessage struct {
	FramedContent
	Signature       []byte
	ConfirmationTag []byte // ContentCommit
	MembershipTag   []byte // SenderMember
}

// PrivateMessage is a signed and encrypted message (RFC 9420 section 6.3).
type PrivateMessage struct {
	GroupID             []byte
	Epoch               uint64
	ContentType         ContentType
	AuthenticatedData   []byte
	EncryptedSenderData []byte
	Ciphertext          []byte
}

// Marshal returns the encoding of the message.
func (m *Message) Marshal() []byte {
	switch {
	case m.Public != nil:
		return m.Public.appendTo(newMessageBuffer(wirePublicMessage, m.Public.estimateSize()))
	case m.Private != nil:
		return m.Private.appendTo(newMessageBuffer(wirePrivateMessage, len(m.Private.Ciphertext)+128))
	case m.Welcome != nil:
		return m.Welcome.appendTo(newMessageBuffer(wireWelcome, 0))
	case m.GroupInfo != nil:
		return m.GroupInfo.appendTo(newMessageBuffer(wireGroupInfo, groupInfoSizeHint))
	default:
		return m.KeyPackage.appendTo(newMessageBuffer(wireKeyPackage, leafSizeHint))
	}
}

// newMessageBuffer returns a buffer that holds the protocol version and format.
func newMessageBuffer(format wireFormat, capacity int) []byte {
	return appendMessageHeader(make([]byte, 0, capacity+4), format)
}

func appendMessageHeader(dst []byte, format wireFormat) []byte {
	return wire.AppendUint16(appendProtocolVersion(dst), format)
}

// ParseMessage decodes an MLSMessage without validating it. The result aliases data.
//
// Its lists may have 16,384 elements in total, and one more for each 32 bytes of data. Otherwise an element
// of 2 bytes would let a sender allocate many times the size of the message.
func ParseMessage(data []byte) (*Message, error) {
	return wire.Parse("MLSMessage", data, readBoundedMessage)
}

func readBoundedMessage(d *wire.Decoder) *Message {
	const freeListElements, bytesPerListElement = 1 << 14, 32
	d.MaxListElements = freeListElements + len(d.Input)/bytesPerListElement
	return readMessage(d)
}

func readMessage(d *wire.Decoder) *Message {
	readProtocolVersion(d)
	message := &Message{}
	switch format := wireFormat(d.ReadUint16()); format {
	case wirePublicMessage:
		message.Public = readPublicMessage(d)
	case wirePrivateMessage:
		message.Private = &PrivateMessage{
			d.ReadVector(), d.ReadUint64(), readContentType(d), d.ReadVector(), d.ReadVector(), d.ReadVector(),
		}
	case wireWelcome:
		message.Welcome = readWelcome(d)
	case wireGroupInfo:
		message.GroupInfo = readGroupInfo(d)
	case wireKeyPackage:
		message.KeyPackage = readKeyPackage(d)
	default:
		d.Fail(ErrUnsupported, "wire format %#04x", format)
	}
	return message
}

func (m *PublicMessage) appendTo(dst []byte) []byte {
	dst = m.appendAuthData(m.FramedContent.appendTo(dst))
	if m.Sender.Type == SenderMember {
		dst = wire.AppendVector(dst, m.MembershipTag)
	}
	return dst
}

// appendAuthData appends FramedContentAuthData.
func (m *PublicMessage) appendAuthData(dst []byte) []byte {
	dst = wire.AppendVector(dst, m.Signature)
	if m.ContentType == ContentCommit {
		dst = wire.AppendVector(dst, m.ConfirmationTag)
	}
	return dst
}

func (m *PublicMessage) readAuthData(d *wire.Decoder) {
	m.Signature = d.ReadVector()
	if m.ContentType == ContentCommit {
		m.ConfirmationTag = d.ReadVector()
	}
}

func readPublicMessage(d *wire.Decoder) *PublicMessage {
	message := &PublicMessage{FramedContent: readFramedContent(d)}
	message.readAuthData(d)
	if message.Sender.Type == SenderMember {
		message.MembershipTag = d.ReadVector()
	}
	return message
}

func (m *PrivateMessage) appendSenderDataAAD(dst []byte) []byte {
	return append(wire.AppendUint64(wire.AppendVector(dst, m.GroupID), m.Epoch), byte(m.ContentType))
}

func (m *PrivateMessage) appendContentAAD(dst []byte) []byte {
	return wire.AppendVector(m.appendSenderDataAAD(dst), m.AuthenticatedData)
}

func (m *PrivateMessage) appendTo(dst []byte) []byte {
	return wire.AppendVector(wire.AppendVector(m.appendContentAAD(dst), m.EncryptedSenderData), m.Ciphertext)
}
