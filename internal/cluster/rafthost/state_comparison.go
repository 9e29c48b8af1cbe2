package rafthost

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// Release 0.2.0 applied the entries of 0.1.0 differently, so the replicas of an upgraded shard may differ. Before
// its service runs for the first time under a later release, the leader therefore takes these steps:
//
//  1. It collects a digest of each voter's state. Nothing is proposed meanwhile, so all are of one index.
//  2. It hands over to the voter whose state the service ranks highest.
//  3. It overwrites the states that differ from its own, until a quorum has that.
//  4. It appends its digest to the log. A replica that has another one at that entry is stale, and is rebuilt.
//
// See journal/old-log-entries.md.

// digestEntryHeader precedes the digest in the entry of step 4. Like entryHeader, it is an overlong varint.
const digestEntryHeader = "\x81\x00"

// stragglerTicks is how long the comparison waits for the other voters once a quorum has answered.
const stragglerTicks = 50

var errComparingStates = fmt.Errorf("%w: the replicas are being compared after an upgrade", shard.ErrNotLeader)

// stateSummary is the reply to methodSummarizeState, whose payload is the EntryID that the state must have.
type stateSummary struct {
	ID     ReplicaID       `json:"id"`
	Digest []byte          `json:"digest"`
	Rank   shard.StateRank `json:"rank"`
}

// compareStates returns when the entry with the digest is applied, or the leadership has ended.
func (r *replica) compareStates(l *leadership) {
	for isProposed, lastFailure := false, ""; !r.isCompared.Load() && l.ctx.Err() == nil; {
		if !isProposed {
			err := r.equalizeStates(l)
			isProposed = err == nil
			if err != nil && err.Error() != lastFailure {
				lastFailure = err.Error()
				r.logger.Info("the comparison of the replicas will be repeated", "cause", lastFailure)
			}
		}
		shard.SleepContext(l.ctx, r.host.config.TickInterval)
	}
}

func (r *replica) equalizeStates(l *leadership) error {
	state, config := r.getAppliedState(), &r.host.config
	summaries := collectSummaries(l.ctx, config.Transport, r.id, state, stragglerTicks*config.TickInterval)
	ownIndex := slices.IndexFunc(summaries, func(summary stateSummary) bool { return summary.ID == state.ReplicaID })
	if ownIndex < 0 || 2*len(summaries) <= len(state.Membership.Voters) {
		return fmt.Errorf("only %d voters have applied entry %d", len(summaries), state.Applied.Index)
	}
	own := summaries[ownIndex]
	if err := r.runAsLeader(l, func() error { return r.checkStateIsBest(l, own, summaries) }); err != nil {
		return err
	}
	equalCount, lastErr := 0, error(nil)
	for _, summary := range summaries {
		if !bytes.Equal(summary.Digest, own.Digest) {
			r.logger.Warn("overwriting a replica that an upgrade has made diverge", "replica_node", summary.ID.NodeID())
			header := snapshotHeader{Shard: r.id, From: own.ID, To: summary.ID, Term: l.term, IsOverwrite: true}
			err := (&outgoingSnapshot{replica: r, transferID: rand.Uint64(), header: header}).sendSnapshot(l.ctx)
			if err != nil {
				lastErr = fmt.Errorf("overwrite the replica on node %d: %w", summary.ID.NodeID(), err)
				continue
			}
		}
		equalCount++
	}
	if 2*equalCount <= len(state.Membership.Voters) {
		return lastErr
	}
	r.logger.Info("a quorum of the replicas is equal", "entry", state.Applied.Index, "replica_count", equalCount)
	return r.runAsLeader(l, func() error {
		r.markDirty()
		return r.raft.Propose(append([]byte(digestEntryHeader), own.Digest...))
	})
}

// runAsLeader runs action on the event loop, unless l has ended.
func (r *replica) runAsLeader(l *leadership, action func() error) error {
	return r.host.runOnLoop(func() error {
		if r.leadership.Load() != l || !r.isCurrentLeader(l.term) {
			return shard.ErrNotLeader
		}
		return action()
	})
}

