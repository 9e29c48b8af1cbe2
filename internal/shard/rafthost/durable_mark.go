package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/shard"
)

// Verification reads the commit mark of every voter, so one durable mark suffices. A leader whose ledger volume is slow
// or has failed therefore uses that of another voter, and keeps its leadership.

// markHedgeDelay is the age of an unfinished markWrite at which a leader also asks the other voters.
const markHedgeDelay = 25 * time.Millisecond

// waitForDurableMark runs on the applier. It returns false if the host stops first.
func (r *replica) waitForDurableMark(batch *applyBatch) bool {
	if batch.getLastEntryID().Compare(r.applier.remoteMark) <= 0 {
		return true
	}
	h, write := r.host, batch.markWrite
	for delay := markHedgeDelay - time.Since(write.creationTime); h.ctx.Err() == nil; delay = h.config.TickInterval {
		select {
		case <-write.done:
		case <-time.After(delay):
		case <-h.ctx.Done():
		}
		if isDone, err := write.getResult(); isDone && err == nil || r.hedgeMarkWrite(batch) {
			return true
		}
	}
	return false
}

func (w *markWrite) getResult() (isDone bool, err error) {
	select {
	case <-w.done:
		return true, w.err
	default:
		return false, nil
	}
}

// hedgeMarkWrite asks each other voter once to sync the shard's latest mark, which also covers the queued batches.
// It reports whether the batch may be applied. That needs no mark if the local write has failed, and either all
// calls fail or a majority has no working volume: a shard serves with failed ledger directories.
func (r *replica) hedgeMarkWrite(batch *applyBatch) bool {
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
	ctx, cancel := context.WithTimeout(h.ctx, pollTimeout)
	defer cancel()
	localDone, hasLocalFailure, refusalCount := batch.markWrite.done, false, 0
	for pendingCount := len(batch.otherVoters); pendingCount > 0 && (!hasLocalFailure || 2*(1+refusalCount) <= voterCount); {
		select {
		case <-localDone:
			if batch.markWrite.err == nil {
				return true
			}
			localDone, hasLocalFailure = nil, true
		case err := <-results:
			if err == nil {
				r.applier.remoteMark = committed
				return true
			}
			if _, isRefusal := errors.AsType[*peer.RemoteError](err); isRefusal {
				refusalCount++
			}
			pendingCount--
		case <-ctx.Done():
			pendingCount = 0
		}
	}
	isDone, _ := batch.markWrite.getResult()
	return isDone && h.ctx.Err() == nil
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
