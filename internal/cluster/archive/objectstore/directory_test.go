package objectstore

import (
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unmountingFS calls unmount after each Stat.
type unmountingFS struct {
	vfs.FS
	unmount func()
}

func (f unmountingFS) Stat(name string) (vfs.FileInfo, error) {
	defer f.unmount()
	return f.FS.Stat(name)
}

func TestWriteDuringAnUnmountCreatesNoRoot(t *testing.T) {
	root := t.TempDir()
	directory := NewDirectory(unmountingFS{vfs.Default, sync.OnceFunc(func() { _ = os.RemoveAll(root) })}, root)
	err := directory.PutIfAbsent(t.Context(), "a/b/1", []byte("content"))
	if _, statErr := os.Stat(root); err == nil || statErr == nil {
		t.Fatalf("PutIfAbsent returned %v and Stat of the root %v, expected two errors", err, statErr)
	}
}