// checkStateIsBest starts a transfer of leadership if another voter has a better state.
func (r *replica) checkStateIsBest(l *leadership, own stateSummary, summaries []stateSummary) error {
	best := slices.MaxFunc(summaries, func(a, b stateSummary) int { return cmp.Compare(a.Rank, b.Rank) })
	if best.Rank > own.Rank && !bytes.Equal(best.Digest, own.Digest) {
		r.transferLeadership(l, best.ID)
		return fmt.Errorf("node %d has the state that served last", best.ID.NodeID())
	}
	r.absentVoters = slices.DeleteFunc(slices.Clone(r.membership.Voters), func(voter ReplicaID) bool {
		return l.getFollower(voter).isMissing || !slices.Contains(r.host.loop.targets[r.id], voter.NodeID()) ||
			slices.ContainsFunc(summaries, func(summary stateSummary) bool { return summary.ID == voter })
	})
	if own.Rank == shard.RankRolledBack && len(r.absentVoters) > 0 {
		return fmt.Errorf("nodes %v may have the state that served last", ListNodes(r.absentVoters))
	}
	return nil
}

// collectSummaries returns those of the voters that are at the same entry as state. Once it has a quorum's, it waits
// at most stragglerTimeout for the others.
func collectSummaries(
	ctx context.Context, transport *peer.Transport, id shard.ID, state appliedState, stragglerTimeout time.Duration,
) (summaries []stateSummary) {
	voters := state.Membership.Voters
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	message := peer.Message{Method: methodSummarizeState, Tag: uint64(id), Payload: mustMarshalJSON(state.Applied)}
	replies := make(chan []byte, len(voters))
	for _, voter := range voters {
		go func() {
			reply, _ := CallPeer(ctx, transport, voter.NodeID(), peer.LaneControl, message) // It is nil after a failure.
			replies <- reply
		}()
	}
	for range voters {
		var summary stateSummary
		if json.Unmarshal(<-replies, &summary) != nil || !slices.Contains(voters, summary.ID) {
			continue
		}
		summaries = append(summaries, summary)
		if len(summaries) == len(voters)/2+1 {
			time.AfterFunc(stragglerTimeout, cancel)
		}
	}
	return summaries
}

func (h *Host) handleSummarizeState(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var expected EntryID
	if err := json.Unmarshal(message.Payload, &expected); err != nil {
		reply(nil, err)
		return
	}
	h.events.push(func() {
		r, err := h.findReplica(shard.ID(message.Tag))
		if err == nil && r.raft == nil {
			err = errors.New(r.explainWait())
		}
		if err != nil {
			reply(nil, err)
			return
		}
		h.goroutines.Go(func() {
			summary, err := r.summarizeState(expected)
			reply(mustMarshalJSON(summary), err)
		})
	})
}

func (r *replica) summarizeState(expected EntryID) (summary stateSummary, err error) {
	h := r.host
	for tickCount := 0; tickCount < stragglerTicks && r.getAppliedState().Applied.Index < expected.Index; tickCount++ {
		shard.SleepContext(h.ctx, h.config.TickInterval)
	}
	state := r.getAppliedState()
	summary = stateSummary{ID: state.ReplicaID, Rank: shard.RankCurrent}
	if summary.Digest, err = r.getDurableDigest(expected); err != nil {
		return summary, err
	}
	if ranker, isRanked := r.service.(shard.StateRanker); isRanked && !state.IsCompared {
		summary.Rank, err = ranker.RankState(h.ctx, ListNodes(state.Membership.Voters))
	}
	return summary, err
}

// overwriteState installs a snapshot of the entry that the replica has applied last, so the log is unaffected.
func (r *replica) overwriteState(staged *stagedSnapshot) {
	a := &r.applier
	a.tasks.push(func() {
		result := errSnapshotAborted
		r.mutateState(func() error {
			if a.state.IsCompared || a.state.Applied != staged.state.Applied {
				return nil
			}
			a.restoreCount++
			result = r.ingestSnapshot(staged)
			return result
		})
		staged.release(result)
	})
}

// applyDigestEntry requires that the store has every earlier entry, and that previous is the last of them.
func (r *replica) applyDigestEntry(previous EntryID, expected []byte) {
	a := &r.applier
	digest := a.digest.findDigest(previous, a.restoreCount)
	if digest == nil {
		digest = computeStateDigest(a.store)
	}
	a.state.IsCompared, a.state.HasDiverged = true, !bytes.Equal(digest, expected)
}
