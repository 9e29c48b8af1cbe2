package mls

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// The tree is large enough to split into pages, and passes through both of its encodings.
func TestSecretTreeMatchesDirectDerivation(t *testing.T) {
	const depth = 7
	for _, suite := range ciphersuite.All() {
		rootSecret, random := suite.RandomSecret(), rand.New(rand.NewPCG(1, uint64(suite.ID())))
		tree, generations := newSecretTree(rootSecret), map[LeafIndex]uint32{}
		for step := range 300 {
			leaf := LeafIndex(random.IntN(1 << depth))
			generations[leaf] += 1 + random.Uint32N(3)
			consumed := [][]byte{rootSecret}
			for level := depth; level > 0; level-- {
				consumed = append(consumed,
					suite.ExpandWithLabel(consumed[depth-level], "tree", childSecretContexts[leaf.side(level)], suite.HashSize()))
			}
			expected := requireValue((&ratchet{secret: suite.DeriveSecret(consumed[depth], "application")}).takeKey(suite, generations[leaf]))
			tree = requireValue(tree.updateRatchet(suite, depth, leaf, ContentApplication, func(r *ratchet) error {
				key, err := r.takeKey(suite, generations[leaf])
				requireEqualBytes(t, "message key", key.appendTo(nil), expected.appendTo(nil))
				return err
			}))
			encoding := tree.appendTo(nil)
			for _, secret := range append(consumed, expected.Key) {
				if bytes.Contains(encoding, secret) {
					t.Fatalf("step %d: the tree contains a consumed secret", step)
				}
			}
			switch step % 100 {
			case 40:
				tree = requireValue(tree.exportState(suite, depth).buildTree(suite, depth))
			case 90:
				tree = requireValue(wire.Parse("secret tree", encoding, func(d *wire.Decoder) *secretTree { return readSecretTree(d, suite, depth) }))
			}
			requireEqualBytes(t, "restored tree", tree.appendTo(nil), encoding)
		}
	}
}

func TestBuildSecretTreeRejectsInvalidState(t *testing.T) {
	suite := ciphersuite.Default()
	secret := suite.RandomSecret()
	for name, state := range map[string]SecretTreeState{
		"node outside the tree":    {Nodes: []NodeSecret{{7, secret}}},
		"repeated node":            {Nodes: []NodeSecret{{1, secret}, {1, secret}}},
		"node below another":       {Nodes: []NodeSecret{{0, secret}, {1, secret}}},
		"short node secret":        {Nodes: []NodeSecret{{1, secret[1:]}}},
		"ratchet below a node":     {Nodes: []NodeSecret{{1, secret}}, Ratchets: []RatchetState{{Leaf: 1, NextSecret: secret}}},
		"ratchet outside the tree": {Ratchets: []RatchetState{{Leaf: 1 << 31, NextSecret: secret}}},
		"repeated ratchet":         {Ratchets: []RatchetState{{NextSecret: secret}, {NextSecret: secret}}},
		"short retained nonce":     {Ratchets: []RatchetState{{NextSecret: secret, Retained: []RetainedKey{{0, secret[:16], secret[:3]}}}}},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := state.buildTree(suite, 2)
			requireError(t, err, ErrMalformed)
		})
	}
}

func TestFirstMessageDeletesEpochSecret(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	epochSecret := g.members[0].schedule.secrets
	g.decryptMessage(1, g.encryptMessage(0, "text"), "text")
	for _, member := range g.members {
		if state := member.MarshalState(); bytes.Contains(state, epochSecret) || bytes.Contains(state, g.suite.DeriveSecret(epochSecret, "encryption")) {
			t.Fatalf("state of leaf %d can derive a consumed message key", member.OwnIndex())
		}
	}
}
