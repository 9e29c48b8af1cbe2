package segmentstore

import (
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// Most devices return within maxRecentAge. It is also the time for which a file can outlast its segment.
	maxRecentAge = 24 * time.Hour
	// The files take at most one recentSpaceDivisor-th of the space that would be free without them.
	recentSpaceDivisor = 10
	evictionInterval   = 10 * time.Second
)

// recentFiles is a cache of the segments that this process has written, in the staging directory. A leader therefore
// serves most reads without the archive. The files are not synced, and a start deletes them.
type recentFiles struct {
	mutex     sync.Mutex
	files     []recentFile // oldest first
	byteCount int64
}

type recentFile struct {
	path      string
	byteCount int64
	writeTime time.Time
}

func (s *Store) getRecentPath(id shard.ID, segment shard.Segment) string {
	return s.config.FS.PathJoin(s.config.StagingDirectory, id.String()+"-"+segment.FileName())
}

// keepRecentFile takes the file at path, if it can.
func (s *Store) keepRecentFile(id shard.ID, segment shard.Segment, path string) {
	file := recentFile{s.getRecentPath(id, segment), segment.Size, time.Now()}
	if s.config.FS.Rename(path, file.path) != nil {
		return
	}
	s.recent.mutex.Lock()
	s.recent.files, s.recent.byteCount = append(s.recent.files, file), s.recent.byteCount+file.byteCount
	s.recent.mutex.Unlock()
	s.evictRecentFiles()
}

func (s *Store) runEviction() {
	for shard.SleepContext(s.ctx, evictionInterval) {
		s.evictRecentFiles()
	}
}

// evictRecentFiles keeps nothing on a disk whose free space is unknown.
func (s *Store) evictRecentFiles() {
	usage, _ := s.config.FS.GetDiskUsage(s.config.StagingDirectory)
	for _, file := range s.recent.removeExcess(int64(usage.AvailBytes) - s.config.ReservedBytes) {
		_ = s.config.FS.Remove(file.path) // The next start repeats it.
	}
}

func (r *recentFiles) removeExcess(freeBytes int64) (removed []recentFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maxBytes := (freeBytes + r.byteCount) / recentSpaceDivisor
	for len(r.files) > 0 && (r.byteCount > maxBytes || time.Since(r.files[0].writeTime) > maxRecentAge) {
		removed, r.byteCount, r.files = append(removed, r.files[0]), r.byteCount-r.files[0].byteCount, r.files[1:]
	}
	return removed
}
