package rafthost

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard/durable"
	"korvel.example/korvel/internal/cluster/wal"
)

// corruptionSuffix follows the name of the log or state directory in the name of
// a marker file. The next start quarantines that directory.
const corruptionSuffix = "-corrupt.json"

// isDamage reports whether err, from reading a file that must exist, shows that the file is damaged.
func isDamage(err error) bool {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && pathError.Op == "read" {
		return isMediaError(err)
	}
	return pebble.IsCorruptionError(err) || errors.Is(err, durable.ErrDamaged) || errors.Is(err, wal.ErrCorrupt) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// isReadDamage is isDamage for an operation that creates no file, so that a failure of open or stat counts too.
func isReadDamage(err error) bool { return isDamage(err) || isMediaError(err) }

// isMediaError reports whether the device failed, or the file system found a wrong checksum or structure.
func isMediaError(err error) bool {
	const linuxEUCLEAN = syscall.Errno(117) // Package syscall defines it only on Linux.
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || runtime.GOOS == "linux" && errors.Is(err, linuxEUCLEAN)
}

// classifyDamage adds corruption, which is pebble.ErrCorruption or wal.ErrCorrupt, to the error of a read that shows damage.
func classifyDamage(err, corruption error) error {
	if !isReadDamage(err) || errors.Is(err, corruption) {
		return err
	}
	return fmt.Errorf("%w: %w", corruption, err)
}

// failOnDamage stops the host if err, from a read of the state, shows damage.
func (h *Host) failOnDamage(err error) {
	if err != nil && isDamage(err) {
		h.fail(classifyDamage(err, pebble.ErrCorruption))
	}
}

// recordCorruption remembers across a restart that err reports a corrupt log or state.
func recordCorruption(config HostConfig, err error) error {
	name := stateDirectoryName
	if errors.Is(err, wal.ErrCorrupt) {
		name = logDirectoryName
	} else if !pebble.IsCorruptionError(err) {
		return nil
	}
	return durable.WriteJSON(config.DataFS, config.getPath(name+corruptionSuffix), err.Error())
}

func (c HostConfig) buildQuarantinePath(name string) string {
	return c.getPath(fmt.Sprintf("quarantine-%d-%s", time.Now().UnixNano(), c.DataFS.PathBase(name)))
}

// quarantineEntry renames an entry of the data directory and keeps it for the
// operator, because it may be the last copy.
func (c HostConfig) quarantineEntry(name string, cause any) error {
	destination := c.buildQuarantinePath(name)
	c.Logger.Error("quarantining corrupt data, which will be rebuilt", "path", destination, "cause", fmt.Sprint(cause))
	if err := c.DataFS.Rename(c.getPath(name), destination); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(c.DataFS, c.DataDirectory)
}

// quarantineIfMarked acts on the marker of recordCorruption, whatever its contents are.
func (c HostConfig) quarantineIfMarked(name string) error {
	markerPath, cause := c.getPath(name+corruptionSuffix), "unknown"
	if found, err := durable.ReadJSON(c.DataFS, markerPath, &cause); !found && !isDamage(err) {
		return err
	}
	if err := c.quarantineEntry(name, cause); err != nil {
		return err
	}
	return errors.Join(c.DataFS.Remove(markerPath), durable.SyncDirectory(c.DataFS, c.DataDirectory))
}

// quarantineLogTail copies the last segment of a log that ends before the high-water
// mark. If damage ended it, the records after the damage are intact there.
func (s *storage) quarantineLogTail() {
	extents := s.log.ListExtents()
	if len(extents) < 2 { // the last one is new
		return
	}
	source := extents[len(extents)-2].Path
	destination := s.config.buildQuarantinePath(source)
	err := vfs.Copy(s.config.DataFS, source, destination)
	s.config.Logger.Error("quarantining a copy of the last log segment, which lacks synced records",
		"path", destination, "error", err)
}

// readMetadata decodes a JSON file of the data directory. It quarantines a
// damaged one, which then counts as missing.
func (c HostConfig) readMetadata(name string, value any) (found bool, err error) {
	found, err = durable.ReadJSON(c.DataFS, c.getPath(name), value)
	if isDamage(err) {
		return false, c.quarantineEntry(name, err)
	}
	return found, err
}

// ReadMetadata decodes a file of the data directory that durable.WriteJSON wrote.
// It quarantines a damaged one, which then counts as missing.
func (h *Host) ReadMetadata(name string, value any) (found bool, err error) {
	return h.config.readMetadata(name, value)
}
