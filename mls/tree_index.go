package mls

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/wire"
)

// indexedField is a field of a node whose value must be unique in a tree.
type indexedField int

const (
	fieldEncryptionKey indexedField = iota
	fieldIdentity
	fieldSignatureKey
	indexedFieldCount
)

var indexedFieldNames = [indexedFieldCount]string{"encryption_key", "identity", "signature_key"}

// indexEntry packs the fingerprint of a value (32 bits), its field (8 bits) and
// the node that holds it (24 bits). A match is confirmed against the tree.
// Snapshots store entries, so this layout is part of their format.
type indexEntry uint64

const (
	indexNodeBits = 24
	indexNodeMask = 1<<indexNodeBits - 1

	indexFanoutBits = 3
	indexFanout     = 1 << indexFanoutBits
	indexRootShift  = 64 - indexFanoutBits
	maxBucketSize   = 48
)

func newIndexEntry(field indexedField, value []byte, node NodeIndex) indexEntry {
	digest := sha256.Sum256(value)
	return indexEntry(uint64(binary.BigEndian.Uint32(digest[:]))<<32 | uint64(field)<<indexNodeBits | uint64(node))
}

func (e indexEntry) node() NodeIndex      { return NodeIndex(e & indexNodeMask) }
func (e indexEntry) field() indexedField  { return indexedField(uint8(e >> indexNodeBits)) }
func (e indexEntry) branch(shift int) int { return int(e >> shift % indexFanout) }

// indexNode is a node of an immutable trie of index entries: a sorted bucket, or
// a branch if children is set. A nil *indexNode is empty.
type indexNode struct {
	children *[indexFanout]*indexNode
	bucket   []indexEntry
}

// findCandidates returns the entries that have the fingerprint and field of entry.
func (n *indexNode) findCandidates(entry indexEntry) []indexEntry {
	for shift := indexRootShift; n != nil && n.children != nil; shift -= indexFanoutBits {
		n = n.children[entry.branch(shift)]
	}
	if n == nil {
		return nil
	}
	start, _ := slices.BinarySearch(n.bucket, entry&^indexNodeMask)
	end, _ := slices.BinarySearch(n.bucket, entry|indexNodeMask)
	return n.bucket[start:end]
}

// appendEntries appends the encodings of all entries in increasing order.
func (n *indexNode) appendEntries(dst []byte) []byte {
	switch {
	case n == nil:
	case n.children == nil:
		for _, entry := range n.bucket {
			dst = wire.AppendUint64(dst, uint64(entry))
		}
	default:
		for _, child := range n.children {
			dst = child.appendEntries(dst)
		}
	}
	return dst
}

// applyChanges returns n without removed and with added, which are both sorted.
func (n *indexNode) applyChanges(shift int, removed, added []indexEntry) *indexNode {
	if len(removed)+len(added) == 0 {
		return n
	}
	if n == nil {
		n = &indexNode{}
	}
	if n.children == nil {
		bucket := make([]indexEntry, 0, max(len(n.bucket)+len(added)-len(removed), 0))
		for _, entry := range n.bucket {
			for len(added) > 0 && added[0] < entry {
				bucket, added = append(bucket, added[0]), added[1:]
			}
			if _, isRemoved := slices.BinarySearch(removed, entry); !isRemoved {
				bucket = append(bucket, entry)
			}
		}
		return buildIndex(shift, append(bucket, added...))
	}
	children := *n.children
	for branch, child := range children {
		children[branch] = child.applyChanges(shift-indexFanoutBits, cutBranch(&removed, shift, branch), cutBranch(&added, shift, branch))
	}
	return &indexNode{children: &children}
}

// buildIndex returns the trie of the sorted entries. Its buckets alias entries.
func buildIndex(shift int, entries []indexEntry) *indexNode {
	// Branching stops at the end of the fingerprint, which keeps candidates together.
	if len(entries) <= maxBucketSize || shift < 32 {
		return &indexNode{bucket: entries}
	}
	var children [indexFanout]*indexNode
	for branch := range children {
		children[branch] = buildIndex(shift-indexFanoutBits, cutBranch(&entries, shift, branch))
	}
	return &indexNode{children: &children}
}

// cutBranch removes and returns the leading entries that belong to branch.
func cutBranch(entries *[]indexEntry, shift, branch int) (prefix []indexEntry) {
	count := 0
	for count < len(*entries) && (*entries)[count].branch(shift) == branch {
		count++
	}
	prefix, *entries = (*entries)[:count], (*entries)[count:]
	return prefix
}

// readIndexedFields returns the indexed values of an opened node, empty where absent.
func (t *Tree) readIndexedFields(n *treeNode, index NodeIndex) (values [indexedFieldCount][]byte) {
	if len(n.content) == 0 {
		return values
	}
	d := wire.Decoder{Input: n.content}
	values[fieldEncryptionKey] = d.ReadVector()
	if index.level() == 0 {
		values[fieldSignatureKey] = d.ReadVector()
		if t.config.Identity != nil {
			values[fieldIdentity] = t.config.Identity(readCredential(&d))
		}
	}
	return values
}

