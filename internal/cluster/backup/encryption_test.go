package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

var (
	accountShard, groupShard = shard.NewID(shard.KindAccount, 0), shard.NewID(shard.KindGroup, 0)
	// secretText spans several chunks of the encryption.
	secretText = []byte(strings.Repeat("kofi@example.com", 10000))
)

func createSecretBackup(t *testing.T) (*Backup, shard.Segment) {
	var digest durable.Digest
	_, _ = digest.Write(secretText)
	directory, store, segment := t.TempDir(), shard.NewMemoryStore(), shard.Segment{Number: 1, Size: digest.Size, Checksum: digest.Checksum}
	store.Set([]byte("user"), secretText)
	writer, err := Create(directory, "", testKey, shard.Layout{AccountShardCount: 1, GroupShardCount: 1})
	requireNoError(t, err, writer.CopyShard(accountShard, store), writer.CopyShard(groupShard, store))
	requireNoError(t, writer.WriteSegment(groupShard, segment, func(output io.Writer) error {
		_, err := output.Write(secretText)
		return err
	}), writer.Commit(), writer.Close())
	b, err := Open(directory)
	requireNoError(t, err)
	return b, segment
}

func ignoreRow(_, _ []byte) error { return nil }

func TestOnlyTheKeyReadsABackup(t *testing.T) {
	b, segment := createSecretBackup(t)
	for _, path := range []string{b.getRowsPath(accountShard), b.getSegmentPath(groupShard, segment)} {
		if data, err := os.ReadFile(path); err != nil || bytes.Contains(data, []byte("kofi")) {
			t.Errorf("%s holds plaintext, or returned %v", path, err)
		}
	}
	requireNoError(t, b.VerifyShards(t.Context(), b.ListShards(), func(shard.ID, int64) {}))
	if b.ReadRows(accountShard, ignoreRow) == nil || b.SetKey(make([]byte, 32)) == nil || b.SetKey(nil) == nil {
		t.Error("a read without the key, or another key, is accepted")
	}
	var copied bytes.Buffer
	requireNoError(t, b.SetKey(testKey), b.ReadRows(accountShard, ignoreRow), b.CopySegment(groupShard, segment, &copied))
	if !bytes.Equal(copied.Bytes(), secretText) {
		t.Errorf("the segment has %d bytes that differ from the original", copied.Len())
	}
}

// The manifest is not secret, so each forgery comes with its checksum.
func TestForgedFileIsRefusedDespiteItsChecksum(t *testing.T) {
	b, _ := createSecretBackup(t)
	other, _ := createSecretBackup(t)
	requireNoError(t, b.SetKey(testKey))
	readFile := func(path string) []byte {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		return data
	}
	original := readFile(b.getRowsPath(accountShard))
	const chunkBytes, tagBytes = 64 << 10, 16
	for name, data := range map[string][]byte{
		"another shard":  readFile(b.getRowsPath(groupShard)),
		"another backup": readFile(other.getRowsPath(accountShard)),
		"no last chunk":  original[:len(original)-(len("user")+len(secretText)+4)%chunkBytes-tagBytes],
		"plaintext":      []byte("\x01k\x01v"),
	} {
		var digest durable.Digest
		_, _ = digest.Write(data)
		b.Shards[accountShard.String()] = ShardFiles{Rows: digest}
		requireNoError(t, os.WriteFile(b.getRowsPath(accountShard), data, 0o600))
		if err := b.ReadRows(accountShard, ignoreRow); !errors.Is(err, durable.ErrDamaged) {
			t.Errorf("%s returned %v, expected %v", name, err, durable.ErrDamaged)
		}
	}
}
