//go:build unix

package store

import (
	"os"
	"path/filepath"
	"testing"
)

func createClosedStore(t *testing.T, path string) {
	s := openTestStore(t, path)
	requireNoError(t, s.Write([]Change{{"key", []byte("value")}}))
	requireNoError(t, s.Close())
}

func TestEraseIgnoresALaterWorkingDirectory(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	createClosedStore(t, filepath.Join(first, "store"))
	createClosedStore(t, filepath.Join(second, "store"))
	t.Chdir(first)
	s := openTestStore(t, "store")
	t.Chdir(second)
	requireNoError(t, s.Erase())
	requireNoError(t, s.Close())
	for directory, expectedCount := range map[string]int{first: 0, second: 1} {
		if count := len(listEntries(t, openTestStore(t, filepath.Join(directory, "store")), "")); count != expectedCount {
			t.Errorf("the store in %s has %d entries, expected %d", directory, count, expectedCount)
		}
	}
}

func TestEraseKeepsAnotherStoreAtTheSamePath(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "profile")
	path := filepath.Join(directory, "store")
	requireNoError(t, os.Mkdir(directory, 0o700))
	s := openTestStore(t, path)
	requireNoError(t, os.Rename(directory, directory+"-former"))
	requireNoError(t, os.Mkdir(directory, 0o700))
	createClosedStore(t, path)
	if err := s.Erase(); err == nil {
		t.Error("Erase of a store that has moved succeeded, expected an error")
	}
	_ = s.Close()
	if count := len(listEntries(t, openTestStore(t, path), "")); count != 1 {
		t.Errorf("the other store has %d entries, expected 1", count)
	}
}
