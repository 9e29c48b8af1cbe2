package rafthost

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// BenchmarkStoreReadModifyWrite models a join: one read of a missing key, one
// of an old key, and a small and a large write. Run it with -benchtime=2000000x
// so that the data outgrows the caches.
func BenchmarkStoreReadModifyWrite(b *testing.B) {
	config := HostConfig{DataFS: vfs.Default, Logger: slog.New(slog.DiscardHandler)}
	config.ApplyDefaults()
	db, err := pebble.Open(b.TempDir(), buildPebbleOptions(config, newStateFS(config.DataFS, func(err error) { b.Error(err) })))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = db.Close() })
	store, key, value := newBatchStore(db, shard.NewID(shard.KindAccount, 0)), make([]byte, 48), make([]byte, 400)
	buildRowKey := func(table byte, row uint64) []byte {
		key[0] = table
		binary.BigEndian.PutUint64(key[1:], row*0x9e3779b97f4a7c15)
		return key
	}
	for row := uint64(0); b.Loop(); row++ {
		_, isDuplicate := store.Get(buildRowKey(0, row))
		store.Set(buildRowKey(0, row), value[:60])
		store.Set(buildRowKey(1, row), value)
		if _, found := store.Get(buildRowKey(byte(row%2), rand.Uint64N(row+1))); isDuplicate || !found {
			b.Fatalf("row %d: duplicate %v, found %v", row, isDuplicate, found)
		}
		if row%64 == 0 && store.commitWrites(appliedState{}, false) != nil {
			b.Fatal(store.err)
		}
	}
}
