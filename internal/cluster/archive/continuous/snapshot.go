package continuous

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// A snapshot is due once replaying the log would cost more than loading one, and at least minReplayCost. Snapshots
	// therefore at most double the bytes that are written.
	minReplayCost = 64 << 20
	// maxSnapshotAge bounds the time for which a deleted row stays in the archive, at twice its value.
	maxSnapshotAge        = 24 * time.Hour
	retainedSnapshotCount = 2
	maxConcurrentParts    = 4
	// snapshotRetryIntervals follow a snapshot that has failed.
	snapshotRetryIntervals = 5
)

// snapshotState belongs to Run, which appends to the log while one task writes a snapshot or deletes old objects.
type snapshotState struct {
	// results and cancel are nil without a task.
	results chan taskResult
	cancel  context.CancelFunc
	// finished is a complete snapshot that no object names yet.
	finished     *continuouspb.Snapshot
	attemptCount int
	failure      error
	retryTime    time.Time
	// expiredName is the newest snapshot at the start of the last expiry.
	expiredName string
}

// taskResult is zero after an expiry.
type taskResult struct {
	snapshot *continuouspb.Snapshot
	err      error
}

func (s *snapshotState) startTask(ctx context.Context, run func(context.Context) taskResult) {
	results := make(chan taskResult, 1)
	ctx, s.cancel = context.WithCancel(ctx)
	s.results = results
	go func() { results <- run(ctx) }()
}

// cancelTask waits for the task, and discards its snapshot.
func (s *snapshotState) cancelTask() {
	if s.results != nil {
		s.cancel()
		<-s.results
	}
	s.results, s.cancel, s.finished = nil, nil, nil
}

func (w *Writer) finishTask(result taskResult) {
	s := &w.snapshots
	s.cancel()
	s.results, s.cancel, s.finished, s.failure = nil, nil, result.snapshot, result.err
	if result.err != nil {
		s.retryTime = time.Now().Add(snapshotRetryIntervals * w.config.Interval)
	}
}

// addFinished names the finished snapshot in next, once the log has reached it. Each snapshot of an object therefore
// leads to the same rows.
func (s *snapshotState) addFinished(next *continuouspb.LogObject) (isAdded bool) {
	s.dropIfNamed(next) // A write with an unknown outcome may have succeeded.
	if s.finished == nil || s.finished.AppliedIndex > next.LastIndex {
		return false
	}
	next.Snapshots = slices.Insert(next.Snapshots, 0, s.finished.CloneVT())
	next.Snapshots = next.Snapshots[:min(len(next.Snapshots), retainedSnapshotCount)]
	return true
}

func (s *snapshotState) dropIfNamed(head *continuouspb.LogObject) {
	if len(head.Snapshots) > 0 && head.Snapshots[0].Name == s.finished.GetName() {
		s.finished = nil
	}
}

func isSnapshotDue(head *continuouspb.LogObject) bool {
	latest := getContinuedSnapshot(head)
	return latest == nil || head.ReplayCost-latest.ReplayCost > max(latest.ByteCount, minReplayCost) ||
		time.Since(time.UnixMilli(latest.UnixMs)).Abs() > maxSnapshotAge
}

// startDueTask requires that this writer has written the head, so no earlier leader can still name a snapshot.
func (w *Writer) startDueTask(ctx context.Context) {
	s, head := &w.snapshots, w.head
	if s.results != nil || s.finished != nil || time.Now().Before(s.retryTime) {
		return
	}
	name := fmt.Sprintf("%016x-%08x", w.config.Term, s.attemptCount)
	if isSnapshotDue(head) {
		s.attemptCount++
		s.startTask(ctx, func(ctx context.Context) taskResult {
			w.expireObjects(ctx, head, name) // The parts of failed attempts may have filled the archive.
			snapshot := &continuouspb.Snapshot{Name: name, FirstNumber: head.Number + 1, ReplayCost: head.ReplayCost}
			if err := w.writeSnapshot(ctx, snapshot); err != nil {
				return taskResult{err: fmt.Errorf("write a snapshot: %w", err)}
			}
			return taskResult{snapshot: snapshot}
		})
	} else if len(head.Snapshots) == retainedSnapshotCount && head.Snapshots[0].Name != s.expiredName {
		s.expiredName = head.Snapshots[0].Name
		s.startTask(ctx, func(ctx context.Context) taskResult {
			w.expireObjects(ctx, head, name)
			return taskResult{}
		})
	}
}

// writeSnapshot stores the parts of snapshot, and completes its fields.
func (w *Writer) writeSnapshot(ctx context.Context, snapshot *continuouspb.Snapshot) (err error) {
	if err := w.backups.snapshotSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.backups.snapshotSlots.Release(1)
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentParts)
	var segments shard.SegmentRange
	snapshot.UnixMs = time.Now().UnixMilli()
	snapshot.AppliedIndex, err = w.config.Source.StreamRows(ctx, func(part []byte) error {
		key := w.objects.buildPartKey(snapshot.Name, snapshot.PartCount)
		snapshot.PartCount, snapshot.ByteCount = snapshot.PartCount+1, snapshot.ByteCount+uint64(len(part))
		uploads.Go(func() error { return w.objects.store.Create(ctx, key, part) })
		return visitRows(part, segments.ObserveRow)
	})
	if uploadErr := uploads.Wait(); uploadErr != nil {
		return uploadErr
	}
	snapshot.FirstSegmentNumber = segments.GetFirstNumber()
	w.backups.writtenBytes.Add(snapshot.ByteCount)
	return err
}
