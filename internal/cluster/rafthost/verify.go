package rafthost

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// Trust says whether a replica's disk is known to hold everything that the
// replica acknowledged. I8: only a verified replica runs Raft.
type Trust uint8

// The levels of trust, in increasing order.
const (
	// TrustStale means that the disk is known to be old. The replica must be
	// replaced by one with a new ID; its data is kept until then.
	TrustStale Trust = iota
	// TrustUnverified means that the high-water mark is gone, as after a reboot.
	// The replica needs the durable state of every other voter.
	TrustUnverified
	// TrustVerified means that the replica takes part in its shard.
	TrustVerified
)

// String returns the lower-case name of the level.
func (t Trust) String() string {
	return [...]string{"stale", "unverified", "verified"}[min(t, TrustVerified)]
}

const (
	// readmissionTicks is how long a replica attempts verification before it
	// also accepts replacement, which a quorum can do while a voter is down.
	readmissionTicks = 100
	// membershipCheckTicks is how long a replica goes without a leader before it
	// asks the other members for the current membership.
	membershipCheckTicks = 20
	pollTimeout          = 3 * time.Second
)

func (r *replica) needsReadmission() bool {
	return r.record.Trust == TrustStale && !r.isRestoring ||
		(r.record.Trust == TrustUnverified || r.needsWitness()) && r.ignoredTickCount > readmissionTicks
}

// ignoreHeartbeat counts ticks, because a leader also sends a heartbeat for each round of reads.
func (r *replica) ignoreHeartbeat() {
	if tickCount := r.host.loop.tickCount; tickCount != r.lastIgnoredTick {
		r.lastIgnoredTick = tickCount
		r.ignoredTickCount++
	}
}

func (r *replica) markStale(cause string) {
	r.logger.Warn("the replica's disk is old", "cause", cause)
	r.stopRaft()
	r.record.Trust = TrustStale
	r.saveRecord()
}

// peerPoll is the result of inspecting the replicas of a shard.
type peerPoll struct {
	membership Membership // the newest that any replica has applied
	maxTerm    uint64
	bestTail   EntryID
	commitMark EntryID // the latest of any voter
	// voterSets holds the voters of membership, and those of each later one that is in a log.
	voterSets [][]ReplicaID
	// intact holds the voters whose disks are verified, except the copies that a later epoch supersedes.
	// running holds those of them that run Raft.
	intact, running []ReplicaID
	// absent holds the voters whose durable state is unavailable or stale.
	absent []ReplicaID
	// hasLaggingVoter means that some voter has not applied membership.
	hasLaggingVoter bool
	epochs          verificationEpochs // the highest that any replica has stored
	archivedTerm    uint64             // the highest that any replica has stored
	hasNewEpoch     bool
}

func (r *replica) pollPeersIfDue() {
	tickCount := r.host.loop.tickCount
	silentTickCount := tickCount - r.lastContactTick
	isVerificationDue := r.record.Trust == TrustUnverified && (silentTickCount < readmissionTicks || tickCount%5 == 0)
	if r.isPolling || !isVerificationDue && (silentTickCount+1)%membershipCheckTicks != 0 {
		return
	}
	r.isPolling = true
	nodes := append(ListNodes(r.getKnownMembership().Voters), r.host.loop.targets[r.id]...)
	nodes = append(nodes, r.host.nodeID)
	isUnverified, ownID, nodeVerdict := r.record.Trust == TrustUnverified, r.record.ID, r.judgeNodeVolume()
	r.host.goroutines.Go(func() {
		var poll peerPoll
		var err error
		if isUnverified {
			poll, err = r.pollForVerification(ownID, nodes, nodeVerdict)
		} else {
			poll = r.host.pollPeers(r.id, nodes, nil)
		}
		r.host.events.push(func() {
			if isUnverified && !errors.Is(err, archive.ErrConflict) {
				r.recordComparison(tickCount, err)
			}
			r.finishPoll(poll)
		})
	})
}

