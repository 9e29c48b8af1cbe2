package audit

import (
	"testing"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyTheProposalsThatACommitCitesAreResolved(t *testing.T) {
	suite := ciphersuite.Default()
	buildLeaf := func(name string) mls.LeafOptions {
		return mls.LeafOptions{Credential: mls.NewBasicCredential([]byte(name)), SignatureKey: suite.GenerateSigningKey()}
	}
	group := mustSucceed(mls.CreateGroup(nil, mls.CreateOptions{Suite: suite, GroupID: []byte("group"), Leaf: buildLeaf("ama")}))
	var messages []*mls.Message
	var candidates [][]byte
	for _, name := range []string{"kofi", "yaw"} {
		keyPackage, _, err := mls.NewKeyPackage(suite, mls.KeyPackageOptions{Leaf: buildLeaf(name)})
		message := mustSucceed(group.Propose(mls.NewAddProposal(mustSucceed(keyPackage, err)), mls.ProposalOptions{})).Message
		messages, candidates = append(messages, message), append(candidates, message.Marshal())
	}
	commit := mustSucceed(group.Commit(mls.CommitOptions{References: messages[1:]})).Message.Public.Commit
	proposals, err := resolveProposals(commit, candidates)
	if err != nil || len(proposals) != 1 || string(proposals[0].Proposal.KeyPackage.Leaf.Credential.Identity) != "yaw" {
		t.Errorf("resolveProposals = %+v, %v; expected only the Add of yaw", proposals, err)
	}
	if _, err := resolveProposals(commit, candidates[:1]); err == nil {
		t.Error("a reference to a missing proposal was resolved")
	}
}
