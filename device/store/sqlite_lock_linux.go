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
	err = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: inodeLockOffset, Len: 1})
	if errors.Is(err, unix.EAGAIN) {
		return nil, errors.Join(ErrInUse, file.Close())
	}
	return file.Close, nil // Where these locks are not supported, that of the path remains.
}
