// Package backup writes and reads the backup of a cluster, which is a directory.
//
// Each account and group shard has a file of its rows in key order. A row is a key
// and a value, each after its length as a varint. A directory named after the shard
// holds its segments. From format version 3, both kinds of file are encrypted. manifest.json lists the size
// and checksum of every file as it is stored, so a verification needs no key. It is written last, so a backup without it is
// incomplete. Other entries of the directory are ignored.
package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	formatVersion = 3
	manifestName  = "manifest.json"
	// maxFieldBytes bounds what a damaged length can allocate.
	maxFieldBytes = 4 * shard.MaxCommandBytes
)

// Manifest describes a complete backup.
type Manifest struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	// DeploymentID is empty in format version 1.
	DeploymentID string `json:"deployment_id,omitempty"`
	// ClusterID selects the source's chains in the archive. It is zero before release 0.4.0.
	ClusterID uint64 `json:"cluster_id,omitempty,string"`
	// KeyID identifies the key of an encrypted backup.
	KeyID string `json:"key_id,omitempty"`
	// StartTime precedes the moment at which each shard was copied.
	StartTime time.Time    `json:"start_time"`
	Layout    shard.Layout `json:"layout"`
	// Shards is keyed by shard name.
	Shards map[string]ShardFiles `json:"shards"`
}

// ShardFiles describes the files of one shard.
type ShardFiles struct {
	Rows durable.Digest `json:"rows"`
	// Segments are those that the rows list.
	Segments []shard.Segment `json:"segments,omitempty"`
	// EncryptedSegments has the digest of each segment's encrypted file, by the segment's number.
	EncryptedSegments map[uint64]durable.Digest `json:"encrypted_segments,omitempty"`
	// LostSegments has the numbers of those that the cluster had lost. They have no file.
	LostSegments []uint64 `json:"lost_segments,omitempty"`
}

// CountBytes returns the total size of the files.
func (f ShardFiles) CountBytes() int64 {
	byteCount := f.Rows.Size
	for _, segment := range f.Segments {
		byteCount += segment.Size
	}
	return byteCount
}

// ListShards returns the shards that a backup holds. Placement is not among them.
func (m *Manifest) ListShards() []shard.ID {
	return m.Layout.ListShards(shard.KindAccount, shard.KindGroup)
}

// ProgressFunc is called, possibly concurrently, when a shard with files of byteCount bytes is done.
type ProgressFunc func(id shard.ID, byteCount int64)

// Backup is a backup whose manifest is valid.
type Backup struct {
	Manifest
	directory string
	key       []byte
}

func (b *Backup) getRowsPath(id shard.ID) string {
	return filepath.Join(b.directory, id.String()+".rows")
}

func (b *Backup) getSegmentPath(id shard.ID, segment shard.Segment) string {
	return filepath.Join(b.directory, id.String(), segment.FileName())
}

// Open reads the manifest of the backup in directory.
func Open(directory string) (*Backup, error) {
	b := &Backup{directory: directory}
	switch found, err := durable.ReadJSON(vfs.Default, filepath.Join(directory, manifestName), &b.Manifest); {
	case err != nil:
		return nil, err
	case !found:
		return nil, fmt.Errorf("%s has no %s, so it is not a backup or is incomplete", directory, manifestName)
	case b.Version < 1 || b.Version > formatVersion:
		return nil, fmt.Errorf("the backup has format version %d, expected 1 to %d", b.Version, formatVersion)
	}
	return b, b.checkShardList()
}

// CheckDeployment refuses the backup of a deployment with another ID than deploymentID.
func (m *Manifest) CheckDeployment(deploymentID string) error {
	if m.DeploymentID != "" && m.DeploymentID != deploymentID {
		return fmt.Errorf("the backup belongs to another deployment: it has ID %s, and the keys in secrets_directory have %s",
			m.DeploymentID, deploymentID)
	}
	return nil
}

