package rafthost

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"korvel.example/korvel/internal/cluster/shard"
)

// maxRetainedArenaBytes is the largest arena that a batchStore keeps for reuse.
const maxRetainedArenaBytes = 1 << 20

var keyHashSeed = maphash.MakeSeed()

type pendingWrite struct {
	key, value []byte
	isDelete   bool
}

// batchStore implements Store for one batch of commands. It buffers point
// writes, so that a key written many times reaches the memtable once and keys
// arrive in order, which shortens the skip list searches. Range operations need
// a merged view, so they move the buffered writes to an indexed Pebble batch.
type batchStore struct {
	pebbleReader // reads through indexed
	indexed      *pebble.Batch
	plain        *pebble.Batch // cheaper; used if indexed stays empty
	writes       []pendingWrite
	writeIndexes map[uint64]int // by key hash
	arena        []byte
	// deletedBytes counts the committed values that DeleteSized has deleted since the last forced compaction.
	deletedBytes        atomic.Int64
	pendingDeletedBytes int64
	commandVersion      shard.Version
}

func (s *batchStore) GetCommandVersion() shard.Version { return s.commandVersion }

func newBatchStore(db *pebble.DB, id shard.ID) *batchStore {
	indexed := db.NewIndexedBatch()
	reader := pebbleReader{source: indexed, id: id, cache: &rowCache{}, cacheVersion: math.MaxUint64}
	return &batchStore{pebbleReader: reader, indexed: indexed, plain: db.NewBatch(), writeIndexes: map[uint64]int{}}
}

func (s *batchStore) Get(key []byte) ([]byte, bool) {
	if index, found := s.writeIndexes[maphash.Bytes(keyHashSeed, key)]; found && bytes.Equal(s.writes[index].key, key) {
		if s.writes[index].isDelete {
			return nil, false
		}
		return bytes.Clone(s.writes[index].value), true
	}
	return s.pebbleReader.Get(key)
}

func (s *batchStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.moveWrites(s.indexed)
	s.pebbleReader.Scan(start, end, visit)
}

func (s *batchStore) ScanReverse(start, end []byte, visit func(key, value []byte) bool) {
	s.moveWrites(s.indexed)
	s.pebbleReader.ScanReverse(start, end, visit)
}

func (s *batchStore) FindLastKey(start, end []byte) []byte {
	s.moveWrites(s.indexed)
	return s.pebbleReader.FindLastKey(start, end)
}

func (s *batchStore) Set(key, value []byte) { s.bufferWrite(key, value, false) }

func (s *batchStore) Delete(key []byte) { s.bufferWrite(key, nil, true) }

func (s *batchStore) DeleteSized(key []byte, valueBytes int) {
	s.pendingDeletedBytes += int64(len(key) + valueBytes)
	s.Delete(key)
}

func (s *batchStore) DeleteRange(start, end []byte) {
	if lower, upper := buildDataBounds(s.id, start, end); bytes.Compare(lower, upper) < 0 {
		s.moveWrites(s.indexed)
		s.cache.dropRows()
		s.recordError(s.indexed.DeleteRange(lower, upper, nil))
	}
}

func (s *batchStore) bufferWrite(key, value []byte, isDelete bool) {
	hash := maphash.Bytes(keyHashSeed, key)
	s.cache.recordWrite(hash, key, value, !isDelete)
	index, found := s.writeIndexes[hash]
	if found && !bytes.Equal(s.writes[index].key, key) { // a hash collision
		s.moveWrites(s.indexed)
		found = false
	}
	write := pendingWrite{s.copyToArena(key), s.copyToArena(value), isDelete}
	if found {
		s.writes[index] = write
		return
	}
	s.writeIndexes[hash] = len(s.writes)
	s.writes = append(s.writes, write)
}

func (s *batchStore) copyToArena(data []byte) []byte {
	if len(s.arena)+len(data) > cap(s.arena) { // earlier writes keep the old arena
		s.arena = make([]byte, 0, max(min(2*cap(s.arena), maxRetainedArenaBytes), len(data)))
	}
	s.arena = append(s.arena, data...)
	return s.arena[len(s.arena)-len(data):]
}

func (s *batchStore) moveWrites(batch *pebble.Batch) {
	slices.SortFunc(s.writes, func(a, b pendingWrite) int { return bytes.Compare(a.key, b.key) })
	for _, write := range s.writes {
		if key := s.encodeKey(sectionData, write.key); write.isDelete {
			s.recordError(batch.Delete(key, nil))
		} else {
			s.recordError(batch.Set(key, write.value, nil))
		}
		// clear would take time in proportion to the largest batch so far.
		delete(s.writeIndexes, maphash.Bytes(keyHashSeed, write.key))
	}
	clear(s.writes)
	if s.writes, s.arena = s.writes[:0], s.arena[:0]; cap(s.arena) > maxRetainedArenaBytes {
		s.arena = nil
	}
}

// commitWrites makes the writes and state visible atomically, and empties the store.
func (s *batchStore) commitWrites(state appliedState, includeIdentity bool) error {
	batch := s.indexed
	if batch.Empty() {
		batch = s.plain
	}
	s.moveWrites(batch)
	s.recordError(state.writeTo(s.id, includeIdentity, func(key, value []byte) error { return batch.Set(key, value, nil) }))
	if s.err == nil {
		s.recordError(batch.Commit(pebble.NoSync))
	}
	batch.Reset()
	s.deletedBytes.Add(s.pendingDeletedBytes)
	s.pendingDeletedBytes = 0
	return s.err
}
