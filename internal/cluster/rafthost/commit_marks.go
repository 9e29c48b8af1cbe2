package rafthost

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// A commit mark is an entry that a replica knows to be committed. It is outside the data directory and survives a
// reboot, so verification notices a committed entry that all voters have lost. Only a leader exposes entries, and it
// first waits for a durable mark on some voter. See journal/bugs/rollback-of-the-last-second.md.

const (
	commitMarksName = "commit-marks"
	// A shard's slot in the file has the replica ID, term and index, and then their checksum.
	commitMarkBytes      = 32
	commitChecksumOffset = 24

	commitMarkCheckInterval = time.Second
	displacedMarksName      = "displaced-commit-marks.json"
	maxDisplacedMarks       = 4096
)

// After a write that exceeds markTimeout, the writer pauses for markPauseFactor times its duration.
const (
	markPauseFactor = 8
	maxMarkPause    = 15 * time.Second
)

var errNoCommitMarkFile = errors.New("the commit marks cannot be opened")

// commitMarkFile is written by one goroutine, so a slow volume blocks only those who wait for a markWrite.
type commitMarkFile struct {
	// file belongs to runCommitMarkWriter. It is nil without a LedgerDirectory, and while its volume has failed.
	file   vfs.File
	writes *queue[*markWrite]
	// hasFailed describes the latest sync, or a later failure.
	hasFailed atomic.Bool

	mutex  sync.Mutex
	latest map[shard.ID]commitMark
	// nextWrite is in writes and has not started. It may be nil.
	nextWrite *markWrite
}

// markWrite is one group commit of marks.
type markWrite struct {
	marks        map[shard.ID]commitMark
	needsSync    bool
	creationTime time.Time
	done         chan struct{}
	err          error // valid once done is closed
}

// replaceFile closes the present file. next may be nil.
func (f *commitMarkFile) replaceFile(next vfs.File) {
	if f.file != nil {
		_ = f.file.Close() // Each write has reported its own result.
	}
	f.file = next
}

func (h *Host) getLedgerPath(name string) string {
	return h.config.LedgerFS.PathJoin(h.config.LedgerDirectory, name)
}

func (h *Host) openCommitMarks() error {
	if h.config.LedgerDirectory == "" {
		return nil
	}
	file, err := h.config.LedgerFS.OpenReadWrite(h.getLedgerPath(commitMarksName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open the commit marks: %w", err)
	}
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		_ = durable.SyncDirectory(h.config.LedgerFS, h.config.LedgerDirectory) // A failed volume fails the writes too.
	}
	h.commitMarks.replaceFile(file)
	return nil
}

// runCommitMarkWriter also opens the file again at intervals. That releases a failed volume, so that it can be
// unmounted, and replaces a file that was deleted or that a mount has hidden.
func (h *Host) runCommitMarkWriter() {
	if h.config.LedgerDirectory == "" {
		return
	}
	ticker := time.NewTicker(commitMarkCheckInterval)
	defer ticker.Stop()
	for f := &h.commitMarks; ; {
		select {
		case <-h.ctx.Done():
			return
		case <-f.writes.ready:
			start := time.Now()
			f.writes.drain(func(write *markWrite) {
				write.err = f.executeWrite(write)
				f.hasFailed.Store(write.err != nil || f.hasFailed.Load() && !write.needsSync)
				close(write.done)
			})
			// No leader has waited for so slow a write, and continuous syncs would starve the other users of that volume.
			if duration := time.Since(start); duration > markTimeout {
				shard.SleepContext(h.ctx, min(markPauseFactor*duration, maxMarkPause))
			}
		case <-ticker.C:
			err := h.openCommitMarks()
			if err != nil { // The next check retries it.
				f.replaceFile(nil)
			}
			f.hasFailed.Store(err != nil || f.hasFailed.Load() && f.file.SyncData() != nil)
		}
	}
}

func computeCommitMarkOffset(id shard.ID) int64 {
	const slotsPerIndex = int(shard.KindGroup) + 1
	return int64(id.Index()*slotsPerIndex+int(id.Kind())) * commitMarkBytes
}

