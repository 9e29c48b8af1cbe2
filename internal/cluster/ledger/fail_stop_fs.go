package ledger

import (
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS hides write errors from Pebble, which would end the process. It records the first error and discards
// all later writes, so the files are as after a crash. The caller checks getFailure after each operation.
type failStopFS struct {
	vfs.FS
	failure atomic.Pointer[error]
}

func (f *failStopFS) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runWrite calls write unless an earlier one has failed. It always returns nil.
func (f *failStopFS) runWrite(write func() error) error {
	if f.getFailure() != nil {
		return nil
	}
	if err := write(); err != nil {
		f.failure.CompareAndSwap(nil, &err)
	}
	return nil
}

func (f *failStopFS) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := f.runWrite(func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if file == nil {
		file = vfs.NewMemFile(nil)
	}
	return failStopFile{file, f}, err
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *failStopFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return name == downgradeGuardName }), err
}

func (f *failStopFS) Remove(name string) error {
	if f.getFailure() != nil {
		return nil
	}
	return f.FS.Remove(name) // Pebble continues after this error.
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.runWrite(func() error { return f.FS.Rename(oldName, newName) })
}

type failStopFile struct {
	vfs.File
	fileSystem *failStopFS
}

func (f failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fileSystem.runWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f failStopFile) Sync() error     { return f.fileSystem.runWrite(f.File.Sync) }
func (f failStopFile) SyncData() error { return f.fileSystem.runWrite(f.File.SyncData) }

func (f failStopFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.SyncData() }

func (f failStopFile) Close() error {
	err := f.File.Close()
	return f.fileSystem.runWrite(func() error { return err })
}

// unlockedFS lets a reader open a database that another process has open.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
