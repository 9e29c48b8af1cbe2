package rafthost

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/shard"
)

// recoveryIncrement puts a recovered shard's term and membership version beyond
// those of the lost replicas, which therefore delete themselves if they return.
const recoveryIncrement = 1 << 24

// RecoverUnsafely makes this node's replica of a shard its only voter, under a
// new ID, after applying every entry of its log. It bypasses I8: acknowledged
// commands that this replica lacks are lost.
func (h *Host) RecoverUnsafely(id shard.ID) error {
	return h.awaitLoop(func(done func(error)) {
		r, err := h.findReplica(id)
		if err == nil && r.membership.Version == 0 {
			err = fmt.Errorf("the replica of shard %s on node %d is empty", id, h.nodeID)
		}
		if err != nil {
			done(err)
			return
		}
		r.logger.Warn("recovering unsafely; acknowledged commands may be lost", "last_index", r.log.getLastIndex())
		r.stopRaft()
		entries := slices.Clone(r.log.listCachedAfter(r.applied.Index))
		record := replicaRecord{ID: NewReplicaID(h.nodeID), Term: r.record.Term + recoveryIncrement, Trust: TrustVerified}
		r.replaceState(func() (appliedState, error) { return r.forceSoleVoter(record, entries) }, func() {
			r.record = record
			r.saveRecord()
			r.startRaft()
			r.startCampaign()
			h.loop.runAfterSync(func() { done(nil) })
		})
	})
}

func (r *replica) forceSoleVoter(record replicaRecord, entries []*raftpb.Entry) (appliedState, error) {
	current := &r.applier.state
	entries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= current.Applied.Index })
	if err := r.executeBatch(&applyBatch{entries: entries}); err != nil {
		return appliedState{}, err
	}
	if r.id.Kind() != shard.KindPlacement {
		// The other replicas get the mark with their snapshots.
		shard.MarkRolledBack(r.applier.store, shard.CauseUnsafeRecovery)
		if err := r.executeBatch(&applyBatch{}); err != nil {
			return appliedState{}, err
		}
	}
	membership := Membership{Version: current.Membership.Version + recoveryIncrement, Voters: []ReplicaID{record.ID}}
	state := appliedState{
		ReplicaID: record.ID, Applied: EntryID{record.Term, current.Applied.Index + 1}, Membership: membership, IsCompared: true,
	}
	return state, r.host.storage.persistAppliedStates(map[shard.ID]appliedState{r.id: state})
}
