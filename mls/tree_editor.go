package mls

import (
	"fmt"
	"slices"
)

// treeEditor derives a new tree from base by copying the paths that it changes.
type treeEditor struct {
	treeWalker
	base  *Tree
	root  *treeNode
	depth int
}

func (t *Tree) newEditor() *treeEditor {
	return &treeEditor{treeWalker{suite: t.suite, buffer: make([]byte, 0, leafSizeHint)}, t, t.root, t.depth}
}

// makeMutable returns n if this editor created it, and otherwise a copy.
func (e *treeEditor) makeMutable(n *treeNode) *treeNode {
	if n != nil && n.hash == nil {
		return n
	}
	n = e.open(n)
	return &treeNode{children: n.children, content: n.content}
}

// pathContents holds the encoded parents above one leaf by level, nil where blank.
type pathContents [maxTreeDepth + 1][]byte

// replacePath replaces the leaf at index, or blanks it if leaf is nil, and
// replaces its direct path with parents.
func (e *treeEditor) replacePath(index LeafIndex, leaf *LeafNode, parents *pathContents) {
	var replace func(n *treeNode, level int) *treeNode
	replace = func(n *treeNode, level int) *treeNode {
		if level == 0 {
			if leaf == nil {
				return nil
			}
			return e.encodeLeaf(leaf)
		}
		n, side := e.makeMutable(n), index.side(level)
		n.content, n.children[side] = parents[level], replace(n.children[side], level-1)
		return n.summarizeChildren()
	}
	e.root = replace(e.root, e.depth)
}

func (e *treeEditor) encodeLeaf(leaf *LeafNode) *treeNode {
	e.buffer = leaf.appendTo(e.buffer[:0])
	return newLeafTreeNode(e.base.config.Cache, leaf, e.buffer)
}

// updateLeaf applies an Update proposal (RFC 9420 section 12.1.2).
func (e *treeEditor) updateLeaf(index LeafIndex, leaf *LeafNode) {
	e.replacePath(index, leaf, &pathContents{})
}

// removeLeaf applies a Remove proposal (RFC 9420 section 12.1.3). Truncation
// discards the right subtree, so a later extension starts from blank nodes.
func (e *treeEditor) removeLeaf(index LeafIndex) {
	e.replacePath(index, nil, &pathContents{})
	for e.depth > 0 && e.open(e.root).children[rightSide] == nil {
		e.root = e.open(e.root).children[leftSide]
		e.depth--
	}
}

// extendFor extends the tree until it has newLeafCount blank leaves.
func (e *treeEditor) extendFor(newLeafCount int) error {
	memberCount := e.root.countMembers() + newLeafCount
	if memberCount > MaxLeafCount {
		return fmt.Errorf("%w: %d members exceed the limit of %d", ErrUnsupported, memberCount, MaxLeafCount)
	}
	for ; 1<<e.depth < memberCount; e.depth++ {
		e.root = (&treeNode{children: [2]*treeNode{e.root}}).summarizeChildren()
	}
	return nil
}

// findBlankLeaf returns the leftmost blank leaf, or 1<<depth if there is none.
func (w *treeWalker) findBlankLeaf(n *treeNode, depth int) (index LeafIndex) {
	if n.countMembers() == 1<<depth {
		return 1 << depth
	}
	for level := depth; level > 0 && n != nil; level-- {
		children, childWidth := w.open(n).children, 1<<(level-1)
		if n = children[leftSide]; n.countMembers() == childWidth {
			n, index = children[rightSide], index+LeafIndex(childWidth)
		}
	}
	return index
}

// addLeaves applies Add proposals (RFC 9420 section 12.1.1) in one pass, so that
// each list of unmerged leaves is encoded once. It returns the new indexes.
func (e *treeEditor) addLeaves(leaves []*LeafNode) ([]LeafIndex, error) {
	if err := e.extendFor(len(leaves)); err != nil {
		return nil, err
	}
	indexes := make([]LeafIndex, 0, len(leaves))
	var insert func(n *treeNode, index NodeIndex) *treeNode
	insert = func(n *treeNode, index NodeIndex) *treeNode {
		start := len(indexes)
		if start == len(leaves) || n.countMembers() == 1<<index.level() {
			return n
		}
		if index.level() == 0 {
			indexes = append(indexes, index.firstLeaf())
			return e.encodeLeaf(leaves[start])
		}
		n = e.makeMutable(n)
		for side, child := range n.children {
			n.children[side] = insert(child, index.child(side))
		}
		if len(n.content) > 0 {
			parent := e.decodeParent(n)
			parent.unmergedLeaves = append(parent.unmergedLeaves, indexes[start:]...)
			slices.Sort(parent.unmergedLeaves)
			n.content = parent.marshal()
		}
		return n.summarizeChildren()
	}
	e.root = insert(e.root, rootIndex(e.depth))
	return indexes, e.err
}

// finish returns the new tree. It checks that keys and identities are unique if
// requireUniqueness is set.
func (e *treeEditor) finish(requireUniqueness bool) (*Tree, error) {
	if e.err != nil {
		return nil, e.err
	}
	e.hashSubtree(e.root, rootIndex(e.depth))
	tree := &Tree{config: e.base.config, suite: e.suite, root: e.root, depth: e.depth, usesReader: e.base.usesReader}
	if err := tree.checkCredentialTypes(); err != nil {
		return nil, err
	}
	if !requireUniqueness {
		tree.deferIndex(e.base)
	} else if err := tree.deriveIndex(e.base); err != nil {
		return nil, err
	}
	return tree, nil
}