// writeCommitMark does not block, and never lowers the mark of replica. It returns nil without a LedgerDirectory.
func (h *Host) writeCommitMark(id shard.ID, replica ReplicaID, committed EntryID, needsSync bool) *markWrite {
	if h.config.LedgerDirectory == "" {
		return nil
	}
	f := &h.commitMarks
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if latest := f.latest[id]; latest.Replica != replica || latest.Committed.Compare(committed) < 0 {
		f.latest[id] = commitMark{computeCommitMarkOffset(id), replica, committed}
	}
	if f.nextWrite == nil {
		f.nextWrite = &markWrite{marks: map[shard.ID]commitMark{}, creationTime: time.Now(), done: make(chan struct{})}
		f.writes.push(f.nextWrite)
	}
	f.nextWrite.marks[id], f.nextWrite.needsSync = f.latest[id], f.nextWrite.needsSync || needsSync
	return f.nextWrite
}

func (f *commitMarkFile) getLatestMark(id shard.ID) commitMark {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.latest[id]
}

func (f *commitMarkFile) executeWrite(write *markWrite) (err error) {
	f.mutex.Lock()
	f.nextWrite = nil
	f.mutex.Unlock()
	if f.file == nil {
		return errNoCommitMarkFile
	}
	slot := make([]byte, 0, commitMarkBytes)
	for _, mark := range write.marks {
		slot = slot[:0]
		for _, field := range [...]uint64{uint64(mark.Replica), mark.Committed.Term, mark.Committed.Index} {
			slot = binary.LittleEndian.AppendUint64(slot, field)
		}
		slot = binary.LittleEndian.AppendUint64(slot, xxhash.Sum64(slot))
		_, writeErr := f.file.WriteAt(slot, mark.Offset)
		err = cmp.Or(err, writeErr)
	}
	if write.needsSync {
		err = cmp.Or(err, f.file.SyncData())
	}
	return err
}

// commitMark is the contents of a slot.
type commitMark struct {
	Offset    int64     `json:"offset"`
	Replica   ReplicaID `json:"replica"`
	Committed EntryID   `json:"committed"`
}

// readCommitMarks returns the intact slots. It precedes runCommitMarkWriter.
func (h *Host) readCommitMarks() (marks []commitMark) {
	slot := make([]byte, commitMarkBytes)
	decodeField := func(offset int) uint64 { return binary.LittleEndian.Uint64(slot[offset:]) }
	for offset := int64(0); ; offset += commitMarkBytes {
		byteCount, _ := h.commitMarks.file.ReadAt(slot, offset)
		if byteCount < commitMarkBytes {
			return marks
		}
		if decodeField(commitChecksumOffset) == xxhash.Sum64(slot[:commitChecksumOffset]) {
			marks = append(marks, commitMark{offset, ReplicaID(decodeField(0)), EntryID{decodeField(8), decodeField(16)}})
		}
	}
}

// recoverCommitMarks returns the marks of the recovered replicas. It first saves those of other replicas in
// displacedMarksName, because this process will overwrite their slots, and their data directory may return.
func (h *Host) recoverCommitMarks(recovered map[shard.ID]recoveredReplica) map[shard.ID]EntryID {
	if h.config.LedgerDirectory == "" {
		return nil
	}
	var stored, displaced []commitMark
	path := h.getLedgerPath(displacedMarksName)
	_, _ = durable.ReadJSON(h.config.LedgerFS, path, &stored) // A missing mark is still a lower bound.
	shardsByOffset := map[int64]shard.ID{}
	for id := range recovered {
		shardsByOffset[computeCommitMarkOffset(id)] = id
	}
	own := map[shard.ID]EntryID{}
	for _, mark := range slices.Concat(stored, h.readCommitMarks()) { // The later mark of a replica replaces the earlier.
		if id, found := shardsByOffset[mark.Offset]; found && recovered[id].record.ID == mark.Replica {
			own[id] = mark.Committed
			if log := recovered[id].log; mark.Committed.Compare(log.getTail()) <= 0 {
				h.commitMarks.latest[id] = mark // The replay of earlier entries must not lower it.
			}
		}
		displaced = slices.DeleteFunc(displaced, func(earlier commitMark) bool {
			return earlier.Offset == mark.Offset && earlier.Replica == mark.Replica
		})
		if slices.Contains(stored, mark) || recovered[shardsByOffset[mark.Offset]].record.ID != mark.Replica {
			displaced = append(displaced, mark)
		}
	}
	if !slices.Equal(displaced, stored) {
		err := durable.WriteJSON(h.config.LedgerFS, path, displaced[max(0, len(displaced)-maxDisplacedMarks):])
		if err != nil {
			h.config.Logger.Warn("saving the commit marks of other replicas failed", "error", err)
		}
	}
	return own
}
