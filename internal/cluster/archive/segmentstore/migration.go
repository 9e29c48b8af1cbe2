package segmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	migrationRetryDelay      = time.Second
	confirmationPollInterval = 100 * time.Millisecond
)

// localFiles lists the segments that the node has yet to move to the archive. Each node moves all of its files, also
// those of shards that it has left, because it may have the only intact copy.
type localFiles struct {
	mutex sync.Mutex
	// segments have no size, and are sorted by number. A shard without any is absent.
	segments map[shard.ID][]shard.Segment
	failure  error
}

func (l *localFiles) countFiles(id shard.ID) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.segments[id])
}

func (l *localFiles) hasFile(id shard.ID, segment shard.Segment) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.segments[id], shard.Segment{Number: segment.Number, Checksum: segment.Checksum})
}

func (l *localFiles) listSegments(id shard.ID) []shard.Segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.segments[id])
}

func (l *localFiles) recordResult(id shard.ID, segment shard.Segment, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure = err; err != nil {
		return
	}
	l.segments[id] = slices.DeleteFunc(l.segments[id], func(other shard.Segment) bool { return other == segment })
	if len(l.segments[id]) == 0 {
		delete(l.segments, id)
	}
}

// ListLocalShards returns the shards of which the node may have the only copy of a segment. It does no I/O.
func (s *Store) ListLocalShards() []shard.ID {
	s.local.mutex.Lock()
	defer s.local.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.local.segments))
}

// ExplainWait returns "" unless the node has local files. It does no I/O.
func (s *Store) ExplainWait() string {
	count := s.GetStatistics().LocalFileCount
	s.local.mutex.Lock()
	defer s.local.mutex.Unlock()
	if count == 0 {
		return ""
	} else if s.local.failure != nil {
		return fmt.Sprintf("moving %d segments to the archive: %v", count, s.local.failure)
	}
	return fmt.Sprintf("moving %d segments to the archive", count)
}

func (s *Store) getLocalPath(id shard.ID, segment shard.Segment) string {
	return s.config.FS.PathJoin(s.config.LocalDirectory, id.String(), segment.FileName())
}

// listLocalFiles ignores entries with other names.
func (s *Store) listLocalFiles() error {
	disk := s.config.FS
	s.local.segments = map[shard.ID][]shard.Segment{}
	shardNames, err := disk.List(s.config.LocalDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, shardName := range shardNames {
		id, err := shard.ParseID(shardName)
		if err != nil {
			continue
		}
		names, err := disk.List(disk.PathJoin(s.config.LocalDirectory, shardName))
		if err != nil {
			return err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			var segment shard.Segment
			_, _ = fmt.Sscanf(name, "%d-%x.segment", &segment.Number, &segment.Checksum) // The comparison rejects a failure.
			if segment.FileName() == name {
				s.local.segments[id] = append(s.local.segments[id], segment)
			}
		}
	}
	return nil
}

func (s *Store) runMigration() {
	// A copied directory may exist only in the page cache, and the migration can take hours.
	if err := durable.SyncRecursively(s.config.FS, s.config.LocalDirectory); err != nil {
		s.config.Logger.Warn("a segment could not be synced", "error", err)
	}
	for len(s.ListLocalShards()) > 0 && !s.config.IsArchiveConfirmed() {
		if !shard.SleepContext(s.ctx, confirmationPollInterval) {
			return
		}
	}
	for ids := s.ListLocalShards(); len(ids) > 0; ids = s.ListLocalShards() {
		for _, id := range ids {
			// A replica without the files needs the newest most.
			for _, segment := range slices.Backward(s.local.listSegments(id)) {
				err := s.moveFile(id, segment)
				s.local.recordResult(id, segment, err)
				if err != nil && !shard.SleepContext(s.ctx, migrationRetryDelay) {
					return
				}
			}
		}
	}
}

func (s *Store) moveFile(id shard.ID, segment shard.Segment) error {
	path := s.getLocalPath(id, segment)
	info, err := s.config.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	segment.Size = info.Size()
	if err = s.uploadFile(s.ctx, id, segment, path); errors.Is(err, durable.ErrDamaged) {
		return s.config.QuarantineFile(path, err)
	} else if err != nil {
		return err
	}
	return s.config.FS.Remove(path)
}
