package rafthost

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// archiveRefreshTicks is the period at which a leader, even an idle one, looks for another writer's chunk.
	archiveRefreshTicks = 10
	// maxHeadAge keeps the head of an idle shard from expiring.
	maxHeadAge = 24 * time.Hour
	// From archiveLagTicks of lag, the status reports it. A node whose writer is stuck for that long counts as impaired.
	// A leader waits as long again before it hands over, so that the other nodes have noticed an outage that they share.
	archiveLagTicks = 50
	// archiveImpairmentTicks is how long that lasts, because only a leader can find that its writes still fail.
	archiveImpairmentTicks = 600
)

var (
	errLaterTerm  = errors.New("the archive has a later term")
	errSuperseded = errors.New("the chain has another owner")
)

// archivedService is a service that has a ledger. The placement shard's chain has one chunk for each term.
type archivedService interface {
	// FillChunk takes a chunk that describes what is archived, and reports whether it has extended that.
	// It fails if the shard's history lacks the archived one. With hasMissingChunks, it starts the ledger again.
	FillChunk(ctx context.Context, next *archivepb.Chunk, hasMissingChunks bool) (isExtended bool, err error)
	// GetArchiveRequests delivers a value when FillChunk has work.
	GetArchiveRequests() <-chan struct{}
	// ReportOtherOwner stops the shard from serving, also under later leaders.
	ReportOtherOwner(ctx context.Context, cause shard.RollbackCause)
}

// archiveProgress describes one leadership's writer.
type archiveProgress struct {
	startTime time.Time
	// currentTime is the latest time at which the archive was known to be current. It is nil at first.
	currentTime atomic.Pointer[time.Time]
	// stepTime is the end of the latest successful Refresh, Append or confirmation. It is nil at first.
	stepTime atomic.Pointer[time.Time]
	// failure is the error of the latest attempt.
	failure      atomic.Pointer[error]
	markRequests chan markRequest
}

func (p *archiveProgress) getLag() time.Duration {
	if currentTime := p.currentTime.Load(); currentTime != nil {
		return time.Since(*currentTime)
	}
	return time.Since(p.startTime)
}

func (r *replica) isArchiveBehind(l *leadership, tickCount int) bool {
	return l != nil && l.archiveProgress.getLag() > time.Duration(tickCount)*r.host.config.TickInterval
}

// isArchiveWriterStuck is false for a writer that is behind only because each request is slow. A successor would
// probably be as slow, and would start again.
func (r *replica) isArchiveWriterStuck(l *leadership, tickCount int) bool {
	if !r.isArchiveBehind(l, tickCount) {
		return false
	}
	stepTime := l.archiveProgress.stepTime.Load()
	return stepTime == nil || l.archiveProgress.failure.Load() != nil ||
		time.Since(*stepTime) > time.Duration(tickCount)*r.host.config.TickInterval
}

func (p *archiveProgress) recordStep() { p.stepTime.Store(new(time.Now())) }

func (r *replica) explainArchiveWait() string {
	l := r.leadership.Load()
	if l == nil && r.archiveFailure != nil {
		return r.archiveFailure.Error()
	} else if l == nil {
		return ""
	}
	p := &l.archiveProgress
	switch failure := p.failure.Load(); {
	case failure != nil:
		return fmt.Sprintf("revocations are not acknowledged until the archive works: %v", *failure)
	case r.isArchiveBehind(l, archiveLagTicks):
		return fmt.Sprintf("the archive is %s behind; revocations are acknowledged once it has them", p.getLag().Round(time.Second))
	case p.currentTime.Load() == nil:
		return "comparing the shard with the archive"
	}
	return ""
}

// archiveWriter belongs to one goroutine of a leadership.
type archiveWriter struct {
	*archive.Writer
	replica     *replica
	leadership  *leadership
	service     archivedService // may be nil
	refreshTime time.Time       // of the next Refresh
	// reportedTerm is that of the last head that the event loop has received.
	reportedTerm uint64
	// confirmedHead is the last chunk of this term that a majority of the voters have read.
	confirmedHead archive.Chunk
	// mark is the request that the next call of extendChain answers. It may be zero.
	mark markRequest
}

// runArchiveWriter returns when the leadership ends. No request waits for it unless its service says so.
func (r *replica) runArchiveWriter(l *leadership) {
	w := &archiveWriter{Writer: r.openChain().NewWriter(), replica: r, leadership: l}
	var requests <-chan struct{}
	if w.service, _ = r.service.(archivedService); w.service != nil {
		requests = w.service.GetArchiveRequests()
	}
	for l.ctx.Err() == nil {
		select {
		case w.mark = <-l.archiveProgress.markRequests:
		default:
		}
		hasWritten, err := w.extendChain(l.ctx)
		if w.mark.result != nil && !errors.Is(err, archive.ErrConflict) {
			w.mark.result <- err
			w.mark = markRequest{}
		}
		switch {
		case errors.Is(err, errLaterTerm) || l.ctx.Err() != nil:
			return
		case err != nil:
			w.recordFailure(err)
		case !hasWritten:
			select {
			case <-requests:
			case w.mark = <-l.archiveProgress.markRequests:
			case <-time.After(time.Until(w.refreshTime)):
			case <-l.ctx.Done():
			}
		}
	}
}

