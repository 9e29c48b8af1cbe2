package mls

import (
	"bytes"
	"fmt"
	"slices"
)

// ParseTree decodes the content of a ratchet_tree extension from an untrusted
// source and validates it for context as RFC 9420 section 12.4.3.1 requires.
// If config.Cache already holds the tree of context, data is not read.
func ParseTree(config *Config, context *GroupContext, data []byte) (*Tree, error) {
	config = config.orDefault()
	return config.Cache.memoizeTree(context, func() (*Tree, error) {
		tree, err := decodeTree(config, context.Suite, data)
		if err != nil {
			return nil, err
		}
		if err := tree.validate(context); err != nil {
			return nil, err
		}
		return tree, nil
	})
}

func (t *Tree) validate(context *GroupContext) error {
	if err := t.checkContext(context); err != nil {
		return err
	}
	if err := t.newWalker().validateParents(t.root, rootIndex(t.depth)); err != nil {
		return err
	}
	if err := t.checkCredentialTypes(); err != nil {
		return err
	}
	if _, err := t.loadIndex(); err != nil {
		return err
	}
	validator, err := newLeafValidator(t.config, context)
	if err != nil {
		return err
	}
	return runParallel(int(t.LeafCount()), func(i int) error {
		leaf, err := t.Leaf(LeafIndex(i))
		if leaf != nil && t.config.SkipsTreeSignatures {
			err = validator.validateContent(leaf, nil)
		} else if leaf != nil {
			err = validator.validateLeaf(leaf, nil, LeafIndex(i), leaf.Source)
		}
		if err != nil {
			return fmt.Errorf("%w: leaf %d: %w", ErrInvalidTree, i, err)
		}
		return nil
	})
}

func (t *Tree) checkCredentialTypes() error {
	if t.root.usedCredentials&t.root.unsupportedCredentials != 0 {
		return fmt.Errorf("%w: a member does not support the credential type of another member", ErrInvalidLeaf)
	}
	return nil
}

// validateParents validates each non-blank parent under n, children first.
func (w *treeWalker) validateParents(n *treeNode, index NodeIndex) error {
	if n == nil || index.level() == 0 {
		return nil
	}
	for side, child := range n.children {
		if err := w.validateParents(child, index.child(side)); err != nil {
			return err
		}
	}
	if len(n.content) == 0 {
		return nil
	}
	return w.validateParent(n, index)
}

// validateParent checks the unmerged leaves of n and that n is parent-hash valid
// (RFC 9420 section 7.9.2). Its descendants are already valid, so a leaf is in the
// resolution of a child exactly when it is non-blank and every non-blank node in
// between lists it as unmerged.
func (w *treeWalker) validateParent(n *treeNode, index NodeIndex) error {
	parent := w.decodeParent(n)
	if err := checkPublicKey(w.suite, "encryption_key", parent.encryptionKey); err != nil {
		return fmt.Errorf("%w: node %d: %w", ErrInvalidTree, index, err)
	}
	if !slices.IsSorted(parent.unmergedLeaves) {
		return fmt.Errorf("%w: unmerged leaves of node %d are not sorted", ErrInvalidTree, index)
	}
	unmergedCount, chainCount := 0, 0
	for side, child := range n.children {
		var mergedNode *treeNode
		var mergedIndex NodeIndex
		mergedCount := 0
		w.visitResolution(child, index.child(side), func(index NodeIndex, n *treeNode) {
			if _, found := slices.BinarySearch(parent.unmergedLeaves, index.firstLeaf()); found && index.level() == 0 {
				unmergedCount++
			} else {
				mergedNode, mergedIndex, mergedCount = n, index, mergedCount+1
			}
		})
		if mergedCount != 1 {
			continue
		}
		siblingHash := w.hashWithoutLeaves(n.children[1-side], index.child(1-side), parent.unmergedLeaves)
		if bytes.Equal(w.readParentHash(mergedNode, mergedIndex), w.computeParentHash(parent, siblingHash)) {
			chainCount++
		}
	}
	if unmergedCount != len(parent.unmergedLeaves) {
		return fmt.Errorf("%w: node %d lists an unmerged leaf that is repeated, blank, not its descendant or merged below it",
			ErrInvalidTree, index)
	}
	if chainCount != 1 {
		return fmt.Errorf("%w: node %d is not parent-hash valid", ErrInvalidTree, index)
	}
	return nil
}

func (w *treeWalker) readParentHash(n *treeNode, index NodeIndex) []byte {
	if index.level() == 0 {
		return w.decodeLeaf(n).ParentHash
	}
	return w.decodeParent(n).parentHash
}

// hashWithoutLeaves returns the tree hash that n had before sortedLeaves were added.
func (w *treeWalker) hashWithoutLeaves(n *treeNode, index NodeIndex, sortedLeaves []LeafIndex) []byte {
	excluded := selectLeavesUnder(index, sortedLeaves)
	if len(excluded) == 0 || n == nil {
		return w.hashSubtree(n, index)
	}
	if index.level() == 0 {
		return w.hashBlankSubtree(index)
	}
	content := n.content
	if len(content) > 0 {
		parent := w.decodeParent(n)
		parent.unmergedLeaves = slices.DeleteFunc(parent.unmergedLeaves, func(leaf LeafIndex) bool {
			_, found := slices.BinarySearch(excluded, leaf)
			return found
		})
		content = parent.marshal()
	}
	return w.hashNode(index, content,
		w.hashWithoutLeaves(n.children[leftSide], index.child(leftSide), excluded),
		w.hashWithoutLeaves(n.children[rightSide], index.child(rightSide), excluded))
}
