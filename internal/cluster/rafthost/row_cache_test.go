package rafthost

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestRowCacheServesEachSnapshotItsOwnRows(t *testing.T) {
	db, random := openMemoryDB(t), rand.New(rand.NewPCG(1, 2))
	store := newBatchStore(db, shard.NewID(shard.KindGroup, 0))
	drawKey := func() []byte { return binary.AppendUvarint(nil, random.Uint64N(2<<random.IntN(10))) }
	var readers [4]pebbleReader
	hitCount := 0
	for step := range uint64(30_000) {
		for range random.IntN(3) {
			switch key := drawKey(); {
			case step%10_000 == 100:
				store.DeleteRange(key, nil)
			case random.IntN(4) == 0:
				store.Delete(key)
			default:
				store.Set(key, binary.AppendUvarint(make([]byte, random.IntN(2)*random.IntN(3000)), step))
			}
			store.Get(drawKey())
		}
		// The readers must see neither the uncommitted writes nor those since their snapshots.
		if reader, key := &readers[random.IntN(len(readers))], drawKey(); reader.source != nil {
			if _, _, isCached := store.cache.findRow(key, reader.cacheVersion); isCached {
				hitCount++
			}
			actual, found := reader.Get(key)
			if expected, exists := reader.getSection(sectionData, key); found != exists || !bytes.Equal(actual, expected) {
				t.Fatalf("step %d: key %x has value %x (%t), expected %x (%t)", step, key, actual, found, expected, exists)
			}
		}
		if err := store.commitWrites(appliedState{}, false); err != nil {
			t.Fatal(err)
		}
		if index := random.IntN(10 * len(readers)); index < len(readers) {
			snapshot := db.NewSnapshot()
			t.Cleanup(func() { _ = snapshot.Close() })
			readers[index] = pebbleReader{
				source: snapshot, id: store.id, cache: store.cache, cacheVersion: store.cache.getVersion(),
			}
			readers[index].Get(drawKey())
		}
	}
	if size := store.cache.endPosition; hitCount < 5000 || size < 2*rowArenaBytes || len(store.cache.arena) > rowArenaBytes {
		t.Errorf("got %d hits and rows of %d bytes, expected many hits and an arena that has wrapped", hitCount, size)
	}
}
