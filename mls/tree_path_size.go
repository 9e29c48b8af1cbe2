package mls

// CountPathCiphertexts returns the number of ciphertexts in the update path of a commit by leaf that has
// no proposals. It stops at a count above limit, so it loads no more of a stored tree than that needs.
func (t *Tree) CountPathCiphertexts(leaf LeafIndex, limit int) (count int, err error) {
	w := t.newWalker()
	var addResolution func(n *treeNode, level int)
	addResolution = func(n *treeNode, level int) {
		switch {
		case n == nil || count > limit:
		case level == 0:
			count++
		case len(w.open(n).content) > 0:
			count += 1 + len(w.decodeParent(w.open(n)).unmergedLeaves)
		default:
			for _, child := range w.openChildren(n) {
				addResolution(child, level-1)
			}
		}
	}
	for n, level := t.root, t.depth; level > 0; level-- {
		children, side := w.openChildren(n), leaf.side(level)
		addResolution(children[1-side], level-1)
		n = children[side]
	}
	return count, w.err
}
