package mls

import (
	"slices"
	"sync"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// treeNode is the root of a subtree. A nil *treeNode is an entirely blank
// subtree. A node whose hash is set is immutable and may be shared between trees;
// a node whose hash is nil belongs to one treeEditor.
type treeNode struct {
	children [2]*treeNode
	// content is the encoded LeafNode or ParentNode, or empty for a blank parent.
	// Keeping it encoded takes about half the memory of decoded structures.
	content []byte
	// stub is set if children and content are not in memory.
	stub *subtreeStub
	subtreeSummary
}

// subtreeSummary is what is known about a subtree without descending into it.
type subtreeSummary struct {
	hash        []byte
	memberCount uint32
	// usedCredentials and unsupportedCredentials are unions over the leaves.
	usedCredentials, unsupportedCredentials credentialSet
	hasPrunedSubtree                        bool
}

// blankNode is what treeWalker.open returns for a blank subtree.
var blankNode = &treeNode{}

// newLeafTreeNode copies encoding, the encoded leaf, so that the tree does not
// retain the message that carried it.
func newLeafTreeNode(cache *Cache, leaf *LeafNode, encoding []byte) *treeNode {
	return &treeNode{content: cache.internLeaf(leaf, encoding), subtreeSummary: summarizeLeaf(leaf)}
}

func summarizeLeaf(leaf *LeafNode) subtreeSummary {
	return subtreeSummary{
		memberCount:            1,
		usedCredentials:        newCredentialSet(leaf.Credential.Type),
		unsupportedCredentials: allCredentials &^ newCredentialSet(leaf.Capabilities.Credentials...),
	}
}

// summarizeChildren recomputes the summary of parent n and clears its hash.
// It returns n, or nil if the subtree is entirely blank.
func (n *treeNode) summarizeChildren() *treeNode {
	if n.children == [2]*treeNode{} && len(n.content) == 0 {
		return nil
	}
	n.subtreeSummary = subtreeSummary{}
	for _, child := range n.children {
		if child != nil {
			n.memberCount += child.memberCount
			n.usedCredentials |= child.usedCredentials
			n.unsupportedCredentials |= child.unsupportedCredentials
			n.hasPrunedSubtree = n.hasPrunedSubtree || child.hasPrunedSubtree
		}
	}
	return n
}

func (n *treeNode) countMembers() int {
	if n == nil {
		return 0
	}
	return int(n.memberCount)
}

// encryptionKey returns the first field of both LeafNode and ParentNode, or nil
// for a blank node.
func (n *treeNode) encryptionKey() []byte {
	if len(n.content) == 0 {
		return nil
	}
	d := wire.Decoder{Input: n.content}
	return d.ReadVector()
}

// parentNode is a decoded ParentNode (RFC 9420 section 7.1).
type parentNode struct {
	encryptionKey  []byte
	parentHash     []byte
	unmergedLeaves []LeafIndex
}

func readParentNode(d *wire.Decoder) parentNode {
	parent := parentNode{encryptionKey: d.ReadVector(), parentHash: d.ReadVector()}
	d.ReadList(func() { parent.unmergedLeaves = append(parent.unmergedLeaves, LeafIndex(d.ReadUint32())) })
	return parent
}

func (p parentNode) marshal() []byte {
	dst := make([]byte, 0, len(p.encryptionKey)+len(p.parentHash)+4*len(p.unmergedLeaves)+8)
	dst = wire.AppendVector(wire.AppendVector(dst, p.encryptionKey), p.parentHash)
	dst = wire.AppendVarint(dst, 4*len(p.unmergedLeaves))
	for _, leaf := range p.unmergedLeaves {
		dst = wire.AppendUint32(dst, leaf)
	}
	return dst
}

// selectLeavesUnder returns the part of sortedLeaves that lies under node.
func selectLeavesUnder(node NodeIndex, sortedLeaves []LeafIndex) []LeafIndex {
	start, _ := slices.BinarySearch(sortedLeaves, node.firstLeaf())
	end, _ := slices.BinarySearch(sortedLeaves, node.firstLeaf()+1<<node.level())
	return sortedLeaves[start:end]
}

// treeWalker reads tree nodes for one goroutine. It records the first error and
// then treats unreadable subtrees as blank, so callers check err once at the end.
type treeWalker struct {
	suite  *ciphersuite.Suite
	buffer []byte
	err    error
}

func (w *treeWalker) setError(err error) {
	if w.err == nil {
		w.err = err
	}
}

// open returns a non-nil node whose children and content are in memory.
func (w *treeWalker) open(n *treeNode) *treeNode {
	if n == nil {
		return blankNode
	}
	if n.stub == nil {
		return n
	}
	loaded, err := n.stub.load(n.hash)
	if err != nil {
		w.setError(err)
		return blankNode
	}
	return loaded
}

// findNode returns the opened node at target in the subtree n, whose root is at level.
func (w *treeWalker) findNode(n *treeNode, level int, target NodeIndex) *treeNode {
	for leaf, targetLevel := target.firstLeaf(), target.level(); level > targetLevel; level-- {
		n = w.open(n).children[leaf.side(level)]
	}
	return w.open(n)
}

// decodeLeaf returns nil for a blank leaf.
func (w *treeWalker) decodeLeaf(n *treeNode) *LeafNode {
	if len(n.content) == 0 {
		return nil
	}
	leaf, err := ParseLeafNode(n.content)
	w.setError(err)
	return leaf
}

// decodeParent requires n to be a non-blank parent.
func (w *treeWalker) decodeParent(n *treeNode) parentNode {
	d := wire.Decoder{Input: n.content}
	parent := readParentNode(&d)
	w.setError(d.Finish("ParentNode"))
	return parent
}

// visitResolution visits the resolution of n in order (RFC 9420 section 4.1.1).
func (w *treeWalker) visitResolution(n *treeNode, index NodeIndex, visit func(NodeIndex, *treeNode)) {
	if n == nil {
		return
	}
	n, level := w.open(n), index.level()
	switch {
	case len(n.content) > 0:
		visit(index, n)
		if level > 0 {
			for _, leaf := range w.decodeParent(n).unmergedLeaves {
				visit(leaf.ancestor(0), w.findNode(n, level, leaf.ancestor(0)))
			}
		}
	case level > 0:
		for side, child := range n.children {
			w.visitResolution(child, index.child(side), visit)
		}
	}
}

// visitNodes visits the non-blank nodes under n in increasing order of index.
func (w *treeWalker) visitNodes(n *treeNode, index NodeIndex, visit func(NodeIndex, *treeNode)) {
	if n == nil || w.err != nil {
		return
	}
	n, isParent := w.open(n), index.level() > 0
	if isParent {
		w.visitNodes(n.children[leftSide], index.child(leftSide), visit)
	}
	if len(n.content) > 0 && w.err == nil {
		visit(index, n)
	}
	if isParent {
		w.visitNodes(n.children[rightSide], index.child(rightSide), visit)
	}
}

// hashNode hashes one TreeHashInput (RFC 9420 section 7.8).
func (w *treeWalker) hashNode(index NodeIndex, content, leftHash, rightHash []byte) []byte {
	input := append(w.buffer[:0], nodeTypeAt(index))
	isLeaf := index.level() == 0
	if isLeaf {
		input = wire.AppendUint32(input, index.firstLeaf())
	}
	input = append(wire.AppendOptional(input, len(content) > 0), content...)
	if !isLeaf {
		input = wire.AppendVector(wire.AppendVector(input, leftHash), rightHash)
	}
	w.buffer = input
	return w.suite.Hash(input)
}

// nodeTypeAt returns the NodeType of the node at index: leaf(1) or parent(2).
func nodeTypeAt(index NodeIndex) byte { return 1 + byte(index&1) }

// hashSubtree returns the tree hash of n and stores each hash that it computes,
// which makes those nodes immutable.
func (w *treeWalker) hashSubtree(n *treeNode, index NodeIndex) []byte {
	if n == nil {
		return w.hashBlankSubtree(index)
	}
	if n.hash == nil {
		var childHashes [2][]byte
		if index.level() > 0 {
			for side, child := range n.children {
				childHashes[side] = w.hashSubtree(child, index.child(side))
			}
		}
		n.hash = w.hashNode(index, n.content, childHashes[leftSide], childHashes[rightSide])
	}
	return n.hash
}

// blankHashes maps blankHashKey to a tree hash. The hash of a blank subtree
// depends on its position and takes time linear in its width, so without this
// table extending a tree would cost O(n). MaxLeafCount bounds its size.
var blankHashes sync.Map

type blankHashKey struct {
	suite ciphersuite.ID
	index NodeIndex
}

const minMemoizedBlankLevel = 2

func (w *treeWalker) hashBlankSubtree(index NodeIndex) []byte {
	if index.level() < minMemoizedBlankLevel {
		return w.hashSubtree(&treeNode{}, index)
	}
	key := blankHashKey{w.suite.ID(), index}
	hash, found := blankHashes.Load(key)
	if !found {
		hash, _ = blankHashes.LoadOrStore(key, w.hashSubtree(&treeNode{}, index))
	}
	return hash.([]byte)
}

// computeParentHash hashes a ParentHashInput (RFC 9420 section 7.9).
func (w *treeWalker) computeParentHash(parent parentNode, originalSiblingHash []byte) []byte {
	input := wire.AppendVector(w.buffer[:0], parent.encryptionKey)
	w.buffer = wire.AppendVector(wire.AppendVector(input, parent.parentHash), originalSiblingHash)
	return w.suite.Hash(w.buffer)
}
