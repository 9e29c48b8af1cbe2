package backup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// lockName is the file that a Writer locks.
const lockName = "create.lock"

// Writer builds a backup. Different shards may be written concurrently.
type Writer struct {
	lock   io.Closer
	mutex  sync.Mutex
	backup Backup
}

// Create starts a backup under key in directory, which it creates if necessary. It refuses a directory that holds a complete
// backup or has another Writer, and overwrites an incomplete one. The caller must close the Writer.
func Create(directory, deploymentID string, key []byte, layout shard.Layout) (*Writer, error) {
	if len(key) != chacha20poly1305.KeySize {
		return nil, fmt.Errorf("the backup's key has %d bytes, expected %d", len(key), chacha20poly1305.KeySize)
	}
	if err := durable.CreateDirectory(vfs.Default, filepath.Clean(directory)); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, to which another process may be writing a backup: %w", directory, err)
	}
	if _, err := os.Stat(filepath.Join(directory, manifestName)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(cmp.Or(err, fmt.Errorf("%s already holds a backup", directory)), lock.Close())
	}
	manifest := Manifest{
		Version: formatVersion, ID: rand.Text(), DeploymentID: deploymentID, StartTime: time.Now().UTC().Truncate(time.Second),
		KeyID: computeKeyID(key), Layout: layout, Shards: map[string]ShardFiles{},
	}
	return &Writer{lock: lock, backup: Backup{manifest, directory, key}}, nil
}

// SetClusterID names the cluster that is copied.
func (w *Writer) SetClusterID(clusterID uint64) { w.backup.ClusterID = clusterID }

// Close releases the directory.
func (w *Writer) Close() error { return w.lock.Close() }

// WriteShard stores the rows that produceRows passes to its argument, in ascending key order.
// A repeated call replaces the shard. The caller then writes each of the returned segments.
func (w *Writer) WriteShard(id shard.ID, produceRows func(shard.RowFunc) error) (files ShardFiles, err error) {
	files.EncryptedSegments = map[uint64]durable.Digest{}
	encryptRows := w.backup.newRowsCipher(id).wrapProducer(func(output io.Writer) error {
		var row []byte
		return produceRows(func(key, value []byte) error {
			if segment, isSegment := shard.ParseSegmentRow(key, value); isSegment {
				files.Segments = append(files.Segments, segment)
			}
			row = protowire.AppendBytes(protowire.AppendBytes(row[:0], key), value)
			_, err := output.Write(row)
			return err
		})
	})
	files.Rows, err = durable.CreateFile(vfs.Default, w.backup.getRowsPath(id), encryptRows)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.backup.Shards[id.String()] = files
	if err != nil {
		delete(w.backup.Shards, id.String())
	}
	return files, err
}

// WriteSegment stores the file that download produces, unless an earlier attempt has stored it.
func (w *Writer) WriteSegment(id shard.ID, segment shard.Segment, download func(io.Writer) error) error {
	stored, err := w.backup.decryptSegment(id, segment, io.Discard)
	if err != nil {
		path := w.backup.getSegmentPath(id, segment)
		if err := durable.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
			return err
		}
		stored, err = durable.WriteFile(vfs.Default, path, w.backup.newSegmentCipher(id, segment).wrapProducer(download))
		if err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.backup.Shards[id.String()].EncryptedSegments[segment.Number] = stored
	return nil
}

// RecordLostSegment replaces WriteSegment for a segment that the cluster has lost.
func (w *Writer) RecordLostSegment(id shard.ID, segment shard.Segment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	files := w.backup.Shards[id.String()]
	files.LostSegments = append(files.LostSegments, segment.Number)
	w.backup.Shards[id.String()] = files
}

// CopyShard stores every row of source, a state that was built offline.
func (w *Writer) CopyShard(id shard.ID, source shard.Reader) error {
	_, err := w.WriteShard(id, func(writeRow shard.RowFunc) error { return shard.CopyRows(source, writeRow) })
	return err
}

// Commit makes the backup complete and durable, once every shard has been written.
func (w *Writer) Commit() error {
	if err := w.backup.checkShardList(); err != nil {
		return err
	}
	for _, id := range w.backup.ListShards() {
		files := w.backup.Shards[id.String()]
		for _, segment := range files.Segments {
			if _, found := files.EncryptedSegments[segment.Number]; !found && !slices.Contains(files.LostSegments, segment.Number) {
				return fmt.Errorf("the backup is incomplete: it lacks segment %d of shard %s", segment.Number, id)
			}
		}
	}
	if err := durable.SyncDirectory(vfs.Default, w.backup.directory); err != nil {
		return err
	}
	return durable.WriteJSON(vfs.Default, filepath.Join(w.backup.directory, manifestName), w.backup.Manifest)
}
