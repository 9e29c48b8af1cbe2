package rafthost

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// ReplicaStatus describes one replica. Term, Tail and Membership are durable. After a restart, Membership includes
// the changes that the previous process has applied, so it can be ahead of Applied.
type ReplicaStatus struct {
	ID         ReplicaID  `json:"id"`
	Trust      Trust      `json:"trust"`
	Term       uint64     `json:"term"`
	Tail       EntryID    `json:"tail"`
	VoteFloor  EntryID    `json:"vote_floor"`
	Applied    EntryID    `json:"applied"`
	Membership Membership `json:"membership"`
	// CommitMark is an entry that the replica had applied when its node started. The data directory may lack it.
	CommitMark EntryID `json:"commit_mark,omitzero"`
	// Epochs are the verification epochs that the replica has stored.
	Epochs       map[ReplicaID]uint64 `json:"epochs,omitempty"`
	ArchivedTerm uint64               `json:"archived_term,omitempty"`
	// PendingMemberships are in the log but not applied.
	PendingMemberships []Membership `json:"pending_memberships,omitempty"`
	// NeedsWitness means that the replica is verified, but does not yet run Raft after a restart.
	NeedsWitness bool   `json:"needs_witness,omitempty"`
	IsLeader     bool   `json:"is_leader"`
	IsDamaged    bool   `json:"is_damaged,omitempty"`
	IsFenced     bool   `json:"is_fenced,omitempty"`
	WaitReason   string `json:"wait_reason,omitempty"`
}

// FindNewestMembership returns the newest membership that one of statuses has applied.
func FindNewestMembership(statuses []ReplicaStatus) (newest Membership) {
	for _, status := range statuses {
		if status.Membership.Version > newest.Version {
			newest = status.Membership
		}
	}
	return newest
}

// InspectReplicas returns the status of a shard's replica on each of nodes that
// has one and answers within timeout, in node order.
func InspectReplicas(
	ctx context.Context, transport *peer.Transport, id shard.ID, nodes []shard.NodeID, timeout time.Duration,
) []ReplicaStatus {
	return inspectWithEpochs(ctx, transport, peer.LaneControl, id, nodes, timeout, nil)
}

// inspectWithEpochs makes each replica first store encodedEpochs, which is nil or verificationEpochs in JSON.
func inspectWithEpochs(
	ctx context.Context, transport *peer.Transport, lane peer.Lane, id shard.ID, nodes []shard.NodeID,
	timeout time.Duration, encodedEpochs []byte,
) []ReplicaStatus {
	request := peer.Message{Method: methodInspect, Tag: uint64(id), Payload: encodedEpochs}
	return collectStatuses(ctx, transport, lane, request, nodes, timeout)
}

