//go:build interop

package interop

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"korvel.example/korvel/mls"
)

// benchmarkIdentitySize makes a leaf about as large as one of a virtual client,
// which carries a service credential and a DerivationInfo.
const benchmarkIdentitySize = 240

func newLeafOptions() mls.LeafOptions {
	key := suite.GenerateSigningKey()
	return mls.LeafOptions{Credential: mls.NewBasicCredential(padIdentity(key.Public)), SignatureKey: key}
}

func padIdentity(publicKey []byte) []byte {
	return append(make([]byte, benchmarkIdentitySize-len(publicKey)), publicKey...)
}

func newKeyPackage(b *testing.B, leaf mls.LeafOptions) (*mls.KeyPackage, *mls.KeyPackageSecrets) {
	keyPackage, secrets, err := mls.NewKeyPackage(suite, mls.KeyPackageOptions{Leaf: leaf})
	requireNoError(b, err)
	return keyPackage, secrets
}

// listHeadlineSizes returns evenly spaced quantiles of the group sizes in
// workloads/headline.toml, weighted by size, which is how a user encounters them.
func listHeadlineSizes(quantileCount int) (sizes []int) {
	cumulativeWeights, totalWeight := make([]float64, 2001), 0.0
	for _, band := range []struct{ low, high, weight float64 }{{2, 2, 6000}, {3, 10, 2600}, {11, 60, 1150}, {61, 400, 200}, {401, 2000, 12}} {
		for size := band.low; size <= band.high; size++ {
			totalWeight += size * band.weight * math.Log((size+1)/size) / math.Log((band.high+1)/band.low)
			cumulativeWeights[int(size)] = totalWeight
		}
	}
	for size, weight := range cumulativeWeights {
		for weight/totalWeight*float64(quantileCount) > float64(len(sizes))+0.5 {
			// A group needs a third member, which adds the two measured ones.
			sizes = append(sizes, max(size, 3))
		}
	}
	return sizes
}

// buildGroup adds all members in one commit, after which the fraction treeFill of
// them commit once, leaf 0 last. It returns the state of leaf 0.
func buildGroup(b *testing.B, memberCount int, treeFill float64, random *rand.Rand) *mls.Group {
	leaves, additions := []mls.LeafOptions{newLeafOptions()}, []*mls.Proposal{}
	for index := 1; index < memberCount; index++ {
		leaves = append(leaves, newLeafOptions())
		keyPackage, _ := newKeyPackage(b, leaves[index])
		additions = append(additions, mls.NewAddProposal(keyPackage))
	}
	group := requireValue(mls.CreateGroup(nil, mls.CreateOptions{Suite: suite, GroupID: suite.RandomSecret()[:16], Leaf: leaves[0]}))
	group = requireValue(group.Commit(mls.CommitOptions{Proposals: additions})).Group
	// A resync fills the same nodes as a member's commit, and needs no earlier state.
	for _, index := range append(random.Perm(memberCount)[:int(treeFill*float64(memberCount))], 0) {
		public := requireValue(mls.NewPublicGroup(nil, requireValue(group.SignGroupInfo(mls.GroupInfoOptions{})), group.Tree()))
		removal := []*mls.Proposal{mls.NewRemoveProposal(mls.LeafIndex(index))}
		group = requireValue(public.CommitExternally(mls.ExternalCommitOptions{Leaf: leaves[index], Proposals: removal})).Group
	}
	return group
}

// benchmarkMember is a peer or a korvelMember.
type benchmarkMember interface {
	runOperation(operation string, arguments payload) response
}

// korvelMember performs the operations of a peer with package mls.
type korvelMember struct {
	b          *testing.B
	keyPackage *mls.KeyPackage
	secrets    *mls.KeyPackageSecrets
	group      *mls.Group
}

