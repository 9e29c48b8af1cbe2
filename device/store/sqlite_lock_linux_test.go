package store

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReleaseIsNotDelayedByAnInheritedDescriptor(t *testing.T) {
	path, err := resolveFile(filepath.Join(t.TempDir(), "store.db"))
	if err != nil {
		t.Fatal(err)
	}
	duplicateCount := 0
	for range 2 {
		release, err := acquireLock(path)
		if err != nil {
			t.Fatal(err)
		}
		// Between fork and exec, a child process has a duplicate of each descriptor.
		links, _ := filepath.Glob("/proc/self/fd/*")
		for _, link := range links {
			descriptor, _ := strconv.Atoi(filepath.Base(link))
			if target, _ := os.Readlink(link); target != path && target != path+"-lock" {
				continue
			}
			duplicate, err := unix.Dup(descriptor)
			if err != nil {
				t.Fatal(err)
			}
			duplicateCount++
			t.Cleanup(func() { _ = unix.Close(duplicate) })
		}
		if err := release(); err != nil || duplicateCount == 0 {
			t.Fatalf("release returned %v with %d duplicates", err, duplicateCount)
		}
	}
}
