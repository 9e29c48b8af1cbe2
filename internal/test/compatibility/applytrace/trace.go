// Package applytrace describes what a release's Apply did with a sequence of commands.
// It also compiles in the source of release 0.2.0, which recorded the stored traces.
package applytrace

import (
	"bytes"
	"maps"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
)

// Row is a row of a shard's state, or its deletion.
type Row struct {
	Key       string
	Value     string
	IsDeleted bool
}

// Step is one applied command.
type Step struct {
	// AppliedIndex is that of the store before the command.
	AppliedIndex uint64
	Command      []byte
	// Verdict describes the result for the proposer.
	Verdict string
	// Changes are the rows that differ after the command, in key order.
	Changes []Row
}

// Trace is a state and the commands that followed it.
type Trace struct {
	Kind  shard.Kind
	Rows  []Row
	Steps []Step
}

// Store observes the writes of one command.
type Store struct {
	shard.Store
	appliedIndex uint64
	// previousRows holds each written row as it was before the command.
	previousRows map[string]Row
}

// NewStore wraps store for a command that follows the entry at appliedIndex.
func NewStore(store shard.Store, appliedIndex uint64) *Store {
	return &Store{Store: store, appliedIndex: appliedIndex, previousRows: map[string]Row{}}
}

// GetAppliedIndex implements shard.Reader.
func (s *Store) GetAppliedIndex() uint64 { return s.appliedIndex }

func (s *Store) readRow(key string) Row {
	value, found := s.Get([]byte(key))
	return Row{Key: key, Value: string(value), IsDeleted: !found}
}

func (s *Store) savePreviousRow(key []byte) {
	if _, isSaved := s.previousRows[string(key)]; !isSaved {
		s.previousRows[string(key)] = s.readRow(string(key))
	}
}

// Set implements shard.Store.
func (s *Store) Set(key, value []byte) {
	s.savePreviousRow(key)
	s.Store.Set(key, value)
}

// Delete implements shard.Store.
func (s *Store) Delete(key []byte) {
	s.savePreviousRow(key)
	s.Store.Delete(key)
}

// DeleteSized implements shard.Store.
func (s *Store) DeleteSized(key []byte, valueBytes int) {
	s.savePreviousRow(key)
	s.Store.DeleteSized(key, valueBytes)
}

// DeleteRange implements shard.Store.
func (s *Store) DeleteRange(start, end []byte) {
	var keys [][]byte
	s.Scan(start, end, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		s.savePreviousRow(key)
	}
	s.Store.DeleteRange(start, end)
}

// ListChanges returns Step.Changes.
func (s *Store) ListChanges() (changes []Row) {
	for _, key := range slices.Sorted(maps.Keys(s.previousRows)) {
		if row := s.readRow(key); row != s.previousRows[key] {
			changes = append(changes, row)
		}
	}
	return changes
}
