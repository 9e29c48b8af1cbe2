// Package segmentstore keeps the segments of all shards in the archive.
//
// A segment is a Pebble table, stored as objects of partBytes each. The leader uploads and verifies them before it
// proposes the command that lists the segment (P7). Replicas hold only that list, so a rebuild copies no history.
// Reads fetch single frames of those objects, through one cache for the node, unless the node has just written the file.
//
// Earlier releases kept the files in the data directory, where the restore of a directory backup puts them too. A node
// reads such a file until it has moved it to the archive. See journal/segments.md.
package segmentstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

// partBytes is part of the format. It bounds the memory of an upload.
const partBytes = 64 * objectstore.FrameBytes

// Config configures a Store.
type Config struct {
	Objects *objectstore.Store
	// GetClusterID is first called after Start.
	GetClusterID func() uint64
	// IsArchiveConfirmed reports whether Objects is known to be the cluster's archive. No file is moved before that.
	IsArchiveConfirmed func() bool
	// LocalDirectory, on FS, has a directory of segment files for each shard, which Start moves to the archive.
	// StagingDirectory is for temporary files.
	FS                               vfs.FS
	LocalDirectory, StagingDirectory string
	// QuarantineFile receives the path of a damaged file, and moves it out of LocalDirectory.
	QuarantineFile func(path string, cause error) error
	CacheBytes     int
	// ReservedBytes of the disk do not count as free.
	ReservedBytes int64
	Logger        *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	cache                 *lru.Cache[frameID, []byte]
	scanSlots, writeSlots *semaphore.Weighted
	// outage is the error of the latest read if the archive did not answer that.
	outage     atomic.Pointer[error]
	isProbing  atomic.Bool
	local      localFiles
	recent     recentFiles
	failureLog rate.Sometimes

	readCount, readFailureCount, writtenBytes atomic.Uint64
}

// Open lists the local files, and does not contact the archive.
func Open(config Config) (*Store, error) {
	cache, err := lru.New[frameID, []byte](max(config.CacheBytes/objectstore.FrameBytes, 2*maxReadAheadFrames))
	if err != nil {
		return nil, err
	}
	s := &Store{config: config, cache: cache, scanSlots: semaphore.NewWeighted(maxConcurrentScans), writeSlots: semaphore.NewWeighted(1)}
	s.failureLog.Interval = 10 * time.Second
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, s.listLocalFiles()
}

// Start moves the local files to the archive and evicts recent ones, in the background.
func (s *Store) Start() {
	s.tasks.Go(s.runMigration)
	s.tasks.Go(s.runEviction)
}

// Close ends the reads and the migration.
func (s *Store) Close() {
	s.cancel()
	s.tasks.Wait()
}

// Statistics holds a Store's counters since it was opened.
type Statistics struct {
	// ReadCount counts the requests to the archive, and ReadFailureCount the scans that have failed.
	ReadCount, ReadFailureCount, WrittenBytes uint64
	LocalFileCount                            int
}

// GetStatistics does no I/O.
func (s *Store) GetStatistics() Statistics {
	statistics := Statistics{ReadCount: s.readCount.Load(), ReadFailureCount: s.readFailureCount.Load(), WrittenBytes: s.writtenBytes.Load()}
	for _, id := range s.ListLocalShards() {
		statistics.LocalFileCount += s.local.countFiles(id)
	}
	return statistics
}

// shardStore implements shard.SegmentStore.
type shardStore struct {
	*Store
	id shard.ID
}

// OpenShard does no I/O.
func (s *Store) OpenShard(id shard.ID) shard.SegmentStore { return shardStore{s, id} }

func buildShardPrefix(clusterID uint64, id shard.ID) string {
	return fmt.Sprintf("segments/%016x/%s/", clusterID, id)
}

// formatNumber sorts by number. No directory has over 256 segments.
func formatNumber(number uint64) string { return fmt.Sprintf("%08x/%02x", number>>8, number&0xff) }

// buildKeyPrefix includes the checksum, because two leaders may write different segments under one number.
func (s *Store) buildKeyPrefix(id shard.ID, segment shard.Segment) string {
	prefix := buildShardPrefix(cmp.Or(segment.ClusterID, s.config.GetClusterID()), id)
	return fmt.Sprintf("%s%s-%08x-", prefix, formatNumber(segment.Number), segment.Checksum)
}

func buildPartKey(keyPrefix string, offset int64) string {
	return fmt.Sprintf("%s%04d", keyPrefix, offset/partBytes)
}

// DeleteBefore deletes the segments below firstNumber that the cluster clusterID has written for a shard.
func DeleteBefore(ctx context.Context, objects *objectstore.Store, clusterID uint64, id shard.ID, firstNumber uint64) error {
	prefix := buildShardPrefix(clusterID, id)
	return objects.DeleteKeys(ctx, prefix, "", prefix+formatNumber(firstNumber), nil)
}
