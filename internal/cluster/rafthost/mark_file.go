package rafthost

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/wal"
)

// markFile holds the high-water mark of I8: the synced end of the write-ahead
// log (salt and position, 8 bytes each), then the kernel's boot ID. It is never
// synced, so it is valid only until a reboot. The boot ID enforces that on
// Linux even if the runtime directory is on a persistent file system.
type markFile struct {
	vfs.File
	contents []byte
}

const markBytes = 16

func (c HostConfig) locateMarkFile() (disk vfs.FS, path string) {
	disk = cmp.Or(c.RuntimeFS, vfs.Default)
	return disk, disk.PathJoin(c.RuntimeDirectory, fmt.Sprintf("node-%d.mark", c.Transport.NodeID()))
}

// DiscardMark makes the next start verify its disk against the other replicas, as after a reboot.
func DiscardMark(config HostConfig) error {
	disk, path := config.locateMarkFile()
	return disk.RemoveAll(path)
}

func openMarkFile(config HostConfig) (*markFile, error) {
	disk, path := config.locateMarkFile()
	if err := disk.MkdirAll(config.RuntimeDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create the runtime directory: %w", err)
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // absent on other systems
	return &markFile{file, append(make([]byte, markBytes), bootID...)}, err
}

// assessLog returns the highest trust that the mark allows for the replicas in log.
func (f *markFile) assessLog(log *wal.Log) Trust {
	stored := make([]byte, len(f.contents))
	if _, err := f.ReadAt(stored, 0); err != nil || !bytes.Equal(stored[markBytes:], f.contents[markBytes:]) {
		return TrustUnverified
	}
	if log.ContainsMark(wal.Mark{Salt: binary.LittleEndian.Uint64(stored), Position: binary.LittleEndian.Uint64(stored[8:])}) {
		return TrustVerified
	}
	return TrustStale
}

func (f *markFile) writeMark(mark wal.Mark) error {
	binary.LittleEndian.PutUint64(f.contents, mark.Salt)
	binary.LittleEndian.PutUint64(f.contents[8:], mark.Position)
	_, err := f.WriteAt(f.contents, 0)
	return err
}
