package rafthost

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/shard"
)

// logEntry locates one entry in the write-ahead log.
type logEntry struct {
	term      uint64
	position  uint64
	size      uint32
	entryType raftpb.EntryType
}

// raftLog is the in-memory index of one replica's entries. The data of every
// unapplied entry, and of a few applied ones, is cached.
type raftLog struct {
	base        EntryID // precedes entries[0]
	entries     []logEntry
	cached      []*raftpb.Entry // a suffix of entries
	cachedBytes int
}

// placeholderData stands in for the data of an entry that is not cached. It
// gives Raft's flow control the true size while the event loop does no I/O;
// Host.loadEntries substitutes the data before sending. Its pages are never
// touched, so it uses no physical memory.
var placeholderData [shard.MaxCommandBytes + 2*maxEntryBytes]byte

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholderData[0]
}

func (l *raftLog) reset(base EntryID) { *l = raftLog{base: base} }

func (l *raftLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *raftLog) getFirstCachedIndex() uint64 { return l.getLastIndex() + 1 - uint64(len(l.cached)) }

func (l *raftLog) getEntry(index uint64) *logEntry { return &l.entries[index-l.base.Index-1] }

func (l *raftLog) getTail() EntryID {
	if len(l.entries) == 0 {
		return l.base
	}
	return EntryID{l.entries[len(l.entries)-1].term, l.getLastIndex()}
}

// hasEntry reports whether id is an entry or the base of the log.
func (l *raftLog) hasEntry(id EntryID) bool {
	term, err := l.Term(id.Index)
	return err == nil && term == id.Term
}

// listCachedAfter returns the entries after index, which must all be cached.
func (l *raftLog) listCachedAfter(index uint64) []*raftpb.Entry {
	return l.cached[index+1-l.getFirstCachedIndex():]
}

// truncateFrom drops the entries from index on.
func (l *raftLog) truncateFrom(index uint64) {
	for len(l.cached) > 0 && l.cached[len(l.cached)-1].GetIndex() >= index {
		l.cachedBytes -= len(l.cached[len(l.cached)-1].Data)
		l.cached = l.cached[:len(l.cached)-1]
	}
	l.entries = l.entries[:index-l.base.Index-1]
}

// appendEntry replaces the entries from entry's index on.
func (l *raftLog) appendEntry(entry *raftpb.Entry, position uint64) {
	l.truncateFrom(entry.GetIndex())
	l.entries = append(l.entries, logEntry{entry.GetTerm(), position, uint32(len(entry.Data)), entry.GetType()})
	l.cacheEntry(entry)
}

func (l *raftLog) cacheEntry(entry *raftpb.Entry) {
	l.cached = append(l.cached, entry)
	l.cachedBytes += len(entry.Data)
}

// evictCache drops cached data up to index applied until the cache is within its limits.
func (l *raftLog) evictCache(applied uint64) {
	const maxCachedBytes, maxCachedCount = 512 << 10, 256
	for (l.cachedBytes > maxCachedBytes || len(l.cached) > maxCachedCount) && l.cached[0].GetIndex() <= applied {
		l.dropFirstCached()
	}
}

func (l *raftLog) dropFirstCached() {
	l.cachedBytes -= len(l.cached[0].Data)
	l.cached[0] = nil
	l.cached = l.cached[1:]
}

// compactTo drops the entries up to index.
func (l *raftLog) compactTo(index uint64) {
	if index <= l.base.Index {
		return
	}
	l.base, l.entries = EntryID{l.getEntry(index).term, index}, l.entries[index-l.base.Index:]
	for len(l.cached) > len(l.entries) {
		l.dropFirstCached()
	}
}

// findLastIndexBefore returns the last index stored before position, or the
// base. Positions are not sorted after an interrupted relocateEntries.
func (l *raftLog) findLastIndexBefore(position uint64) uint64 {
	index := l.getLastIndex()
	for index > l.base.Index && l.getEntry(index).position >= position {
		index--
	}
	return index
}

func (l *raftLog) buildEntry(index uint64, data []byte) *raftpb.Entry {
	entry := *l.getEntry(index)
	return &raftpb.Entry{Term: &entry.term, Index: &index, Type: &entry.entryType, Data: data}
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	const entryOverheadBytes = 32
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var result []*raftpb.Entry
	var totalSize uint64
	for index, firstCached := low, l.getFirstCachedIndex(); index < high; index++ {
		size := l.getEntry(index).size
		if totalSize += uint64(size) + entryOverheadBytes; totalSize > maxSize && index > low {
			break
		}
		if index >= firstCached {
			result = append(result, l.cached[index-firstCached])
		} else {
			result = append(result, l.buildEntry(index, placeholderData[:size]))
		}
	}
	return result, nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getEntry(index).term, nil
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// raftStorage completes raftLog to a raft.Storage.
type raftStorage struct {
	*raftLog
	replica *replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	r := s.replica
	return &raftpb.HardState{Term: new(r.record.Term), Vote: new(r.record.Vote), Commit: new(r.commitIndex)}, r.membership.toConfState(), nil
}

// Snapshot returns metadata only. sendSnapshot streams a state at least as new.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return buildRaftSnapshot(s.replica.applied, s.replica.membership), nil
}

func buildRaftSnapshot(applied EntryID, membership Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term, ConfState: membership.toConfState()}}
}
