package mls

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls/ciphersuite"
)

// TestRandomOperationsKeepAgreement runs seeded operation sequences. Odd seeds share a Cache.
func TestRandomOperationsKeepAgreement(t *testing.T) {
	tier.SkipIfShort(t)
	for seed := range 12 {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			random, config := rand.New(rand.NewPCG(uint64(seed), 0)), newTestConfig()
			if seed%2 == 1 {
				config.Cache = NewCache(256)
			}
			g := newTestGroup(t, ciphersuite.Default(), config, 1+random.IntN(20))
			for range 40 {
				before := g.server.Tree()
				encodedBefore := requireValue(before.Marshal())
				applyRandomOperation(g, random)
				g.checkAgreement()
				requireEqualBytes(t, "previous tree", requireValue(before.Marshal()), encodedBefore)
				restored := requireValue(g.follower.ApplyDelta(requireValue(before.MarshalDelta(g.server.Tree()))))
				requireEqualBytes(t, "tree from a reverse delta", requireValue(restored.Marshal()), encodedBefore)
			}
		})
	}
}

func applyRandomOperation(g *testGroup, random *rand.Rand) {
	order := random.Perm(len(g.members))
	actor, others := order[0], order[1:]
	member, subset := g.members[actor], others[:random.IntN(len(others)+1)]
	switch random.IntN(11) {
	case 0, 1:
		g.addMembers(actor, 1+random.IntN(8), CommitOptions{OmitPath: random.IntN(2) == 0})
	case 2:
		var options CommitOptions
		for _, position := range subset {
			options.Proposals = append(options.Proposals, NewRemoveProposal(g.members[position].OwnIndex()))
		}
		if addedCount := random.IntN(3); addedCount > 0 {
			g.addMembers(actor, addedCount, options)
		} else {
			g.commit(actor, options)
		}
	case 3:
		g.commitUpdateProposals(actor, subset)
	case 4:
		g.resyncMember(actor)
	case 5:
		g.joinExternally()
	case 6:
		pruned := requireValue(member.WithTree(g.fetchPrunedGroup(member.OwnIndex()).Tree()))
		g.deliverPrunedCommit(actor, requireValue(pruned.Commit(CommitOptions{})))
	case 7:
		g.members[actor], g.follower = reloadGroup(member), reloadTree(g.follower)
		g.server = requireValue(LoadPublicGroup(g.config, g.server.MarshalState(), reloadTree(g.follower)))
		requireEqualBytes(g.t, "reloaded state", g.members[actor].MarshalState(), member.MarshalState())
		g.commit(actor, CommitOptions{})
	case 8:
		// ImportGroup fails if the member still holds a private key that the tree no longer has.
		g.members[actor] = requireValue(ImportGroup(g.config, member.Context(), g.follower, member.ExportSecrets()))
	case 9:
		message := g.encryptMessage(actor, "text")
		for _, receiver := range subset {
			g.decryptMessage(receiver, message, "text")
		}
	default:
		g.commit(actor, CommitOptions{Leaf: LeafOptions{SignatureKey: g.suite.GenerateSigningKey()}})
	}
}

// commitUpdateProposals commits one Update, with a new signature key, from each proposer.
func (g *testGroup) commitUpdateProposals(committer int, proposers []int) {
	var messages []*Message
	secrets := map[string]*LeafSecrets{}
	for _, position := range proposers {
		proposal := requireValue(g.members[position].ProposeUpdate(LeafOptions{SignatureKey: g.suite.GenerateSigningKey()}, ProposalOptions{}))
		requireValue(g.server.VerifyProposal(proposal.Message))
		messages = append(messages, reparseMessage(proposal.Message))
		secrets[string(proposal.Secrets.EncryptionKey.Public)] = proposal.Secrets
	}
	g.deliverCommit(committer, requireValue(g.members[committer].Commit(CommitOptions{References: messages})), ProcessOptions{
		Proposals:      messages,
		OwnLeafSecrets: func(leaf *LeafNode, _ bool) (*LeafSecrets, error) { return secrets[string(leaf.EncryptionKey)], nil },
	})
}

func TestEveryCipherSuite(t *testing.T) {
	for _, suite := range ciphersuite.All() {
		t.Run(strconv.Itoa(int(suite.ID())), func(t *testing.T) {
			t.Parallel()
			g := newTestGroup(t, suite, newTestConfig(), 3)
			g.joinExternally()
			g.commitUpdateProposals(1, []int{2})
			g.resyncMember(0)
			g.commit(3, CommitOptions{Proposals: []*Proposal{NewRemoveProposal(1)}})
			g.decryptMessage(0, g.encryptMessage(2, "text"), "text")
			g.checkAgreement()
		})
	}
}
