package rafthost

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
	"korvel.example/korvel/internal/cluster/wal"
)

// The entries of the data directory.
const (
	formatFileName     = "format.json"
	lockFileName       = "lock"
	logDirectoryName   = "log"
	stateDirectoryName = "state"
	// stagingDirectoryName holds the tables of incoming snapshots.
	stagingDirectoryName = "staging"
)

// durableEntryNames are the entries that hold or describe the replicas, except their segments.
var durableEntryNames = []string{
	formatFileName, logDirectoryName, stateDirectoryName,
	logDirectoryName + corruptionSuffix, stateDirectoryName + corruptionSuffix,
}

// storage is a node's write-ahead log, state and high-water mark.
type storage struct {
	config   HostConfig
	nodeID   shard.NodeID
	disk     *diskSpace
	stateFS  *stateFS
	log      *wal.Log
	db       *pebble.DB
	options  *pebble.Options
	markFile *markFile
	closers  []io.Closer
	// origin and importedShards describe the shards that had no replica yet when the storage was opened.
	origin         string
	importedShards []shard.ID

	writeStallCount atomic.Uint64
}

// recoveredReplica is a replica as found on disk.
type recoveredReplica struct {
	loggedState
	appliedState
}

func (c HostConfig) getPath(name string) string { return c.DataFS.PathJoin(c.DataDirectory, name) }

func openStorage(config HostConfig, disk *diskSpace, fail func(error)) (*storage, map[shard.ID]recoveredReplica, error) {
	s := &storage{config: config, nodeID: config.Transport.NodeID(), disk: disk}
	recovered, err := s.open(fail)
	if err != nil {
		return nil, nil, errors.Join(err, recordCorruption(config, err), s.close())
	}
	return s, recovered, nil
}

func (s *storage) open(fail func(error)) (map[shard.ID]recoveredReplica, error) {
	if err := s.claimDirectory(); err != nil {
		return nil, err
	}
	if err := s.syncExistingEntries(); err != nil {
		return nil, fmt.Errorf("sync the existing files: %w", err)
	}
	replay, err := s.openLog()
	if err != nil {
		return nil, err
	}
	if err := s.openState(replay, fail); err != nil {
		return nil, err
	}
	if s.markFile, err = openMarkFile(s.config); err != nil {
		return nil, err
	}
	s.closers = append(s.closers, s.markFile)
	diskTrust := s.markFile.assessLog(s.log)
	if diskTrust == TrustStale {
		s.quarantineLogTail()
	}
	return s.recoverReplicas(replay, diskTrust)
}

func (c HostConfig) lockDirectory() (io.Closer, error) {
	if err := durable.CreateDirectory(c.DataFS, c.DataDirectory); err != nil {
		return nil, err
	}
	lock, err := c.DataFS.Lock(c.getPath(lockFileName))
	if err != nil {
		return nil, fmt.Errorf("acquire the lock, which another process may hold: %w", err)
	}
	return lock, nil
}

func (s *storage) claimDirectory() error {
	fileSystem := s.config.DataFS
	lock, err := s.config.lockDirectory()
	if err != nil {
		return err
	}
	s.closers = append(s.closers, lock)
	if _, err := s.checkFormatFile(); err != nil {
		return err
	}
	if err := durable.CreateDirectory(fileSystem, s.config.getPath(segmentDirectoryName)); err != nil {
		return err
	}
	staging := s.config.getPath(stagingDirectoryName)
	return errors.Join(fileSystem.RemoveAll(staging), durable.CreateDirectory(fileSystem, staging))
}

// syncExistingEntries precedes every acknowledgement that depends on them (P1), because a
// restored directory may exist only in the page cache. It skips the lock file: closing any
// descriptor of that would release the lock.
func (s *storage) syncExistingEntries() error {
	fileSystem, directory := s.config.DataFS, s.config.DataDirectory
	for _, name := range durableEntryNames {
		if err := durable.SyncRecursively(fileSystem, s.config.getPath(name)); err != nil {
			return err
		}
	}
	// The parent of a mount point may be unreadable, or on a file system without fsync.
	if err := durable.SyncDirectory(fileSystem, s.config.getPath("..")); err != nil {
		s.config.Logger.Warn("the parent of the data directory cannot be synced", "error", err)
	}
	return durable.SyncDirectory(fileSystem, directory)
}

func (s *storage) openState(replay logReplay, fail func(error)) error {
	if err := s.config.quarantineIfMarked(stateDirectoryName); err != nil {
		return err
	}
	s.stateFS = newStateFS(s.config.DataFS, func(err error) { fail(classifyDamage(err, pebble.ErrCorruption)) })
	s.options = buildPebbleOptions(s.config, s.stateFS)
	if err := s.options.Validate(); err != nil { // inspectState would take that error for corruption.
		return fmt.Errorf("invalid storage options: %w", err)
	}
	err := s.inspectState(replay)
	if pebble.IsCorruptionError(err) {
		clear(s.stateFS.files)
		err = s.config.quarantineEntry(stateDirectoryName, err)
	}
	if err != nil {
		return err
	}
	s.options.EventListener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { s.writeStallCount.Add(1) }
	configureValueSeparation(s.options, func() bool { return s.disk.isLow.Load() })
	s.db, err = pebble.Open(s.config.getPath(stateDirectoryName), s.options)
	if err == nil {
		s.closers = append(s.closers, s.db)
	}
	return err
}

