package mls

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// Tree is the public part of a ratchet tree (RFC 9420 section 4). It is immutable
// and safe for concurrent use. Successive trees share their unchanged subtrees.
//
// A method returns an error only if it needs a subtree that was pruned
// ([ErrPrunedTree]) or cannot be loaded from a snapshot ([ErrStorage]).
type Tree struct {
	config *Config
	suite  *ciphersuite.Suite
	root   *treeNode // never nil
	depth  int
	// index is computed on first use. Until then, indexBase is the nearest earlier
	// tree that has an index in memory or in its snapshot.
	index     atomic.Pointer[indexNode]
	indexBase atomic.Pointer[Tree]
	// snapshot is set if exactly this tree was loaded from a snapshot.
	snapshot *snapshotSource
	// usesReader is set for a tree from OpenTree and for its successors.
	usesReader bool
}

func (t *Tree) newWalker() *treeWalker { return &treeWalker{suite: t.suite} }

// Hash returns the tree hash of the root.
func (t *Tree) Hash() []byte { return t.root.hash }

// LeafCount returns the number of leaves, blank ones included. It is a power of two.
func (t *Tree) LeafCount() uint32 { return 1 << t.depth }

// MemberCount returns the number of non-blank leaves.
func (t *Tree) MemberCount() int { return t.root.countMembers() }

// IsPruned reports whether some subtree is known only by its hash.
func (t *Tree) IsPruned() bool { return t.root.hasPrunedSubtree }

// findNode returns the opened node at index. A node outside the tree is blank.
func (t *Tree) findNode(w *treeWalker, index NodeIndex) *treeNode {
	if index > 2*rootIndex(t.depth) {
		return blankNode
	}
	return w.findNode(t.root, t.depth, index)
}

// Leaf returns the leaf at index, or nil if it is blank or outside the tree.
func (t *Tree) Leaf(index LeafIndex) (*LeafNode, error) {
	if uint32(index) >= t.LeafCount() {
		return nil, nil
	}
	w := t.newWalker()
	leaf := w.decodeLeaf(t.findNode(w, index.ancestor(0)))
	return leaf, w.err
}

// requireLeaf is Leaf, except that a blank leaf is an error that wraps cause.
func (t *Tree) requireLeaf(index LeafIndex, cause error) (*LeafNode, error) {
	leaf, err := t.Leaf(index)
	if err == nil && leaf == nil {
		err = fmt.Errorf("%w: leaf %d is blank or outside the tree", cause, index)
	}
	return leaf, err
}

// VisitLeaves calls visit for each member from left to right, until it returns an error.
func (t *Tree) VisitLeaves(visit func(LeafIndex, *LeafNode) error) error {
	w := t.newWalker()
	w.visitNodes(t.root, rootIndex(t.depth), func(index NodeIndex, n *treeNode) {
		if index.level() == 0 {
			if leaf := w.decodeLeaf(n); leaf != nil {
				w.setError(visit(index.firstLeaf(), leaf))
			}
		}
	})
	return w.err
}

// pathPublicKeys holds the encryption keys above one leaf by level, nil where blank.
type pathPublicKeys [maxTreeDepth + 1][]byte

func (t *Tree) readPathKeys(leaf LeafIndex) (keys pathPublicKeys, err error) {
	w, n := t.newWalker(), t.root
	for level := t.depth; level >= 0 && uint32(leaf) < t.LeafCount(); level-- {
		n = w.open(n)
		if keys[level] = n.encryptionKey(); level > 0 {
			n = n.children[leaf.side(level)]
		}
	}
	return keys, w.err
}

// alignRoot returns the node of t at rootIndex(depth), as if t had been extended
// or truncated to that depth. The nodes that it adds have no hash.
func (t *Tree) alignRoot(w *treeWalker, depth int) *treeNode {
	root := t.root
	for level := t.depth; level > depth; level-- {
		root = w.openChildren(root)[leftSide]
	}
	for level := t.depth; level < depth; level++ {
		root = &treeNode{children: [2]*treeNode{root}}
	}
	return root
}

