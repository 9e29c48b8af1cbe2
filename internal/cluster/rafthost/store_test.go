package rafthost

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// buildRandomOperation returns an operation that describes what it read.
func buildRandomOperation(random *rand.Rand) func(shard.Store) string {
	drawKey := func() []byte {
		var key []byte
		for range random.IntN(4) {
			key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
		}
		return key
	}
	key, end, value, choice, limit := drawKey(), drawKey(), drawKey(), random.IntN(40), random.IntN(100)
	if random.IntN(2) == 0 {
		end = shard.ComputePrefixEnd(key)
	}
	return func(store shard.Store) (observed string) {
		visit := func(key, value []byte) bool {
			observed += fmt.Sprintf("%x=%x ", key, value)
			return len(observed) < limit
		}
		switch {
		case choice == 0:
			store.DeleteRange(key, end)
		case choice == 1:
			store.Scan(key, end, visit)
		case choice == 2:
			store.ScanReverse(key, end, visit)
		case choice < 8:
			store.Delete(key)
		case choice < 25:
			store.Set(key, value)
		default:
			return fmt.Sprint(store.Get(key))
		}
		return observed
	}
}

func openMemoryDB(t *testing.T) *pebble.DB {
	config := HostConfig{DataFS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}
	db, err := pebble.Open("state", buildPebbleOptions(config, newStateFS(config.DataFS, func(err error) { t.Error(err) })))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func TestPebbleAndMemoryStoresAgree(t *testing.T) {
	db := openMemoryDB(t)
	// Two adjacent shards also show that neither reaches the other's keys.
	stores := []*batchStore{newBatchStore(db, shard.NewID(shard.KindGroup, 0)), newBatchStore(db, shard.NewID(shard.KindGroup, 1))}
	models, random := []*shard.MemoryStore{shard.NewMemoryStore(), shard.NewMemoryStore()}, rand.New(rand.NewPCG(1, 1))
	for step := range uint64(50_000) {
		index, operation := random.IntN(2), buildRandomOperation(random)
		buildRandomOperation(random)(models[index].Clone())
		if actual, expected := operation(stores[index]), operation(models[index]); actual != expected {
			t.Fatalf("step %d read %q, expected %q", step, actual, expected)
		}
		if random.IntN(15) > 0 {
			continue
		}
		commitErr := stores[index].commitWrites(appliedState{Applied: EntryID{1, step}}, true)
		if state, err := readAppliedState(db, stores[index].id); commitErr != nil || err != nil || state.Applied != (EntryID{1, step}) {
			t.Fatalf("step %d stored %+v, errors %v and %v", step, state, commitErr, err)
		}
	}
}
