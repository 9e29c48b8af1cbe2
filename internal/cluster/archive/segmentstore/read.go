package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// maxConcurrentScans bounds the callers that wait for the archive, and so their memory. Others fail at once.
	maxConcurrentScans = 64
	// readTimeout bounds the time for which a silent archive holds a caller. Later ones fail at once, until it answers.
	readTimeout = 2 * time.Second
	// A scan that reads consecutive frames doubles the size of its requests, up to maxReadAheadFrames.
	maxReadAheadFrames = 16
	// tailFrames are read together. They hold the footer, and the index of 32 MiB.
	tailFrames = 3
)

var errTooManyScans = fmt.Errorf("%d reads are waiting for the archive", maxConcurrentScans)

// frameID identifies the frame at offset of a segment.
type frameID struct {
	keyPrefix string
	offset    int64
}

// archivedFile reads one segment for one goroutine. It implements sstable.ReadableFile.
type archivedFile struct {
	store     *Store
	keyPrefix string
	size      int64
	// nextOffset follows the frames of the last request, which had frameCount.
	nextOffset, frameCount int64
	// failure is the first error of the archive, which Pebble does not always wrap.
	failure error
}

func (s *Store) openArchivedFile(id shard.ID, segment shard.Segment) *archivedFile {
	return &archivedFile{store: s, keyPrefix: s.buildKeyPrefix(id, segment), size: segment.Size}
}

func (f *archivedFile) ReadAt(output []byte, offset int64) (count int, _ error) {
	for count < len(output) {
		position := offset + int64(count)
		if position >= f.size {
			return count, io.EOF
		}
		start := position - position%objectstore.FrameBytes
		frame, found := f.store.cache.Get(frameID{f.keyPrefix, start})
		if !found {
			if frame, f.failure = f.loadFrames(start, offset+int64(len(output))); f.failure != nil {
				return count, f.failure
			}
		}
		count += copy(output[count:], frame[position-start:])
	}
	return count, nil
}

// loadFrames caches the frames in [start, end), or fewer or more, and returns the one at start.
func (f *archivedFile) loadFrames(start, end int64) ([]byte, error) {
	neededStart := start
	if end == f.size {
		start = max(start-(tailFrames-1)*objectstore.FrameBytes, start-start%partBytes)
	}
	neededCount := (end - start + objectstore.FrameBytes - 1) / objectstore.FrameBytes
	if start == f.nextOffset {
		neededCount = max(neededCount, 2*f.frameCount)
	}
	f.frameCount = min(neededCount, maxReadAheadFrames)
	f.nextOffset = min(start+f.frameCount*objectstore.FrameBytes, start-start%partBytes+partBytes, f.size)
	frames, err := f.store.readFrames(f.keyPrefix, start, f.nextOffset)
	if err != nil {
		return nil, err
	}
	for index, frame := range frames {
		f.store.cache.Add(frameID{f.keyPrefix, start + int64(index)*objectstore.FrameBytes}, frame)
	}
	return frames[(neededStart-start)/objectstore.FrameBytes], nil
}

func (*archivedFile) Close() error { return nil }

func (f *archivedFile) Stat() (vfs.FileInfo, error) { return sizeInfo{size: f.size}, nil }

// sizeInfo has the only method that sstable.NewSimpleReadable calls.
type sizeInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizeInfo) Size() int64 { return i.size }

// readFrames reads [start, end) of one part. During an outage it fails at once, and repeats one read in the background.
func (s *Store) readFrames(keyPrefix string, start, end int64) ([][]byte, error) {
	outage := s.outage.Load()
	if outage == nil {
		return s.requestFrames(keyPrefix, start, end)
	}
	if s.isProbing.CompareAndSwap(false, true) {
		go func() {
			defer s.isProbing.Store(false)
			_, _ = s.requestFrames(keyPrefix, start, min(end, start+objectstore.FrameBytes)) // It updates outage.
		}()
	}
	return nil, *outage
}

func (s *Store) requestFrames(keyPrefix string, start, end int64) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(s.ctx, readTimeout)
	defer cancel()
	s.readCount.Add(1)
	frames, err := s.config.Objects.ReadFrames(ctx, buildPartKey(keyPrefix, start), int(start%partBytes/objectstore.FrameBytes), int(end-start))
	if err == nil || objectstore.IsLost(err) {
		s.outage.Store(nil)
	} else {
		s.outage.Store(&err)
	}
	return frames, err
}

// ScanSegment implements shard.SegmentReader.
func (s shardStore) ScanSegment(segment shard.Segment, start, end []byte, visit func(key, value []byte) bool) error {
	path := s.getRecentPath(s.id, segment)
	if s.local.hasFile(s.id, segment) {
		path = s.getLocalPath(s.id, segment)
	}
	// If the file is damaged or has just been deleted, the scan continues in the archive.
	if file, err := s.config.FS.Open(path); err == nil {
		start = slices.Clone(start)
		err = scanTable(file, slices.Clone(start), end, func(key, value []byte) bool {
			start = append(append(start[:0], key...), 0)
			return visit(key, value)
		})
		if err == nil {
			return nil
		}
	}
	err := errTooManyScans
	if s.scanSlots.TryAcquire(1) {
		defer s.scanSlots.Release(1)
		file := s.openArchivedFile(s.id, segment)
		if err = scanTable(file, start, end, visit); err == nil {
			return nil
		}
		err = cmp.Or(file.failure, err)
		s.readFailureCount.Add(1)
	}
	// The cause has the archive's address, which is not for devices.
	s.failureLog.Do(func() { s.config.Logger.Error("reading a segment failed", "shard", s.id.String(), "error", err) })
	return fmt.Errorf("%w: number %d of shard %s", shard.ErrSegmentUnavailable, segment.Number, s.id)
}

// scanTable closes file.
func scanTable(file sstable.ReadableFile, start, end []byte, visit func(key, value []byte) bool) (err error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	iterator, err := table.NewIter(sstable.NoTransforms, start, end, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for row := iterator.SeekGE(start, 0); row != nil && visit(row.K.UserKey, row.InPlaceValue()); {
		row = iterator.Next()
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

// ReadPart returns the bytes of a segment from offset to the end of their object, without using the cache. offset is
// 0, or follows the result of an earlier call. It fails as objectstore.Store.Get does.
func (s *Store) ReadPart(ctx context.Context, id shard.ID, segment shard.Segment, offset int64) ([]byte, error) {
	if offset < 0 || offset >= segment.Size || offset%partBytes != 0 {
		return nil, fmt.Errorf("offset %d does not start a part of a segment of %d bytes", offset, segment.Size)
	}
	if count := s.local.countFiles(id); count > 0 {
		return nil, fmt.Errorf("the node has yet to move %d segments to the archive", count)
	}
	frames, err := s.config.Objects.ReadFrames(ctx, buildPartKey(s.buildKeyPrefix(id, segment), offset), 0, int(min(partBytes, segment.Size-offset)))
	return slices.Concat(frames...), err
}
