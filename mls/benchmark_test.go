package mls

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/mls/ciphersuite"
)

// largeGroup has two real members, at the first and the last leaf.
type largeGroup struct{ first, last *Group }

// newLargeGroup adds all members in one commit. With isFull, every parent that
// commits could have filled gets a key, though not a valid parent hash: processing
// a commit does not check the hashes outside its path.
func newLargeGroup(t testReporter, config *Config, memberCount int, isFull bool) largeGroup {
	g := newTestGroup(t, ciphersuite.Default(), config, 1)
	var invitee testInvitee
	options := CommitOptions{OmitPath: true}
	for range memberCount - 1 {
		invitee = g.newInvitee()
		options.Proposals = append(options.Proposals, NewAddProposal(invitee.keyPackage))
	}
	result := requireValue(g.members[0].Commit(options))
	opened := requireValue(OpenWelcome(result.Welcome, invitee.keyPackage.Ref(), KeyPair{Private: invitee.secrets.InitKey}, nil))
	tree := result.Group.Tree()
	members := []*Group{result.Group, requireValue(opened.Join(config, tree, KeyPair{Private: invitee.secrets.EncryptionKey}, KeyPair{Private: invitee.secrets.SignatureKey}))}
	if isFull {
		editor := tree.newEditor()
		editor.root = fillParents(editor, editor.root, editor.depth)
		for _, member := range members {
			editor.updateLeaf(member.OwnIndex(), requireValue(member.OwnLeaf()))
		}
		tree = requireValue(editor.finish(true))
		for _, member := range members {
			member.public.tree, member.public.context.TreeHash = tree, tree.Hash()
		}
	}
	g.members, g.server, g.follower = members, members[0].public, tree
	g.commit(0, CommitOptions{})
	if isFull {
		g.commit(1, CommitOptions{})
	}
	return largeGroup{g.members[0], g.members[1]}
}

func fillParents(e *treeEditor, n *treeNode, level int) *treeNode {
	if n == nil || level == 0 {
		return n
	}
	n = e.makeMutable(n)
	for side, child := range n.children {
		n.children[side] = fillParents(e, child, level-1)
	}
	if n.children[rightSide] != nil {
		n.content = parentNode{encryptionKey: e.suite.GenerateKeyPair().Public, parentHash: e.suite.RandomSecret()}.marshal()
	}
	return n.summarizeChildren()
}

var benchmarkGroups sync.Map

// runOnGroupSizes times the function that prepare returns, for several tree shapes.
func runOnGroupSizes(b *testing.B, prepare func(group largeGroup, commit *CommitResult) func()) {
	for _, shape := range []struct {
		memberCount int
		isFull      bool
	}{{2, true}, {10, true}, {100, true}, {5000, true}, {100, false}, {5000, false}} {
		b.Run(fmt.Sprintf("members=%d/full=%t", shape.memberCount, shape.isFull), func(b *testing.B) {
			entry, found := benchmarkGroups.Load(shape)
			if !found {
				entry, _ = benchmarkGroups.LoadOrStore(shape, newLargeGroup(b, newTestConfig(), shape.memberCount, shape.isFull))
			}
			group := entry.(largeGroup)
			runOperation := prepare(group, requireValue(group.first.Commit(CommitOptions{})))
			b.ReportAllocs()
			for b.Loop() {
				runOperation()
			}
		})
	}
}

// BenchmarkCreateCommit includes the GroupInfo and everything that a device sends and stores.
func BenchmarkCreateCommit(b *testing.B) {
	runOnGroupSizes(b, func(group largeGroup, _ *CommitResult) func() {
		return func() {
			result := requireValue(group.first.Commit(CommitOptions{}))
			result.Message.Marshal()
			result.GroupInfo.MarshalCompact()
			result.Group.MarshalState()
			requireValue(result.Group.Tree().MarshalDelta(group.first.Tree()))
		}
	})
}

func BenchmarkProcessCommit(b *testing.B) { benchmarkProcessCommit(b, nil) }

func BenchmarkProcessCachedCommit(b *testing.B) { benchmarkProcessCommit(b, NewCache(1024)) }

func benchmarkProcessCommit(b *testing.B, cache *Cache) {
	runOnGroupSizes(b, func(group largeGroup, commit *CommitResult) func() {
		config, encoded := newTestConfig(), commit.Message.Marshal()
		config.Cache = cache
		receiver := requireValue(LoadGroup(config, group.last.MarshalState(), group.last.Tree()))
		return func() {
			_, _, err := receiver.ProcessCommit(requireValue(ParseMessage(encoded)), ProcessOptions{})
			requireNoError(b, err)
		}
	})
}