func (m *korvelMember) runOperation(operation string, arguments payload) (result response) {
	var err error
	start := time.Now()
	switch operation {
	case "create_key_package":
		m.keyPackage, m.secrets = newKeyPackage(m.b, newLeafOptions())
		result.Message = (&mls.Message{KeyPackage: m.keyPackage}).Marshal()
	case "join_group":
		config := &mls.Config{Identity: func(credential mls.Credential) []byte { return credential.Identity }, MaxPastEpochs: 3}
		opened := requireValue(mls.OpenWelcome(arguments.parseMessage().Welcome, m.keyPackage.Ref(), mls.KeyPair{Private: m.secrets.InitKey}, nil))
		tree := requireValue(mls.ParseTree(config, &opened.GroupInfo.Context, arguments.Tree))
		m.group, err = opened.Join(config, tree, mls.KeyPair{Private: m.secrets.EncryptionKey},
			mls.KeyPair{Private: m.secrets.SignatureKey})
	case "create_commit":
		commit := requireValue(m.group.Commit(mls.CommitOptions{OmitGroupInfo: true}))
		m.group, result.Message = commit.Group, commit.Message.Marshal()
	case "process_message":
		m.group, _, err = m.group.ProcessCommit(arguments.parseMessage(), mls.ProcessOptions{})
	case "describe_group":
		result.Data = m.group.EpochAuthenticator()
	}
	result.Elapsed = time.Since(start)
	requireNoError(m.b, err)
	return result
}

// memberPair is two members of one implementation, which commit in turn.
type memberPair struct {
	implementation string
	members        [2]benchmarkMember
}

// joinPair replaces the leaves at indexes by members of implementation. inviter is
// immutable, so every implementation joins a tree of the same shape.
func joinPair(b *testing.B, implementation string, inviter *mls.Group, indexes [2]int) *memberPair {
	pair, options := &memberPair{implementation: implementation}, mls.CommitOptions{}
	for i, index := range indexes {
		if pair.members[i] = (&korvelMember{b: b}); implementation != "korvel" {
			process := startPeer(b, implementation)
			pair.members[i], process.Credential = process, padIdentity(process.SigningPublicKey)
		}
		keyPackage := pair.members[i].runOperation("create_key_package", payload{}).parseMessage().KeyPackage
		options.Proposals = append(options.Proposals, mls.NewRemoveProposal(mls.LeafIndex(index)), mls.NewAddProposal(keyPackage))
	}
	addition := requireValue(inviter.Commit(options))
	for _, member := range pair.members {
		member.runOperation("join_group", buildWelcomePayload(addition.Welcome, addition.Group.Tree()))
	}
	for range pair.members {
		pair.exchangeCommit(b)
	}
	return pair
}

func (p *memberPair) exchangeCommit(b *testing.B) (createTime, processTime time.Duration) {
	sender, receiver := p.members[0], p.members[1]
	commit := sender.runOperation("create_commit", payload{})
	processed := receiver.runOperation("process_message", payload{Message: commit.Message})
	if commit.parseMessage().Public.Commit.Path == nil ||
		!bytes.Equal(sender.runOperation("describe_group", payload{}).Data, receiver.runOperation("describe_group", payload{}).Data) {
		b.Fatalf("%s: commit has no path, or the epoch authenticators differ", p.implementation)
	}
	p.members = [2]benchmarkMember{receiver, sender}
	return commit.Elapsed, processed.Elapsed
}

// BenchmarkCommit reports the mean time from state to encoded commit and new state,
// and from encoded commit to new state. The implementations alternate in each iteration.
func BenchmarkCommit(b *testing.B) {
	b.Run("headline", func(b *testing.B) { compareCommits(b, listHeadlineSizes(20), 0.05) })
	b.Run("members=3", func(b *testing.B) { compareCommits(b, []int{3}, 1) })
	b.Run("members=5000", func(b *testing.B) { compareCommits(b, []int{5000}, 1) })
}

func compareCommits(b *testing.B, sizes []int, treeFill float64) {
	b.Setenv("RAYON_NUM_THREADS", strconv.Itoa(runtime.GOMAXPROCS(0)))
	var pairs []*memberPair
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range sizes {
		inviter, order := buildGroup(b, size, treeFill, random), random.Perm(size-1)
		for _, implementation := range []string{"korvel", "mls-rs", "openmls"} {
			pairs = append(pairs, joinPair(b, implementation, inviter, [2]int{1 + order[0], 1 + order[1]}))
		}
	}
	totals := map[string]time.Duration{}
	for b.Loop() {
		for _, pair := range pairs {
			createTime, processTime := pair.exchangeCommit(b)
			totals["create-µs/"+pair.implementation] += createTime
			totals["process-µs/"+pair.implementation] += processTime
		}
	}
	b.ReportMetric(0, "ns/op")
	for unit, total := range totals {
		b.ReportMetric(float64(total.Microseconds())/float64(b.N*len(sizes)), unit)
	}
}
