//go:build !js

package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestLogDoesNotGrowAcrossCrashes(t *testing.T) {
	const valueBytes = 100_000
	directory := t.TempDir()
	for round := range 10 {
		path, nextDirectory := filepath.Join(directory, "store.db"), t.TempDir()
		s, err := OpenSQLite(path, make([]byte, KeyBytes))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		if err := s.Write([]Change{{Key: "key", Value: make([]byte, valueBytes)}}); err != nil {
			t.Fatal(err)
		}
		// With the writer stopped and the database open, a copy of the files is what a crash leaves.
		s.closeOnce.Do(func() { close(s.closing) })
		s.writer.Wait()
		if err := os.CopyFS(nextDirectory, os.DirFS(directory)); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(path + "-wal"); err != nil {
			t.Fatal(err)
		} else if info.Size() > 4*valueBytes {
			t.Fatalf("after %d crashes the log has %d bytes, expected at most %d", round, info.Size(), 4*valueBytes)
		}
		directory = nextDirectory
	}
}
