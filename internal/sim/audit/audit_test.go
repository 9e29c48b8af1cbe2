package audit

import (
	"testing"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/sim/history"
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

func TestCancellationEndsOnlyACurrentEvictionOfItsUser(t *testing.T) {
	const eviction, removal, rejoin = history.LeafChange_EVICTION, history.LeafChange_REMOVE, history.LeafChange_OWN_COMMIT
	log := &history.GroupLog{Leaves: []*history.LeafChange{
		{User: 1, Cause: eviction}, {User: 2, Cause: eviction}, {User: 1, Cause: rejoin}, {User: 2, Cause: rejoin},
		{User: 2, Cause: eviction}, {User: 3, Cause: eviction},
	}}
	r := replay{log: log, parseUser: func(name string) uint32 { return uint32(name[0] - '0') }}
	r.applyCancellations(escrow.EncodeCancellation([]string{"1", "2"}))
	if added := log.Leaves[6:]; len(added) != 1 || added[0].User != 2 || !added[0].Removed || added[0].Cause != removal {
		t.Errorf("the added changes are %v, expected only the removal of user 2", added)
	}
}
