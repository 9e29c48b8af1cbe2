package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

var testKey = bytes.Repeat([]byte{1}, 32)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// readBackup returns the concatenated rows, and the results of verifying and of reading them.
func readBackup(t *testing.T, directory string) (rows string, verificationErr, readErr error) {
	b, err := Open(directory)
	if err == nil {
		err = b.SetKey(testKey)
	}
	if err != nil {
		return "", err, err
	}
	for _, id := range b.ListShards() {
		readErr = errors.Join(readErr, b.ReadRows(id, func(key, value []byte) error {
			rows += string(key) + "=" + string(value) + ";"
			return nil
		}))
	}
	return rows, b.VerifyShards(t.Context(), b.ListShards(), func(shard.ID, int64) {}), readErr
}

func TestEveryFlippedBitAndTruncationIsRefused(t *testing.T) {
	directory, layout, store := t.TempDir(), shard.Layout{AccountShardCount: 1, GroupShardCount: 1}, shard.NewMemoryStore()
	store.Set(nil, nil)
	store.Set([]byte("key"), []byte("value"))
	writer, err := Create(directory, "", testKey, layout)
	requireNoError(t, err, writer.CopyShard(shard.NewID(shard.KindAccount, 0), store))
	if writer.Commit() == nil {
		t.Fatal("a backup without its group shard was committed")
	}
	requireNoError(t, writer.CopyShard(shard.NewID(shard.KindGroup, 0), store), writer.Commit(), writer.Close())
	if _, err := Create(directory, "", testKey, layout); err == nil {
		t.Error("Create accepted the directory of a complete backup")
	}
	for _, name := range []string{manifestName, "group-0.rows"} {
		path := filepath.Join(directory, name)
		original, err := os.ReadFile(path)
		requireNoError(t, err, os.Remove(path))
		requireRefusal := func(contents []byte) {
			if _, verificationErr, readErr := readBackup(t, directory); verificationErr == nil || readErr == nil {
				t.Fatalf("%s with contents %q gave the errors %v and %v, expected two", name, contents, verificationErr, readErr)
			}
		}
		requireRefusal(nil)
		for offset := range bytes.TrimSuffix(original, []byte("\n")) {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			for _, contents := range [][]byte{flipped, original[:offset]} {
				requireNoError(t, os.RemoveAll(path), os.WriteFile(path, contents, 0o600))
				requireRefusal(contents)
			}
		}
		requireNoError(t, os.WriteFile(path, original, 0o600))
	}
	rows, verificationErr, readErr := readBackup(t, directory)
	requireNoError(t, verificationErr, readErr)
	if expected := "=;key=value;=;key=value;"; rows != expected {
		t.Errorf("the rows are %q, expected %q", rows, expected)
	}
}

func TestDirectoryHasOneWriter(t *testing.T) {
	directory := t.TempDir()
	first, err := Create(directory, "", testKey, shard.Layout{})
	requireNoError(t, err)
	if _, err := Create(directory, "", testKey, shard.Layout{}); err == nil {
		t.Fatal("Create accepted the directory of a backup in progress")
	}
	requireNoError(t, first.Close())
	second, err := Create(directory, "", testKey, shard.Layout{})
	requireNoError(t, err)
	requireNoError(t, second.Close())
}
