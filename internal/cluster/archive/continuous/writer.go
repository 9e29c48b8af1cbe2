package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// A log object ends with the entry that reaches targetObjectBytes.
	targetObjectBytes = 2 << 20
	// maxConcurrentObjects bounds the memory of a node whose shards all catch up after an outage.
	maxConcurrentObjects = 16
	// objectCostBytes is the cost of one more request in a recovery.
	objectCostBytes = 16 << 10
)

// ErrEntryMissing means that a Raft log has been compacted past an entry, or has another one at its index.
var ErrEntryMissing = errors.New("the Raft log lacks the entry")

var errFenced = errors.New("the shard is fenced")

// EntryID identifies a Raft entry.
type EntryID struct{ Term, Index uint64 }

// Batch is consecutive applied entries.
type Batch struct {
	// Entries holds the data of each. It is empty for one that changes no row.
	Entries [][]byte
	// Last is the last of Entries, or else the entry after which they would start.
	Last EntryID
	// IsComplete means that Last is the last applied entry.
	IsComplete bool
}

// Source is the leader of a shard.
type Source interface {
	// ReadEntries returns the entries that follow after, up to the one that reaches maxBytes. With
	// ErrEntryMissing, the batch is empty and follows the last applied entry.
	ReadEntries(after EntryID, maxBytes int) (Batch, error)
	// StreamRows passes the rows of the present state to writePart, in the encoding of a snapshot's parts.
	// writePart takes ownership of its argument.
	StreamRows(ctx context.Context, writePart func([]byte) error) (appliedIndex uint64, err error)
	// IsFenced reports whether the state may lack acknowledged commands. Such a state must not replace the backup.
	IsFenced() bool
}

// Backups is what the writers of one node share.
type Backups struct {
	store                            *objectstore.Store
	objectSlots, snapshotSlots       *semaphore.Weighted
	writtenBytes, expiryFailureCount atomic.Uint64
}

// NewBackups does no I/O.
func NewBackups(store *objectstore.Store) *Backups {
	return &Backups{store: store, objectSlots: semaphore.NewWeighted(maxConcurrentObjects), snapshotSlots: semaphore.NewWeighted(1)}
}

// GetWrittenBytes returns the total size of the log objects and snapshots that the node has written.
func (b *Backups) GetWrittenBytes() uint64 { return b.writtenBytes.Load() }

// GetExpiryFailureCount returns how often the node has failed to delete expired objects.
func (b *Backups) GetExpiryFailureCount() uint64 { return b.expiryFailureCount.Load() }

// WriterConfig describes one leadership.
type WriterConfig struct {
	ClusterID uint64
	Layout    shard.Layout
	Shard     shard.ID
	Term      uint64
	Source    Source
	// Interval is the period of the writes.
	Interval time.Duration
	Logger   *slog.Logger
}

// Writer extends the backup of a shard for one leadership. Its getters are safe for concurrent use.
type Writer struct {
	config  WriterConfig
	backups *Backups
	objects shardObjects

	// currentTime is the latest time at which a recovery would have lost nothing, or the start of the leadership.
	currentTime atomic.Pointer[time.Time]
	failure     atomic.Pointer[error]
	lastIndex   atomic.Uint64
	isPaused    atomic.Bool

	// Run owns the remaining fields. head has no entries, and is nil until it has been read.
	head *continuouspb.LogObject
	// isLogDamaged means that an object is lost, so the next one must interrupt the log.
	isLogDamaged bool
	audit        auditState
	snapshots    snapshotState
}

// NewWriter does no I/O.
func (b *Backups) NewWriter(config WriterConfig) *Writer {
	w := &Writer{config: config, backups: b, objects: shardObjects{b.store, config.ClusterID, config.Shard}}
	w.currentTime.Store(new(time.Now()))
	return w
}

// GetLag returns the age of the oldest entry that a recovery may lose.
func (w *Writer) GetLag() time.Duration { return time.Since(*w.currentTime.Load()) }

// GetFailure returns the error of the latest attempt, or nil.
func (w *Writer) GetFailure() error {
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// IsPaused reports whether the latest attempt has found the source fenced.
func (w *Writer) IsPaused() bool { return w.isPaused.Load() }

// GetLastIndex returns an index after which the writer needs every entry. It is 0 at first.
func (w *Writer) GetLastIndex() uint64 { return w.lastIndex.Load() }

// Run returns when ctx ends.
func (w *Writer) Run(ctx context.Context) {
	defer w.snapshots.cancelTask()
	for ctx.Err() == nil {
		startTime := time.Now()
		isComplete, err := w.extendLog(ctx)
		w.isPaused.Store(errors.Is(err, errFenced))
		if err == nil && isComplete {
			if getContinuedSnapshot(w.head) != nil {
				w.currentTime.Store(&startTime)
			}
			w.startDueTask(ctx)
			err = w.auditIfDue(ctx)
		}
		if err != nil && !errors.Is(err, errFenced) {
			w.head = nil // Reading it again resolves a conflict and an unknown outcome.
		}
		w.recordFailure(ctx, cmp.Or(err, w.snapshots.failure))
		if err != nil || isComplete {
			w.waitForWork(ctx, startTime.Add(w.config.Interval))
		}
	}
}

func (w *Writer) recordFailure(ctx context.Context, err error) {
	if err == nil || errors.Is(err, errFenced) || ctx.Err() != nil {
		w.failure.Store(nil)
	} else if w.failure.Swap(&err) == nil && !errors.Is(err, objectstore.ErrExists) {
		w.config.Logger.Warn("the backup failed and will be retried", "error", err)
	}
}

func (w *Writer) waitForWork(ctx context.Context, deadline time.Time) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	case result := <-w.snapshots.results:
		w.finishTask(result)
	}
}

