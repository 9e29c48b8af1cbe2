package mls

import (
	"bytes"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// Snapshots, deltas and pruned trees share one recursive encoding of a subtree,
// which starts with one of these tags.
const (
	// subtreeBlank is followed by nothing.
	subtreeBlank = iota
	// subtreeInline is followed by a summary (in trusted formats only), the content
	// of the node and, for a parent, both subtrees.
	subtreeInline
	// subtreePruned is followed by a summary.
	subtreePruned
	// subtreeShared is followed by nothing: the base tree of the delta has the subtree.
	subtreeShared
	// subtreePage is followed by a summary and the offset and length of the
	// subtree's encoding in the snapshot.
	subtreePage
)

// The first byte of each format is its version. The values are distinct so that
// a decoder rejects the other formats.
const (
	snapshotFormatVersion = 0x11
	deltaFormatVersion    = 0x21
	prunedFormatVersion   = 0x31
)

func (s *subtreeSummary) appendTo(dst []byte) []byte {
	dst = wire.AppendUint32(append(dst, s.hash...), s.memberCount)
	return wire.AppendOptional(append(dst, byte(s.usedCredentials), byte(s.unsupportedCredentials)), s.hasPrunedSubtree)
}

func (n *treeNode) isPruned() bool { return n != nil && n.stub == prunedStub }

// appendTrustedSubtree encodes n with its summary and calls appendChild for each
// of its children.
func (w *treeWalker) appendTrustedSubtree(
	dst []byte, n *treeNode, level int, appendChild func(dst []byte, child *treeNode, side int) []byte,
) []byte {
	if n == nil {
		return append(dst, subtreeBlank)
	}
	if n.isPruned() {
		return n.appendTo(append(dst, subtreePruned))
	}
	n = w.open(n)
	dst = wire.AppendVector(n.appendTo(append(dst, subtreeInline)), n.content)
	if level > 0 {
		for side, child := range n.children {
			dst = appendChild(dst, child, side)
		}
	}
	return dst
}

// openChildren returns the children of n, or none if n is pruned.
func (w *treeWalker) openChildren(n *treeNode) (children [2]*treeNode) {
	if n.isPruned() {
		return children
	}
	return w.open(n).children
}

// subtreeDecoder decodes the subtree encoding.
type subtreeDecoder struct {
	wire.Decoder
	suite *ciphersuite.Suite
	// snapshot is set while a snapshot page is decoded.
	snapshot *snapshotSource
}

func readDepth(d *wire.Decoder) int {
	depth := int(d.ReadUint8())
	if depth > maxTreeDepth {
		d.Fail(ErrUnsupported, "tree depth %d exceeds %d", depth, maxTreeDepth)
		return 0
	}
	return depth
}

func (d *subtreeDecoder) readSummary(level int) subtreeSummary {
	summary := subtreeSummary{
		d.retainBytes(d.ReadBytes(d.suite.HashSize())), d.ReadUint32(),
		credentialSet(d.ReadUint8()), credentialSet(d.ReadUint8()), d.ReadOptional(),
	}
	if summary.memberCount == 0 || summary.memberCount > 1<<level {
		d.Fail(ErrMalformed, "%d members in a subtree at level %d", summary.memberCount, level)
	}
	return summary
}

// retainBytes copies data unless it lies in a snapshot page. A delta is usually
// part of a larger record, which the tree must not keep in memory.
func (d *subtreeDecoder) retainBytes(data []byte) []byte {
	if d.snapshot != nil {
		return data
	}
	return bytes.Clone(data)
}

func (d *subtreeDecoder) readPrunedStub(level int) *treeNode {
	n := &treeNode{stub: prunedStub, subtreeSummary: d.readSummary(level)}
	n.hasPrunedSubtree = true
	return n
}

// readTrustedSubtree decodes a subtree of a snapshot or delta. base is the subtree
// at the same position in the base tree of a delta.
func (d *subtreeDecoder) readTrustedSubtree(base *treeNode, level int) *treeNode {
	switch tag := d.ReadUint8(); {
	case tag == subtreeBlank:
		return nil
	case tag == subtreePruned:
		return d.readPrunedStub(level)
	case tag == subtreeShared && base != nil && base.hash != nil:
		return base
	case tag == subtreePage && d.snapshot != nil:
		n := &treeNode{subtreeSummary: d.readSummary(level)}
		n.stub = &subtreeStub{source: d.snapshot, level: level, offset: d.ReadUint32(), length: d.ReadUint32()}
		return n
	case tag == subtreeInline:
		n := &treeNode{subtreeSummary: d.readSummary(level)}
		if n.content = d.retainBytes(d.ReadVector()); level == 0 {
			return n
		}
		var w treeWalker
		baseChildren := w.openChildren(base)
		if w.err != nil {
			d.SetError(w.err)
		}
		for side, baseChild := range baseChildren {
			n.children[side] = d.readTrustedSubtree(baseChild, level-1)
		}
		return n
	default:
		d.Fail(ErrMalformed, "subtree tag %d at level %d", tag, level)
		return nil
	}
}

// finishTree returns the tree under root if decoding succeeded.
func (d *subtreeDecoder) finishTree(formatName string, config *Config, root *treeNode, depth int) (*Tree, error) {
	if root == nil {
		d.Fail(ErrMalformed, "tree has no members")
	}
	if err := d.Finish(formatName); err != nil {
		return nil, err
	}
	return &Tree{config: config.orDefault(), suite: d.suite, root: root, depth: depth}, nil
}
