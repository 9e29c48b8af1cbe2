package servicepb

import (
	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/mls"
)

// HashUser returns the element of AbridgementPlan.leaf_users for user. A collision only sends a device a
// ciphertext that it ignores.
func HashUser(user string) uint32 { return uint32(xxhash.Sum64String(user)) }

// SplitCommit returns the abridged form of encodedCommit, and one ciphertext for each of p.LeafUsers. The result is nil
// unless p is the plan of that commit.
func (p *AbridgementPlan) SplitCommit(encodedCommit []byte) (_ *mls.Message, leafCiphertexts [][]byte) {
	commit, err := mls.ParseMessage(encodedCommit)
	if err != nil {
		return nil, nil
	}
	recipients := make([]mls.NodeIndex, len(p.RecipientNodes))
	for index, node := range p.RecipientNodes {
		recipients[index] = mls.NodeIndex(node)
	}
	commit, leafCiphertexts, err = mls.AbridgeCommit(commit, recipients, p.Signature)
	if err != nil || len(leafCiphertexts) != len(p.LeafUsers) {
		return nil, nil
	}
	return commit, leafCiphertexts
}
