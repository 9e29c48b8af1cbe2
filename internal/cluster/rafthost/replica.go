package rafthost

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	electionTicks = 6
	// maxEntryBytes is the size at which a Raft entry takes no more commands.
	maxEntryBytes = 1 << 20
	// A follower drops appends above these backlogs; the leader resends them.
	maxUnappliedBytes = 32 << 20
	maxUnsyncedBytes  = 64 << 20
)

// replica is one shard's replica on a Host. It implements Replica.
type replica struct {
	shard.SegmentStore
	host    *Host
	id      shard.ID
	service shard.Service
	logger  *slog.Logger
	applier applier
	intake  intake
	// leadership is non-nil while this replica is the established leader.
	leadership atomic.Pointer[leadership]
	leaderHint atomic.Uint32
	// isPreferredLeader is updated at each tick.
	isPreferredLeader atomic.Bool
	// isCompared is appliedState.IsCompared of a state that has not diverged.
	isCompared atomic.Bool
	// hasSharedArchive is written by a leader's archive writer, and otherwise by the event loop.
	hasSharedArchive atomic.Bool
	// highestStamp is the highest shard.Version of an applied entry. It is current on a leader.
	highestStamp atomic.Uint32

	// The event loop owns the remaining fields.
	loggedState
	raft       *raft.RawNode // nil unless the replica is verified and running
	role       raft.StateType
	leader     ReplicaID
	applied    EntryID
	membership Membership
	// commitMark is the one that the node's previous process has left.
	commitMark EntryID
	// creatorMembership is the membership to which an empty replica is being added.
	creatorMembership       Membership
	nextBatch               applyBatch // committed entries after dispatchedIndex
	dispatchedIndex         uint64     // the last index passed to the applier
	lastTickDispatchedIndex uint64
	progress                applierProgress
	catchUps                map[ReplicaID]*catchUp
	// maxSentIndexes holds the last entry that any append to each follower has carried.
	maxSentIndexes map[ReplicaID]uint64
	// emptyAppends holds the latest append to each follower if it has no entries. No client waits
	// for one, and the next append supersedes it, so it is sent only at a tick.
	emptyAppends map[ReplicaID]*raftpb.Message
	// replicatedIndex is an index that every voter and the backup have stored. Followers retain the later
	// entries too, because any of them may be the leader when an absent voter returns.
	// After a restart it is the base of the log, until a leader reports a higher index.
	replicatedIndex uint64
	// needsReserve means that the shard has no quorum without the voters whose disks are low.
	needsReserve bool
	// transferContext covers a leader's outgoing snapshots. It is separate from
	// leadership, whose first entry may need a snapshot to reach a quorum.
	transferContext context.Context
	cancelTransfers context.CancelFunc
	// offeredSnapshot is set while Raft decides whether to accept it.
	offeredSnapshot    *stagedSnapshot
	previousLeaderWork chan struct{} // closes when the last RunLeader returns
	createdTick        int
	lastContactTick    int // of the last message from a leader
	// leaderContactTime is the latest time at which this replica, or one that voted for it, led or heard a leader.
	leaderContactTime time.Time
	// absentVoters are those for which an unverified replica, or a leader that compares states, waits.
	absentVoters []ReplicaID
	// ignoredTickCount is the number of ticks in which an unverified replica has ignored a heartbeat.
	ignoredTickCount int
	lastIgnoredTick  int
	isDirty          bool
	isPolling        bool
	isRestoring      bool // the state is being replaced; Raft is suspended
	isStopped        bool
	isQueryingEpoch  bool
	// witnessSearch is nil unless the replica was recovered from the disk.
	witnessSearch *witnessSearch
	// archiveFailure is the result of the latest use of the archive, other than by a leader's writer.
	archiveFailure error
	// checkedArchivedTerm is the latest ArchivedTerm that this process has found in the archive.
	checkedArchivedTerm uint64
	isCheckingArchive   bool
	comparison          diskComparison
}

func (r *replica) ShardID() shard.ID { return r.id }

