//go:build unix

package store

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const (
	childPathVariable     = "KORVEL_TEST_STORE"
	childFullDiskVariable = "KORVEL_TEST_FULL_DISK"
)

func TestMain(m *testing.M) {
	if path := os.Getenv(childPathVariable); path != "" {
		fmt.Print(readAndWrite(path))
		return
	}
	m.Run()
}

// readAndWrite is the child process. It prints the value of "key" and then replaces it. The value "erase" makes
// it erase the store instead.
func readAndWrite(path string) error {
	if os.Getenv(childFullDiskVariable) != "" {
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}); err != nil {
			return err
		}
	}
	s, err := OpenSQLite(path, testKey)
	if err != nil {
		return err
	}
	value, err := s.Get("key")
	if string(value) == "erase" {
		return s.Erase()
	}
	fmt.Printf("read %s, ", value)
	return errors.Join(err, s.Write([]Change{{"key", []byte("second")}}), s.Close())
}

func requireChildOutput(t *testing.T, path, expected string, environment ...string) {
	t.Helper()
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(append(os.Environ(), childPathVariable+"="+path), environment...)
	output, err := child.CombinedOutput()
	if err != nil || !strings.Contains(string(output), expected) {
		t.Fatalf("the process that opened %s printed %q and returned %v, expected %q", path, output, err, expected)
	}
}

func TestSecondProcessIsRefused(t *testing.T) {
	directory := t.TempDir()
	path, link := filepath.Join(directory, "store"), filepath.Join(t.TempDir(), "link")
	requireNoError(t, os.Symlink(path, link))
	holder := openTestStore(t, link)
	requireNoError(t, holder.Write([]Change{{"key", []byte("first")}}))
	requireChildOutput(t, path, ErrInUse.Error())
	requireNoError(t, os.CopyFS(t.TempDir(), os.DirFS(directory)))
	requireChildOutput(t, link, ErrInUse.Error())
	requireNoError(t, holder.Close())
	requireChildOutput(t, link, "read first, <nil>")
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("Stat returned %v and %v, expected mode 0600", info, err)
	}
}

func TestEraseNeedsNoFreeSpace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	s := openTestStore(t, path)
	requireNoError(t, errors.Join(s.Write([]Change{{"key", []byte("erase")}}), s.Close()))
	requireChildOutput(t, path, "", childFullDiskVariable+"=1")
	if entries := listEntries(t, openTestStore(t, path), ""); len(entries) > 0 {
		t.Errorf("the erased store has %v", entries)
	}
}

func TestStoreIsReadableOnAFullDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	s := openTestStore(t, path)
	requireNoError(t, s.Write([]Change{{"key", []byte("first")}}))
	s.closeOnce.Do(func() { close(s.closing) }) // A checkpoint would change the files during the copy.
	s.writer.Wait()
	crashDirectory := t.TempDir()
	requireNoError(t, os.CopyFS(crashDirectory, os.DirFS(filepath.Dir(path))))
	requireNoError(t, s.Close())
	for _, path := range []string{path, filepath.Join(crashDirectory, "store")} {
		requireChildOutput(t, path, "read first, store: write: ", childFullDiskVariable+"=1")
		requireChildOutput(t, path, "read first, <nil>")
	}
}
