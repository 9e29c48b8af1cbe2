package rafthost

import (
	"maps"
	"slices"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// A matching high-water mark shows that the disk is the one that this machine last wrote. It does not show that no
// copy of the disk has run elsewhere since. So a restarted replica runs Raft only once it has a witness: replicas, or an
// archive, that would know the epoch of such a copy (I8). See journal/witness.md.

// witnessRetryTicks spaces the queries of a replica that has waited that long.
const witnessRetryTicks = 5

// witnessSearch holds the latest answers to a restarted replica.
type witnessSearch struct {
	statuses map[shard.NodeID]ReplicaStatus
	// pendingNodes have a query in flight.
	pendingNodes map[shard.NodeID]bool
	// head is the result of the latest read of the archive. It is nil before the first, and after a failure.
	head             *archive.Chunk
	isReadingArchive bool
}

func newWitnessSearch() *witnessSearch {
	return &witnessSearch{statuses: map[shard.NodeID]ReplicaStatus{}, pendingNodes: map[shard.NodeID]bool{}}
}

// awaitsEpochs suppresses the campaigns of a restarted replica, because a late answer may still have a later epoch.
func (r *replica) awaitsEpochs() bool {
	return r.witnessSearch != nil && (len(r.witnessSearch.pendingNodes) > 0 || r.witnessSearch.isReadingArchive)
}

func (r *replica) needsWitness() bool {
	return r.witnessSearch != nil && r.raft == nil && r.record.Trust == TrustVerified && !r.isStopped && !r.isRestoring
}

// hasWitness reports whether the answers include the epoch of every verified copy. head may be nil. Its epochs must be
// among the answers.
func (p peerPoll) hasWitness(head *archive.Chunk) bool {
	matchesArchive := head != nil && compareWithArchive(*head, p.bestTail, p.archivedTerm) == nil
	return len(p.absent) == 0 || !slices.ContainsFunc(p.voterSets, func(voters []ReplicaID) bool {
		return 2*countMembers(voters, p.intact) <= len(voters) || countMembers(voters, p.running) == 0 && !matchesArchive
	})
}

func countMembers(voters, selected []ReplicaID) (count int) {
	for _, voter := range voters {
		if slices.Contains(selected, voter) {
			count++
		}
	}
	return count
}

func (r *replica) queryWitnessesIfDue() {
	tickCount := r.host.loop.tickCount - r.createdTick
	if !r.needsWitness() || tickCount > witnessRetryTicks && tickCount%witnessRetryTicks != 0 {
		return
	}
	poll := r.checkWitnesses()
	if !r.needsWitness() {
		return
	}
	for _, node := range append(ListNodes(slices.Concat(poll.voterSets...)), r.host.loop.targets[r.id]...) {
		if node != r.host.nodeID && !r.witnessSearch.pendingNodes[node] {
			r.queryWitness(node)
		}
	}
	if search := r.witnessSearch; !search.isReadingArchive {
		search.isReadingArchive = true
		r.readArchiveHead(func(head *archive.Chunk) {
			search.head, search.isReadingArchive = head, false
			if head != nil && r.isSupersededBy(*head, r.membership) && r.record.Trust == TrustVerified && !r.isStopped && !r.isRestoring {
				r.distrustDisk("the archive has another owner") // A leader would serve until it has read the archive.
			}
			if r.needsWitness() {
				r.checkWitnesses()
			}
		})
	}
}

func (r *replica) queryWitness(node shard.NodeID) {
	h, search := r.host, r.witnessSearch
	search.pendingNodes[node] = true
	h.goroutines.Go(func() {
		request := peer.Message{Method: methodQueryEpoch, Tag: uint64(r.id)}
		statuses := collectStatuses(h.ctx, h.config.Transport, peer.LaneAnyMachine, request, []shard.NodeID{node}, pollTimeout)
		h.events.push(func() {
			delete(search.pendingNodes, node)
			delete(search.statuses, node)
			for _, status := range statuses {
				search.statuses[node] = status
				r.acceptEpochAnswer(status)
			}
			if r.needsWitness() {
				r.checkWitnesses()
			}
		})
	})
}

// checkWitnesses starts Raft if the answers suffice. An empty replica has acknowledged nothing, and needs none.
func (r *replica) checkWitnesses() peerPoll {
	own, err := r.buildStatus()
	poll := summarizePoll(append(slices.Collect(maps.Values(r.witnessSearch.statuses)), own))
	r.absentVoters = poll.absent
	if err == nil && (r.membership.Version == 0 || poll.hasWitness(r.witnessSearch.head)) {
		r.createdTick, r.absentVoters = r.host.loop.tickCount, nil
		r.startRaft()
	}
	return poll
}
