package continuous

import (
	"context"
	"errors"
	"path"
	"slices"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
	"korvel.example/korvel/internal/cluster/archive/segmentstore"
)

// expireObjects deletes the snapshots, log objects and segments that no snapshot of head needs.
// nextName is above the names of all attempts so far, and below those of later leaders.
// A failure costs only space, and the next snapshot repeats the expiry.
func (w *Writer) expireObjects(ctx context.Context, head *continuouspb.LogObject, nextName string) {
	o := w.objects
	err := o.store.DeleteKeys(ctx, o.getSnapshotPrefix(), "", o.getSnapshotPrefix()+nextName, func(key string) bool {
		name := path.Base(path.Dir(key))
		return slices.ContainsFunc(head.Snapshots, func(snapshot *continuouspb.Snapshot) bool { return snapshot.Name == name })
	})
	if len(head.Snapshots) == retainedSnapshotCount {
		newest, oldest := head.Snapshots[0], head.Snapshots[1]
		// After a rollback, the newest snapshot can list the earlier segments.
		firstSegmentNumber := min(newest.FirstSegmentNumber, oldest.FirstSegmentNumber)
		err = errors.Join(err,
			o.store.DeleteKeys(ctx, o.getLogPrefix(), o.buildLogKey(oldest.FirstNumber), "", nil),
			segmentstore.DeleteBefore(ctx, o.store, o.clusterID, o.id, firstSegmentNumber))
	}
	if err != nil && ctx.Err() == nil {
		w.backups.expiryFailureCount.Add(1)
		w.config.Logger.Warn("deleting expired objects from the archive failed", "error", err)
	}
}
