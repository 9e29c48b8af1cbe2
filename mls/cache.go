package mls

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"weak"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// Cache shares results that depend only on public data between the groups of one
// process: validated trees and GroupInfos, the public outcome of commits, valid
// signatures and the leaves of KeyPackages. It never holds a secret. All Configs
// that share a Cache must have equivalent Identity and ValidateCredential
// functions. It is safe for concurrent use.
type Cache struct {
	// trees does not retain a tree that no group, commit or epoch refers to.
	trees      *memoTable[weak.Pointer[Tree]]
	commits    *memoTable[*commitOutcome]
	signatures *memoTable[struct{}]
	epochs     *memoTable[*PublicGroup]
	leaves     *memoTable[[]byte]
}

// commitEntryWeight is the size of a cached commit or GroupInfo relative to the other
// entries. It retains a superseded tree, and is needed only until the group's members
// have processed it.
const commitEntryWeight = 16

// NewCache returns a cache that keeps about maxEntries trees, as many signatures
// and leaves, and a sixteenth as many commits and GroupInfos.
func NewCache(maxEntries int) *Cache {
	return &Cache{
		trees:      newMemoTable[weak.Pointer[Tree]](maxEntries),
		commits:    newMemoTable[*commitOutcome](maxEntries / commitEntryWeight),
		signatures: newMemoTable[struct{}](maxEntries),
		epochs:     newMemoTable[*PublicGroup](maxEntries / commitEntryWeight),
		leaves:     newMemoTable[[]byte](maxEntries),
	}
}

// FindTree returns the validated tree of context, or nil. c may be nil.
func (c *Cache) FindTree(context *GroupContext) *Tree {
	if c == nil {
		return nil
	}
	tree, _ := c.trees.find(newCacheKey(context.Marshal()))
	return tree.Value()
}

func (c *Cache) memoizeTree(context *GroupContext, compute func() (*Tree, error)) (*Tree, error) {
	if c == nil {
		return compute()
	}
	for key := newCacheKey(context.Marshal()); ; c.trees.remove(key) {
		var computed *Tree
		cached, err := c.trees.memoize(key, func() (_ weak.Pointer[Tree], err error) {
			computed, err = compute()
			return weak.Make(computed), err
		})
		if tree := cmp.Or(computed, cached.Value()); tree != nil || err != nil {
			return tree, err
		}
	}
}

// canShareTree reports whether c may hold tree and its successors. A tree from
// OpenTree is excluded because the cache would outlive its reader.
func (c *Cache) canShareTree(tree *Tree) bool {
	return c != nil && !tree.usesReader && !tree.IsPruned()
}

// storeJoinedTree stores the new tree of a commit that a member joins by. The
// commit's validation has established everything that ParseTree would check.
func (c *Cache) storeJoinedTree(outcome *commitOutcome) {
	if next := outcome.next; c.canShareTree(next.tree) && len(outcome.summary.Added) > 0 {
		_, _ = c.memoizeTree(next.context, func() (*Tree, error) { return next.tree, nil })
	}
}

// memoizeEpoch gives all joiners of the epoch that info describes one PublicGroup.
func (c *Cache) memoizeEpoch(info *GroupInfo, tree *Tree, compute func() (*PublicGroup, error)) (*PublicGroup, error) {
	if !c.canShareTree(tree) {
		return compute()
	}
	return c.epochs.memoize(newCacheKey(info.Marshal()), compute)
}

// internLeaf returns a copy of encoding, the encoded leaf. All trees share the copy
// of a KeyPackage's leaf, because one of last resort enters many groups.
func (c *Cache) internLeaf(leaf *LeafNode, encoding []byte) []byte {
	if c == nil || leaf.Source != LeafSourceKeyPackage {
		return bytes.Clone(encoding)
	}
	content, _ := c.leaves.memoize(newCacheKey(leaf.Signature), func() ([]byte, error) { return bytes.Clone(encoding), nil })
	if !bytes.Equal(content, encoding) {
		return bytes.Clone(encoding)
	}
	return content
}

func (c *Cache) verifySignature(suite *ciphersuite.Suite, publicKey []byte, label string, content, signature []byte) error {
	if c == nil {
		return suite.VerifyWithLabel(publicKey, label, content, signature)
	}
	domain := append(wire.AppendUint16(make([]byte, 0, 32), suite.ID()), label...)
	_, err := c.signatures.memoize(newCacheKey(domain, publicKey, content, signature), func() (struct{}, error) {
		return struct{}{}, suite.VerifyWithLabel(publicKey, label, content, signature)
	})
	return err
}

type cacheKey [sha256.Size]byte

func newCacheKey(fields ...[]byte) (key cacheKey) {
	digest := sha256.New()
	for _, field := range fields {
		digest.Write(binary.BigEndian.AppendUint64(key[:0], uint64(len(field))))
		digest.Write(field)
	}
	digest.Sum(key[:0])
	return key
}

const minMemoSegmentSize = 32

// memoTable holds recently used successful results. Concurrent callers with the same
// key wait for one computation. A hit takes no lock, because all receivers of a
// message look it up together; see journal/load-generator.md.
type memoTable[V any] struct {
	segmentSize    uint64
	insertionCount atomic.Uint64
	segments       atomic.Pointer[memoSegments]
}

// memoSegments maps a cacheKey to its *memoEntry. Entries are added to newer, which
// replaces older after each segmentSize of them.
type memoSegments struct{ newer, older *sync.Map }

type memoEntry[V any] struct {
	computation sync.WaitGroup
	value       V
	succeeded   bool
}

func newMemoTable[V any](meanEntries int) *memoTable[V] {
	table := &memoTable[V]{segmentSize: uint64(max(meanEntries*2/3, minMemoSegmentSize))}
	table.segments.Store(&memoSegments{&sync.Map{}, &sync.Map{}})
	return table
}

func (t *memoTable[V]) find(key cacheKey) (value V, found bool) {
	segments := t.segments.Load()
	stored, isRecent := segments.newer.Load(key)
	if !isRecent {
		if stored, found = segments.older.Load(key); !found {
			return value, false
		}
	}
	entry := stored.(*memoEntry[V])
	entry.computation.Wait()
	if !isRecent && entry.succeeded {
		t.addIfAbsent(key, entry)
	}
	return entry.value, entry.succeeded
}

func (t *memoTable[V]) addIfAbsent(key cacheKey, entry *memoEntry[V]) bool {
	if _, isPresent := t.segments.Load().newer.LoadOrStore(key, entry); isPresent {
		return false
	}
	if t.insertionCount.Add(1)%t.segmentSize == 0 {
		t.segments.Store(&memoSegments{&sync.Map{}, t.segments.Load().newer})
	}
	return true
}

func (t *memoTable[V]) remove(key cacheKey) {
	segments := t.segments.Load()
	segments.older.Delete(key)
	segments.newer.Delete(key)
}

// memoize returns the result for key. A failure is not shared, because it may
// depend on the caller's input or storage rather than on key.
func (t *memoTable[V]) memoize(key cacheKey, compute func() (V, error)) (_ V, err error) {
	var entry *memoEntry[V]
	for isAdded := false; !isAdded; isAdded = t.addIfAbsent(key, entry) {
		if value, found := t.find(key); found {
			return value, nil
		}
		entry = &memoEntry[V]{}
		entry.computation.Add(1)
	}
	defer func() {
		if !entry.succeeded {
			t.remove(key)
		}
		entry.computation.Done()
	}()
	entry.value, err = compute()
	entry.succeeded = err == nil
	return entry.value, err
}