func collectStatuses(
	ctx context.Context, transport *peer.Transport, lane peer.Lane, request peer.Message, nodes []shard.NodeID,
	timeout time.Duration,
) []ReplicaStatus {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	statuses := make([]ReplicaStatus, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			reply, err := CallPeer(ctx, transport, node, lane, request)
			if err != nil || json.Unmarshal(reply, &statuses[index]) != nil {
				statuses[index].ID = 0
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(statuses, func(status ReplicaStatus) bool { return status.ID == 0 })
}

// CallPeer is the blocking form of peer.Transport.Call.
func CallPeer(
	ctx context.Context, transport *peer.Transport, node shard.NodeID, lane peer.Lane, message peer.Message,
) ([]byte, error) {
	return shard.AwaitCallback(ctx, func(callback func([]byte, error)) { transport.Call(node, lane, message, callback) })
}

func (h *Host) handleInspect(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var epochs verificationEpochs
	if len(message.Payload) > 0 {
		err := json.Unmarshal(message.Payload, &epochs)
		if err != nil {
			reply(nil, err)
			return
		}
	}
	h.events.push(func() {
		r, err := h.findReplica(shard.ID(message.Tag))
		if err != nil {
			reply(nil, err)
			return
		}
		r.processReady()
		r.storeEpochs(epochs)
		status, err := r.buildStatus()
		h.loop.runAfterSync(func() { reply(mustMarshalJSON(status), err) })
	})
}

// findReplica returns the replica of a shard unless its state is being replaced.
func (h *Host) findReplica(id shard.ID) (*replica, error) {
	r := h.getReplicas()[id]
	if r == nil || r.isRestoring {
		return nil, fmt.Errorf("node %d has no usable replica of shard %s", h.nodeID, id)
	}
	return r, nil
}

func (r *replica) buildStatus() (ReplicaStatus, error) {
	status := ReplicaStatus{
		ID: r.record.ID, Trust: r.record.Trust, Term: r.record.Term, Tail: r.log.getTail(), Applied: r.applied,
		VoteFloor: r.record.VoteFloor, Membership: r.membership, IsLeader: r.leadership.Load() != nil,
		WaitReason: cmp.Or(r.explainWait(), r.explainPeerFault()), CommitMark: r.commitMark, Epochs: r.record.Epochs,
		IsDamaged: r.host.scrub.isDamaged.Load(), IsFenced: r.explainFence() != "" || r.contradictsArchive(),
		NeedsWitness: r.needsWitness(), ArchivedTerm: r.record.ArchivedTerm,
	}
	for _, entry := range r.log.listCachedAfter(r.applied.Index) {
		if entry.GetType() == raftpb.EntryConfChange {
			_, pending, err := decodeChange(entry.Data)
			if err != nil {
				return status, err
			}
			// A restart loses the state that Pebble has not flushed, and an unverified replica replays no entry.
			// Its verification must not wait for a voter whose removal it has already applied once.
			if entry.GetIndex() > r.record.AppliedIndex {
				status.PendingMemberships = append(status.PendingMemberships, pending)
			} else if pending.Version == status.Membership.Version+1 {
				pending.ChangeID = EntryID{entry.GetTerm(), entry.GetIndex()}
				status.Membership = pending
			}
		}
	}
	return status, nil
}

// explainPeerFault returns what is wrong with the other voters, which may consider themselves healthy, or "".
func (r *replica) explainPeerFault() string {
	var behind, relayed []shard.NodeID
	for _, voter := range excludeReplica(r.membership.Voters, r.record.ID) {
		if l := r.leadership.Load(); l != nil && l.getFollower(voter).behindTickCount >= stableTicks {
			behind = append(behind, voter.NodeID())
		} else if r.host.config.Transport.IsRelayed(voter.NodeID()) {
			relayed = append(relayed, voter.NodeID())
		}
	}
	switch {
	case len(behind) > 0:
		return fmt.Sprintf("the replicas on nodes %v are silent or behind", behind)
	case len(relayed) > 0:
		return fmt.Sprintf("nodes %v are reachable only through another node", relayed)
	}
	return ""
}

// GetLeader returns the node that this node's replica takes for the leader of a
// shard, or 0. term is non-zero only if this node is the established leader.
func (h *Host) GetLeader(id shard.ID) (node shard.NodeID, term uint64) {
	r := h.getReplicas()[id]
	if r == nil {
		return 0, 0
	}
	if leadership := r.leadership.Load(); leadership != nil {
		return h.nodeID, leadership.term
	}
	return shard.NodeID(r.leaderHint.Load()), 0
}

// ListLedShards returns the shards that this node leads.
func (h *Host) ListLedShards() (map[shard.ID]Membership, error) {
	led := map[shard.ID]Membership{}
	if err := h.runOnLoop(func() error {
		for id, r := range h.getReplicas() {
			if r.leadership.Load() != nil {
				led[id] = r.membership
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return led, nil
}

type counters struct {
	appliedCommands, refusedProposals, leaderships, installedSnapshots, logSyncs, congestedTicks atomic.Uint64

	scrubPasses      atomic.Uint64
	logSyncStopwatch traffic.Stopwatch
}

// Statistics holds a host's gauges, and its counters since it was opened.
type Statistics struct {
	ReplicaCount           int
	LeaderCount            int
	LeaderlessCount        int // replicas that know no leader
	IsDiskFull             bool
	IsDamaged              bool
	HasCommitMarkFailure   bool
	ScrubPassCount         uint64
	ProposedBytes          int64
	AppliedCommandCount    uint64
	RefusedProposalCount   uint64
	LeadershipCount        uint64
	InstalledSnapshotCount uint64
	LogSyncCount           uint64
	LogSyncDuration        time.Duration
	// StateReadDuration is the time for which any of StateReadCount reads of the state files was in progress.
	StateReadCount    uint64
	StateReadDuration time.Duration
	// CongestedDuration is the time for which a log write or an applier was more than a tick behind.
	CongestedDuration time.Duration
	// ArchiveLag is the longest time since the archive of a led shard was known to be current.
	ArchiveLag time.Duration
	// BackupLag is the longest time since a recovery of a led shard would have lost nothing.
	BackupLag time.Duration
}

// StoreStatistics describes the Pebble store that holds the state of a host's replicas.
type StoreStatistics struct {
	LiveBytes uint64
	// ReadAmplification is the number of tables that a point read may consult.
	ReadAmplification             int
	CacheHitCount, CacheMissCount int64
	// WriteStallCount is how often appliers had to wait for a flush or a compaction.
	WriteStallCount uint64
}

// GetStoreStatistics returns the statistics of the store. The host must be open.
func (h *Host) GetStoreStatistics() StoreStatistics {
	metrics := h.storage.db.Metrics()
	return StoreStatistics{
		LiveBytes: metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize, ReadAmplification: metrics.ReadAmp(),
		CacheHitCount: metrics.BlockCache.Hits, CacheMissCount: metrics.BlockCache.Misses, WriteStallCount: h.storage.writeStallCount.Load(),
	}
}

// GetStatistics returns the current statistics without blocking.
func (h *Host) GetStatistics() Statistics {
	c := &h.counters
	statistics := Statistics{
		IsDiskFull: h.disk.isLow.Load(), ProposedBytes: h.proposedBytes.Load(),
		IsDamaged: h.scrub.isDamaged.Load(), ScrubPassCount: c.scrubPasses.Load(), HasCommitMarkFailure: h.commitMarks.hasFailed.Load(),
		AppliedCommandCount: c.appliedCommands.Load(), RefusedProposalCount: c.refusedProposals.Load(),
		LeadershipCount: c.leaderships.Load(), InstalledSnapshotCount: c.installedSnapshots.Load(),
		LogSyncCount: c.logSyncs.Load(), LogSyncDuration: c.logSyncStopwatch.GetTotal(),
		StateReadCount: h.storage.stateFS.readCount.Load(), StateReadDuration: h.storage.stateFS.readStopwatch.GetTotal(),
		CongestedDuration: time.Duration(c.congestedTicks.Load()) * h.config.TickInterval,
	}
	for id, r := range h.getReplicas() {
		statistics.ReplicaCount++
		if l := r.leadership.Load(); l != nil {
			statistics.ArchiveLag = max(statistics.ArchiveLag, l.archiveProgress.getLag())
			if l.backup != nil {
				statistics.BackupLag = max(statistics.BackupLag, l.backup.GetLag())
			}
		}
		if leader, term := h.GetLeader(id); term != 0 {
			statistics.LeaderCount++
		} else if leader == 0 {
			statistics.LeaderlessCount++
		}
	}
	return statistics
}
