package mls

import "slices"

// VisitCover visits nodes whose private keys reach every member except excludedLeaves. They are the resolutions
// that remain if the direct paths of excludedLeaves are blank, so no excluded member holds one of those keys.
func (t *Tree) VisitCover(excludedLeaves []LeafIndex, visit func(node NodeIndex, publicKey []byte)) error {
	w := t.newWalker()
	var descend func(n *treeNode, index NodeIndex)
	descend = func(n *treeNode, index NodeIndex) {
		if !slices.ContainsFunc(excludedLeaves, index.containsLeaf) {
			w.visitResolution(n, index, func(node NodeIndex, content *treeNode) { visit(node, content.encryptionKey()) })
		} else if n != nil && index.level() > 0 {
			for side, child := range w.open(n).children {
				descend(child, index.child(side))
			}
		}
	}
	descend(t.root, rootIndex(t.depth))
	return w.err
}

// ListNodeKeys returns the private keys that the member holds: that of its leaf, and those of its direct path.
func (g *Group) ListNodeKeys() []NodeSecret { return slices.Clone(g.privateKeys) }

// HasPathKeys reports whether the member holds the key of every ancestor that a sender may encrypt to for it. It lacks
// some after a Welcome that omits its path secret.
func (g *Group) HasPathKeys() (bool, error) {
	tree, hasAll := g.Tree(), true
	w := tree.newWalker()
	for level := 1; level <= tree.depth; level++ {
		index := g.ownIndex.ancestor(level)
		if n := tree.findNode(w, index); n != nil && len(n.content) > 0 && !slices.Contains(w.decodeParent(n).unmergedLeaves, g.ownIndex) {
			hasAll = hasAll && slices.ContainsFunc(g.privateKeys, func(key NodeSecret) bool { return key.Node == index })
		}
	}
	return hasAll && w.err == nil, w.err
}
