package rafthost

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/wal"
)

// markFile holds the high-water mark of I8: the synced end of the write-ahead
// log (salt and position, 8 bytes each), then the kernel's boot ID. It is never
// synced, so it is valid only until a reboot. The boot ID enforces that on
// Linux even if the runtime directory is on a persistent file system.
type markFile struct {
	*os.File
	contents []byte
}

const markBytes = 16

func openMarkFile(directory string, node shard.NodeID) (*markFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the runtime directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("node-%d.mark", node)), os.O_RDWR|os.O_CREATE, 0o600)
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
