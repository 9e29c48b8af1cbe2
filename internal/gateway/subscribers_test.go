package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestKeyArenaMatchesMapsAndReusesBlocks(t *testing.T) {
	const setCount = 40
	var arena keyArena
	var sets [setCount]keySet
	var expected [setCount]map[sessionKey]bool
	for index := range expected {
		expected[index] = map[sessionKey]bool{}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		index := random.IntN(setCount)
		if key := sessionKey(random.IntN(index + 1)); random.IntN(2) == 0 {
			arena.insertKey(&sets[index], key)
			expected[index][key] = true
		} else {
			arena.deleteKey(&sets[index], key)
			delete(expected[index], key)
		}
		if keys := slices.Sorted(maps.Keys(expected[index])); !slices.Equal(arena.getKeys(sets[index]), keys) {
			t.Fatalf("set %d is %v, expected %v", index, arena.getKeys(sets[index]), keys)
		}
	}
	if len(arena.keys) > setCount*setCount {
		t.Errorf("the arena has grown to %d keys", len(arena.keys))
	}
}
