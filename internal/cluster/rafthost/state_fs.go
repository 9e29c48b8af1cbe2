package rafthost

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard/durable"
	"korvel.example/korvel/internal/cluster/traffic"
)

const (
	tableExtension = ".sst"
	blobExtension  = ".blob"
	// tableBufferBytes replaces Pebble's write buffer of 4 KiB, which costs two
	// unaligned system calls for each block.
	tableBufferBytes = 256 << 10
	// flushRetryDelay spaces the retries of a failed flush or compaction, which Pebble starts at once.
	flushRetryDelay = 200 * time.Millisecond
	// failureHoldDuration is how long the state counts as unwritable after such a failure.
	failureHoldDuration = 3 * time.Second
)

// expectedFile is what the scrubber expects of a file in the state directory.
type expectedFile struct {
	// Digest covers the bytes written so far. Its checksum is valid only if hasChecksum is set.
	durable.Digest
	hasChecksum bool
}

// stateFS is Pebble's file system. It records which files exist and what was
// written to them, times their reads, and buffers the writes of table and blob files.
type stateFS struct {
	vfs.FS
	reportDamage func(error)
	// failureTime is when a flush or compaction last failed, or nil.
	failureTime   atomic.Pointer[time.Time]
	readCount     atomic.Uint64
	readStopwatch traffic.Stopwatch

	mutex sync.Mutex
	files map[string]expectedFile
}

func newStateFS(disk vfs.FS, reportDamage func(error)) *stateFS {
	return &stateFS{FS: disk, reportDamage: reportDamage, files: map[string]expectedFile{}}
}

func (fs *stateFS) Unwrap() vfs.FS { return fs.FS }

func (fs *stateFS) isFailing() bool {
	failureTime := fs.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < failureHoldDuration
}

func (fs *stateFS) trackFile(path string, expected expectedFile) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.files[path] = expected
}

// trackExistingFile tracks a file that this process has not written.
func (fs *stateFS) trackExistingFile(path string) error {
	info, err := fs.Stat(path)
	if err == nil {
		fs.trackFile(path, expectedFile{Digest: durable.Digest{Size: info.Size()}})
	}
	return err
}

func (fs *stateFS) untrackFile(path string) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.files, path)
}

func (fs *stateFS) findFile(path string) (expectedFile, bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	expected, found := fs.files[path]
	return expected, found
}

func (fs *stateFS) listPaths() []string {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return slices.Collect(maps.Keys(fs.files))
}

func (fs *stateFS) Remove(path string) error {
	fs.untrackFile(path)
	return fs.FS.Remove(path)
}

func (fs *stateFS) Rename(oldPath, newPath string) error {
	expected, found := fs.findFile(oldPath)
	fs.untrackFile(oldPath)
	fs.untrackFile(newPath)
	err := fs.FS.Rename(oldPath, newPath)
	if err == nil && found {
		fs.trackFile(newPath, expected)
	}
	return err
}

// Link is how Pebble ingests a table.
func (fs *stateFS) Link(oldPath, newPath string) error {
	if err := fs.FS.Link(oldPath, newPath); err != nil {
		return err
	}
	return fs.trackExistingFile(newPath)
}

// Open checks the footer of a blob file, because Pebble 2.1 panics if opening one
// fails with a corruption error or because the file is missing.
func (fs *stateFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(path) == blobExtension {
		if err := useBlobFile(fs.FS, path, nil); isDamage(err) {
			fs.reportDamage(fmt.Errorf("%s: %w", path, err))
			return nil, fmt.Errorf("blob file %s is damaged", path)
		}
	}
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return timedFile{file, fs}, nil
}

// timedFile gives the detector of slow nodes the speed of reads.
type timedFile struct {
	vfs.File
	fs *stateFS
}

func (f timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readStopwatch.AddUsers(1)
	defer f.fs.readStopwatch.AddUsers(-1)
	defer f.fs.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func (fs *stateFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if failureTime := fs.failureTime.Load(); failureTime != nil && filepath.Ext(path) == tableExtension {
		time.Sleep(flushRetryDelay - time.Since(*failureTime))
	}
	fs.untrackFile(path)
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	fs.trackFile(path, expectedFile{hasChecksum: true})
	file = &trackedFile{File: file, fs: fs, path: path}
	if extension := filepath.Ext(path); extension == tableExtension || extension == blobExtension {
		file = newBufferedFile(file)
	}
	return file, nil
}

// trackedFile is written sequentially, and is not written after a rename or removal.
type trackedFile struct {
	vfs.File
	fs     *stateFS
	path   string
	digest durable.Digest
	err    error
}

func (f *trackedFile) Write(data []byte) (size int, _ error) {
	if f.err != nil {
		return 0, f.err
	}
	_, _ = f.digest.Write(data) // first, because a vfs.File may modify data
	size, f.err = f.File.Write(data)
	if f.err == nil {
		f.fs.trackFile(f.path, expectedFile{f.digest, true})
	}
	return size, f.err
}

// bufferedFile is written sequentially, and is read only after Close.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo never reports a full sync, because it leaves the buffer unwritten.
func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
