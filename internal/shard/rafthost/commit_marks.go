package rafthost

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/shard"
)

// A commit mark is the last entry that a replica has begun to apply. It is outside the data directory and survives a
// reboot, so verification notices a committed entry that all voters have lost. It is never synced: an old or missing
// mark is still a lower bound. See journal/bug-rollback-of-the-last-second.md.

const (
	commitMarksName = "commit-marks"
	// A shard's slot in the file has the replica ID, term and index, and then their checksum.
	commitMarkBytes      = 32
	commitChecksumOffset = 24
)

// openCommitMarks leaves h.commitMarks nil without a LedgerDirectory.
func (h *Host) openCommitMarks() error {
	if h.config.LedgerDirectory == "" {
		return nil
	}
	path := h.config.LedgerFS.PathJoin(h.config.LedgerDirectory, commitMarksName)
	file, err := h.config.LedgerFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open the commit marks: %w", err)
	}
	h.commitMarks = file
	return nil
}

func computeCommitMarkOffset(id shard.ID) int64 {
	const slotsPerIndex = int(shard.KindGroup) + 1
	return int64(id.Index()*slotsPerIndex+int(id.Kind())) * commitMarkBytes
}

// writeCommitMark must precede the application of committed.
func (h *Host) writeCommitMark(id shard.ID, replica ReplicaID, committed EntryID) {
	if h.commitMarks == nil {
		return
	}
	slot := make([]byte, 0, commitMarkBytes)
	for _, field := range [...]uint64{uint64(replica), committed.Term, committed.Index} {
		slot = binary.LittleEndian.AppendUint64(slot, field)
	}
	slot = binary.LittleEndian.AppendUint64(slot, xxhash.Sum64(slot))
	// A node serves with a failed ledger directory, which package ledger reports.
	_, _ = h.commitMarks.WriteAt(slot, computeCommitMarkOffset(id))
}

// readCommitMark returns zero unless the slot is intact and belongs to replica.
func (h *Host) readCommitMark(id shard.ID, replica ReplicaID) EntryID {
	if h.commitMarks == nil {
		return EntryID{}
	}
	slot := make([]byte, commitMarkBytes)
	_, err := h.commitMarks.ReadAt(slot, computeCommitMarkOffset(id))
	decodeField := func(offset int) uint64 { return binary.LittleEndian.Uint64(slot[offset:]) }
	isIntact := err == nil && decodeField(commitChecksumOffset) == xxhash.Sum64(slot[:commitChecksumOffset])
	if !isIntact || decodeField(0) != uint64(replica) {
		return EntryID{}
	}
	return EntryID{Term: decodeField(8), Index: decodeField(16)}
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