// checkContext checks that t is the tree that context commits to.
func (t *Tree) checkContext(context *GroupContext) error {
	if t == nil {
		return fmt.Errorf("%w: tree is nil", ErrInvalidTree)
	}
	if t.suite != context.Suite || !bytes.Equal(t.Hash(), context.TreeHash) {
		return fmt.Errorf("%w: tree hash %x, but the GroupContext of epoch %d has %.64x", ErrInvalidTree,
			t.Hash(), context.Epoch, context.TreeHash)
	}
	return nil
}

// Marshal returns the content of a ratchet_tree extension (RFC 9420 section 12.4.3.3).
func (t *Tree) Marshal() ([]byte, error) {
	w := t.newWalker()
	encoded := wire.AppendNested(make([]byte, 0, t.MemberCount()*leafSizeHint), func(dst []byte) []byte {
		var nextIndex NodeIndex
		w.visitNodes(t.root, rootIndex(t.depth), func(index NodeIndex, n *treeNode) {
			for ; nextIndex <= index; nextIndex++ {
				dst = wire.AppendOptional(dst, nextIndex == index)
			}
			dst = append(append(dst, nodeTypeAt(index)), n.content...)
		})
		return dst
	})
	if w.err != nil {
		return nil, w.err
	}
	return encoded, nil
}

// decodeTree decodes the content of a ratchet_tree extension without validating it.
func decodeTree(config *Config, suite *ciphersuite.Suite, data []byte) (*Tree, error) {
	nodes, err := wire.Parse("ratchet_tree", data, func(d *wire.Decoder) []*treeNode { return readNodeArray(d, config.Cache) })
	if err != nil {
		return nil, err
	}
	tree := linkTree(config, suite, nodes)
	tree.newWalker().hashSubtree(tree.root, rootIndex(tree.depth))
	return tree, nil
}

// linkTree turns the array representation of a tree into links. It computes no hash.
func linkTree(config *Config, suite *ciphersuite.Suite, nodes []*treeNode) *Tree {
	depth := bits.Len(uint(len(nodes))) - 1
	return &Tree{config: config, suite: suite, root: linkNodes(nodes, rootIndex(depth)), depth: depth}
}

func readNodeArray(d *wire.Decoder, cache *Cache) (nodes []*treeNode) {
	d.ReadList(func() {
		index := NodeIndex(len(nodes))
		var node *treeNode
		if index > 2*rootIndex(maxTreeDepth) {
			d.Fail(ErrUnsupported, "more than %d leaves", MaxLeafCount)
		} else if d.ReadOptional() {
			if nodeType := d.ReadUint8(); nodeType != nodeTypeAt(index) {
				d.Fail(ErrMalformed, "node %d has type %d", index, nodeType)
			}
			node = readNodeContent(d, cache, index.level())
		}
		nodes = append(nodes, node)
	})
	if len(nodes) == 0 || nodes[len(nodes)-1] == nil {
		d.Fail(ErrMalformed, "node list is empty or ends in a blank node")
	}
	return nodes
}

// readNodeContent checks the syntax of a LeafNode or ParentNode and returns a
// node without children that holds a copy.
func readNodeContent(d *wire.Decoder, cache *Cache, level int) *treeNode {
	start := d.Input
	if level == 0 {
		leaf := readLeafNode(d)
		return newLeafTreeNode(cache, leaf, d.SliceConsumed(start))
	}
	readParentNode(d)
	return &treeNode{content: slices.Clone(d.SliceConsumed(start))}
}

// linkNodes turns the array representation of the subtree at index into links.
func linkNodes(nodes []*treeNode, index NodeIndex) *treeNode {
	if int(index.firstLeaf().ancestor(0)) >= len(nodes) {
		return nil
	}
	if index.level() == 0 {
		return nodes[index]
	}
	var parent *treeNode
	if int(index) < len(nodes) {
		parent = nodes[index]
	}
	if parent == nil {
		parent = &treeNode{}
	}
	for side := range parent.children {
		parent.children[side] = linkNodes(nodes, index.child(side))
	}
	return parent.summarizeChildren()
}
