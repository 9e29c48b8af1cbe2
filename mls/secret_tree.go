package mls

import (
	"bytes"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// secretTree is an immutable secret tree (RFC 9420 section 9), or a subtree of one.
// It holds only unconsumed secrets, in their stored encoding: a process has one
// tree for each group and retained epoch, and linked nodes would take two to three
// times the memory. See journal/mls-memory.md.
type secretTree struct {
	encoding []byte
	// children replaces an encoding that has outgrown maxSecretPageSize.
	children *[2]secretTree
}

// maxSecretPageSize bounds the bytes that the update of one leaf copies.
const maxSecretPageSize = 768

// The encoding of a subtree starts with one of these tags.
const (
	// secretTagConsumed is followed by an empty vector.
	secretTagConsumed = iota
	// secretTagUnexpanded is followed by a vector with the secret of the node.
	secretTagUnexpanded
	// secretTagRatchets is followed by a vector with the ratchets of a leaf.
	secretTagRatchets
	// secretTagParent is followed by the encodings of both children.
	secretTagParent
)

var childSecretContexts = [2][]byte{[]byte("left"), []byte("right")}

// secretNode is one decoded node. A parent has no content.
type secretNode struct {
	tag     uint8
	content []byte
}

func (n secretNode) appendTo(dst []byte) []byte {
	return wire.AppendVector(append(dst, n.tag), n.content)
}

func readSecretNode(d *wire.Decoder) (n secretNode) {
	if n.tag = d.ReadUint8(); n.tag != secretTagParent {
		n.content = d.ReadVector()
	}
	return n
}

// measureSubtree returns the size of the subtree at the start of encoding.
func measureSubtree(encoding []byte) int {
	d := wire.Decoder{Input: encoding}
	for pendingCount := 1; pendingCount > 0; pendingCount-- {
		if readSecretNode(&d).tag == secretTagParent {
			pendingCount += 2
		}
	}
	return len(encoding) - len(d.Input)
}

func newSecretTree(rootSecret []byte) *secretTree {
	return &secretTree{encoding: secretNode{secretTagUnexpanded, rootSecret}.appendTo(make([]byte, 0, len(rootSecret)+3))}
}

// updateLeaf returns the tree in which the result of update replaces leaf. The
// secrets above leaf are expanded and absent from the result.
func (t secretTree) updateLeaf(
	suite *ciphersuite.Suite, level int, leaf LeafIndex, update func(secretNode) (secretNode, error),
) (_ secretTree, err error) {
	if len(t.encoding) > maxSecretPageSize && t.encoding[0] == secretTagParent {
		middle := 1 + measureSubtree(t.encoding[1:])
		// Without the copies, each child would keep the other's consumed secrets in memory.
		t.children = &[2]secretTree{{encoding: bytes.Clone(t.encoding[1:middle])}, {encoding: bytes.Clone(t.encoding[middle:])}}
	}
	if t.children == nil {
		t.encoding, err = updateEncodedLeaf(suite, t.encoding, level, leaf, update)
		return secretTree{encoding: t.encoding}, err
	}
	children, side := *t.children, leaf.side(level)
	children[side], err = children[side].updateLeaf(suite, level-1, leaf, update)
	return secretTree{children: &children}, err
}

func updateEncodedLeaf(
	suite *ciphersuite.Suite, encoding []byte, level int, leaf LeafIndex, update func(secretNode) (secretNode, error),
) ([]byte, error) {
	offset := 0
	for ; encoding[offset] == secretTagParent; level-- {
		if offset++; leaf.side(level) == rightSide {
			offset += measureSubtree(encoding[offset:])
		}
	}
	d := wire.Decoder{Input: encoding[offset:]}
	node := readSecretNode(&d)
	if node.tag == secretTagConsumed {
		return nil, fmt.Errorf("%w: secret of leaf %d", ErrKeyConsumed, leaf)
	}
	// result lacks node, whose position is offset. Each level adds a sibling of node.
	size, scratch := suite.HashSize(), make([]byte, 0, 128)
	result := append(append(make([]byte, 0, len(encoding)+(level+1)*(size+4)+12), encoding[:offset]...), d.Input...)
	for ; level > 0; level-- {
		side := leaf.side(level)
		sibling := secretNode{secretTagUnexpanded, suite.ExpandWithLabel(node.content, "tree", childSecretContexts[1-side], size)}
		node.content = suite.ExpandWithLabel(node.content, "tree", childSecretContexts[side], size)
		scratch = sibling.appendTo(append(scratch[:0], secretTagParent))
		if result = slices.Insert(result, offset, scratch...); side == rightSide {
			offset += len(scratch)
		} else {
			offset++
		}
	}
	node, err := update(node)
	return slices.Insert(result, offset, node.appendTo(scratch[:0])...), err
}

// updateRatchet returns the tree in which update has replaced one ratchet of leaf.
func (t secretTree) updateRatchet(
	suite *ciphersuite.Suite, depth int, leaf LeafIndex, contentType ContentType, update func(*ratchet) error,
) (*secretTree, error) {
	next, err := t.updateLeaf(suite, depth, leaf, func(node secretNode) (secretNode, error) {
		var ratchets leafRatchets
		if node.tag == secretTagRatchets {
			ratchets = readLeafRatchets(&wire.Decoder{Input: node.content})
		} else {
			for kind, label := range ratchetLabels {
				ratchets[kind].secret = suite.DeriveSecret(node.content, label)
			}
		}
		err := update(&ratchets[selectRatchetKind(contentType != ContentApplication)])
		return ratchets.encodeNode(), err
	})
	return &next, err
}
