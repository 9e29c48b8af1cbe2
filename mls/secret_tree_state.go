package mls

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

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

func (t secretTree) exportState(suite *ciphersuite.Suite, depth int) (state SecretTreeState) {
	visitSecretNodes(&wire.Decoder{Input: t.appendTo(nil)}, rootIndex(depth), func(index NodeIndex, node secretNode) {
		switch node.tag {
		case secretTagUnexpanded:
			state.Nodes = append(state.Nodes, NodeSecret{index, node.content})
		case secretTagRatchets:
			for kind, r := range readLeafRatchets(&wire.Decoder{Input: node.content}) {
				entry := RatchetState{
					Leaf: index.firstLeaf(), Handshake: ratchetKind(kind) == handshakeRatchet,
					Generation: r.generation, NextSecret: r.secret,
				}
				for encoding := range slices.Chunk(r.retained, computeRetainedKeySize(suite)) {
					entry.Retained = append(entry.Retained, decodeRetainedKey(suite, encoding))
				}
				if len(r.secret) > 0 {
					state.Ratchets = append(state.Ratchets, entry)
				}
			}
		}
	})
	return state
}

// visitSecretNodes reads the subtree at index and visits the nodes that have no children.
func visitSecretNodes(d *wire.Decoder, index NodeIndex, visit func(NodeIndex, secretNode)) {
	if node := readSecretNode(d); node.tag != secretTagParent || index.level() == 0 {
		visit(index, node)
	} else {
		visitSecretNodes(d, index.child(leftSide), visit)
		visitSecretNodes(d, index.child(rightSide), visit)
	}
}

// buildTree is the inverse of exportState.
func (s SecretTreeState) buildTree(suite *ciphersuite.Suite, depth int) (*secretTree, error) {
	nodes, err := s.encodeRatchets(suite)
	if err != nil {
		return nil, err
	}
	remainingCount := len(nodes) + len(s.Nodes)
	for _, entry := range s.Nodes {
		nodes[entry.Node] = secretNode{secretTagUnexpanded, entry.Secret}
	}
	var appendSubtree func(dst []byte, index NodeIndex, sortedDescendants []NodeIndex) []byte
	appendSubtree = func(dst []byte, index NodeIndex, sortedDescendants []NodeIndex) []byte {
		middle, found := slices.BinarySearch(sortedDescendants, index)
		if found {
			remainingCount--
			return nodes[index].appendTo(dst)
		}
		if len(sortedDescendants) == 0 || index.level() == 0 {
			return secretNode{tag: secretTagConsumed}.appendTo(dst)
		}
		dst = appendSubtree(append(dst, secretTagParent), index.child(leftSide), sortedDescendants[:middle])
		return appendSubtree(dst, index.child(rightSide), sortedDescendants[middle:])
	}
	encoding := appendSubtree(nil, rootIndex(depth), slices.Sorted(maps.Keys(nodes)))
	if remainingCount > 0 {
		return nil, fmt.Errorf("%w: %d secret tree nodes are out of range or overlap another", ErrMalformed, remainingCount)
	}
	return wire.Parse("secret tree", encoding, func(d *wire.Decoder) *secretTree { return readSecretTree(d, suite, depth) })
}

// encodeRatchets returns the node of each leaf that has a ratchet.
func (s SecretTreeState) encodeRatchets(suite *ciphersuite.Suite) (map[NodeIndex]secretNode, error) {
	nodes, leaves := map[NodeIndex]secretNode{}, map[LeafIndex]leafRatchets{}
	for _, entry := range s.Ratchets {
		ratchets := leaves[entry.Leaf]
		r := &ratchets[selectRatchetKind(entry.Handshake)]
		if entry.Leaf >= MaxLeafCount || r.secret != nil || len(entry.NextSecret) != suite.HashSize() {
			return nil, fmt.Errorf("%w: ratchet of leaf %d is out of range, is repeated or has a secret of the wrong size",
				ErrMalformed, entry.Leaf)
		}
		r.generation, r.secret = entry.Generation, entry.NextSecret
		for _, key := range entry.Retained {
			if len(key.Key) != suite.KeySize() || len(key.Nonce) != suite.NonceSize() {
				return nil, fmt.Errorf("%w: key or nonce of leaf %d, generation %d has the wrong size",
					ErrMalformed, entry.Leaf, key.Generation)
			}
			r.retained = key.appendTo(r.retained)
		}
		leaves[entry.Leaf], nodes[entry.Leaf.ancestor(0)] = ratchets, ratchets.encodeNode()
	}
	return nodes, nil
}

// AppendNodeSecrets appends entries to dst as a list of (uint32 node index, opaque secret).
func AppendNodeSecrets(dst []byte, entries []NodeSecret) []byte {
	return wire.AppendList(dst, entries, func(entry NodeSecret, dst []byte) []byte {
		return wire.AppendVector(wire.AppendUint32(dst, entry.Node), entry.Secret)
	})
}

// ReadNodeSecrets decodes the list that AppendNodeSecrets writes. It copies the secrets.
func ReadNodeSecrets(d *wire.Decoder) (entries []NodeSecret) {
	d.ReadList(func() { entries = append(entries, NodeSecret{NodeIndex(d.ReadUint32()), d.CopyVector()}) })
	return entries
}

func (t secretTree) appendTo(dst []byte) []byte {
	if t.children == nil {
		return append(dst, t.encoding...)
	}
	return t.children[rightSide].appendTo(t.children[leftSide].appendTo(append(dst, secretTagParent)))
}

// readSecretTree checks everything that the methods of secretTree assume.
func readSecretTree(d *wire.Decoder, suite *ciphersuite.Suite, depth int) *secretTree {
	start := d.Input
	visitSecretNodes(d, rootIndex(depth), func(index NodeIndex, node secretNode) {
		isValid := node.tag == secretTagConsumed || node.tag == secretTagUnexpanded && len(node.content) == suite.HashSize()
		if node.tag == secretTagRatchets && index.level() == 0 {
			ratchets, err := wire.Parse("ratchets", node.content, readLeafRatchets)
			isValid = err == nil && !slices.ContainsFunc(ratchets[:], func(r ratchet) bool {
				return len(r.retained)%computeRetainedKeySize(suite) != 0
			})
		}
		d.Require(isValid, "invalid secret tree node")
	})
	return &secretTree{encoding: bytes.Clone(d.SliceConsumed(start))}
}
