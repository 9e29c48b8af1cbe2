package mls

import (
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// ProposalType identifies a proposal (RFC 9420 section 12.1).
type ProposalType uint16

// The proposal types of RFC 9420.
const (
	ProposalAdd                    ProposalType = 1
	ProposalUpdate                 ProposalType = 2
	ProposalRemove                 ProposalType = 3
	ProposalPreSharedKey           ProposalType = 4
	ProposalReInit                 ProposalType = 5
	ProposalExternalInit           ProposalType = 6
	ProposalGroupContextExtensions ProposalType = 7
)

func (t ProposalType) isDefault() bool {
	return t >= ProposalAdd && t <= ProposalGroupContextExtensions
}

// Proposal is a change to a group. Type selects the field that is set.
type Proposal struct {
	Type       ProposalType
	Removed    LeafIndex       // ProposalRemove
	KeyPackage *KeyPackage     // ProposalAdd
	Leaf       *LeafNode       // ProposalUpdate
	PSK        *PreSharedKeyID // ProposalPreSharedKey
	ReInit     *ReInit         // ProposalReInit
	KEMOutput  []byte          // ProposalExternalInit
	Extensions Extensions      // ProposalGroupContextExtensions
}

// ReInit holds the parameters of the group that replaces the current one.
type ReInit struct {
	GroupID    []byte
	Version    uint16
	Suite      ciphersuite.ID
	Extensions Extensions
}

// NewAddProposal returns a proposal to add the owner of keyPackage.
func NewAddProposal(keyPackage *KeyPackage) *Proposal {
	return &Proposal{Type: ProposalAdd, KeyPackage: keyPackage}
}

// NewRemoveProposal returns a proposal to remove the member at index.
func NewRemoveProposal(index LeafIndex) *Proposal {
	return &Proposal{Type: ProposalRemove, Removed: index}
}

// Marshal returns the encoding of the proposal.
func (p *Proposal) Marshal() []byte { return p.appendTo(nil) }

// ParseProposal decodes a proposal without validating it.
func ParseProposal(data []byte) (*Proposal, error) { return wire.Parse("Proposal", data, readProposal) }

// isComplete reports whether p has a known type and the field that the type selects.
func (p *Proposal) isComplete() bool {
	if p == nil {
		return false
	}
	switch p.Type {
	case ProposalAdd:
		return p.KeyPackage != nil
	case ProposalUpdate:
		return p.Leaf != nil
	case ProposalPreSharedKey:
		return p.PSK != nil
	case ProposalReInit:
		return p.ReInit != nil
	default:
		return p.Type.isDefault()
	}
}

func (p *Proposal) appendTo(dst []byte) []byte {
	dst = wire.AppendUint16(dst, p.Type)
	switch p.Type {
	case ProposalAdd:
		return p.KeyPackage.appendTo(dst)
	case ProposalUpdate:
		return p.Leaf.appendTo(dst)
	case ProposalRemove:
		return wire.AppendUint32(dst, p.Removed)
	case ProposalPreSharedKey:
		return p.PSK.appendTo(dst)
	case ProposalReInit:
		dst = wire.AppendUint16(wire.AppendVector(dst, p.ReInit.GroupID), p.ReInit.Version)
		return p.ReInit.Extensions.appendTo(wire.AppendUint16(dst, p.ReInit.Suite))
	case ProposalExternalInit:
		return wire.AppendVector(dst, p.KEMOutput)
	default:
		return p.Extensions.appendTo(dst)
	}
}

func readProposal(d *wire.Decoder) *Proposal {
	p := &Proposal{Type: ProposalType(d.ReadUint16())}
	switch p.Type {
	case ProposalAdd:
		p.KeyPackage = readKeyPackage(d)
	case ProposalUpdate:
		p.Leaf = readLeafNode(d)
	case ProposalRemove:
		p.Removed = LeafIndex(d.ReadUint32())
	case ProposalPreSharedKey:
		p.PSK = readPreSharedKeyID(d)
	case ProposalReInit:
		p.ReInit = &ReInit{d.ReadVector(), d.ReadUint16(), ciphersuite.ID(d.ReadUint16()), readExtensions(d)}
	case ProposalExternalInit:
		p.KEMOutput = d.ReadVector()
	case ProposalGroupContextExtensions:
		p.Extensions = readExtensions(d)
	default:
		d.Fail(ErrUnsupported, "proposal type %#04x", p.Type)
	}
	return p
}
