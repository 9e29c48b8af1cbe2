package mls

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// NodeSecret is the secret or private key of one tree node.
type NodeSecret struct {
	Node   NodeIndex
	Secret []byte
}

// RatchetState is the state of one sender ratchet.
type RatchetState struct {
	Leaf      LeafIndex
	Handshake bool
	// NextSecret is the ratchet secret of Generation.
	Generation uint32
	NextSecret []byte
	Retained   []RetainedKey
}

// SecretTreeState holds the unconsumed secrets of a secret tree, from left to right.
type SecretTreeState struct {
	Nodes    []NodeSecret
	Ratchets []RatchetState
}

func (n *secretNode) exportState(depth int) (state SecretTreeState) {
	n.collectState(rootIndex(depth), &state)
	return state
}

func (n *secretNode) collectState(index NodeIndex, state *SecretTreeState) {
	switch {
	case n == nil:
	case n.secret != nil:
		state.Nodes = append(state.Nodes, NodeSecret{index, n.secret})
	case n.ratchets != nil:
		for kind, r := range n.ratchets {
			state.Ratchets = append(state.Ratchets, RatchetState{index.firstLeaf(), ratchetKind(kind) == handshakeRatchet, r.generation, r.secret, r.retained})
		}
	default:
		for side, child := range n.children {
			child.collectState(index.child(side), state)
		}
	}
}

// buildTree is the inverse of exportState. It rejects overlapping entries.
func (s SecretTreeState) buildTree(suite *ciphersuite.Suite, depth int) (root *secretNode, _ error) {
	for _, entry := range s.Nodes {
		n := insertSecretNode(&root, depth, entry.Node)
		if n == nil || n.children != [2]*secretNode{} || len(entry.Secret) != suite.HashSize() {
			return nil, fmt.Errorf("%w: secret tree node %d is out of range, overlaps another or has the wrong size", ErrMalformed, entry.Node)
		}
		n.secret = entry.Secret
	}
	for _, entry := range s.Ratchets {
		n := insertSecretNode(&root, depth, entry.Leaf.ancestor(0))
		if n == nil || entry.Leaf >= 1<<depth {
			return nil, fmt.Errorf("%w: ratchet of leaf %d is out of range or overlaps a node secret", ErrMalformed, entry.Leaf)
		}
		if n.ratchets == nil {
			n.ratchets = new([ratchetKindCount]ratchet)
		}
		n.ratchets[selectRatchetKind(entry.Handshake)] = ratchet{entry.Generation, entry.NextSecret, entry.Retained}
	}
	return root, nil
}

// insertSecretNode creates the path to index in a tree under construction. It
// returns nil if index is outside the tree or a node on the path has a secret.
func insertSecretNode(link **secretNode, depth int, index NodeIndex) *secretNode {
	if index > 2*rootIndex(depth) {
		return nil
	}
	for level := depth; ; level-- {
		if *link == nil {
			*link = &secretNode{}
		}
		if (*link).secret != nil {
			return nil
		}
		if level == index.level() {
			return *link
		}
		link = &(*link).children[index.firstLeaf().side(level)]
	}
}

func appendNodeSecrets(dst []byte, entries []NodeSecret) []byte {
	return appendList(dst, entries, func(entry NodeSecret, dst []byte) []byte {
		return wire.AppendVector(appendUint32(dst, entry.Node), entry.Secret)
	})
}

// readSecret copies a vector, so that a long-lived secret does not keep the
// consumed secrets next to it in memory.
func (d *decoder) readSecret() []byte { return bytes.Clone(d.readVector()) }

func readNodeSecrets(d *decoder) (entries []NodeSecret) {
	d.readList(func() { entries = append(entries, NodeSecret{NodeIndex(d.readUint32()), d.readSecret()}) })
	return entries
}

// The tags of the stored, recursive encoding of a secretNode.
const (
	secretNodeConsumed = iota
	secretNodeUnexpanded
	secretNodeExpanded
)

func (n *secretNode) appendTo(dst []byte) []byte {
	switch {
	case n == nil:
		return append(dst, secretNodeConsumed)
	case n.secret != nil:
		return wire.AppendVector(append(dst, secretNodeUnexpanded), n.secret)
	case n.ratchets == nil:
		return n.children[rightSide].appendTo(n.children[leftSide].appendTo(append(dst, secretNodeExpanded)))
	}
	dst = append(dst, secretNodeExpanded)
	for _, r := range n.ratchets {
		dst = wire.AppendVector(appendUint32(dst, r.generation), r.secret)
		dst = appendList(dst, r.retained, func(key RetainedKey, dst []byte) []byte {
			return wire.AppendVector(wire.AppendVector(appendUint32(dst, key.Generation), key.Key), key.Nonce)
		})
	}
	return dst
}

func readSecretNode(d *decoder, level int) *secretNode {
	switch tag := d.readUint8(); {
	case tag == secretNodeConsumed:
		return nil
	case tag == secretNodeUnexpanded:
		return &secretNode{secret: d.readSecret()}
	case tag != secretNodeExpanded:
		d.fail(ErrMalformed, "secret tree tag %d", tag)
		return nil
	case level > 0:
		return &secretNode{children: [2]*secretNode{readSecretNode(d, level-1), readSecretNode(d, level-1)}}
	}
	var ratchets [ratchetKindCount]ratchet
	for kind := range ratchets {
		r := &ratchets[kind]
		r.generation, r.secret = d.readUint32(), d.readSecret()
		d.readList(func() { r.retained = append(r.retained, RetainedKey{d.readUint32(), d.readSecret(), d.readSecret()}) })
	}
	return &secretNode{ratchets: &ratchets}
}
