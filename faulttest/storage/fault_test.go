//go:build faulttest

package storage

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The ioctl requests FS_IOC_SHUTDOWN, FIFREEZE and FITHAW, and the flags of the first.
const (
	ioctlShutdown, ioctlFreeze, ioctlThaw = 0x8004587d, 0xc0045877, 0xc0045878

	shutdownAfterJournalCommit, shutdownWithoutFlush = 1, 2
)

// volume is an ext4 file system on a loop device.
type volume struct {
	t                                   *testing.T
	imagePath, mountPoint, mountOptions string
	frozenDirectory                     *os.File
}

func createVolume(t *testing.T, mountPoint string, sizeMiB int, mountOptions string) *volume {
	v := &volume{t: t, imagePath: mountPoint + ".img", mountPoint: mountPoint, mountOptions: mountOptions}
	harness.RequireSuccess(t, "create the mount point", os.MkdirAll(mountPoint, 0o700))
	runProgram(t, "mkfs.ext4", "-q", "-b", "4096", v.imagePath, fmt.Sprint(sizeMiB, "M"))
	v.mountImage()
	t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) })
	return v
}

func (v *volume) mountImage() {
	runProgram(v.t, "mount", "-o", "loop,"+v.mountOptions, v.imagePath, v.mountPoint)
}

// callIoctl refuses an unmounted volume, because the request would then reach the parent's file system.
func (v *volume) callIoctl(request uint, argument int) error {
	var own, parent unix.Stat_t
	if err := cmp.Or(unix.Stat(v.mountPoint, &own), unix.Stat(filepath.Dir(v.mountPoint), &parent)); err != nil || own.Dev == parent.Dev {
		return cmp.Or(err, fmt.Errorf("%s is not a mount point", v.mountPoint))
	}
	directory, err := os.Open(v.mountPoint)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.IoctlSetPointerInt(int(directory.Fd()), request, argument)
}

// cutPower discards every write that has not reached the device. With isTorn, a random half of the pages
// and all metadata reach it first, as background writeback may cause at any time.
func (v *volume) cutPower(isTorn bool) {
	flag := shutdownWithoutFlush
	if isTorn {
		v.writeRandomPages()
		flag = shutdownAfterJournalCommit
	}
	harness.RequireSuccess(v.t, "shut down the file system", v.callIoctl(ioctlShutdown, flag))
}

func (v *volume) writeRandomPages() {
	const pageBytes = 4096
	_ = filepath.WalkDir(v.mountPoint, func(path string, entry fs.DirEntry, err error) error {
		file, openErr := os.Open(path)
		if err != nil || openErr != nil {
			return nil
		}
		defer file.Close()
		info, _ := file.Stat()
		for offset := int64(0); !entry.IsDir() && offset < info.Size(); offset += pageBytes {
			if rand.IntN(2) == 0 {
				_ = unix.SyncFileRange(int(file.Fd()), offset, pageBytes, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
			}
		}
		return nil
	})
}

// restorePower mounts the volume again, which replays its journal.
func (v *volume) restorePower() {
	harness.RequireSuccess(v.t, "unmount", retryCall(callTimeout, func() error { return unix.Unmount(v.mountPoint, 0) }))
	v.mountImage()
}

// blockDials drops the packets of the connections that the first node of each pair opens to the second.
func (c *cluster) blockDials(pairs ...[2]int) (unblock func()) {
	table := fmt.Sprint("cut", rand.Uint32())
	script := fmt.Sprintf("add table ip %s; add chain ip %[1]s output { type filter hook output priority 0; }", table)
	for _, pair := range pairs {
		script += fmt.Sprintf("; add rule ip %s output meta skgid %d tcp dport %d drop", table, c.nodes[pair[0]].port, c.nodes[pair[1]].port+1)
	}
	runProgram(c.t, "nft", script)
	return func() { runProgram(c.t, "nft", "delete table ip "+table) }
}

// stallWrites blocks every write to the volume until resumeWrites.
func (v *volume) stallWrites() {
	var err error
	v.frozenDirectory, err = os.Open(v.mountPoint)
	harness.RequireSuccess(v.t, "open the mount point", err)
	v.t.Cleanup(v.resumeWrites)
	harness.RequireSuccess(v.t, "freeze the file system", v.callIoctl(ioctlFreeze, 0))
}

func (v *volume) resumeWrites() {
	if v.frozenDirectory != nil {
		_ = unix.IoctlSetPointerInt(int(v.frozenDirectory.Fd()), ioctlThaw, 0)
		_ = v.frozenDirectory.Close()
		v.frozenDirectory = nil
	}
}