// getContinuedSnapshot returns the newest snapshot if the log continues it up to head, and otherwise nil.
func getContinuedSnapshot(head *continuouspb.LogObject) *continuouspb.Snapshot {
	if len(head.Snapshots) == 0 || head.Snapshots[0].LastNumber != 0 {
		return nil
	}
	return head.Snapshots[0]
}

func (w *Writer) loadHead(ctx context.Context) error {
	head, lastNumber, err := w.objects.readHead(ctx, 0)
	if err != nil {
		return err
	} else if head.WriterTerm > w.config.Term {
		return fmt.Errorf("a leader of term %d has written %s, and this one has term %d",
			head.WriterTerm, w.objects.buildLogKey(head.Number), w.config.Term)
	}
	if lastNumber != head.Number {
		w.config.Logger.Error("the last object of the backup is damaged; taking a new snapshot", "object", w.objects.buildLogKey(lastNumber))
		interruptSnapshots(head)
		head.Number, w.isLogDamaged = lastNumber, true
	}
	if len(head.Snapshots) > 0 && getContinuedSnapshot(head) == nil { // An earlier leader may have started the bridge.
		w.currentTime.Store(new(time.UnixMilli(min(head.Snapshots[0].LastUnixMs, w.currentTime.Load().UnixMilli()))))
	}
	w.head, w.isLogDamaged = head, w.isLogDamaged || head.Number < w.audit.writtenNumber
	return nil
}

// interruptSnapshots records that no object after head continues its snapshots.
func interruptSnapshots(head *continuouspb.LogObject) {
	for _, snapshot := range head.Snapshots {
		if snapshot.LastNumber == 0 {
			snapshot.LastNumber, snapshot.LastUnixMs = head.Number, head.UnixMs
		}
	}
}

// extendLog writes at most one object, and reports whether that leaves no entry to write.
func (w *Writer) extendLog(ctx context.Context) (isComplete bool, _ error) {
	if err := w.backups.objectSlots.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer w.backups.objectSlots.Release(1)
	if w.head == nil {
		if err := w.loadHead(ctx); err != nil {
			return false, err
		}
	}
	next := w.head.CloneVT()
	batch, err := w.config.Source.ReadEntries(EntryID{next.LastTerm, next.LastIndex}, targetObjectBytes)
	isMissing := errors.Is(err, ErrEntryMissing)
	if err != nil && !isMissing {
		return false, err
	} else if w.config.Source.IsFenced() {
		return false, errFenced
	}
	isInterrupted := isMissing || w.isLogDamaged
	if isInterrupted {
		interruptSnapshots(next)
		w.snapshots.cancelTask()
	}
	next.Entries, next.LastTerm, next.LastIndex = batch.Entries, batch.Last.Term, batch.Last.Index
	hasNewSnapshot := w.snapshots.addFinished(next)
	if isInterrupted || hasNewSnapshot || len(next.Entries) > 0 || next.WriterTerm != w.config.Term {
		if err := w.appendObject(ctx, next); err != nil {
			return false, err
		}
	}
	w.snapshots.dropIfNamed(next)
	w.lastIndex.Store(next.LastIndex)
	return batch.IsComplete, nil
}

// appendObject takes a modified copy of the head.
func (w *Writer) appendObject(ctx context.Context, next *continuouspb.LogObject) error {
	next.Format, next.Number, next.UnixMs, next.WriterTerm = objectFormat, next.Number+1, time.Now().UnixMilli(), w.config.Term
	next.AccountShardCount, next.GroupShardCount = uint32(w.config.Layout.AccountShardCount), uint32(w.config.Layout.GroupShardCount)
	next.ReplayCost += uint64(next.SizeVT()) + objectCostBytes
	data, err := next.MarshalVT()
	if err != nil {
		return err
	}
	next.Entries = nil
	if err := w.objects.store.Create(ctx, w.objects.buildLogKey(next.Number), data); err != nil {
		return err
	}
	w.backups.writtenBytes.Add(uint64(len(data)))
	w.head, w.isLogDamaged, w.audit.writtenNumber = next, false, next.Number
	return nil
}
