package mls

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

func TestCacheValidatesOnceForAllMembers(t *testing.T) {
	var validationCount atomic.Int64
	config := newTestConfig()
	config.Cache = NewCache(4096)
	config.ValidateCredential = func(_, _ *LeafNode) error { validationCount.Add(1); return nil }
	g := newTestGroup(t, ciphersuite.Default(), config, 30)
	if config.Cache.FindTree(g.server.Context()) != g.members[1].Tree() || g.members[1].Tree() != g.members[29].Tree() {
		t.Fatal("joiners do not share one tree")
	}
	result := requireValue(g.members[0].Commit(CommitOptions{}))
	validationCount.Store(0)
	var receivers sync.WaitGroup
	for _, member := range g.members[1:] {
		receivers.Go(func() {
			next, _, err := member.ProcessCommit(result.Message, ProcessOptions{})
			if err != nil || !bytes.Equal(next.EpochAuthenticator(), result.Group.EpochAuthenticator()) {
				t.Errorf("leaf %d did not follow the commit: %v", member.OwnIndex(), err)
			}
		})
	}
	receivers.Wait()
	if validationCount.Load() != 1 {
		t.Fatalf("commit was validated %d times", validationCount.Load())
	}
}

func TestCacheReleasesUnusedTree(t *testing.T) {
	member, config := newDefaultTestGroup(t, 3).members[0], &Config{Cache: NewCache(64)}
	for range 2 {
		tree := requireValue(ParseTree(config, member.Context(), requireValue(member.Tree().Marshal())))
		runtime.GC()
		if config.Cache.FindTree(member.Context()) != tree {
			t.Fatal("the cache lacks a tree that is in use")
		}
		runtime.GC()
		if config.Cache.FindTree(member.Context()) != nil {
			t.Fatal("the cache retains an unused tree")
		}
	}
}

func TestCacheSharesOnlyEqualLeaves(t *testing.T) {
	cache, leaf := NewCache(64), newDefaultTestGroup(t, 1).newInvitee().keyPackage.Leaf
	if first, second := cache.internLeaf(leaf, leaf.Marshal()), cache.internLeaf(leaf, leaf.Marshal()); &first[0] != &second[0] {
		t.Fatal("equal leaves are not shared")
	}
	leaf.EncryptionKey = invertLastBit(leaf.EncryptionKey)
	requireEqualBytes(t, "other leaf with the same signature", cache.internLeaf(leaf, leaf.Marshal()), leaf.Marshal())
}

func TestSignatureCacheHoldsOnlyKeyPackageSignatures(t *testing.T) {
	config := newTestConfig()
	config.SignatureCache = NewCache(64)
	g := newTestGroup(t, ciphersuite.Default(), config, 4)
	count := config.SignatureCache.signatures.insertionCount.Load()
	if count != 2*3 || config.SignatureCache.FindTree(g.server.Context()) != nil {
		t.Fatalf("the cache has %d signatures, expected two for each of three KeyPackages, and no tree", count)
	}
}
