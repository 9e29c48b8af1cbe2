//go:build linux || darwin

package store

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// The values of F_OFD_SETLK, which package unix lacks for Darwin.
const linuxLockCommand, darwinLockCommand = 37, 90

func setInodeLock(file *os.File, lockType int16) error {
	command := linuxLockCommand
	if runtime.GOOS == "darwin" || runtime.GOOS == "ios" {
		command = darwinLockCommand
	}
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: inodeLockOffset, Len: 1})
}

func lockInode(file *os.File) error {
	err := setInodeLock(file, unix.F_WRLCK)
	if errors.Is(err, unix.EAGAIN) {
		return ErrInUse
	}
	return err
}

func unlockInode(file *os.File) { _ = setInodeLock(file, unix.F_UNLCK) }
