package sibling

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"testing"

	"korvel.example/korvel/device/store"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readEntries(t *testing.T, source store.Store) map[string]string {
	entries := map[string]string{}
	requireSuccess(t, source.Scan("", func(key string, value []byte) error {
		entries[key] = string(value)
		return nil
	}))
	return entries
}

func TestBufferedStoreEqualsAMemoryStore(t *testing.T) {
	path, storeKey := filepath.Join(t.TempDir(), "device.db"), make([]byte, store.KeyBytes)
	database, err := store.OpenSQLite(path, storeKey)
	requireSuccess(t, err)
	actual, expected, random := &bufferedStore{database: database}, store.NewMemory(), rand.New(rand.NewPCG(1, 2))
	values := [][]byte{nil, {}, []byte("first"), []byte("second")}
	for _, isBuffering := range []bool{true, false, true} {
		requireSuccess(t, actual.setBuffering(isBuffering))
		earlierEntries := readEntries(t, expected)
		for range 10 {
			changes := []store.Change{{Key: fmt.Sprint(random.IntN(6)), Value: values[random.IntN(len(values))]}}
			requireSuccess(t, actual.Write(changes))
			requireSuccess(t, expected.Write(changes))
			key := fmt.Sprint(random.IntN(6))
			value, err := actual.Get(key)
			requireSuccess(t, err)
			if expectedValue, _ := expected.Get(key); !bytes.Equal(value, expectedValue) || (value == nil) != (expectedValue == nil) {
				t.Fatalf("key %s has %#v, expected %#v", key, value, expectedValue)
			}
		}
		durableEntries := readEntries(t, expected)
		if isBuffering {
			durableEntries = earlierEntries
		}
		if entries := readEntries(t, database); !reflect.DeepEqual(entries, durableEntries) {
			t.Fatalf("with isBuffering %v the database has %v, expected %v", isBuffering, entries, durableEntries)
		}
	}
	requireSuccess(t, actual.Close())
	database, err = store.OpenSQLite(path, storeKey)
	requireSuccess(t, err)
	defer database.Close()
	if entries := readEntries(t, database); !reflect.DeepEqual(entries, readEntries(t, expected)) {
		t.Errorf("after Close the database has %v, expected %v", entries, readEntries(t, expected))
	}
}
