package rafthost

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard/durable"
)

const startVerificationTimeout = 250 * time.Millisecond

// inspectState opens the state read-only and returns a corruption error if it is unusable.
// Opened for writing, Pebble would delete the tables that a damaged manifest omits.
func (s *storage) inspectState(replay logReplay) error {
	directory := s.config.getPath(stateDirectoryName)
	names, err := s.config.DataFS.List(directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return nil
	}
	options := buildPebbleOptions(s.config, newStateFS(s.config.DataFS, func(error) {}))
	options.ReadOnly = true
	db, err := pebble.Open(directory, options)
	if err == nil {
		err = errors.Join(s.trackLiveFiles(db, names), checkStateAgainstLog(db, replay), db.Close())
	}
	if err == nil {
		err = s.verifyStateAtStart()
	}
	// Pebble marks only some damage as corruption, so every failure counts except the operating system's refusals.
	if _, isRefusal := errors.AsType[syscall.Errno](err); err == nil || isRefusal && !isDamage(err) {
		return err
	}
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

// trackLiveFiles passes the scrubber the files that Pebble keeps across a restart, which
// excludes its manifest, its options and partly written tables. db must be read-only.
func (s *storage) trackLiveFiles(db *pebble.DB, names []string) error {
	directory := s.config.getPath(stateDirectoryName)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "marker.") })
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+tableExtension)
	}
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		name := file.Physical.FileNum.String() + blobExtension
		if err := useBlobFile(s.config.DataFS, s.stateFS.PathJoin(directory, name), nil); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		names = append(names, name)
	}
	for _, name := range names {
		err = errors.Join(err, s.stateFS.trackExistingFile(s.stateFS.PathJoin(directory, name)))
	}
	return err
}

// verifyStateAtStart reads files for a limited time. Damage that it finds needs no second start.
func (s *storage) verifyStateAtStart() error {
	deadline := time.Now().Add(startVerificationTimeout)
	for _, path := range s.stateFS.listPaths() {
		if err := s.verifyStateFile(path); err != nil || time.Now().After(deadline) {
			return err
		}
	}
	return nil
}

// checkStateAgainstLog detects a state that has lost a flush on which the log relies.
func checkStateAgainstLog(db *pebble.DB, replay logReplay) error {
	states, err := listAppliedStates(db)
	if err != nil {
		return err
	}
	for id, logged := range replay {
		state, record := states[id], logged.record
		isSameReplica := record.ID != 0 && (record.ID == state.ReplicaID || len(states) == 0)
		if isSameReplica && state.Applied.Index < record.Compacted.Index {
			return fmt.Errorf("shard %s is at index %d, expected at least %d", id, state.Applied.Index, record.Compacted.Index)
		}
	}
	return nil
}

// verifyStateFile reads a tracked file back, bypassing Pebble's cache.
func (s *storage) verifyStateFile(path string) (err error) {
	switch expected, _ := s.stateFS.findFile(path); {
	case expected.hasChecksum:
		err = durable.VerifyFile(s.config.DataFS, path, expected.Digest)
	case filepath.Ext(path) == tableExtension:
		err = verifyTable(s.config.DataFS, path, s.options.MakeReaderOptions())
	case filepath.Ext(path) == blobExtension:
		err = useBlobFile(s.config.DataFS, path, verifyBlobBlocks)
	default:
		_, err = s.stateFS.Stat(path)
	}
	if _, isTracked := s.stateFS.findFile(path); err == nil || !isTracked {
		return nil
	}
	return classifyDamage(fmt.Errorf("%s: %w", path, err), pebble.ErrCorruption)
}

func openReadable(disk vfs.FS, path string) (objstorage.Readable, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return readable, nil
}

func openTable(disk vfs.FS, path string, options sstable.ReaderOptions) (*sstable.Reader, error) {
	readable, err := openReadable(disk, path)
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

func verifyTable(disk vfs.FS, path string, options sstable.ReaderOptions) error {
	reader, err := openTable(disk, path, options)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// useBlobFile verifies the footer of a blob file and then calls use, unless it is nil.
func useBlobFile(disk vfs.FS, path string, use func(*blob.FileReader) error) error {
	readable, err := openReadable(disk, path)
	if err != nil {
		return err
	}
	defer readable.Close()
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil || use == nil {
		return err
	}
	return use(reader)
}

// verifyBlobBlocks reads every block, which verifies its checksum. Pebble exports no decoder of
// the index block. That has a header of 4 bytes, and its second column holds the blocks' bounds.
func verifyBlobBlocks(reader *blob.FileReader) error {
	const headerBytes, offsetColumn = 4, 1
	indexBlock, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer indexBlock.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(indexBlock.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&decoder, offsetColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for index := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(index), Length: offsets.At(index+1) - offsets.At(index) - block.TrailerLen}
		valueBlock, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		valueBlock.Release()
	}
	return nil
}
