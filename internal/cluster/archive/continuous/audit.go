package continuous

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
)

const (
	// auditIntervals is the period at which a writer checks that its latest objects exist.
	auditIntervals = 10
	// Every auditsPerSample audits, it also reads one of the objects that a recovery needs.
	auditsPerSample = 6
)

// auditState belongs to Run.
type auditState struct {
	lastTime time.Time
	count    int
	// checkedNumber is the head's number at the last audit, and writtenNumber that of the writer's last object.
	checkedNumber, writtenNumber uint64
}

// auditIfDue finds an archive that was emptied or rolled back, in which further writes would succeed. A loss makes the
// next object interrupt the log, so a new snapshot follows.
func (w *Writer) auditIfDue(ctx context.Context) error {
	a, snapshot := &w.audit, getContinuedSnapshot(w.head)
	if snapshot == nil || time.Since(a.lastTime) < auditIntervals*w.config.Interval {
		return nil
	}
	// The first audit of a leadership covers all objects since the snapshot, and the one that precedes its parts.
	missing, err := w.objects.findLowestMissing(ctx, min(max(a.checkedNumber, snapshot.FirstNumber-1), w.head.Number), w.head.Number)
	if missing != 0 {
		err = fmt.Errorf("%s: %w", w.objects.buildLogKey(missing), objectstore.ErrNotFound)
	} else if a.count++; err == nil && a.count%auditsPerSample == 0 {
		key := w.objects.buildLogKey(snapshot.FirstNumber + rand.Uint64N(w.head.Number+1-snapshot.FirstNumber))
		if snapshot.PartCount > 0 && rand.IntN(2) == 0 {
			key = w.objects.buildPartKey(snapshot.Name, rand.Uint64N(snapshot.PartCount))
		}
		_, err = w.objects.store.Get(ctx, key)
	}
	if objectstore.IsLost(err) {
		w.config.Logger.Error("an object of the backup is lost; taking a new snapshot", "error", err)
		w.isLogDamaged = true
	} else if err != nil {
		return err
	}
	a.lastTime, a.checkedNumber = time.Now(), w.head.Number
	return nil
}