// diffEntries returns the sorted entries that differ between oldRoot and t.root.
// It descends only into subtrees whose hashes differ.
func (t *Tree) diffEntries(w *treeWalker, oldRoot *treeNode) (removed, added []indexEntry) {
	var compare func(oldNode, newNode *treeNode, index NodeIndex)
	compare = func(oldNode, newNode *treeNode, index NodeIndex) {
		if oldNode == newNode || oldNode != nil && newNode != nil && bytes.Equal(oldNode.hash, newNode.hash) {
			return
		}
		oldNode, newNode = w.open(oldNode), w.open(newNode)
		oldValues, newValues := t.readIndexedFields(oldNode, index), t.readIndexedFields(newNode, index)
		for field := range indexedFieldCount {
			if bytes.Equal(oldValues[field], newValues[field]) {
				continue
			}
			if len(oldValues[field]) > 0 {
				removed = append(removed, newIndexEntry(field, oldValues[field], index))
			}
			if len(newValues[field]) > 0 {
				added = append(added, newIndexEntry(field, newValues[field], index))
			}
		}
		if index.level() > 0 {
			for side := range newNode.children {
				compare(oldNode.children[side], newNode.children[side], index.child(side))
			}
		}
	}
	compare(oldRoot, t.root, rootIndex(t.depth))
	slices.Sort(removed)
	slices.Sort(added)
	return removed, added
}

// deriveIndex sets the index of t from that of base, or from nothing if base is
// nil, and checks that each value that is new in t is unique.
func (t *Tree) deriveIndex(base *Tree) (err error) {
	var index *indexNode
	var oldRoot *treeNode
	w := t.newWalker()
	if base != nil {
		if index, err = base.loadIndex(); err != nil {
			return err
		}
		oldRoot = base.alignRoot(w, t.depth)
	}
	removed, added := t.diffEntries(w, oldRoot)
	if base != nil && base.depth > t.depth {
		removed = base.appendTruncatedEntries(w, removed, t.depth)
	}
	index = index.applyChanges(indexRootShift, removed, added)
	for _, entry := range slices.CompactFunc(added, func(a, b indexEntry) bool { return a^b <= indexNodeMask }) {
		if err := t.checkDistinct(w, index.findCandidates(entry)); err != nil {
			return cmp.Or(w.err, err)
		}
	}
	if w.err == nil {
		t.index.Store(index)
		t.indexBase.Store(nil)
	}
	return w.err
}

// appendTruncatedEntries adds to the sorted entries those of the nodes that
// truncating t to depth discards.
func (t *Tree) appendTruncatedEntries(w *treeWalker, entries []indexEntry, depth int) []indexEntry {
	truncated := &Tree{root: t.alignRoot(w, depth), depth: depth}
	_, discarded := t.diffEntries(w, truncated.alignRoot(w, t.depth))
	entries = append(entries, discarded...)
	slices.Sort(entries)
	return entries
}

// checkDistinct checks that entries with equal fingerprints have different values.
func (t *Tree) checkDistinct(w *treeWalker, candidates []indexEntry) error {
	if len(candidates) < 2 {
		return nil
	}
	nodesByValue := make(map[string]NodeIndex, len(candidates))
	for _, entry := range candidates {
		value := string(t.readEntryValue(w, entry))
		if other, found := nodesByValue[value]; found {
			cause := ErrDuplicateKey
			if entry.field() == fieldIdentity {
				cause = ErrDuplicateIdentity
			}
			return fmt.Errorf("%w: nodes %d and %d have the same %s", cause, other, entry.node(), indexedFieldNames[entry.field()])
		}
		nodesByValue[value] = entry.node()
	}
	return nil
}

func (t *Tree) readEntryValue(w *treeWalker, entry indexEntry) []byte {
	return t.readIndexedFields(t.findNode(w, entry.node()), entry.node())[entry.field()]
}

// deferIndex records from which tree the index of t, a successor of base, can be derived.
func (t *Tree) deferIndex(base *Tree) {
	indexed := base.indexBase.Load()
	if base.index.Load() != nil || base.snapshot != nil {
		indexed = base
	}
	if !t.IsPruned() && !base.IsPruned() {
		t.indexBase.Store(indexed)
	}
}

// loadIndex returns the index. The first call derives it from that of an earlier
// tree or reads it from the snapshot. If neither is possible, for example because
// the snapshot has been replaced, it rebuilds the index from all nodes.
func (t *Tree) loadIndex() (*indexNode, error) {
	base := t.indexBase.Load()
	switch {
	case t.index.Load() != nil:
	case base != nil && t.deriveIndex(base) == nil:
	case t.snapshot != nil && t.readStoredIndex() == nil:
	default:
		if err := t.deriveIndex(nil); err != nil {
			return nil, err
		}
	}
	return t.index.Load(), nil
}

// FindLeaf returns the member for which [Config.Identity] gives identity, or
// NoLeaf and nil, in O(log n). The first lookup or uniqueness check on a loaded tree
// also reads the snapshot's index, which has at most 32 bytes for each member.
func (t *Tree) FindLeaf(identity []byte) (LeafIndex, *LeafNode, error) {
	return t.findLeafByField(fieldIdentity, identity)
}

func (t *Tree) findLeafByField(field indexedField, value []byte) (LeafIndex, *LeafNode, error) {
	index, err := t.loadIndex()
	if err != nil {
		return NoLeaf, nil, err
	}
	w := t.newWalker()
	for _, entry := range index.findCandidates(newIndexEntry(field, value, 0)) {
		if node := entry.node(); node.level() == 0 && bytes.Equal(t.readEntryValue(w, entry), value) {
			leaf, err := t.Leaf(node.firstLeaf())
			return node.firstLeaf(), leaf, err
		}
	}
	return NoLeaf, nil, w.err
}
