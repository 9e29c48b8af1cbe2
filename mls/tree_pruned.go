package mls

import (
	"slices"

	"korvel.example/korvel/mls/wire"
)

// MarshalPruned encodes the part of the tree that is needed to verify a GroupInfo
// signed by signer and to replace leaf, by a commit without proposals or by an
// external commit that removes it. With leaf equal to NoLeaf, it is the part
// needed for an external join. All other subtrees are reduced to their hashes, so
// the size is O(log n + copath resolution).
func (t *Tree) MarshalPruned(leaf, signer LeafIndex) ([]byte, error) {
	w := t.newWalker()
	// An external commit takes the leftmost blank leaf, which may differ from leaf.
	joinIndex := min(leaf, w.findBlankLeaf(t.root, t.depth))
	encoder := prunedEncoder{w, [2]LeafIndex{leaf, joinIndex}}
	data := encoder.appendSubtree([]byte{prunedFormatVersion, byte(t.depth)}, t.root, rootIndex(t.depth), true, []LeafIndex{signer})
	if w.err != nil {
		return nil, w.err
	}
	return data, nil
}

type prunedEncoder struct {
	*treeWalker
	// replacedLeaves are the leaves whose direct paths the commit replaces.
	replacedLeaves [2]LeafIndex
}

// appendSubtree encodes enough of n to reach sortedLeaves and, if needsResolution
// is set, to compute its resolution once the replaced paths are blank.
func (e *prunedEncoder) appendSubtree(
	dst []byte, n *treeNode, index NodeIndex, needsResolution bool, sortedLeaves []LeafIndex,
) []byte {
	if n == nil {
		return append(dst, subtreeBlank)
	}
	if sortedLeaves = selectLeavesUnder(index, sortedLeaves); !needsResolution && len(sortedLeaves) == 0 {
		return n.appendTo(append(dst, subtreePruned))
	}
	n = e.open(n)
	if dst = wire.AppendVector(append(dst, subtreeInline), n.content); index.level() == 0 {
		return dst
	}
	if needsResolution && len(n.content) > 0 && !slices.ContainsFunc(e.replacedLeaves[:], index.containsLeaf) {
		needsResolution = false
		sortedLeaves = append(e.decodeParent(n).unmergedLeaves, sortedLeaves...)
		slices.Sort(sortedLeaves)
	}
	for side, child := range n.children {
		dst = e.appendSubtree(dst, child, index.child(side), needsResolution, sortedLeaves)
	}
	return dst
}

// ParsePrunedTree decodes the output of [Tree.MarshalPruned] from an untrusted
// source and checks that it has the tree hash of context. If nothing was pruned,
// it validates the tree as [ParseTree] does. Otherwise the tree is not validated,
// and a [Group] that holds it can only create commits until [Group.WithTree]
// supplies the complete tree.
func ParsePrunedTree(config *Config, context *GroupContext, data []byte) (*Tree, error) {
	d := &subtreeDecoder{Decoder: wire.Decoder{Input: data}, suite: context.Suite}
	d.ReadFormatVersion(prunedFormatVersion)
	depth := readDepth(&d.Decoder)
	tree, err := d.finishTree("pruned tree", config, d.readUntrustedSubtree(depth), depth)
	if err != nil {
		return nil, err
	}
	tree.newWalker().hashSubtree(tree.root, rootIndex(depth))
	check := tree.validate
	if tree.IsPruned() {
		check = tree.checkContext
	}
	if err := check(context); err != nil {
		return nil, err
	}
	return tree, nil
}

func (d *subtreeDecoder) readUntrustedSubtree(level int) *treeNode {
	switch tag := d.ReadUint8(); tag {
	case subtreeBlank:
		return nil
	case subtreePruned:
		return d.readPrunedStub(level)
	case subtreeInline:
		n := &treeNode{}
		if content := (wire.Decoder{Input: d.ReadVector()}); len(content.Input) > 0 || level == 0 {
			n = readNodeContent(&content, nil, level)
			if err := content.Finish("tree node"); err != nil {
				d.SetError(err)
			}
		}
		if level == 0 {
			return n
		}
		for side := range n.children {
			n.children[side] = d.readUntrustedSubtree(level - 1)
		}
		return n.summarizeChildren()
	default:
		d.Fail(ErrMalformed, "subtree tag %d at level %d", tag, level)
		return nil
	}
}
