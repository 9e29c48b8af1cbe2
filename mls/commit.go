package mls

import (
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// Commit starts a new epoch (RFC 9420 section 12.4).
type Commit struct {
	Proposals []ProposalOrRef
	Path      *UpdatePath
}

// ProposalOrRef is a proposal by value or, if Proposal is nil, by reference.
type ProposalOrRef struct {
	Proposal  *Proposal
	Reference []byte
}

const (
	proposalByValue     = 1
	proposalByReference = 2
)

// UpdatePath replaces the committer's leaf and direct path (RFC 9420 section 7.6).
type UpdatePath struct {
	Leaf  *LeafNode
	Nodes []UpdatePathNode
}

// UpdatePathNode is one node of the committer's filtered direct path.
type UpdatePathNode struct {
	EncryptionKey []byte
	// EncryptedPathSecrets is the concatenation of the HPKECiphertext encodings.
	// It stays encoded because a receiver needs one of up to thousands.
	EncryptedPathSecrets []byte
}

// Marshal returns the encoding of the commit.
func (c *Commit) Marshal() []byte { return c.appendTo(nil) }

// ParseCommit decodes a commit without validating it.
func ParseCommit(data []byte) (*Commit, error) { return wire.Parse("Commit", data, readCommit) }

// estimateSize returns a buffer capacity that usually holds the encoding.
func (c *Commit) estimateSize() int {
	size := 0
	for _, entry := range c.Proposals {
		if size += 64; entry.Proposal != nil && entry.Proposal.Type == ProposalAdd {
			size += leafSizeHint
		}
	}
	if c.Path != nil {
		size += leafSizeHint
		for _, node := range c.Path.Nodes {
			size += len(node.EncryptionKey) + len(node.EncryptedPathSecrets) + 6
		}
	}
	return size
}

func (c *Commit) appendTo(dst []byte) []byte {
	dst = wire.AppendList(dst, c.Proposals, func(entry ProposalOrRef, dst []byte) []byte {
		if entry.Proposal != nil {
			return entry.Proposal.appendTo(append(dst, proposalByValue))
		}
		return wire.AppendVector(append(dst, proposalByReference), entry.Reference)
	})
	if dst = wire.AppendOptional(dst, c.Path != nil); c.Path != nil {
		dst = c.Path.appendTo(dst)
	}
	return dst
}

func readCommit(d *wire.Decoder) *Commit {
	commit := &Commit{}
	d.ReadList(func() {
		switch kind := d.ReadUint8(); kind {
		case proposalByValue:
			commit.Proposals = append(commit.Proposals, ProposalOrRef{Proposal: readProposal(d)})
		case proposalByReference:
			commit.Proposals = append(commit.Proposals, ProposalOrRef{Reference: d.ReadVector()})
		default:
			d.Fail(ErrMalformed, "ProposalOrRef type %d", kind)
		}
	})
	if d.ReadOptional() {
		commit.Path = readUpdatePath(d)
	}
	return commit
}

func (p *UpdatePath) appendTo(dst []byte) []byte {
	return wire.AppendList(p.Leaf.appendTo(dst), p.Nodes, func(node UpdatePathNode, dst []byte) []byte {
		return wire.AppendVector(wire.AppendVector(dst, node.EncryptionKey), node.EncryptedPathSecrets)
	})
}

func readUpdatePath(d *wire.Decoder) *UpdatePath {
	path := &UpdatePath{Leaf: readLeafNode(d)}
	d.ReadList(func() {
		if len(path.Nodes) == maxTreeDepth {
			d.Fail(ErrUnsupported, "more than %d path nodes", maxTreeDepth)
		}
		path.Nodes = append(path.Nodes, UpdatePathNode{d.ReadVector(), d.ReadVector()})
	})
	return path
}

func appendHPKECiphertext(dst []byte, ciphertext ciphersuite.HPKECiphertext) []byte {
	return wire.AppendVector(wire.AppendVector(dst, ciphertext.KEMOutput), ciphertext.Ciphertext)
}

func readHPKECiphertext(d *wire.Decoder) ciphersuite.HPKECiphertext {
	return ciphersuite.HPKECiphertext{KEMOutput: d.ReadVector(), Ciphertext: d.ReadVector()}
}

func (n *UpdatePathNode) countCiphertexts() (count int, err error) {
	d := wire.Decoder{Input: n.EncryptedPathSecrets}
	for ; len(d.Input) > 0; count++ {
		readHPKECiphertext(&d)
	}
	return count, d.Finish("encrypted_path_secret")
}

// getCiphertext requires index to be less than the result of countCiphertexts.
func (n *UpdatePathNode) getCiphertext(index int) ciphersuite.HPKECiphertext {
	d := wire.Decoder{Input: n.EncryptedPathSecrets}
	for range index {
		readHPKECiphertext(&d)
	}
	return readHPKECiphertext(&d)
}
