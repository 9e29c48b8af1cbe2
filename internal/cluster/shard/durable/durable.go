// Package durable has file operations whose effects survive a power loss.
package durable

import (
	"bufio"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	return syncAndClose(fileSystem.OpenDir(directory))
}

func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncRecursively makes the file at path durable, or the directory and everything in it.
// A missing path is not an error.
func SyncRecursively(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !info.IsDir() {
		return syncAndClose(fileSystem.Open(path))
	}
	names, err := fileSystem.List(path)
	for _, name := range names {
		err = errors.Join(err, SyncRecursively(fileSystem, fileSystem.PathJoin(path, name)))
	}
	return errors.Join(err, SyncDirectory(fileSystem, path))
}

// CreateDirectory creates directory and its missing ancestors.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// WriteFile atomically replaces the file at path with what write produces, and returns its digest.
func WriteFile(fileSystem vfs.FS, path string, write func(io.Writer) error) (Digest, error) {
	temporary := path + ".tmp"
	digest, err := CreateFile(fileSystem, temporary, write)
	if err != nil {
		return digest, err
	}
	return digest, RenameEntry(fileSystem, temporary, path)
}

// CreateFile stores and syncs what write produces, and returns its digest. It removes
// the file after a failure. The caller makes the directory entry durable.
func CreateFile(fileSystem vfs.FS, path string, write func(io.Writer) error) (digest Digest, err error) {
	const bufferBytes, bytesPerSync = 256 << 10, 1 << 20
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return digest, err
	}
	// Incremental syncs keep one large sync from delaying those of other files.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	buffer := bufio.NewWriterSize(io.MultiWriter(&digest, file), bufferBytes)
	if err = write(buffer); err == nil {
		err = errors.Join(buffer.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = fileSystem.Remove(path) // err is the one to report
	}
	return digest, err
}

// RenameEntry renames a file or directory and makes its new name durable.
func RenameEntry(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}
