package accountservice

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"korvel.example/korvel/internal/shard"
)

func TestRowCacheAgreesWithStore(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 1)), shard.NewMemoryStore()
	cache := &rowCache{Store: store}
	for step := range 100000 {
		key := []byte{byte(random.IntN(20)), byte(random.IntN(256))}
		switch {
		case step%40000 == 0:
			cache.DeleteRange(key, nil)
		case step%3 == 0:
			cache.Set(key, bytes.Repeat([]byte{byte(step)}, random.IntN(maxCachedValueBytes*5/4)))
		case step%7 == 0:
			cache.Delete(key)
		default:
			value, found := cache.Get(key)
			if expected, expectedFound := store.Get(key); found != expectedFound || !bytes.Equal(value, expected) {
				t.Fatalf("step %d: cached row %x differs from the stored row", step, key)
			}
		}
	}
}
