//go:build !js

package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
)

var testKey = bytes.Repeat([]byte{7}, KeyBytes)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStore(t testing.TB, path string) *SQLite {
	t.Helper()
	s, err := OpenSQLite(path, testKey)
	requireNoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func listEntries(t *testing.T, s Store, prefix string) (entries []string) {
	t.Helper()
	requireNoError(t, s.Scan(prefix, func(key string, value []byte) error {
		entries = append(entries, fmt.Sprintf("%q=%q", key, value))
		return nil
	}))
	return entries
}

func TestSQLiteMatchesMemory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a b?#%.db")
	file, memory := openTestStore(t, path), NewMemory()
	random := rand.New(rand.NewPCG(1, 2))
	drawString := func(length int) (result string) {
		for range length {
			result += []string{"\x00", "a", "\xff"}[random.IntN(3)]
		}
		return result
	}
	for step := range 200 {
		changes := []Change{{drawString(1 + random.IntN(3)), []byte(drawString(random.IntN(4)))}, {Key: drawString(3)}}
		requireNoError(t, errors.Join(file.Write(changes), memory.Write(changes)))
		if step%50 == 49 {
			requireNoError(t, file.Close())
			file = openTestStore(t, path)
		}
		key := drawString(random.IntN(3))
		actual, err := file.Get(key)
		requireNoError(t, err)
		if expected, _ := memory.Get(key); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Get(%q) = %#v, expected %#v", key, actual, expected)
		}
		appended, err := file.AppendValue([]byte("prefix"), key)
		requireNoError(t, err)
		if (appended == nil) != (actual == nil) || appended != nil && string(appended) != "prefix"+string(actual) {
			t.Fatalf("AppendValue(%q) = %#v, but Get returns %#v", key, appended, actual)
		}
		if actual, expected := listEntries(t, file, key), listEntries(t, memory, key); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Scan(%q) = %v, expected %v", key, actual, expected)
		}
	}
}

func TestConcurrentWritesAreAllCopied(t *testing.T) {
	file := openTestStore(t, filepath.Join(t.TempDir(), "store"))
	var writers sync.WaitGroup
	for index := range 500 {
		writers.Go(func() {
			if err := file.Write([]Change{{fmt.Sprint(index), []byte("value")}}); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	backup := NewMemory()
	requireNoError(t, Copy(backup, file))
	if count := len(listEntries(t, backup, "")); count != 500 {
		t.Fatalf("the copy has %d entries, expected 500", count)
	}
}

func TestFilesHoldNoPlaintextAndNoDeletedValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	file := openTestStore(t, path)
	isOnDisk := func(data []byte) bool {
		database, err := os.ReadFile(path)
		requireNoError(t, err)
		log, _ := os.ReadFile(path + "-wal")
		return bytes.Contains(append(database, log...), data)
	}
	secret := []byte("an epoch secret")
	requireNoError(t, file.Write([]Change{{"key", secret}}))
	var sealed []byte
	requireNoError(t, file.getStatement.QueryRow([]byte("key")).Scan(&sealed))
	if isOnDisk(secret) || !isOnDisk(sealed) {
		t.Fatal("expected the ciphertext, and only the ciphertext, on disk")
	}
	requireNoError(t, file.Write([]Change{{Key: "key"}}))
	for isEmpty := false; !isEmpty; {
		var err error
		isEmpty, err = file.truncateLog()
		requireNoError(t, err)
	}
	if isOnDisk(sealed) {
		t.Fatal("the deleted ciphertext is still on disk")
	}

	requireNoError(t, file.Write([]Change{{"group ID", secret}}))
	requireNoError(t, file.getStatement.QueryRow([]byte("group ID")).Scan(&sealed))
	requireNoError(t, Erase(file))
	if isOnDisk(sealed) || isOnDisk([]byte("group ID")) || len(listEntries(t, file, "")) > 0 {
		t.Fatal("the erased entry is still on disk")
	}
}

func TestOpenRefusals(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	file := openTestStore(t, path)
	if _, err := OpenSQLite(path, testKey); !errors.Is(err, ErrInUse) {
		t.Fatalf("second open: %v, expected ErrInUse", err)
	}
	requireNoError(t, file.Close())
	if err := file.Write(nil); !errors.Is(err, ErrClosed) {
		t.Fatalf("write after Close: %v, expected ErrClosed", err)
	}
	if _, err := OpenSQLite(path, make([]byte, KeyBytes)); !errors.Is(err, ErrWrongKey) {
		t.Fatalf("open with another key: %v, expected ErrWrongKey", err)
	}
	file = openTestStore(t, path)
	_, err := file.database.Exec("PRAGMA user_version = 99")
	requireNoError(t, errors.Join(err, file.Close()))
	if _, err := OpenSQLite(path, testKey); err == nil || !strings.Contains(err.Error(), "version is 99") {
		t.Fatalf("open of a later format: %v", err)
	}
}

func BenchmarkWriteGroupStates(b *testing.B) {
	file := openTestStore(b, filepath.Join(b.TempDir(), "store"))
	changes := make([]Change, 3000)
	for index := range changes {
		changes[index] = Change{fmt.Sprint("group/", index), make([]byte, 900)}
	}
	for b.Loop() {
		requireNoError(b, file.Write(changes))
	}
}

func TestSQLiteRequestsAFullSync(t *testing.T) {
	s := openTestStore(t, filepath.Join(t.TempDir(), "store"))
	for pragma, expected := range map[string]int{"fullfsync": 1, "synchronous": 2} {
		var value int
		requireNoError(t, s.database.QueryRow("PRAGMA "+pragma).Scan(&value))
		if value != expected {
			t.Errorf("%s is %d, expected %d", pragma, value, expected)
		}
	}
}