func (m *Manifest) checkShardList() error {
	if expected := m.Layout.AccountShardCount + m.Layout.GroupShardCount; len(m.Shards) != expected {
		return fmt.Errorf("the backup is incomplete: it has %d shards, expected %d", len(m.Shards), expected)
	}
	for _, id := range m.ListShards() {
		if _, found := m.Shards[id.String()]; !found {
			return fmt.Errorf("the backup is incomplete: it lacks shard %s", id)
		}
	}
	return nil
}

// VerifyShards compares the files of the given shards with their checksums.
func (b *Backup) VerifyShards(ctx context.Context, ids []shard.ID, reportProgress ProgressFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range ids {
		group.Go(func() error {
			err := b.verifyShard(ctx, id)
			if err == nil {
				reportProgress(id, b.Shards[id.String()].CountBytes())
			}
			return err
		})
	}
	return group.Wait()
}

func (b *Backup) verifyShard(ctx context.Context, id shard.ID) error {
	files := b.Shards[id.String()]
	for _, segment := range files.Segments {
		if slices.Contains(files.LostSegments, segment.Number) {
			continue
		}
		expected := durable.GetSegmentDigest(segment)
		if b.IsEncrypted() {
			expected = files.EncryptedSegments[segment.Number]
		}
		if err := cmp.Or(durable.VerifyFile(vfs.Default, b.getSegmentPath(id, segment), expected), ctx.Err()); err != nil {
			return err
		}
	}
	return cmp.Or(durable.VerifyFile(vfs.Default, b.getRowsPath(id), files.Rows), ctx.Err())
}

// CopySegment passes output the file of a segment. The bytes are valid only if it succeeds.
func (b *Backup) CopySegment(id shard.ID, segment shard.Segment, output io.Writer) error {
	if slices.Contains(b.Shards[id.String()].LostSegments, segment.Number) {
		return shard.ErrSegmentUnavailable
	} else if !b.IsEncrypted() {
		return durable.CopyVerified(output, vfs.Default, b.getSegmentPath(id, segment), durable.GetSegmentDigest(segment))
	}
	_, err := b.decryptSegment(id, segment, output)
	return err
}

// decryptSegment returns the digest of the encrypted file.
func (b *Backup) decryptSegment(id shard.ID, segment shard.Segment, output io.Writer) (stored durable.Digest, _ error) {
	path := b.getSegmentPath(id, segment)
	file, err := vfs.Default.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return stored, err
	}
	defer file.Close()
	var actual durable.Digest
	plaintext, err := b.decryptFile(io.TeeReader(file, &stored), path, b.newSegmentCipher(id, segment))
	if err == nil {
		_, err = io.Copy(io.MultiWriter(&actual, output), plaintext)
	}
	return stored, cmp.Or(err, actual.CheckEqual(path, durable.GetSegmentDigest(segment)))
}

// ReadRows passes the rows of a shard to visit. They are valid only if it succeeds.
func (b *Backup) ReadRows(id shard.ID, visit shard.RowFunc) error {
	path, expected := b.getRowsPath(id), b.Shards[id.String()].Rows
	file, err := vfs.Default.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	var actual durable.Digest
	var key, value []byte
	plaintext, err := b.decryptFile(io.TeeReader(io.LimitReader(file, expected.Size), &actual), path, b.newRowsCipher(id))
	if err != nil {
		return err
	}
	input := bufio.NewReaderSize(plaintext, 256<<10)
	for {
		if _, err := input.Peek(1); errors.Is(err, io.EOF) {
			return actual.CheckEqual(path, expected)
		} else if err != nil {
			return err
		}
		key, err = readField(input, key)
		if err == nil {
			value, err = readField(input, value)
		}
		if err != nil {
			return fmt.Errorf("%s: %w: %w", path, durable.ErrDamaged, err)
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

func readField(input *bufio.Reader, buffer []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	if size > maxFieldBytes {
		return nil, fmt.Errorf("a field has %d bytes, expected at most %d", size, maxFieldBytes)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err = io.ReadFull(input, buffer)
	return buffer, err
}