func (h *Host) addReplica(id shard.ID, state recoveredReplica) (*replica, error) {
	factory := h.config.Services[id.Kind()]
	if factory == nil {
		return nil, fmt.Errorf("no service is configured for shard %s", id)
	}
	r := &replica{
		host: h, id: id, logger: h.config.Logger.With("shard", id.String()), loggedState: state.loggedState,
		applied: state.Applied, membership: state.Membership,
		catchUps: map[ReplicaID]*catchUp{}, emptyAppends: map[ReplicaID]*raftpb.Message{},
		maxSentIndexes: map[ReplicaID]uint64{},
		createdTick:    h.loop.tickCount, lastContactTick: h.loop.tickCount, replicatedIndex: state.log.base.Index,
	}
	r.SegmentStore = h.segments.OpenShard(id)
	r.isCompared.Store(state.IsCompared && !state.HasDiverged)
	r.service = factory(r, h.config.Router)
	r.startApplier(state.appliedState)
	h.setReplica(id, r)
	return r, nil
}

// createReplica adds a verified replica with an empty log.
func (h *Host) createReplica(id shard.ID, state appliedState, trust Trust) error {
	logged := loggedState{
		replicaRecord{ID: state.ReplicaID, Term: state.Applied.Term, Trust: trust},
		raftLog{base: state.Applied}, state.Applied.Index,
	}
	r, err := h.addReplica(id, recoveredReplica{logged, state})
	if err != nil {
		return err
	}
	if trust == TrustVerified {
		r.startRaft()
	}
	r.resetToState(state)
	r.saveRecord()
	return nil
}

func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.record.ID), ElectionTick: electionTicks, HeartbeatTick: 1,
		Storage: raftStorage{&r.log, r}, Applied: r.applied.Index, AsyncStorageWrites: true,
		MaxSizePerMsg: maxEntryBytes, MaxCommittedSizePerReady: 4 * maxEntryBytes,
		MaxInflightMsgs: 256, MaxInflightBytes: 4 * maxEntryBytes,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		panic(err) // the configuration is constant
	}
	r.raft, r.role, r.leader, r.dispatchedIndex = node, raft.StateFollower, 0, r.applied.Index
	r.leaderContactTime = time.Now()
}

func (r *replica) stopRaft() {
	r.dispatchBatch()
	r.endLeadership()
	clear(r.emptyAppends)
	r.raft, r.role, r.leader = nil, raft.StateFollower, 0
	r.leaderHint.Store(0)
}

func (r *replica) stop(deleteData bool) {
	r.stopRaft()
	r.isStopped = true
	r.stopApplier(deleteData)
}

// destroy deletes a replica that its shard has removed.
func (r *replica) destroy() {
	r.logger.Info("deleting removed replica", "replica", r.record.ID)
	r.stop(true)
	r.record = replicaRecord{}
	r.saveRecord()
	r.host.setReplica(r.id, nil)
}

func (r *replica) saveRecord() {
	r.record.Compacted, r.record.AppliedIndex = r.log.base, max(r.record.AppliedIndex, r.applied.Index)
	appendJSONRecord(&r.host.loop.nextWrite.batch, recordReplica, r.id, r.record)
}

// resetToState empties the log after state has become durable in Pebble.
func (r *replica) resetToState(state appliedState) {
	r.log.reset(state.Applied)
	r.applied, r.membership = state.Applied, state.Membership
	r.isCompared.Store(state.IsCompared && !state.HasDiverged)
	r.commitIndex, r.dispatchedIndex = state.Applied.Index, state.Applied.Index
	appendJSONRecord(&r.host.loop.nextWrite.batch, recordReset, r.id, state.Applied)
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.host.loop.dirty = append(r.host.loop.dirty, r)
	}
}

func (r *replica) stepMessage(message *raftpb.Message) {
	if r.raft != nil {
		_ = r.raft.Step(message) // fails only for a sender that is no longer a member
		r.markDirty()
	}
}

func (r *replica) tick() {
	if r.isRestoring {
		return
	}
	r.pollPeersIfDue()
	r.queryWitnessesIfDue()
	if r.raft == nil {
		return
	}
	r.queryEpochIfDue()
	r.checkArchiveIfDue()
	r.dispatchBatchIfDue()
	r.sendEmptyAppends()
	r.raft.Tick()
	r.markDirty()
	targets := r.host.loop.targets[r.id]
	r.isPreferredLeader.Store(len(targets) > 0 && targets[0] == r.host.nodeID)
	r.campaignAtStart()
	r.handOverIfStalled()
	if leadership := r.leadership.Load(); leadership != nil {
		r.lastContactTick = r.host.loop.tickCount
		r.updateReserveUse(leadership)
		r.retryReadIndex(leadership)
		r.reconcile(leadership)
		r.promoteCatchUps()
		r.scheduleRound() // they are held during a transfer, which may have timed out
	}
}

