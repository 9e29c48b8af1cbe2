package mls

// VisitFillGains reports, for each member, how much its commit would shorten later update paths: the
// number of ciphertexts saved if every member then created one commit. It decodes no leaf.
func (t *Tree) VisitFillGains(visit func(leaf LeafIndex, savedCount int)) error {
	w := t.newWalker()
	var descend func(n *treeNode, index NodeIndex, savedCount int)
	descend = func(n *treeNode, index NodeIndex, savedCount int) {
		if n.countMembers() == 0 || w.err != nil {
			return
		}
		if index.level() == 0 {
			visit(index.firstLeaf(), savedCount)
			return
		}
		children := w.open(n).children
		for side, child := range children {
			// The members under the other child encrypt to this resolution, which the commit reduces to one node.
			resolutionSize := 0
			w.visitResolution(child, index.child(side), func(NodeIndex, *treeNode) { resolutionSize++ })
			descend(child, index.child(side), savedCount+(resolutionSize-1)*children[1-side].countMembers())
		}
	}
	descend(t.root, rootIndex(t.depth), 0)
	return w.err
}
