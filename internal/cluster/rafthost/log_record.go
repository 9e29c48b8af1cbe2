package rafthost

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/wal"
)

// A write-ahead log record starts with its type (1 byte) and shard (4 bytes).
// Integers are little-endian.
const (
	// recordEntry continues with term, index and commit index (8 bytes each),
	// entry type (1 byte) and data.
	recordEntry = iota + 1
	// recordReplica continues with a replicaRecord in JSON.
	recordReplica
	// recordReset empties the shard's log. It continues with the new base in JSON.
	recordReset

	recordPrefixBytes = 5
	entryPrefixBytes  = recordPrefixBytes + 25
)

// replicaRecord is a replica's durable state other than its entries. An ID of 0
// is the tombstone of a destroyed replica.
type replicaRecord struct {
	ID    ReplicaID `json:"id"`
	Term  uint64    `json:"term"`
	Vote  uint64    `json:"vote"`
	Trust Trust     `json:"trust"`
	// VoteFloor is the least log tail that this replica may vote for (I8).
	VoteFloor EntryID `json:"vote_floor"`
	// Compacted is the base of the log, and is durable in Pebble. It exposes a state
	// that is older than the log even if truncation has left the shard no entry.
	Compacted EntryID `json:"compacted"`
	// AppliedIndex keeps an applied membership change committed across a restart.
	AppliedIndex uint64 `json:"applied_index"`
	// Epochs includes the replica's own.
	Epochs verificationEpochs `json:"epochs,omitempty"`
	// ArchivedTerm is the highest term that the archive is known to have had. It exposes an old or wrong archive.
	ArchivedTerm uint64 `json:"archived_term,omitempty"`
}

func appendJSONRecord(batch *wal.Batch, recordType byte, id shard.ID, value any) {
	batch.AppendRecord(binary.LittleEndian.AppendUint32([]byte{recordType}, uint32(id)), mustMarshalJSON(value))
}

// appendEntryRecord stores the commit index with the entry. That suffices for
// Raft's rule that a log with two membership changes knows the first is committed.
func appendEntryRecord(batch *wal.Batch, id shard.ID, entry *raftpb.Entry, commitIndex uint64) (position uint64) {
	prefix := append(make([]byte, 0, entryPrefixBytes), recordEntry)
	prefix = binary.LittleEndian.AppendUint32(prefix, uint32(id))
	prefix = binary.LittleEndian.AppendUint64(prefix, entry.GetTerm())
	prefix = binary.LittleEndian.AppendUint64(prefix, entry.GetIndex())
	prefix = binary.LittleEndian.AppendUint64(prefix, min(commitIndex, entry.GetIndex()))
	return batch.AppendRecord(append(prefix, byte(entry.GetType())), entry.Data)
}

func readEntryData(reader *wal.Reader, entry logEntry) ([]byte, error) {
	record, err := reader.ReadRecord(entry.position, entryPrefixBytes+int(entry.size))
	if err != nil {
		return nil, err
	}
	return record[entryPrefixBytes:], nil
}

// loggedState is what the write-ahead log holds for one shard.
type loggedState struct {
	record      replicaRecord
	log         raftLog
	commitIndex uint64
}

// logReplay accumulates the records of a write-ahead log.
type logReplay map[shard.ID]*loggedState

func (replay logReplay) visitRecord(position uint64, record []byte) error {
	if len(record) < recordPrefixBytes {
		return fmt.Errorf("%w: record at position %d has %d bytes", wal.ErrCorrupt, position, len(record))
	}
	id, body := shard.ID(binary.LittleEndian.Uint32(record[1:])), record[recordPrefixBytes:]
	if replay[id] == nil {
		replay[id] = &loggedState{}
	}
	var err error
	switch state := replay[id]; record[0] {
	case recordEntry:
		err = state.replayEntry(position, body)
	case recordReplica:
		err = json.Unmarshal(body, &state.record)
	case recordReset:
		state.log, state.commitIndex = raftLog{}, 0
		err = json.Unmarshal(body, &state.log.base)
	default:
		err = fmt.Errorf("unknown type %d", record[0])
	}
	if err != nil {
		return fmt.Errorf("%w: record at position %d: %w", wal.ErrCorrupt, position, err)
	}
	return nil
}

func (s *loggedState) replayEntry(position uint64, body []byte) error {
	size := len(body) - (entryPrefixBytes - recordPrefixBytes)
	if size < 0 || size > len(placeholderData) || binary.LittleEndian.Uint64(body[8:]) == 0 {
		return fmt.Errorf("invalid entry of %d bytes", len(body))
	}
	id := EntryID{binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:])}
	s.commitIndex = max(s.commitIndex, binary.LittleEndian.Uint64(body[16:]))
	switch {
	case id.Index <= s.log.base.Index || id.Index > s.log.getLastIndex()+1:
		// The preceding entries were truncated, so the base's term is unknown.
		s.log.reset(EntryID{Index: id.Index - 1})
	case s.log.hasEntry(id):
		// relocateEntries copied this entry. If a crash interrupted the copy, the
		// later entries exist only at their old positions and must be kept.
		s.log.getEntry(id.Index).position = position
		return nil
	}
	s.log.truncateFrom(id.Index)
	s.log.entries = append(s.log.entries, logEntry{id.Term, position, uint32(size), raftpb.EntryType(body[24])})
	return nil
}