func (r *replica) getKnownMembership() Membership {
	if r.membership.Version == 0 {
		return r.creatorMembership
	}
	return r.membership
}

// pollPeers inspects nodes, and then the nodes of any voters that they name. An
// old disk may have an old membership, but each change to a membership is in
// the log of a quorum of its voters, so this reaches the current one.
func (h *Host) pollPeers(id shard.ID, nodes []shard.NodeID, encodedEpochs []byte) peerPoll {
	var poll peerPoll
	var statuses []ReplicaStatus
	var inspected []shard.NodeID
	for len(nodes) > 0 {
		answers := inspectWithEpochs(h.ctx, h.config.Transport, peer.LaneControl, id, nodes, pollTimeout, encodedEpochs)
		statuses = append(statuses, answers...)
		inspected = append(inspected, nodes...)
		poll = summarizePoll(statuses)
		nodes = slices.DeleteFunc(ListNodes(poll.absent), func(node shard.NodeID) bool { return slices.Contains(inspected, node) })
	}
	return poll
}

func summarizePoll(statuses []ReplicaStatus) peerPoll {
	poll := peerPoll{membership: FindNewestMembership(statuses)}
	poll.voterSets = [][]ReplicaID{poll.membership.Voters}
	for _, status := range statuses {
		poll.epochs, poll.archivedTerm = mergeEpochs(poll.epochs, status.Epochs), max(poll.archivedTerm, status.ArchivedTerm)
		for _, pending := range status.PendingMemberships {
			if pending.Version > poll.membership.Version {
				poll.voterSets = append(poll.voterSets, pending.Voters)
			}
		}
	}
	voters := slices.Concat(poll.voterSets...)
	slices.Sort(voters)
	for _, voter := range slices.Compact(voters) {
		index := slices.IndexFunc(statuses, func(status ReplicaStatus) bool { return status.ID == voter && status.Trust != TrustStale })
		if index < 0 {
			poll.absent = append(poll.absent, voter)
		} else {
			poll.addVoter(statuses[index])
		}
	}
	return poll
}

func (p *peerPoll) addVoter(status ReplicaStatus) {
	p.hasLaggingVoter = p.hasLaggingVoter || status.Membership.Version < p.membership.Version
	p.maxTerm = max(p.maxTerm, status.Term, status.CommitMark.Term)
	p.commitMark = selectLatestEntry(p.commitMark, status.CommitMark)
	p.bestTail = selectLatestEntry(p.bestTail, status.Tail, status.VoteFloor)
	if status.Trust == TrustVerified && status.Epochs[status.ID] == p.epochs[status.ID] {
		p.intact = append(p.intact, status.ID)
		if !status.NeedsWitness {
			p.running = append(p.running, status.ID)
		}
	}
}

func selectLatestEntry(ids ...EntryID) EntryID { return slices.MaxFunc(ids, EntryID.Compare) }

func (r *replica) finishPoll(poll peerPoll) {
	r.isPolling = false
	switch {
	case r.isStopped || r.isRestoring || poll.membership.Version < r.getKnownMembership().Version:
	case r.isExcludedBy(poll.membership):
		// Until every voter knows of the removal, this replica may be the only
		// one that can tell them that it is committed.
		if len(poll.absent) == 0 && !poll.hasLaggingVoter {
			r.destroy()
		}
	case r.record.Trust == TrustVerified:
		r.learnCommit(poll.membership.ChangeID)
	case r.record.Trust == TrustStale:
	case len(poll.absent) > 0:
		r.absentVoters = poll.absent
	case poll.hasNewEpoch && r.record.Epochs[r.record.ID] <= poll.epochs[r.record.ID]:
		// I8. The new term is later than any in which the replica may have voted.
		// It also deposes the leader, whose record of this replica's
		// acknowledgements may be ahead of the disk.
		r.record.Term, r.record.Vote = max(poll.maxTerm, r.record.Term)+1, raft.None
		r.record.VoteFloor = selectLatestEntry(r.record.VoteFloor, poll.bestTail)
		r.learnEpochs(poll.epochs, poll.archivedTerm)
		r.comparison = diskComparison{}
		r.record.Trust, r.createdTick, r.absentVoters = TrustVerified, r.host.loop.tickCount, nil
		r.saveRecord()
		r.startRaft()
	}
}