func (s *storage) openLog() (replay logReplay, err error) {
	if err := s.config.quarantineIfMarked(logDirectoryName); err != nil {
		return nil, err
	}
	openOnce := func() (err error) {
		replay = logReplay{}
		segmentBytes := s.config.LogRetentionBytes / retainedSegmentCount
		s.log, err = wal.Open(s.config.DataFS, s.config.getPath(logDirectoryName), segmentBytes, replay.visitRecord)
		return err
	}
	err = openOnce()
	if isDamage(err) {
		if err := s.config.quarantineEntry(logDirectoryName, err); err != nil {
			return nil, err
		}
		err = openOnce()
	}
	if err == nil {
		s.closers = append(s.closers, s.log)
	}
	return replay, err
}

// recoverReplicas joins the state in Pebble with the log. It makes each
// replica's trust durable before the high-water mark advances, so that a second
// restart cannot promote an unverified disk (I8).
func (s *storage) recoverReplicas(replay logReplay, diskTrust Trust) (map[shard.ID]recoveredReplica, error) {
	states, err := listAppliedStates(s.db)
	if err != nil {
		return nil, err
	}
	recovered, batch := map[shard.ID]recoveredReplica{}, &wal.Batch{}
	batch.Reset(s.log.GetEndMark().Position)
	reader := s.log.NewReader()
	defer reader.Close()
	for id, state := range states {
		if state.Origin != "" {
			s.origin, s.importedShards = state.Origin, append(s.importedShards, id)
			continue
		}
		if owner := state.ReplicaID.NodeID(); owner != s.nodeID {
			return nil, fmt.Errorf("found a replica of node %d, expected node %d", owner, s.nodeID)
		}
		logged := cmp.Or(replay[id], &loggedState{})
		logged.record.Trust = min(logged.record.Trust, diskTrust)
		wasReset := logged.alignWith(state)
		appendJSONRecord(batch, recordReplica, id, logged.record)
		if wasReset { // after the record, because it erases the evidence for a lower trust
			appendJSONRecord(batch, recordReset, id, state.Applied)
		}
		for index := state.Applied.Index + 1; index <= logged.log.getLastIndex(); index++ {
			data, err := readEntryData(reader, *logged.log.getEntry(index))
			if err != nil {
				return nil, err
			}
			logged.log.cacheEntry(logged.log.buildEntry(index, data))
		}
		recovered[id] = recoveredReplica{*logged, state}
	}
	if err := s.checkImport(); err != nil {
		return nil, err
	}
	if err := s.repairFormatFile(); err != nil {
		return nil, err
	}
	s.config.Logger.Info("recovered replicas", "replica_count", len(recovered), "disk", diskTrust.String())
	return recovered, s.writeBatch(batch)
}

// alignWith makes the log continue from state, and reports whether that emptied it.
func (s *loggedState) alignWith(state appliedState) (wasReset bool) {
	applied := state.Applied
	if s.record.ID != state.ReplicaID || max(s.log.base.Index, s.record.Compacted.Index) > applied.Index {
		// The log was lost, belongs to another replica, or is newer than the state.
		*s = loggedState{record: replicaRecord{ID: state.ReplicaID, Trust: TrustStale}}
	}
	switch {
	case s.log.base.Term != 0:
	case s.log.base.Index == applied.Index:
		s.log.base = applied
	case s.log.base.Index == s.record.Compacted.Index:
		s.log.base = s.record.Compacted
	case len(s.log.entries) > 0: // the first entry supplies the term
		s.log.compactTo(s.log.base.Index + 1)
	}
	if wasReset = !s.log.hasEntry(applied); wasReset { // a crash followed the ingestion of a snapshot
		s.log.reset(applied)
	}
	s.commitIndex = min(max(s.commitIndex, s.record.AppliedIndex, applied.Index), s.log.getLastIndex())
	if term := s.log.getTail().Term; s.record.Term < term {
		s.record.Term, s.record.Vote = term, 0
	}
	return wasReset
}

func listAppliedStates(db *pebble.DB) (map[shard.ID]appliedState, error) {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	states := map[shard.ID]appliedState{}
	for valid := iterator.First(); valid && err == nil; {
		id := shard.ID(binary.BigEndian.Uint32(iterator.Key()))
		states[id], err = readAppliedState(db, id)
		valid = iterator.SeekGE(getKeyRange(id).End)
	}
	return states, cmp.Or(err, iterator.Close())
}

// writeBatch syncs batch and then advances the high-water mark. Nothing in the
// batch is acknowledged before it returns (P1, I8).
func (s *storage) writeBatch(batch *wal.Batch) error {
	if err := s.log.WriteBatch(batch); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	return s.markFile.writeMark(s.log.GetEndMark())
}

// persistAppliedStates durably stores metadata that no log entry can reproduce.
func (s *storage) persistAppliedStates(states map[shard.ID]appliedState) error {
	for id, state := range states {
		if err := newBatchStore(s.db, id).commitWrites(state, true); err != nil {
			return err
		}
	}
	return s.db.Flush()
}

func (s *storage) close() error {
	var err error
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer.Close())
	}
	s.closers = nil
	return err
}
