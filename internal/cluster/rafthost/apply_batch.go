package rafthost

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// No client waits for a follower's state, and one large sorted Pebble batch costs less than many
// small ones. A follower therefore collects committed entries up to these limits. They are durable
// in the log meanwhile. See journal/server-cpu.md.
const (
	followerBatchBytes = 256 << 10
	followerBatchTicks = 4
)

// applyBatch is a run of committed entries on its way through the applier.
type applyBatch struct {
	entries   []*raftpb.Entry
	byteCount int
	responses []*raftpb.Message // for Raft, once the entries are applied
	// proposals belong to the batch's last commands: a leader proposes every
	// command after the first entry of its term.
	proposals    []proposal
	changes      []*raftpb.ConfChange
	state        appliedState // after the batch
	commandCount int
	// markWrite, which only a leader sets, syncs a commit mark for the entries. otherVoters can do that instead.
	markWrite   *markWrite
	otherVoters []ReplicaID
	// isDispatched is false for the batches of a recovery.
	isDispatched bool
}

func (b *applyBatch) getLastEntryID() EntryID {
	last := b.entries[len(b.entries)-1]
	return EntryID{last.GetTerm(), last.GetIndex()}
}

// collectCommittedEntries adds a MsgStorageApply to r.nextBatch.
func (r *replica) collectCommittedEntries(message *raftpb.Message) {
	batch, isUrgent := &r.nextBatch, r.role != raft.StateFollower
	batch.entries, batch.responses = append(batch.entries, message.Entries...), append(batch.responses, message.Responses...)
	for _, entry := range message.Entries {
		batch.byteCount += len(entry.Data)
		isUrgent = isUrgent || entry.GetType() != raftpb.EntryNormal
	}
	if isUrgent || batch.byteCount >= followerBatchBytes {
		r.dispatchBatch()
	}
}

// dispatchBatchIfDue runs at each tick. The replicas of a node are due at different ticks.
func (r *replica) dispatchBatchIfDue() {
	if (r.host.loop.tickCount+r.id.Index())%followerBatchTicks == 0 {
		r.dispatchBatch()
	}
}

// dispatchBatch passes r.nextBatch to the applier, unless it is empty.
func (r *replica) dispatchBatch() {
	if len(r.nextBatch.entries) == 0 {
		return
	}
	batch := r.nextBatch
	batch.isDispatched = true
	r.nextBatch, r.dispatchedIndex = applyBatch{}, batch.entries[len(batch.entries)-1].GetIndex()
	isLeader := r.role == raft.StateLeader
	write := r.host.writeCommitMark(r.id, r.record.ID, batch.getLastEntryID(), isLeader)
	if isLeader {
		batch.markWrite, batch.otherVoters = write, excludeReplica(r.membership.Voters, r.record.ID)
	}
	if leadership := r.leadership.Load(); leadership != nil {
		count := 0
		for ; count < len(leadership.appended) && leadership.appended[count].index <= r.dispatchedIndex; count++ {
			batch.proposals = append(batch.proposals, leadership.appended[count].proposals...)
		}
		leadership.appended = slices.Delete(leadership.appended, 0, count)
	}
	r.applier.tasks.push(func() { r.applyEntries(&batch) })
}
