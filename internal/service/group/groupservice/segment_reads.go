package groupservice

import (
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
)

// segmentReader frees the caller's worker for the duration of each scan, which may wait for the archive.
type segmentReader struct {
	segments shard.SegmentReader
	// workers is nil if the caller runs on none.
	workers *workerPool
}

func (r segmentReader) ScanSegment(segment shard.Segment, start, end []byte, visit func(key, value []byte) bool) (err error) {
	if r.workers == nil {
		return r.segments.ScanSegment(segment, start, end, visit)
	}
	r.workers.runWaiting(func() { err = r.segments.ScanSegment(segment, start, end, visit) })
	return err
}

// refusedSegments fails each scan.
type refusedSegments struct{}

func (refusedSegments) ScanSegment(shard.Segment, []byte, []byte, func(key, value []byte) bool) error {
	return fmt.Errorf("%w to a refresh", shard.ErrSegmentUnavailable)
}

// getOptionalSegments serves a read of runRead that only saves a refresh some bytes. A backlog can span thousands of
// segments, so that refresh resyncs instead of waiting for the archive (P3).
func (c *call) getOptionalSegments() shard.SegmentReader {
	workers := c.workers.Load()
	if workers == c.refreshWorkers {
		return refusedSegments{}
	}
	return segmentReader{c.replica, workers}
}

// readSnapshot is service.readSnapshot for a call that may be running on a worker.
func (c *call) readSnapshot(read func(*group.View) error) error {
	return c.readWithSegments(segmentReader{c.replica, c.workers.Load()}, read)
}

func (c *call) readWithSegments(segments shard.SegmentReader, read func(*group.View) error) error {
	if !c.isOnWorker.Load() {
		return c.service.readWithSegments(segments, read)
	}
	return c.replica.ViewLastBatch(func(reader shard.Reader) error { return group.ReadWithSegments(reader, segments, read) })
}

func (s *service) readWithSegments(segments shard.SegmentReader, read func(*group.View) error) error {
	return s.replica.ViewSnapshot(func(reader shard.Reader) error { return group.ReadWithSegments(reader, segments, read) })
}