// learnCommit commits a membership change that another replica has applied. If
// its leader failed before announcing that, an election would still need a quorum
// of the previous voters, which may no longer exist.
func (r *replica) learnCommit(id EntryID) {
	r.processReady()
	if id.Index > r.commitIndex && r.log.hasEntry(id) {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(r.record.Term), Commit: &id.Index})
	}
}

// isExcludedBy reports whether a committed membership proves that the replica
// will never be a member again. A replica can be added only by the change that
// directly follows the membership for which it was created.
func (r *replica) isExcludedBy(committed Membership) bool {
	return committed.Version > r.creatorMembership.Version && committed.Version >= r.membership.Version && !committed.HasMember(r.record.ID)
}

// explainWait returns why the replica is not healthy, or "".
func (r *replica) explainWait() string {
	switch {
	case r.record.Trust == TrustStale:
		return "the disk is old or corrupt; waiting for a quorum of the other replicas to replace this one"
	case r.contradictsArchive():
		return r.archiveFailure.Error()
	case r.record.Trust == TrustUnverified && r.archiveFailure != nil:
		return fmt.Sprintf("most disks are unverified after a reboot; waiting for the archive: %v", r.archiveFailure)
	case r.record.Trust == TrustUnverified:
		return fmt.Sprintf("the disk is unverified after a reboot; waiting for intact replicas on nodes %v", ListNodes(r.absentVoters))
	case r.needsWitness() && r.archiveFailure != nil:
		return fmt.Sprintf("restarted; waiting for a running replica, for those on nodes %v, or for the archive: %v",
			ListNodes(r.absentVoters), r.archiveFailure)
	case r.needsWitness():
		return fmt.Sprintf("restarted; waiting for a running replica, or for those on nodes %v", ListNodes(r.absentVoters))
	case r.host.scrub.isDamaged.Load():
		return "a file is damaged; the node stops, to be rebuilt, once its shards have a quorum without it"
	case r.host.disk.isFull.Load():
		return "the disk is full, including its reserve"
	case r.isStateStalled():
		return "the state cannot be written: the disk returns errors or is stalled"
	case r.membership.Version == 0:
		return "waiting for a snapshot"
	case r.leader == 0 && r.log.getTail().Compare(r.record.VoteFloor) < 0:
		return fmt.Sprintf("no leader; waiting for a candidate that has entry %d of term %d", r.record.VoteFloor.Index, r.record.VoteFloor.Term)
	case r.leader == 0:
		return fmt.Sprintf("no leader; waiting for a quorum of nodes %v", ListNodes(r.membership.Voters))
	case !r.isCompared.Load() && r.leadership.Load() != nil && len(r.absentVoters) > 0:
		return fmt.Sprintf("comparing the replicas after an upgrade; waiting for nodes %v", ListNodes(r.absentVoters))
	case !r.isCompared.Load():
		return "comparing the replicas after an upgrade"
	case r.host.disk.isLow.Load():
		return "the disk is full, except for its reserve"
	case r.host.segments.ExplainWait() != "" && r.explainFence() == "":
		return r.host.segments.ExplainWait()
	case !r.host.scrub.isInitialPassDone.Load():
		return "verifying the data files after a start"
	}
	if service, canWait := r.service.(interface{ ExplainWait() string }); canWait && r.explainFence() == "" {
		return cmp.Or(r.explainArchiveWait(), service.ExplainWait(), r.explainBackupWait())
	}
	return cmp.Or(r.explainFence(), r.explainArchiveWait(), r.explainBackupWait())
}

// explainFence returns "" unless the replica leads a shard that refuses all requests after a rollback.
func (r *replica) explainFence() string {
	if service, hasFence := r.service.(interface{ ExplainFence() string }); hasFence {
		return service.ExplainFence()
	}
	return ""
}
