package rafthost

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

const stagedTableBytes = 64 << 20

// tableWriter writes the state of one shard to table files that Pebble can ingest.
type tableWriter struct {
	disk       vfs.FS
	options    sstable.WriterOptions
	id         shard.ID
	pathPrefix string
	paths      []string
	table      *sstable.Writer
	tableBytes int
	keyBuffer  []byte
}

// newTableWriter returns a writer of files in the staging directory whose names start with name.
func (s *storage) newTableWriter(id shard.ID, name string) *tableWriter {
	return &tableWriter{
		disk: s.config.DataFS, options: s.options.MakeWriterOptions(0, s.db.TableFormat()), id: id,
		pathPrefix: s.config.DataFS.PathJoin(s.config.getPath(stagingDirectoryName), name),
	}
}

func (w *tableWriter) writeRow(key, value []byte) error {
	w.keyBuffer = appendKey(w.keyBuffer[:0], w.id, sectionData, key)
	return w.writeEncodedRow(w.keyBuffer, value)
}

// finishTables follows the last row.
func (w *tableWriter) finishTables(state appliedState) error {
	if err := state.writeTo(w.id, true, w.writeEncodedRow); err != nil {
		return err
	}
	return w.closeTable()
}

func (w *tableWriter) writeEncodedRow(key, value []byte) error {
	if w.table == nil {
		path := fmt.Sprintf("%s-%d%s", w.pathPrefix, len(w.paths), tableExtension)
		file, err := w.disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// Incremental syncs keep one large sync from delaying the log's.
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: snapshotChunkBytes})
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(newBufferedFile(file)), w.options)
		w.paths, w.tableBytes = append(w.paths, path), 0
	}
	w.tableBytes += len(key) + len(value)
	if err := w.table.Set(key, value); err != nil || w.tableBytes < stagedTableBytes {
		return err
	}
	return w.closeTable()
}

func (w *tableWriter) closeTable() error {
	table := w.table
	if table == nil {
		return nil
	}
	w.table = nil
	return table.Close()
}
