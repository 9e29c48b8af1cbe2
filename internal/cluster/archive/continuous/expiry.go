package continuous

import (
	"context"
	"errors"
	"path"
	"slices"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
)

// expireObjects deletes what no snapshot of head needs. nextName is above the names of all attempts so far, and below
// those of later leaders. A failure costs only space, and the next snapshot repeats the expiry.
func (w *Writer) expireObjects(ctx context.Context, head *continuouspb.LogObject, nextName string) {
	o := w.objects
	err := o.store.DeleteKeys(ctx, o.getSnapshotPrefix(), "", func(key string) bool {
		name := path.Base(path.Dir(key))
		isRetained := slices.ContainsFunc(head.Snapshots, func(snapshot *continuouspb.Snapshot) bool { return snapshot.Name == name })
		return !isRetained && name < nextName
	})
	if len(head.Snapshots) == retainedSnapshotCount {
		oldest := head.Snapshots[retainedSnapshotCount-1]
		err = errors.Join(err, o.store.DeleteKeys(ctx, o.getLogPrefix(), o.buildLogKey(oldest.FirstNumber), nil))
	}
	if err != nil && ctx.Err() == nil {
		w.config.Logger.Warn("deleting expired objects from the archive failed", "error", err)
	}
}
