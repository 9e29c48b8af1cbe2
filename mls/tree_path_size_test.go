package mls

import (
	"math"
	"math/rand/v2"
	"testing"

	"korvel.example/korvel/internal/test/tier"
)

func TestCountPathCiphertextsPredictsTheCommit(t *testing.T) {
	tier.SkipIfShort(t)
	const ciphertextBytes = 82
	g, random := newDefaultTestGroup(t, 20), rand.New(rand.NewPCG(1, 0))
	for range 60 {
		applyRandomOperation(g, random)
		member := g.members[random.IntN(len(g.members))]
		expected := 0
		for _, node := range requireValue(member.Commit(CommitOptions{})).Message.Public.Commit.Path.Nodes {
			expected += len(node.EncryptedPathSecrets) / ciphertextBytes
		}
		for _, limit := range []int{2, math.MaxInt} {
			count := requireValue(reloadTree(member.Tree()).CountPathCiphertexts(member.OwnIndex(), limit))
			if count > expected || count < expected && count <= limit {
				t.Fatalf("count is %d with limit %d, expected %d", count, limit, expected)
			}
		}
	}
}
