//go:build !js

package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
)

// resolveFile returns path without symbolic links. It creates a missing file, which SQLite would make
// world-readable.
func resolveFile(path string) (string, error) {
	// Closing a descriptor of an existing file would release this process's SQLite locks on it.
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return "", err
		}
	}
	return filepath.EvalSymlinks(path)
}

// acquireLock excludes every other opener of the store at resolvedPath. The lock belongs to its descriptor.
// SQLite's own POSIX locks end when the process closes any descriptor of the file, as a backup does.
func acquireLock(resolvedPath string) (release func() error, _ error) {
	lock := flock.New(resolvedPath + "-lock")
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = ErrInUse
	}
	if err != nil {
		return nil, err
	}
	releaseInode, err := lockInode(resolvedPath)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return sync.OnceValue(func() error { return errors.Join(releaseInode(), lock.Close()) }), nil
}
