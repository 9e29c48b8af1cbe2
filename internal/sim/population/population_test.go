package population

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	"korvel.example/korvel/virtualclient"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func createSecrets(t *testing.T) string {
	directory := t.TempDir()
	if err := pki.Directory(directory).Create(); err != nil {
		t.Fatal(err)
	}
	return directory
}

// newBuilder returns a population with several batches of accounts and of groups.
func newBuilder(secretsDirectory string) *shardBuilder {
	w := requireValue(workload.Load("../../../workloads/smoke.toml"))
	w.Population.UserCount, w.Population.GroupsPerUser, w.Population.TreeFill = 150, 60, 0.2
	return requireValue(New(plan.New(w), secretsDirectory)).newShardBuilder("http://issuer.example")
}

func hashShards(t *testing.T, b *shardBuilder) string {
	layout, hash := shard.Layout{AccountShardCount: 1, GroupShardCount: 1}, sha256.New()
	for _, id := range layout.ListShards(shard.KindAccount, shard.KindGroup) {
		var previous []byte
		err := b.readRows(t.Context(), layout, id, func(key, value []byte) error {
			if bytes.Compare(previous, key) >= 0 {
				return fmt.Errorf("key %x follows %x", key, previous)
			}
			previous = key
			hash.Write(wire.AppendVector(wire.AppendVector(nil, key), value))
			return nil
		})
		if err != nil {
			t.Fatalf("shard %s: %v", id, err)
		}
	}
	return fmt.Sprintf("%s %x", b.FormatID(), hash.Sum(nil))
}

func TestReplicasAreEqualAndDependOnTheServiceKeys(t *testing.T) {
	secrets := createSecrets(t)
	first, other := newBuilder(secrets), newBuilder(createSecrets(t))
	if len(first.groups) <= groupsPerBatch {
		t.Fatalf("%d groups fit in one batch", len(first.groups))
	}
	if actual, expected := hashShards(t, newBuilder(secrets)), hashShards(t, first); actual != expected {
		t.Errorf("the second replica has hash %s, expected %s", actual, expected)
	}
	key, otherKey := requireValue(first.getClients[0]()).firstDevice, requireValue(other.getClients[0]()).firstDevice
	if key.Equal(otherKey) || first.FormatID() == other.FormatID() {
		t.Errorf("two clusters have device key %x or population %s in common", key, first.FormatID())
	}
}

func TestAccountsHaveIssuedTheCredentialsOfTheirLeaves(t *testing.T) {
	b, store, users := newBuilder(createSecrets(t)), shard.NewMemoryStore(), []int{0, 1, 2, 3, 4, 5, 6, 7}
	if err := b.writeAccounts(store, users); err != nil {
		t.Fatal(err)
	}
	for _, user := range users {
		verdict := account.JudgeCredential(store, requireValue(b.getClients[user]()).epoch.Credential())
		if verdict != servicepb.CredentialVerdicts_ISSUED {
			t.Errorf("the credential of user %d is %s", user, verdict)
		}
	}
}

// describeShape returns the sizes of state's tree and of a commit by its member, which depends on the
// blank nodes and unmerged leaves along the copath.
func describeShape(state *mls.Group) [2]int {
	commit := requireValue(state.Commit(mls.CommitOptions{OmitGroupInfo: true})).Message
	return [2]int{len(requireValue(state.Tree().Marshal())), len(commit.Marshal())}
}

// runSetupCommits builds planned with handshakes, as set-up through the API does, and returns each member's state.
func runSetupCommits(p *Population, planned *plan.Group) (states []*mls.Group) {
	const unusedGeneration = 1000
	var keyrings []*virtualclient.Keyring
	var clients []*virtualClient
	for _, user := range planned.Members {
		client := requireValue(p.getClients[user]())
		clients, keyrings = append(clients, client), append(keyrings, client.keyring.Clone())
	}
	id := p.plan.BuildGroupID(planned.ID)
	created := requireValue(keyrings[0].CreateGroup(clients[0].buildGeneration(unusedGeneration), id[:], p.groupExtensions))
	states = append(states, created.Group)
	for _, commit := range planned.ListSetupCommits() {
		committer, options := slices.Index(planned.Members, commit.Committer), mls.CommitOptions{OmitPath: true}
		for _, client := range clients[len(states):][:len(commit.AddedUsers)] {
			options.Proposals = append(options.Proposals, mls.NewAddProposal(client.lastResort.KeyPackages[0]))
		}
		var result *mls.CommitResult
		if generation := clients[committer].buildGeneration(unusedGeneration); commit.HasPath {
			result = requireValue(keyrings[committer].Commit(generation, states[committer], options)).CommitResult
		} else {
			result = requireValue(states[committer].Commit(options))
		}
		for index, state := range states {
			if index != committer {
				states[index] = requireValue(keyrings[index].ProcessCommit(state, result.Message, nil)).Group
			}
		}
		states[committer] = result.Group
		for range commit.AddedUsers {
			welcome := requireValue(keyrings[len(states)].OpenWelcome(result.Welcome))
			states = append(states, requireValue(welcome.Join(result.Group.Tree())).Group)
		}
	}
	return states
}

func TestDerivedGroupsAreValidAndHaveTheShapeOfBuiltOnes(t *testing.T) {
	b := newBuilder(createSecrets(t))
	config := &mls.Config{Identity: engine.ReadIdentity, ValidateCredential: func(leaf, _ *mls.LeafNode) error {
		_, err := b.keySet.VerifyLeaf(leaf.Credential.Identity, leaf.SignatureKey)
		return err
	}}
	for _, planned := range b.groups[:40] {
		derived := requireValue(b.DeriveGroup(planned.Group))
		owner := derived.buildMember(config, 0)
		info := requireValue(owner.SignGroupInfo(mls.GroupInfoOptions{IncludeTree: true}))
		if _, err := mls.NewPublicGroup(config, info, nil); err != nil {
			t.Fatalf("group %d: %v", planned.ID, err)
		}
		for index, built := range runSetupCommits(b.Population, planned.Group) {
			member := derived.buildMember(config, index)
			if actual, expected := describeShape(member), describeShape(built); actual != expected {
				t.Errorf("group %d, leaf %d: tree and commit have %v bytes, expected %v", planned.ID, index, actual, expected)
			}
			secrets := member.ExportSecrets()
			_, err := mls.ImportGroup(config, member.Context(), member.Tree(), secrets)
			if expected := len(built.ExportSecrets().PathKeys); err != nil || len(secrets.PathKeys) != expected {
				t.Errorf("group %d, leaf %d: %d path keys, expected %d; error = %v",
					planned.ID, index, len(secrets.PathKeys), expected, err)
			}
		}
	}
}

func TestNoTwoLeavesHaveTheSameGeneration(t *testing.T) {
	b, isUsed := newBuilder(createSecrets(t)), map[[2]uint32]bool{}
	for _, planned := range b.groups {
		derived := requireValue(b.DeriveGroup(planned.Group))
		for _, index := range planned.FillerIndexes {
			user, leaf := planned.Members[index], requireValue(derived.buildMember(treeConfig, index).OwnLeaf())
			generation := requireValue(derived.clients[index].keyring.FindLeafOperation(leaf)).Generation
			key := [2]uint32{uint32(user), generation}
			if count := b.countGenerations(int(user)); isUsed[key] || generation >= count {
				t.Fatalf("user %d: generation %d is used twice or is not among the %d reserved", user, generation, count)
			}
			isUsed[key] = true
		}
	}
}
