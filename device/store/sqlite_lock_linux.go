package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// inodeLockOffset is beyond the bytes that SQLite locks.
const inodeLockOffset = 1 << 40

// lockInode excludes the openers of any hard link, bind mount or later name of path, until release is called.
func lockInode(path string) (release func() error, _ error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	setLock := func(lockType int16) error {
		return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: inodeLockOffset, Len: 1})
	}
	err = setLock(unix.F_WRLCK) // Where these locks are not supported, that of the path remains.
	if errors.Is(err, unix.EAGAIN) {
		return nil, errors.Join(ErrInUse, file.Close())
	}
	return func() error {
		_ = setLock(unix.F_UNLCK) // Closing alone would leave the lock to a child process that has yet to call exec.
		return file.Close()
	}, nil
}
