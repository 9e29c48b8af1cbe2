// Package durable has file operations whose effects survive a power loss.
package durable

import (
	"encoding/json"
	"errors"
	"fmt"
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

// WriteJSON atomically replaces the file at path with the encoding of value.
func WriteJSON(fileSystem vfs.FS, path string, value any) error {
	temporary := path + ".tmp"
	file, err := fileSystem.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// ReadJSON decodes the file at path into value. A missing file is not an error.
func ReadJSON(fileSystem vfs.FS, path string, value any) (found bool, err error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(json.NewDecoder(file).Decode(value), file.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read %s: %w", path, err)
	}
	return true, nil
}
