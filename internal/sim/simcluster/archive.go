package simcluster

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const defaultArchiveWriteDuration = 10 * time.Millisecond

// archiveVolume is a file system in memory that all machines share. No fault of theirs affects it.
type archiveVolume struct {
	vfs.FS
	// writeDuration is the time that the creation of an object takes.
	writeDuration atomic.Int64
	isUnavailable atomic.Bool
}

func newArchiveVolume() *archiveVolume {
	v := &archiveVolume{}
	v.writeDuration.Store(int64(defaultArchiveWriteDuration))
	v.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if v.isUnavailable.Load() {
			return syscall.EIO
		} else if operation.Kind == errorfs.OpLink {
			time.Sleep(time.Duration(v.writeDuration.Load()))
		}
		return nil
	}))
	return v
}
