package rafthost

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/durable"
)

// A commit mark is the last entry that a replica has begun to apply. It is outside the data directory and survives a
// reboot, so verification notices a committed entry that all voters have lost. It is never synced: an old or missing
// mark is still a lower bound. See journal/bug-rollback-of-the-last-second.md.

const (
	commitMarksName = "commit-marks"
	// A shard's slot in the file has the replica ID, term and index, and then their checksum.
	commitMarkBytes      = 32
	commitChecksumOffset = 24

	commitMarkCheckInterval = time.Second
	displacedMarksName      = "displaced-commit-marks.json"
	maxDisplacedMarks       = 4096
)

// commitMarkFile has no file without a LedgerDirectory, and while its volume has failed.
type commitMarkFile struct {
	// mutex is held for reading during a write, so that file is not closed meanwhile.
	mutex sync.RWMutex
	file  vfs.File
}

// replaceFile closes the present file. next may be nil.
func (f *commitMarkFile) replaceFile(next vfs.File) {
	f.mutex.Lock()
	previous := f.file
	f.file = next
	f.mutex.Unlock()
	if previous != nil {
		_ = previous.Close() // As in writeCommitMark.
	}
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
	h.commitMarks.replaceFile(file)
	return nil
}

// runCommitMarkRepair releases a failed volume, so that it can be unmounted, and replaces a file that
// was deleted or that a mount has hidden.
func (h *Host) runCommitMarkRepair() {
	for h.config.LedgerDirectory != "" && shard.SleepContext(h.ctx, commitMarkCheckInterval) {
		err := h.openCommitMarks()
		if err != nil { // The next check retries it.
			h.commitMarks.replaceFile(nil)
		}
	}
}

func computeCommitMarkOffset(id shard.ID) int64 {
	const slotsPerIndex = int(shard.KindGroup) + 1
	return int64(id.Index()*slotsPerIndex+int(id.Kind())) * commitMarkBytes
}

// writeCommitMark must precede the application of committed.
func (h *Host) writeCommitMark(id shard.ID, replica ReplicaID, committed EntryID) {
	h.commitMarks.mutex.RLock()
	defer h.commitMarks.mutex.RUnlock()
	if h.commitMarks.file == nil {
		return
	}
	slot := make([]byte, 0, commitMarkBytes)
	for _, field := range [...]uint64{uint64(replica), committed.Term, committed.Index} {
		slot = binary.LittleEndian.AppendUint64(slot, field)
	}
	slot = binary.LittleEndian.AppendUint64(slot, xxhash.Sum64(slot))
	// A node serves with a failed ledger directory, which package ledger reports.
	_, _ = h.commitMarks.file.WriteAt(slot, computeCommitMarkOffset(id))
}

// commitMark is the contents of a slot.
type commitMark struct {
	Offset    int64     `json:"offset"`
	Replica   ReplicaID `json:"replica"`
	Committed EntryID   `json:"committed"`
}

// readCommitMarks returns the intact slots. It precedes runCommitMarkRepair.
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

// rollbackRecorder is a service that can keep its shard from serving after the loss of committed entries.
type rollbackRecorder interface {
	RecordRollback(ctx context.Context, voters []shard.NodeID) error
}

// recordLostEntries must succeed before poll verifies the replica.
func (r *replica) recordLostEntries(poll peerPoll) error {
	service, isRecorder := r.service.(rollbackRecorder)
	if !isRecorder || len(poll.absent) > 0 || poll.commitMark.Compare(poll.bestTail) <= 0 {
		return nil
	}
	err := service.RecordRollback(r.host.ctx, ListNodes(poll.membership.Voters))
	r.logger.Error("no replica has a committed entry", "committed", poll.commitMark, "best_tail", poll.bestTail, "error", err)
	return err
}
