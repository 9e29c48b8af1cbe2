package mls

import "math/bits"

// LeafIndex numbers the leaves of a tree from the left.
type LeafIndex uint32

// NodeIndex numbers all nodes of a tree in order (RFC 9420 appendix C). The index
// of a node does not change when the tree is extended or truncated.
type NodeIndex uint32

const (
	// NoLeaf is the LeafIndex that denotes no leaf.
	NoLeaf LeafIndex = 1<<32 - 1
	// MaxLeafCount is the largest supported number of members in a group.
	MaxLeafCount = 1 << maxTreeDepth

	maxTreeDepth = 16
)

// The two children of a parent, as indexes into an array.
const (
	leftSide  = 0
	rightSide = 1
)

// ancestor returns the node at level above leaf l. Level 0 is the leaf itself.
func (l LeafIndex) ancestor(level int) NodeIndex {
	return NodeIndex(l>>level<<(level+1) | (1<<level - 1))
}

// side returns which child of l.ancestor(level) contains l.
func (l LeafIndex) side(level int) int { return int(l >> (level - 1) & 1) }

// findCommonLevel returns the level of the lowest common ancestor of a and b.
func findCommonLevel(a, b LeafIndex) int { return bits.Len32(uint32(a ^ b)) }

func rootIndex(depth int) NodeIndex { return 1<<depth - 1 }

func (n NodeIndex) level() int { return bits.TrailingZeros32(^uint32(n)) }

// child requires n to be a parent.
func (n NodeIndex) child(side int) NodeIndex {
	return n ^ NodeIndex(1+2*side)<<(n.level()-1)
}

// firstLeaf returns the leftmost leaf of the subtree under n.
func (n NodeIndex) firstLeaf() LeafIndex { return LeafIndex(n & (n + 1) >> 1) }

func (n NodeIndex) containsLeaf(leaf LeafIndex) bool {
	level := n.level()
	return leaf>>level == n.firstLeaf()>>level
}
