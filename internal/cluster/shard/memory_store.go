package shard

import (
	"bytes"

	"github.com/google/btree"
)

// MemoryStore is a Store in memory with constant-time cloning, for tests and
// model checking of state machines. Only its reads are safe for concurrent use.
type MemoryStore struct {
	tree       *btree.BTreeG[keyValue]
	writeCount uint64
	// CommandVersion is the result of GetCommandVersion, initially LatestVersion.
	CommandVersion Version
}

type keyValue struct{ key, value []byte }

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	tree := btree.NewG(8, func(a, b keyValue) bool { return bytes.Compare(a.key, b.key) < 0 })
	return &MemoryStore{tree: tree, CommandVersion: LatestVersion}
}

// Clone returns an independent copy. It counts as a write for concurrency.
func (s *MemoryStore) Clone() *MemoryStore {
	return &MemoryStore{s.tree.Clone(), s.writeCount, s.CommandVersion}
}

// GetCommandVersion implements Store.
func (s *MemoryStore) GetCommandVersion() Version { return s.CommandVersion }

// Get implements Reader.
func (s *MemoryStore) Get(key []byte) ([]byte, bool) {
	item, found := s.tree.Get(keyValue{key: key})
	return item.value, found
}

// GetAppliedIndex implements Reader. Without a log, each write counts as an entry.
func (s *MemoryStore) GetAppliedIndex() uint64 { return s.writeCount }

// Scan implements Reader.
func (s *MemoryStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.tree.AscendGreaterOrEqual(keyValue{key: start}, func(item keyValue) bool {
		return (end == nil || bytes.Compare(item.key, end) < 0) && visit(item.key, item.value)
	})
}

// ScanReverse implements Reader.
func (s *MemoryStore) ScanReverse(start, end []byte, visit func(key, value []byte) bool) {
	visitItem := func(item keyValue) bool {
		return bytes.Compare(item.key, start) >= 0 && visit(item.key, item.value)
	}
	if end == nil {
		s.tree.Descend(visitItem)
		return
	}
	s.tree.DescendLessOrEqual(keyValue{key: end}, func(item keyValue) bool {
		return bytes.Equal(item.key, end) || visitItem(item)
	})
}

// Set implements Store.
func (s *MemoryStore) Set(key, value []byte) {
	s.writeCount++
	s.tree.ReplaceOrInsert(keyValue{bytes.Clone(key), bytes.Clone(value)})
}

// Delete implements Store.
func (s *MemoryStore) Delete(key []byte) {
	s.writeCount++
	s.tree.Delete(keyValue{key: key})
}

// DeleteSized implements Store.
func (s *MemoryStore) DeleteSized(key []byte, _ int) { s.Delete(key) }

// DeleteRange implements Store.
func (s *MemoryStore) DeleteRange(start, end []byte) {
	s.Clone().Scan(start, end, func(key, _ []byte) bool {
		s.Delete(key)
		return true
	})
}

// ComputePrefixEnd returns the exclusive upper bound of the keys that start
// with prefix, or nil if there is none.
func ComputePrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}

// FindLastKey implements Reader.
func (s *MemoryStore) FindLastKey(start, end []byte) (last []byte) {
	s.ScanReverse(start, end, func(key, _ []byte) bool { last = bytes.Clone(key); return false })
	return last
}