// recordFailure makes the next attempt read the head, which resolves a conflict and an unknown outcome.
func (w *archiveWriter) recordFailure(err error) {
	delay := w.replica.host.config.TickInterval
	w.refreshTime = time.Time{}
	switch {
	case errors.Is(err, archive.ErrConflict):
	case errors.Is(err, errSuperseded): // The archive works, so the node is not impaired.
		w.leadership.archiveProgress.failure.Store(&err)
		w.leadership.archiveProgress.currentTime.Store(new(time.Now()))
		delay *= archiveRefreshTicks / 2
	case w.leadership.archiveProgress.failure.Swap(&err) == nil:
		w.replica.logger.Warn("archiving failed and will be retried", "error", err)
	default:
		delay *= archiveRefreshTicks
	}
	shard.SleepContext(w.leadership.ctx, delay)
}

// extendChain writes at most one chunk.
func (w *archiveWriter) extendChain(ctx context.Context) (hasWritten bool, err error) {
	r, l, startTime := w.replica, w.leadership, time.Now()
	if !startTime.Before(w.refreshTime) {
		if err := w.Refresh(ctx); err != nil {
			return false, err
		}
		l.archiveProgress.recordStep()
		w.refreshTime = time.Now().Add(archiveRefreshTicks * r.host.config.TickInterval)
	}
	head, next := w.GetHead(), w.GetHead().NewSuccessor()
	membership := r.getAppliedState().Membership
	if next.RecoveryCount = membership.CountRecoveries(); r.isSupersededBy(head, membership) {
		cause := r.openChain().ExplainOwner(head, next.RecoveryCount)
		if r.hasSharedArchive.Store(false); w.service != nil {
			w.service.ReportOtherOwner(ctx, cause)
		}
		return false, fmt.Errorf("%w: %s", errSuperseded, cause)
	}
	// This leader's own term reaches the other replicas only once it is confirmed.
	if head.GetTerm() != l.term {
		r.hasSharedArchive.Store(false)
	} else if err := w.confirmHead(ctx); err != nil {
		return false, err
	}
	if head.GetTerm() != w.reportedTerm && head.GetTerm() >= l.term {
		w.reportedTerm = head.GetTerm()
		r.host.events.push(func() { r.acceptArchiveHead(head, head.GetTerm()) })
	}
	if head.GetTerm() > l.term {
		return false, errLaterTerm
	}
	// FillChunk acknowledges the entries that head has.
	isExtended := false
	if w.service != nil && (head.GetTerm() == l.term || head.GetNumber() == 0) {
		if isExtended, err = w.service.FillChunk(ctx, next, w.HasMissingChunks()); err != nil {
			return false, err
		}
	}
	// This follows FillChunk, so that a log which has the entry also has the chunk's ledger entries. Without any entry
	// in the chain, two copies of a shard would supersede each other without end.
	lacksMark := w.mark.committed.Compare(getCommittedEntry(head)) > 0
	if isExtended || lacksMark || r.id.Kind() == shard.KindPlacement {
		committed := selectLatestEntry(r.getAppliedState().Applied, getCommittedEntry(head), w.mark.committed)
		next.CommittedTerm, next.CommittedIndex = committed.Term, committed.Index
	}
	hasWritten = isExtended || lacksMark || head.GetTerm() < l.term || time.Since(time.UnixMilli(head.UnixMs)) > maxHeadAge
	// A shard that is fenced from its creation leaves an empty chain to the cluster that may still run elsewhere.
	hasWritten = hasWritten && (isExtended || w.service == nil || head.GetNumber() != 0)
	if next.Term = l.term; hasWritten {
		if err := w.Append(ctx, next); err != nil {
			return false, err
		}
		l.archiveProgress.recordStep()
		if err := w.confirmHead(ctx); err != nil {
			return false, err
		}
	}
	if hasWritten && head.GetTerm() < l.term {
		return true, nil // FillChunk has yet to compare the histories.
	}
	l.archiveProgress.failure.Store(nil)
	if !isExtended || next.Ledger.GetPosition() >= next.Ledger.GetLastIndex() {
		l.archiveProgress.currentTime.Store(&startTime)
	}
	return hasWritten, nil
}

// confirmHead returns nil once a majority of the voters have read the head.
func (w *archiveWriter) confirmHead(ctx context.Context) (err error) {
	if head := w.GetHead(); head.Chunk != w.confirmedHead.Chunk {
		err = w.replica.confirmArchivedObject(ctx, archivedObject{Chunk: head.GetLink()})
		if err == nil {
			w.confirmedHead = head
			w.leadership.archiveProgress.recordStep()
		}
	}
	w.replica.hasSharedArchive.Store(err == nil)
	return err
}
