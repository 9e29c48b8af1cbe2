//go:build !linux && !darwin && !windows && !js

package store

import (
	"errors"
	"os"
)

// lockInode fails, because a lock of the whole file would conflict with SQLite's own on this system.
func lockInode(*os.File) error { return errors.ErrUnsupported }

func unlockInode(*os.File) {}
