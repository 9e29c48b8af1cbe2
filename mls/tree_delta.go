package mls

import (
	"bytes"

	"korvel.example/korvel/mls/wire"
)

// MarshalDelta encodes the nodes of t that base does not have, for trusted
// storage. Its time and size are proportional to the number of those nodes. The
// trees need not be consecutive, and t may be the older one.
func (t *Tree) MarshalDelta(base *Tree) ([]byte, error) {
	w := t.newWalker()
	var appendSubtree func(dst []byte, n, baseNode *treeNode, level int) []byte
	appendSubtree = func(dst []byte, n, baseNode *treeNode, level int) []byte {
		// A partly pruned subtree is never shared: trees of equal hash differ in what they omit.
		if n != nil && baseNode != nil && !baseNode.hasPrunedSubtree && bytes.Equal(n.hash, baseNode.hash) {
			return append(dst, subtreeShared)
		}
		return w.appendTrustedSubtree(dst, n, level, func(dst []byte, child *treeNode, side int) []byte {
			return appendSubtree(dst, child, w.openChildren(baseNode)[side], level-1)
		})
	}
	delta := append(make([]byte, 0, leafSizeHint+128*(t.depth+1)), deltaFormatVersion, byte(t.depth))
	delta = appendSubtree(append(delta, base.Hash()...), t.root, base.alignRoot(w, t.depth), t.depth)
	if w.err != nil {
		return nil, w.err
	}
	return delta, nil
}

// ApplyDelta returns the tree from which delta was encoded with t as its base. It
// trusts delta, performs no cryptographic operation and does not retain delta.
func (t *Tree) ApplyDelta(delta []byte) (*Tree, error) {
	d := &subtreeDecoder{Decoder: wire.Decoder{Input: delta}, suite: t.suite}
	d.ReadFormatVersion(deltaFormatVersion)
	depth := readDepth(&d.Decoder)
	if baseHash := d.ReadBytes(t.suite.HashSize()); !bytes.Equal(baseHash, t.Hash()) {
		d.Fail(ErrInvalidTree, "base tree hash %x, expected %x", baseHash, t.Hash())
	}
	w := t.newWalker()
	baseRoot := t.alignRoot(w, depth)
	if w.err != nil {
		return nil, w.err
	}
	tree, err := d.finishTree("tree delta", t.config, d.readTrustedSubtree(baseRoot, depth), depth)
	if err != nil {
		return nil, err
	}
	tree.usesReader = t.usesReader
	tree.deferIndex(t)
	return tree, nil
}
