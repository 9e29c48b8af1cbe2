//go:build !js

package store

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/gofrs/flock"
)

// inodeLockOffset is the byte that lockInode locks, beyond those that SQLite locks. That excludes the openers of any
// hard link, bind mount or later name of the file.
const inodeLockOffset = 1 << 40

// resolveFile returns the result of resolvePath. It creates a missing file, which SQLite would make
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
	return resolvePath(path)
}

// acquireLock excludes every other opener of the store at resolvedPath. The lock belongs to its descriptor.
// SQLite's own POSIX locks end when the process closes any descriptor of the file, as a backup does.
func acquireLock(resolvedPath string) (release func() error, _ error) {
	lock := flock.New(resolvedPath + "-lock")
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = ErrInUse
	}
	// Without a free inode for the lock file, the lock of the database's file must suffice.
	if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return nil, err
	}
	file, openErr := os.OpenFile(resolvedPath, os.O_RDWR, 0)
	if openErr != nil {
		return nil, errors.Join(openErr, lock.Close())
	}
	// Where the file system does not support this lock, that of the path remains.
	inodeErr := lockInode(file)
	if errors.Is(inodeErr, ErrInUse) || inodeErr != nil && !isLocked {
		return nil, errors.Join(inodeErr, err, file.Close(), lock.Close())
	}
	return sync.OnceValue(func() error {
		unlockInode(file) // Closing alone would leave the lock to a child process that has yet to call exec.
		return errors.Join(file.Close(), lock.Close())
	}), nil
}
