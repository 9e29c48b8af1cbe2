package group

import (
	"math/bits"
	"slices"

	"korvel.example/korvel/mls"
)

const (
	// minFillGain ends the filling of a tree when its blank subtrees have about 8 leaves. See journal/tree-fill.md.
	minFillGain = 32
	// maxFillCandidates bounds the size of a request to the gateways.
	maxFillCandidates = 64
	// pathCiphertextBytes is the encoded size of one encrypted path secret.
	pathCiphertextBytes = 82
	minBulkAddCount     = 8
	// maxNeighborCount is the number of other leaves in a subtree of height 4.
	maxNeighborCount = 15
)

// SuggestsBlankTree is a cheap test of whether a commit leaves a tree that is worth a ListFillCandidates.
func (h *Handshake) SuggestsBlankTree(memberCount int) bool {
	commit := h.message.Public.Commit
	return len(commit.Proposals) >= minBulkAddCount ||
		measurePathCiphertexts(commit.Path) > 2*bits.Len(uint(memberCount))*pathCiphertextBytes
}

// EstimatePushBytes approximates the bytes that deliver the commit h to one device of each member.
func (h *Handshake) EstimatePushBytes(memberCount int) int {
	memberBytes := len(h.encoded)
	if len(h.request.AbridgedSignature) > 0 {
		memberBytes -= measurePathCiphertexts(h.message.Public.Commit.Path)
	}
	return len(h.encoded) + memberCount*memberBytes
}

// ListFillCandidates returns evenly spaced users whose commit would gain at least half as much as the best
// one's, or none if the tree is full enough.
func (e *Epoch) ListFillCandidates() ([]string, error) {
	type candidate struct {
		leaf mls.LeafIndex
		gain int
	}
	var candidates []candidate
	tree, bestGain := e.Public.Tree(), 0
	if err := tree.VisitFillGains(func(leaf mls.LeafIndex, gain int) {
		candidates, bestGain = append(candidates, candidate{leaf, gain}), max(bestGain, gain)
	}); err != nil {
		return nil, err
	}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.gain < max(minFillGain, bestGain/2) })
	var users []string
	for block := range slices.Chunk(candidates, 1+len(candidates)/maxFillCandidates) {
		leaf, err := tree.Leaf(block[0].leaf)
		if err != nil {
			return nil, err
		}
		users = append(users, parseCredential(leaf.Credential).User)
	}
	return users, nil
}

// ListNeighbors returns the users whose paths share the most nodes with that of user, nearest first. A commit
// by one of them refills the nodes that an Update of user blanks. A small group has none.
func (e *Epoch) ListNeighbors(user string) (users []string) {
	tree := e.Public.Tree()
	if tree.MemberCount() <= maxNeighborCount/2 {
		return nil
	}
	index, leaf, _ := tree.FindLeaf([]byte(user))
	for distance := mls.LeafIndex(1); leaf != nil && distance <= maxNeighborCount; distance++ {
		if neighbor, err := tree.GetCredential(index ^ distance); err == nil { // A blank leaf is an error.
			users = append(users, parseCredential(neighbor).User)
		}
	}
	return users
}
