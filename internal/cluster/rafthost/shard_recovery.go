package rafthost

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/shard"
)

// recoveryCountShift is the position of the number of forced recoveries in a membership's version. The replicas from
// before a recovery therefore have a lower version, and delete themselves if they return.
const recoveryCountShift = 24

// CountRecoveries returns the number of forced recoveries that precede m.
func (m Membership) CountRecoveries() uint64 { return m.Version >> recoveryCountShift }

// Restart describes the forced recovery of a shard.
type Restart struct {
	// Source is the node's replica, or zero if that is empty or absent. A repeated request finds another one, and fails.
	Source ReplicaID           `json:"source"`
	Cause  shard.RollbackCause `json:"cause"`
	// LastIndex, MaxTerm and RecoveryCount are the highest of any replica, and of the archive's log.
	LastIndex     uint64 `json:"last_index"`
	MaxTerm       uint64 `json:"max_term"`
	RecoveryCount uint64 `json:"recovery_count"`
	// FollowsLoss means that the archive lacks a chunk which a replica knows.
	FollowsLoss bool `json:"follows_loss"`
}

// ClaimChain makes the shard the owner of its chain, unless it is. The node must lead it, and it must be fenced.
func (h *Host) ClaimChain(ctx context.Context, id shard.ID) error {
	r := h.getReplicas()[id]
	if r == nil || r.leadership.Load() == nil {
		return fmt.Errorf("node %d does not lead shard %s", h.nodeID, id)
	}
	chain, state := r.openChain(), r.getAppliedState()
	head, err := chain.ReadHeadForRecovery(ctx)
	if err != nil || !r.isSupersededBy(head, state.Membership) && !head.GetFollowsLoss() {
		return err
	} else if id.Kind() != shard.KindPlacement && r.explainFence() == "" {
		return fmt.Errorf("shard %s is not fenced", id)
	}
	next := chain.NewRecoveryChunk(head, state.Applied.Term, state.Membership.CountRecoveries())
	if next.ClusterId == head.ClusterId && next.RecoveryCount < head.RecoveryCount {
		return fmt.Errorf("another run has restarted shard %s; repeat the command", id)
	}
	next.CommittedTerm, next.CommittedIndex = state.Applied.Term, state.Applied.Index
	_, err = chain.AppendChunk(ctx, next)
	return err
}

// RestartShard makes this node's replica of a shard its only voter, under a new ID. It applies every entry of its log, or
// replaces its rows by those of archived, unless that is nil. It bypasses I8: acknowledged commands that the result
// lacks are lost, so the shard is fenced. A start chunk first supersedes the other replicas.
func (h *Host) RestartShard(ctx context.Context, id shard.ID, restart Restart, archived *StagedShard) error {
	err := h.runOnLoop(func() error { _, err := h.findRestartSource(id, restart.Source); return err })
	if err != nil {
		return err
	}
	start, err := appendRestartChunk(ctx, h.config.OpenChain(id), restart)
	if err != nil {
		return err
	}
	record := replicaRecord{ID: NewReplicaID(h.nodeID), Term: start.Term, ArchivedTerm: start.Term, Trust: TrustVerified}
	state := appliedState{
		ReplicaID: record.ID, Applied: EntryID{start.Term, restart.LastIndex + 1}, IsCompared: true,
		Membership: Membership{Version: start.RecoveryCount<<recoveryCountShift + 1, Voters: []ReplicaID{record.ID}},
	}
	if archived != nil {
		if err := archived.tables.finishTables(state); err != nil {
			return err
		}
	}
	return h.awaitLoop(func(done func(error)) {
		r, err := h.findRestartSource(id, restart.Source)
		if err != nil {
			done(err)
			return
		}
		r.logger.Warn("restarting the shard; acknowledged commands may be lost",
			"last_index", r.log.getLastIndex(), "is_from_archive", archived != nil)
		r.stopRaft()
		entries := slices.Clone(r.log.listCachedAfter(r.applied.Index))
		r.replaceState(func() (appliedState, error) {
			if archived != nil {
				return state, r.ingestSnapshot(&stagedSnapshot{tableWriter: archived.tables})
			}
			return r.forceSoleVoter(state, restart.Cause, entries)
		}, func() {
			r.record, r.archiveFailure, r.witnessSearch, r.absentVoters = record, nil, nil, nil
			r.saveRecord()
			r.startRaft()
			r.startCampaign()
			h.loop.runAfterSync(func() { done(nil) })
		})
	})
}

// findRestartSource creates an empty replica if source is zero and the node has none.
func (h *Host) findRestartSource(id shard.ID, source ReplicaID) (*replica, error) {
	if source == 0 && h.getReplicas()[id] == nil {
		if _, err := h.createEmptyReplica(id, Membership{}); err != nil {
			return nil, err
		}
	}
	r, err := h.findReplica(id)
	if err == nil && r.record.ID != source && (source != 0 || r.membership.Version != 0) {
		return nil, fmt.Errorf("the replica of shard %s on node %d has been replaced", id, h.nodeID)
	}
	return r, err
}

func appendRestartChunk(ctx context.Context, chain archive.Chain, restart Restart) (archive.Chunk, error) {
	for {
		head, err := chain.ReadHeadForRecovery(ctx)
		if err != nil {
			return head, err
		}
		next := chain.NewRecoveryChunk(head, restart.MaxTerm, max(head.GetRecoveryCount(), restart.RecoveryCount)+1)
		next.CommittedTerm, next.CommittedIndex, next.Epochs = next.Term, 0, nil
		next.FollowsLoss = next.FollowsLoss || restart.FollowsLoss
		if start, err := chain.AppendChunk(ctx, next); !errors.Is(err, archive.ErrConflict) {
			return start, err
		}
	}
}

// forceSoleVoter applies entries, and returns state with an index after theirs.
func (r *replica) forceSoleVoter(state appliedState, cause shard.RollbackCause, entries []*raftpb.Entry) (appliedState, error) {
	current := &r.applier.state
	entries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= current.Applied.Index })
	if err := r.executeBatch(&applyBatch{entries: entries}); err != nil {
		return appliedState{}, err
	}
	if r.id.Kind() != shard.KindPlacement {
		// The other replicas get the mark with their snapshots.
		shard.MarkRolledBack(r.applier.store, cause)
		if err := r.executeBatch(&applyBatch{}); err != nil {
			return appliedState{}, err
		}
	}
	state.Applied.Index = max(state.Applied.Index, current.Applied.Index+1)
	return state, r.host.storage.persistAppliedStates(map[shard.ID]appliedState{r.id: state})
}
