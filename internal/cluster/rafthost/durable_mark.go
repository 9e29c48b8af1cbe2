package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// Verification reads the commit mark of every voter, so one durable mark suffices. A leader whose ledger volume is slow
// or has failed therefore uses that of another voter, and keeps its leadership. Verification also reads the archive's head,
// which serves as the mark if no voter's volume does.

const (
	// markHedgeDelay is the age of an unfinished markWrite at which a leader also asks the other voters.
	markHedgeDelay = 25 * time.Millisecond
	// archiveHedgeDelay is how much later it asks the archive too.
	archiveHedgeDelay = 250 * time.Millisecond
	// markTimeout bounds the wait for all of them. A batch can wait for two, which must stay below stalledApplierTicks.
	markTimeout = time.Second
)

// waitForDurableMark runs on the applier. It returns false if the host stops first.
func (r *replica) waitForDurableMark(batch *applyBatch) bool {
	if batch.getLastEntryID().Compare(r.applier.awaitedMark) <= 0 {
		return true
	}
	h, write := r.host, batch.markWrite
	select {
	case <-write.done:
	case <-time.After(markHedgeDelay - time.Since(write.creationTime)):
	case <-h.ctx.Done():
	}
	if write.hasSucceeded() {
		return true
	}
	r.hedgeMarkWrite(batch)
	return h.ctx.Err() == nil
}

func (w *markWrite) hasSucceeded() bool {
	select {
	case <-w.done:
		return w.err == nil
	default:
		return false
	}
}

// hedgeMarkWrite asks each other voter to sync the shard's latest mark, which also covers the queued batches, and waits
// for the first success. It asks the archive once they have failed or are late. A shard serves even if all of those are
// failed or slow, so it also returns after markTimeout, or when they have failed.
func (r *replica) hedgeMarkWrite(batch *applyBatch) {
	h, voterCount := r.host, len(batch.otherVoters)+1
	committed := batch.getLastEntryID()
	if latest := h.commitMarks.getLatestMark(r.id); latest.Replica == r.applier.state.ReplicaID {
		committed = latest.Committed
	}
	results := make(chan error, len(batch.otherVoters))
	for _, voter := range batch.otherVoters {
		payload := mustMarshalJSON(commitMark{Replica: voter, Committed: committed})
		request := peer.Message{Method: methodSyncCommitMark, Tag: uint64(r.id), Payload: payload}
		h.config.Transport.Call(voter.NodeID(), peer.LaneControl, request, func(_ []byte, err error) { results <- err })
	}
	ctx, cancel := context.WithTimeout(h.ctx, markTimeout)
	defer cancel()
	var archiveResult <-chan error
	localDone, archiveDue := batch.markWrite.done, time.After(archiveHedgeDelay)
	hasLocalFailure, hasArchiveFailure, refusalCount, pendingCount := false, false, 0, len(batch.otherVoters)
	for isPending := true; isPending; {
		// A majority of refusals does not wait for a voter that is down.
		hasVolumeFailure := hasLocalFailure && (pendingCount == 0 || 2*(1+refusalCount) > voterCount)
		if hasVolumeFailure && hasArchiveFailure {
			break
		} else if hasVolumeFailure && archiveDue != nil {
			archiveResult, archiveDue = r.requestArchivedMark(committed), nil
		}
		select {
		case <-localDone:
			if batch.markWrite.err == nil {
				return
			}
			localDone, hasLocalFailure = nil, true
		case err := <-results:
			if _, isRefusal := errors.AsType[*peer.RemoteError](err); isRefusal {
				refusalCount++
			}
			isPending, pendingCount = err != nil, pendingCount-1
		case <-archiveDue:
			archiveResult, archiveDue = r.requestArchivedMark(committed), nil
		case err := <-archiveResult:
			isPending, hasArchiveFailure = err != nil, true
		case <-ctx.Done():
			isPending = false
		}
	}
	if h.ctx.Err() == nil { // Otherwise each queued batch would wait for a round trip of its own.
		r.applier.awaitedMark = committed
	}
}

// markRequest asks a leader's archive writer for a head that names at least committed.
type markRequest struct {
	committed EntryID
	result    chan error
}

var errNoArchiveWriter = errors.New("the shard has no working archive writer")

// requestArchivedMark does not block. Only the applier calls it.
func (r *replica) requestArchivedMark(committed EntryID) <-chan error {
	request, l := markRequest{committed, make(chan error, 1)}, r.leadership.Load()
	if l == nil || l.archiveProgress.failure.Load() != nil || r.isArchiveBehind(l, archiveLagTicks) {
		request.result <- errNoArchiveWriter
		return request.result
	}
	select {
	case <-l.archiveProgress.markRequests: // The applier has abandoned it.
	default:
	}
	l.archiveProgress.markRequests <- request
	return request.result
}

func (h *Host) handleSyncCommitMark(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var mark commitMark
	err := json.Unmarshal(message.Payload, &mark)
	if err != nil {
		reply(nil, err)
		return
	}
	id := shard.ID(message.Tag)
	h.events.push(func() {
		var write *markWrite
		if r := h.getReplicas()[id]; r != nil && r.record.ID == mark.Replica && r.record.Trust == TrustVerified {
			write = h.writeCommitMark(id, mark.Replica, mark.Committed, true)
		}
		if write == nil {
			reply(nil, fmt.Errorf("node %d keeps no commit mark for replica %d of shard %s", h.nodeID, mark.Replica, id))
			return
		}
		h.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(h.ctx, pollTimeout)
			defer cancel()
			select {
			case <-write.done:
				reply(nil, write.err)
			case <-ctx.Done():
				reply(nil, ctx.Err())
			}
		})
	})
}
