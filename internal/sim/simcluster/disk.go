package simcluster

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logSuffix ends the names of the write-ahead log's files.
const logSuffix = ".wal"

// disk is a file system in memory on which a sync of the write-ahead log takes time.
type disk struct {
	*vfs.MemFS
	syncDuration *atomic.Int64

	mutex    sync.Mutex
	logFiles map[*logFile]struct{}
}

func newDisk(contents *vfs.MemFS, syncDuration *atomic.Int64) *disk {
	return &disk{MemFS: contents, syncDuration: syncDuration, logFiles: map[*logFile]struct{}{}}
}

// cloneAfterCrash returns a copy with all synced data, and keptPercent of the other blocks and directory entries.
func (d *disk) cloneAfterCrash(keptPercent int) *disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for file := range d.logFiles {
		_ = file.File.Sync() // A sync in memory cannot fail.
	}
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	if keptPercent == 100 {
		d.syncDirectories("/") // A clone would otherwise restore the files whose removal is not synced.
	}
	return newDisk(d.CrashClone(config), d.syncDuration)
}

// syncDirectories skips what is no directory, or is removed meanwhile.
func (d *disk) syncDirectories(path string) {
	names, err := d.List(path)
	if err != nil {
		return
	}
	if directory, err := d.OpenDir(path); err == nil {
		_ = errors.Join(directory.Sync(), directory.Close())
	}
	for _, name := range names {
		d.syncDirectories(d.PathJoin(path, name))
	}
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return d.wrapFile(name, file), err
}

func (d *disk) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.ReuseForWrite(oldName, name, category)
	return d.wrapFile(name, file), err
}

func (d *disk) wrapFile(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, logSuffix) {
		return file
	}
	wrapped := &logFile{File: file, disk: d}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.logFiles[wrapped] = struct{}{}
	return wrapped
}

// logFile passes on only the writes that are synced. It postpones File.Sync, which copies the whole file,
// until a crash or Close.
type logFile struct {
	vfs.File
	disk     *disk
	unsynced []byte
}

func (f *logFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	return len(data), nil
}

func (f *logFile) Sync() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	_, err := f.File.Write(f.unsynced)
	f.unsynced = f.unsynced[:0]
	return err
}

func (f *logFile) SyncData() error {
	time.Sleep(time.Duration(f.disk.syncDuration.Load()))
	return f.Sync()
}

func (f *logFile) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	delete(f.disk.logFiles, f)
	syncErr := f.File.Sync()
	_, writeErr := f.File.Write(f.unsynced)
	return errors.Join(syncErr, writeErr, f.File.Close())
}
