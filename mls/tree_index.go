package mls

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
)

// indexedField is a field of a node whose value must be unique in a tree.
type indexedField int

const (
	fieldEncryptionKey indexedField = iota
	fieldIdentity
	fieldSignatureKey
	indexedFieldCount
)

var (
	indexedFieldNames = [indexedFieldCount]string{"encryption_key", "identity", "signature_key"}
	// fingerprintSeed is secret, so that a member cannot choose colliding keys.
	fingerprintSeed = maphash.MakeSeed()
)

// indexEntry packs the fingerprint of a value (32 bits), its field (8 bits) and
// the node that holds it (24 bits). A match is confirmed against the tree.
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
	return indexEntry(maphash.Bytes(fingerprintSeed, value)<<32 | uint64(field)<<indexNodeBits | uint64(node))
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
		// Branching stops at the end of the fingerprint, which keeps candidates together.
		if bucket = append(bucket, added...); len(bucket) <= maxBucketSize || shift < 32 {
			return &indexNode{bucket: bucket}
		}
		n, removed, added = &indexNode{children: new([indexFanout]*indexNode)}, nil, bucket
	}
	children := *n.children
	for branch, child := range children {
		children[branch] = child.applyChanges(shift-indexFanoutBits, cutBranch(&removed, shift, branch), cutBranch(&added, shift, branch))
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
	d := decoder{input: n.content}
	values[fieldEncryptionKey] = d.readVector()
	if index.level() == 0 {
		values[fieldSignatureKey] = d.readVector()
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
	// The order by field and node makes the error independent of fingerprintSeed.
	slices.SortFunc(added, func(a, b indexEntry) int { return cmp.Compare(uint32(a), uint32(b)) })
	for _, entry := range added {
		if err := t.checkUnique(w, index, entry); err != nil {
			return cmp.Or(w.err, err)
		}
	}
	if w.err == nil {
		t.index.Store(index)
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

func (t *Tree) checkUnique(w *treeWalker, index *indexNode, entry indexEntry) error {
	for _, other := range index.findCandidates(entry) {
		if other != entry && bytes.Equal(t.readEntryValue(w, other), t.readEntryValue(w, entry)) {
			cause := ErrDuplicateKey
			if entry.field() == fieldIdentity {
				cause = ErrDuplicateIdentity
			}
			return fmt.Errorf("%w: nodes %d and %d have the same %s", cause, other.node(), entry.node(), indexedFieldNames[entry.field()])
		}
	}
	return nil
}

func (t *Tree) readEntryValue(w *treeWalker, entry indexEntry) []byte {
	return t.readIndexedFields(t.findNode(w, entry.node()), entry.node())[entry.field()]
}

// loadIndex returns the index, which the first call builds in O(n log n).
func (t *Tree) loadIndex() (*indexNode, error) {
	if t.index.Load() == nil {
		if err := t.deriveIndex(nil); err != nil {
			return nil, err
		}
	}
	return t.index.Load(), nil
}

// FindLeaf returns the member for which [Config.Identity] gives identity, or
// NoLeaf and nil. The first lookup or uniqueness check on a loaded tree reads all
// of it; later ones, on that tree and its successors, take O(log n).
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
