package account

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"korvel.example/korvel/internal/shard"
)

func TestRowCacheMatchesItsStoreAndStaysBounded(t *testing.T) {
	var cache RowCache
	random, store := rand.New(rand.NewPCG(1, 2)), shard.NewMemoryStore()
	buildRandomKey := func() []byte {
		return []table{tableAccount, tableIntent, tableMembership}[random.IntN(3)].buildKey(encodeUint64(random.Uint64N(8)))
	}
	for step := range uint64(5000) {
		switch key := buildRandomKey(); random.IntN(10) {
		case 0:
			cache = RowCache{}
		case 1:
			cache.WrapStore(store).DeleteRange(key, shard.ComputePrefixEnd(key[:1]))
		case 2, 3:
			cache.WrapStore(store).Delete(key)
		default:
			cache.WrapStore(store).Set(key, encodeUint64(step))
		}
		key := buildRandomKey()
		actual, _ := cache.WrapStore(store).Get(key)
		if expected, _ := store.Get(key); !bytes.Equal(actual, expected) {
			t.Fatalf("step %d: key %x has value %x, expected %x", step, key, actual, expected)
		}
	}
	for index := range uint64(maxCachedRows + 100) {
		cache.WrapStore(store).Set(tableIntent.buildKey(encodeUint64(index)), nil)
	}
	if rowCount := len(cache.store.rows); rowCount > maxCachedRows {
		t.Fatalf("%d rows are cached, the limit is %d", rowCount, maxCachedRows)
	}
}
