package rafthost

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// leadership is the state of one term as established leader.
type leadership struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	term   uint64
	// isUsingReserve makes CheckDiskSpace fail.
	isUsingReserve  atomic.Bool
	backup          *continuous.Writer // may be nil
	archiveProgress archiveProgress

	// The event loop owns the remaining fields.
	appended    []appendedProposals // in index order, not yet committed
	unconfirmed []func(error)       // the reads of the ReadIndex request in flight
	confirmed   []confirmedReads    // in index order
	followers   map[ReplicaID]*follower
	// recentCommits holds the commit index at the last ticks, oldest first. A
	// follower that has reached the oldest is keeping up.
	recentCommits    [3]uint64
	readRound        uint64 // counts the sets of unconfirmed reads
	readIndexTick    int    // of the last ReadIndex request
	nextCreationTick int
	isCreating       bool
	isScheduled      bool // listed in eventLoop.scheduled
}

func (r *replica) LeaderContext() context.Context {
	if leadership := r.leadership.Load(); leadership != nil {
		return leadership.ctx
	}
	return nil
}

func (r *replica) IsPreferredLeader() bool { return r.isPreferredLeader.Load() }

func (r *replica) observeRole(ready raft.Ready) {
	wasLeader := r.role == raft.StateLeader
	if ready.SoftState != nil {
		r.role, r.leader = ready.RaftState, ReplicaID(ready.Lead)
		r.leaderHint.Store(uint32(r.leader.NodeID()))
	}
	hasNewTerm := ready.GetTerm() > r.record.Term
	if r.role != raft.StateLeader || hasNewTerm {
		r.endLeadership()
	}
	// A term without a candidate comes from a replica that has just been verified.
	if wasLeader && hasNewTerm && r.leader == 0 && ready.GetVote() == raft.None {
		_ = r.raft.Campaign() // never fails
	}
}

// beginLeadership runs when the first entry of the leader's term is applied.
func (r *replica) beginLeadership() {
	current := &leadership{term: r.record.Term, followers: map[ReplicaID]*follower{}}
	current.ctx, current.cancel = context.WithCancelCause(shard.WithPredecessorEnd(context.Background(), r.leaderContactTime))
	for index := range current.recentCommits {
		current.recentCommits[index] = r.commitIndex
	}
	current.archiveProgress.startTime, current.archiveProgress.markRequests = time.Now(), make(chan markRequest, 1)
	current.backup = r.newBackupWriter(current.term)
	r.updateReserveUse(current)
	r.leadership.Store(current)
	r.host.counters.leaderships.Add(1)
	r.logger.Debug("became leader", "term", current.term)
	previous, done := r.previousLeaderWork, make(chan struct{})
	r.previousLeaderWork = done
	r.host.goroutines.Go(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		r.compareStates(current)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { r.runArchiveWriter(current) })
		if current.backup != nil {
			writer.Go(func() { current.backup.Run(current.ctx) })
		}
		r.service.RunLeader(current.ctx)
	})
}

func (r *replica) endLeadership() {
	if r.transferContext != nil {
		r.cancelTransfers()
		r.transferContext = nil
	}
	ended := r.leadership.Load()
	if ended == nil {
		return
	}
	r.leaderContactTime = time.Now()
	r.intake.mutex.Lock()
	r.leadership.Store(nil)
	ended.cancel(shard.ErrNotLeader)
	proposals, reads := r.intake.proposals, append(r.intake.reads, ended.unconfirmed...)
	r.intake.proposals, r.intake.reads = nil, nil
	r.intake.mutex.Unlock()
	r.host.goroutines.Go(func() {
		for _, batch := range ended.appended {
			r.failProposals(batch.proposals, errLeadershipLost)
		}
		r.failProposals(proposals, shard.ErrNotLeader)
		for _, batch := range ended.confirmed {
			reads = append(reads, batch.callbacks...)
		}
		for _, callback := range reads {
			callback(shard.ErrNotLeader)
		}
	})
}

// isCurrentLeader also covers the messages stepped since the last Ready.
func (r *replica) isCurrentLeader(term uint64) bool {
	status := r.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == term
}

func (r *replica) startCampaign() {
	_ = r.raft.Campaign() // never fails
	r.markDirty()
}

// campaignAtStart spares the preferred leader the first election timeout.
func (r *replica) campaignAtStart() {
	loop := &r.host.loop
	if r.leader != 0 || r.role == raft.StateCandidate || loop.tickCount-r.createdTick >= electionTicks {
		return
	}
	if r.IsPreferredLeader() {
		r.startCampaign()
	}
}

// isLeaderSilent reports whether a follower has missed a heartbeat.
func (r *replica) isLeaderSilent() bool {
	return r.role == raft.StateFollower && r.leader != 0 && !r.isRestoring && r.host.loop.tickCount-r.lastContactTick >= 2
}

func (r *replica) receiveVoteRequest(request *raftpb.Message) {
	tail := EntryID{request.GetLogTerm(), request.GetIndex()}
	if tail.Compare(r.record.VoteFloor) < 0 { // I8
		return
	}
	if ReplicaID(request.GetFrom()) == r.leader && request.GetTerm() > r.record.Term {
		_ = r.raft.ForgetLeader() // the leader has stepped down
	}
	r.stepMessage(request)
	// When two candidates collide, the better one retries without a second timeout.
	status, order := r.raft.BasicStatus(), r.log.getTail().Compare(tail)
	isSplitVote := status.RaftState == raft.StateCandidate && request.GetType() == raftpb.MsgVote && request.GetTerm() == status.GetTerm()
	if isSplitVote && cmp.Or(order, cmp.Compare(status.ID, request.GetFrom())) > 0 || status.RaftState == raft.StatePreCandidate && order > 0 {
		r.startCampaign()
	}
}

func (r *replica) sendVoteRequest(request *raftpb.Message) {
	switch {
	case r.log.getTail().Compare(r.record.VoteFloor) < 0: // I8 also covers the vote for itself
	case request.GetType() == raftpb.MsgVote:
		// The term is durable first, so a candidate cannot win it twice.
		r.deliverAfterSync([]*raftpb.Message{request})
	case !r.host.disk.isFull.Load() && !r.awaitsEpochs():
		r.sendMessage(request)
	}
}

func (r *replica) recordLeaderContact() {
	r.lastContactTick, r.leaderContactTime = r.host.loop.tickCount, time.Now()
}

// sendVote reports the nanoseconds since leaderContactTime in a field that Raft leaves unused. The quorum that
// confirmed any read of an earlier leader shares a member with the electing quorum, so the winner's
// leaderContactTime follows the start of that read. P6 depends on this; see journal/leases.md.
func (r *replica) sendVote(vote *raftpb.Message) {
	vote.Index = new(uint64(time.Since(r.leaderContactTime)))
	r.queueMessage(peer.LaneControl, vote)
}

func (r *replica) receiveVote(vote *raftpb.Message) {
	if contactTime := time.Now().Add(-time.Duration(vote.GetIndex())); contactTime.After(r.leaderContactTime) {
		r.leaderContactTime = contactTime
	}
	r.stepMessage(vote)
}