func (r *replica) receiveMessage(message *raftpb.Message) {
	if r.isRestoring {
		return
	}
	isAccepted := false
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		r.recordLeaderContact()
		r.observeHeartbeat(message)
		// Verification has deposed the leader of an earlier term, which Raft's response tells it.
		isDeposed := message.GetTerm() < r.record.Term
		if isAccepted = isDeposed || message.GetCommit() <= r.log.getLastIndex(); !isAccepted {
			r.markStale("the leader has an acknowledgement for an entry that the log lacks")
		}
	case raftpb.MsgApp:
		r.recordLeaderContact()
		isAccepted = len(message.Entries) == 0 || r.canStoreEntries(message.Entries)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		r.receiveVoteRequest(message)
	case raftpb.MsgTimeoutNow:
		isAccepted = r.host.canLead() && !r.isStateStalled()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if leadership := r.leadership.Load(); leadership != nil {
			leadership.getFollower(ReplicaID(message.GetFrom())).observeResponse(message)
		}
		// Raft answers a message of an earlier term with a MsgAppResp of index 0. A leader that already
		// has the new term would take it for the follower's last index and send a snapshot.
		reportsOnlyTerm := message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() == 0
		isAccepted = !reportsOnlyTerm || message.GetTerm() > r.raft.BasicStatus().GetTerm()
	case raftpb.MsgVoteResp:
		r.receiveVote(message)
	case raftpb.MsgPreVoteResp:
		isAccepted = true
	}
	if isAccepted {
		r.stepMessage(message)
	}
}

func (r *replica) canStoreEntries(entries []*raftpb.Entry) bool {
	isApplierBehind := r.log.cachedBytes > maxUnappliedBytes && r.commitIndex > r.applied.Index
	return !isApplierBehind && r.host.loop.nextWrite.batch.Len() < maxUnsyncedBytes && r.host.disk.admitEntries(entries)
}

func (r *replica) processReady() {
	r.isDirty = false
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		r.observeRole(ready)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.storeUpdate(message)
			case raftpb.MsgStorageApply:
				r.collectCommittedEntries(message)
			case raftpb.MsgSnap:
				r.startSnapshotTransfer(message)
			case raftpb.MsgVote, raftpb.MsgPreVote:
				r.sendVoteRequest(message)
			case raftpb.MsgHeartbeatResp:
				r.annotateHeartbeatResponse(message)
				r.sendMessage(message)
			default:
				r.sendMessage(message)
			}
		}
		r.advanceReads(ready.ReadStates)
	}
}

// storeUpdate appends Raft's changes to the next group commit. The term
// precedes the entries, so any prefix of the records is a valid state.
func (r *replica) storeUpdate(update *raftpb.Message) {
	r.commitIndex = max(r.commitIndex, update.GetCommit())
	if update.Term != nil && (update.GetTerm() != r.record.Term || update.GetVote() != r.record.Vote) {
		r.record.Term, r.record.Vote = update.GetTerm(), update.GetVote()
		r.saveRecord()
	}
	if update.Snapshot != nil {
		r.installOfferedSnapshot(update.Responses)
		return
	}
	for _, entry := range update.Entries {
		r.log.appendEntry(entry, appendEntryRecord(&r.host.loop.nextWrite.batch, r.id, entry, r.commitIndex))
	}
	r.deliverAfterSync(update.Responses)
}

// deliverAfterSync holds acknowledgements and votes until they are durable (P1).
func (r *replica) deliverAfterSync(messages []*raftpb.Message) {
	if len(messages) == 0 {
		return
	}
	node := r.raft
	r.host.loop.runAfterSync(func() {
		if r.raft != node {
			return
		}
		for _, message := range messages {
			if message.GetTo() == uint64(r.record.ID) {
				r.stepMessage(message)
			} else {
				r.sendMessage(message)
			}
		}
	})
}
