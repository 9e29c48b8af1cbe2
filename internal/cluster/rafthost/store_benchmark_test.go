package rafthost

import (
	"encoding/binary"
	"errors"
	"fmt"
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

// BenchmarkSegmentRead opens a segment of 32 MiB and reads one row.
func BenchmarkSegmentRead(b *testing.B) {
	const rowCount = 1 << 16
	r := &replica{host: &Host{config: HostConfig{DataFS: vfs.Default, DataDirectory: b.TempDir()}}}
	buildRowKey := func(index int) []byte { return fmt.Appendf(nil, "%032d", index%rowCount) }
	if err := vfs.Default.MkdirAll(r.host.config.getPath(stagingDirectoryName), 0o700); err != nil {
		b.Fatal(err)
	}
	segment, err := r.writeSegmentFile(1, func(writeRow shard.RowFunc) (err error) {
		for index := 0; index < rowCount && err == nil; index++ {
			err = writeRow(buildRowKey(index), make([]byte, 480))
		}
		return err
	})
	for index := 0; b.Loop(); index += 7919 {
		err = errors.Join(err, r.ScanSegment(segment, buildRowKey(index), nil, func(_, _ []byte) bool { return false }))
	}
	if err != nil {
		b.Fatal(err)
	}
}