// BenchmarkAdmitCommit is the work of a delivery service for one commit.
func BenchmarkAdmitCommit(b *testing.B) {
	runOnGroupSizes(b, func(group largeGroup, commit *CommitResult) func() {
		encoded, compactInfo := commit.Message.Marshal(), commit.GroupInfo.MarshalCompact()
		return func() {
			next, summary, err := group.last.Public().ProcessCommit(requireValue(ParseMessage(encoded)), nil)
			requireNoError(b, err)
			requireNoError(b, next.VerifyGroupInfo(requireValue(next.ExpandGroupInfo(compactInfo, summary.Committer))))
			requireValue(next.Tree().MarshalDelta(group.last.Tree()))
		}
	})
}

func BenchmarkApplyDelta(b *testing.B) {
	runOnGroupSizes(b, func(group largeGroup, commit *CommitResult) func() {
		delta := requireValue(commit.Group.Tree().MarshalDelta(group.first.Tree()))
		return func() { requireValue(group.last.Tree().ApplyDelta(delta)) }
	})
}

func BenchmarkLoadGroup(b *testing.B) {
	runOnGroupSizes(b, func(group largeGroup, _ *CommitResult) func() {
		config, state, snapshot := newTestConfig(), group.first.MarshalState(), requireValue(group.first.Tree().MarshalSnapshot())
		return func() { requireValue(LoadGroup(config, state, requireValue(LoadTree(config, snapshot)))) }
	})
}

func BenchmarkParseTree(b *testing.B) {
	member := newLargeGroup(b, newTestConfig(), 1000, false).first
	encoded := requireValue(member.Tree().Marshal())
	b.ReportAllocs()
	for b.Loop() {
		requireValue(ParseTree(member.config, member.Context(), encoded))
	}
}

func BenchmarkApplicationMessage(b *testing.B) {
	g, plaintext := newDefaultTestGroup(b, 2), make([]byte, 400)
	message := g.encryptMessage(0, string(plaintext))
	b.Run("Encrypt", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, _, err := g.members[0].Encrypt(plaintext, nil, EncryptOptions{})
			requireNoError(b, err)
		}
	})
	for name, cache := range map[string]*Cache{"Decrypt": nil, "DecryptCached": NewCache(64)} {
		receiver := requireValue(LoadGroup(&Config{Cache: cache}, g.members[1].MarshalState(), g.follower))
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _, err := receiver.Decrypt(message)
				requireNoError(b, err)
			}
		})
	}
}

// BenchmarkMembersOfOneProcess runs epochs of one commit and some messages in a group
// whose members share a Cache. It reports the costs of one member.
func BenchmarkMembersOfOneProcess(b *testing.B) {
	const memberCount = 200
	for _, messageCount := range []int{0, 1, 20} {
		b.Run(fmt.Sprintf("messages=%d", messageCount), func(b *testing.B) {
			config, random := newTestConfig(), rand.New(rand.NewPCG(1, 1))
			config.Cache, config.MaxPastEpochs = NewCache(64), 3
			members := newTestGroup(b, ciphersuite.Default(), config, memberCount).members
			var commitTime, decryptTime time.Duration
			for b.Loop() {
				result := requireValue(members[random.IntN(memberCount)].Commit(CommitOptions{}))
				commitTime += advanceMembers(b, members, result.Group, func(member *Group) (*Group, *CommitSummary, error) {
					return member.ProcessCommit(result.Message, ProcessOptions{})
				})
				for range messageCount {
					sender, encrypted, err := members[random.IntN(memberCount)].Encrypt(make([]byte, 400), nil, EncryptOptions{})
					requireNoError(b, err)
					decryptTime += advanceMembers(b, members, sender, func(member *Group) (*Group, *Decrypted, error) {
						return member.Decrypt(encrypted.Message)
					})
				}
			}
			receiptCount := float64(b.N * (memberCount - 1))
			b.ReportMetric(float64(commitTime)/receiptCount, "ns/commit")
			b.ReportMetric(float64(decryptTime)/receiptCount/float64(max(messageCount, 1)), "ns/message")
			heapSize := measureLiveHeap()
			clear(members[1:])
			b.ReportMetric((heapSize-measureLiveHeap())/(memberCount-1), "heap-B/member")
			runtime.KeepAlive(members)
		})
	}
}

// advanceMembers stores sender and the result of receive for each other member, and returns the elapsed time.
func advanceMembers[T any](b *testing.B, members []*Group, sender *Group, receive func(*Group) (*Group, T, error)) time.Duration {
	start := time.Now()
	for i, member := range members {
		var err error
		if members[i] = sender; member.OwnIndex() != sender.OwnIndex() {
			members[i], _, err = receive(member)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	return time.Since(start)
}

func measureLiveHeap() float64 {
	// The second collection empties each sync.Pool.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
