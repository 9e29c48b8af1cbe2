package mls

import (
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

const groupInfoSizeHint = 384

// GroupContext summarises the public state of an epoch (RFC 9420 section 8.1).
type GroupContext struct {
	Suite                   *ciphersuite.Suite
	GroupID                 []byte
	Epoch                   uint64
	TreeHash                []byte
	ConfirmedTranscriptHash []byte
	Extensions              Extensions
}

// Marshal returns the encoding of the context.
func (c *GroupContext) Marshal() []byte { return c.appendTo(make([]byte, 0, 192)) }

// ParseGroupContext decodes a GroupContext.
func ParseGroupContext(data []byte) (*GroupContext, error) {
	return wire.Parse("GroupContext", data, func(d *wire.Decoder) *GroupContext { return new(readGroupContext(d)) })
}

// clone returns a copy that does not retain the buffer that c was decoded from.
func (c *GroupContext) clone() *GroupContext {
	return new(readGroupContext(&wire.Decoder{Input: c.Marshal()}))
}

func (c *GroupContext) appendTo(dst []byte) []byte {
	dst = wire.AppendUint16(appendProtocolVersion(dst), c.Suite.ID())
	dst = wire.AppendUint64(wire.AppendVector(dst, c.GroupID), c.Epoch)
	dst = wire.AppendVector(wire.AppendVector(dst, c.TreeHash), c.ConfirmedTranscriptHash)
	return c.Extensions.appendTo(dst)
}

func readGroupContext(d *wire.Decoder) GroupContext {
	readProtocolVersion(d)
	return GroupContext{ciphersuite.Read(d), d.ReadVector(), d.ReadUint64(), d.ReadVector(), d.ReadVector(), readExtensions(d)}
}

// GroupInfo is a member's signed statement of an epoch (RFC 9420 section 12.4.3).
type GroupInfo struct {
	Context         GroupContext
	Extensions      Extensions
	ConfirmationTag []byte
	Signer          LeafIndex
	Signature       []byte
}

// Marshal returns the encoding of the GroupInfo, without an MLSMessage header.
func (i *GroupInfo) Marshal() []byte { return wire.AppendVector(i.marshalTBS(), i.Signature) }

// MarshalCompact encodes only the extensions and the signature. A party that
// tracks the group restores the rest with [PublicGroup.ExpandGroupInfo].
func (i *GroupInfo) MarshalCompact() []byte {
	return wire.AppendVector(i.Extensions.appendTo(make([]byte, 0, 128)), i.Signature)
}

// ParseGroupInfo decodes a GroupInfo without validating it.
func ParseGroupInfo(data []byte) (*GroupInfo, error) {
	return wire.Parse("GroupInfo", data, readGroupInfo)
}

func (i *GroupInfo) marshalTBS() []byte { return i.appendUnsigned(make([]byte, 0, groupInfoSizeHint)) }

func (i *GroupInfo) appendUnsigned(dst []byte) []byte {
	dst = i.Extensions.appendTo(i.Context.appendTo(dst))
	return wire.AppendUint32(wire.AppendVector(dst, i.ConfirmationTag), i.Signer)
}

func (i *GroupInfo) appendTo(dst []byte) []byte {
	return wire.AppendVector(i.appendUnsigned(dst), i.Signature)
}

func readGroupInfo(d *wire.Decoder) *GroupInfo {
	return &GroupInfo{readGroupContext(d), readExtensions(d), d.ReadVector(), LeafIndex(d.ReadUint32()), d.ReadVector()}
}

// ExternalPublicKey returns the key in the external_pub extension, if it is usable.
func (i *GroupInfo) ExternalPublicKey() ([]byte, error) {
	data, found := i.Extensions.Find(ExtensionExternalPub)
	if !found {
		return nil, fmt.Errorf("%w: no external_pub extension", ErrInvalidGroupInfo)
	}
	key, err := wire.Parse("external_pub", data, (*wire.Decoder).ReadVector)
	if err == nil {
		err = checkPublicKey(i.Context.Suite, "external_pub", key)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidGroupInfo, err)
	}
	return key, nil
}

// GroupInfoOptions selects the optional content of a GroupInfo.
type GroupInfoOptions struct {
	// IncludeTree adds a ratchet_tree extension.
	IncludeTree bool
	Extensions  Extensions
}

// SignGroupInfo returns a GroupInfo of the current epoch, with an external_pub extension.
func (g *Group) SignGroupInfo(options GroupInfoOptions) (_ *GroupInfo, err error) {
	info := &GroupInfo{
		Context:         *g.public.context,
		Extensions:      options.Extensions.With(Extension{ExtensionExternalPub, wire.AppendVector(nil, g.deriveExternalKey().Public)}),
		ConfirmationTag: g.public.confirmationTag,
		Signer:          g.ownIndex,
	}
	if options.IncludeTree {
		tree, err := g.public.tree.Marshal()
		if err != nil {
			return nil, err
		}
		info.Extensions = info.Extensions.With(Extension{ExtensionRatchetTree, tree})
	}
	if info.Signature, err = signWithLabel(g.suite(), g.signatureKey, "GroupInfoTBS", info.marshalTBS()); err != nil {
		return nil, err
	}
	return info, nil
}
