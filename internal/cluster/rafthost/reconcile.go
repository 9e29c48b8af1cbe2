package rafthost

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// stableTicks is how long a follower must keep up before leadership is
	// rebalanced to it.
	stableTicks = 20
	// rebalanceRetryTicks spaces rebalancing attempts, because proposals wait
	// during a transfer that fails.
	rebalanceRetryTicks = 100
	creationRetryTicks  = 5
	// spreadTicks separates a node's transfers by count, so that each sees the result of the previous one.
	spreadTicks = 5
)

// follower is a leader's view of another member.
type follower struct {
	silentTickCount    int
	activeTickCount    int
	caughtUpTickCount  int
	behindTickCount    int // consecutive ticks in which it was inactive or lagging
	nextTransferTick   int
	impairments        impairments
	ledGroupShardCount int  // of its node
	isLagging          bool // it lacks entries that were committed several ticks ago
	isMissing          bool // its node no longer has the replica
	// storedEpochs are those that a learner has confirmed.
	storedEpochs    verificationEpochs
	isStoringEpochs bool
}

func (f *follower) isActive() bool { return f.silentTickCount < electionTicks && !f.isMissing }

func (l *leadership) getFollower(id ReplicaID) *follower {
	if l.followers[id] == nil {
		l.followers[id] = &follower{silentTickCount: electionTicks, impairments: impairmentUninitialized} // until it reports
	}
	return l.followers[id]
}

func (h *Host) handleMissingReport(_ shard.NodeID, message peer.Message, _ peer.ReplyFunc) {
	h.events.push(func() {
		r := h.getReplicas()[shard.ID(message.Tag)]
		if r != nil && r.leadership.Load() != nil && len(message.Payload) == 8 {
			r.leadership.Load().getFollower(ReplicaID(binary.LittleEndian.Uint64(message.Payload))).isMissing = true
		}
	})
}

// reconcile runs at each tick of a leader, and takes one step towards the
// shard's target nodes and preferred leader.
func (r *replica) reconcile(l *leadership) {
	replicatedIndex := min(r.commitIndex, l.getBackedUpIndex())
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner {
			replicatedIndex = min(replicatedIndex, progress.Match)
		}
		f := l.getFollower(ReplicaID(id))
		if f.caughtUpTickCount++; f.silentTickCount > 1 || progress.Match < l.recentCommits[0] || progress.State != tracker.StateReplicate {
			f.caughtUpTickCount = 0
		}
		f.isLagging = progress.Match < l.recentCommits[0]
		f.silentTickCount++
		f.activeTickCount++
		if !f.isActive() {
			f.activeTickCount = 0
		}
		if f.behindTickCount++; f.isActive() && !f.isLagging {
			f.behindTickCount = 0
		}
	})
	r.replicatedIndex = max(r.replicatedIndex, replicatedIndex)
	copy(l.recentCommits[:], l.recentCommits[1:])
	l.recentCommits[len(l.recentCommits)-1] = r.commitIndex
	targets := r.host.loop.targets[r.id]
	switch {
	case r.raft.BasicStatus().LeadTransferee != raft.None:
	case !r.host.canLead():
		r.transferToBestVoter(l)
	case !r.isCompared.Load(): // compareStates selects the leader.
	case r.transferIfImpaired(l):
	case len(targets) > 0 && !r.changeMembership(l, targets):
		r.rebalanceLeadership(l, targets[0])
	}
}

// changeMembership reports whether it started a change. A working voter is
// removed only after its replacement has been promoted.
func (r *replica) changeMembership(l *leadership, targets []shard.NodeID) bool {
	members := r.membership.listMembers()
	for _, member := range members {
		f, isLearner := l.getFollower(member), slices.Contains(r.membership.Learners, member)
		if f.isMissing || isLearner && !slices.Contains(targets, member.NodeID()) {
			return r.removeMember(l, member)
		}
		if isLearner && f.caughtUpTickCount > 0 {
			return r.syncLearnerEpochs(f, member) && r.proposeChange(raftpb.ConfChangeAddNode, member)
		}
	}
	if vacant := SubtractNodes(targets, ListNodes(members)); len(vacant) > 0 {
		r.createLearner(l, vacant[rand.IntN(len(vacant))]) // at random, because some may be down
		return false
	}
	voterNodes := ListNodes(r.membership.Voters)
	surplus := SubtractNodes(voterNodes, targets)
	if len(surplus) == 0 || len(r.membership.Learners) > 0 {
		return false
	}
	leaving := r.membership.Voters[slices.Index(voterNodes, surplus[0])]
	if leaving == r.record.ID {
		r.transferToBestVoter(l)
		return true
	}
	return r.removeMember(l, leaving)
}

// SubtractNodes returns a copy of nodes without those in excluded.
func SubtractNodes(nodes, excluded []shard.NodeID) []shard.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node shard.NodeID) bool { return slices.Contains(excluded, node) })
}

// removeMember proposes a removal if the remaining voters have an active quorum.
func (r *replica) removeMember(l *leadership, member ReplicaID) bool {
	remaining, activeCount := excludeReplica(r.membership.Voters, member), 0
	for _, voter := range remaining {
		if voter == r.record.ID || l.getFollower(voter).isActive() {
			activeCount++
		}
	}
	return 2*activeCount > len(remaining) && r.proposeChange(raftpb.ConfChangeRemoveNode, member)
}

// proposeChange relies on Raft to ignore a change while another is pending.
func (r *replica) proposeChange(changeType raftpb.ConfChangeType, member ReplicaID) bool {
	r.logger.Debug("changing membership", "change", changeType.String(), "member_node", member.NodeID())
	r.markDirty()
	return r.raft.ProposeConfChange(r.membership.buildChange(changeType, member)) == nil
}

// createLearner has node create an empty replica with a new ID (I8), and adds it.
func (r *replica) createLearner(l *leadership, node shard.NodeID) {
	h, membership := r.host, r.membership
	if l.isCreating || h.loop.tickCount < l.nextCreationTick {
		return
	}
	l.isCreating, l.nextCreationTick = true, h.loop.tickCount+creationRetryTicks
	request := peer.Message{Method: methodCreateReplica, Tag: uint64(r.id), Payload: mustMarshalJSON(membership)}
	h.config.Transport.Call(node, peer.LaneControl, request, func(reply []byte, err error) {
		h.events.push(func() {
			l.isCreating = false
			var learner ReplicaID
			if err == nil && json.Unmarshal(reply, &learner) == nil && r.leadership.Load() == l &&
				r.membership.Version == membership.Version {
				r.proposeChange(raftpb.ConfChangeAddLearnerNode, learner)
			}
		})
	})
}

func (h *Host) handleCreateReplica(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var committed Membership
	if err := json.Unmarshal(message.Payload, &committed); err != nil {
		reply(nil, err)
		return
	}
	h.events.push(func() {
		created, err := h.createEmptyReplica(shard.ID(message.Tag), committed)
		reply(mustMarshalJSON(created), err)
	})
}

func (h *Host) createEmptyReplica(id shard.ID, committed Membership) (ReplicaID, error) {
	switch existing := h.getReplicas()[id]; {
	case existing == nil:
	case existing.membership.Version == 0 && existing.creatorMembership.Version == committed.Version:
		return existing.record.ID, nil
	case existing.isExcludedBy(committed) && !existing.isRestoring:
		existing.destroy()
	default:
		return 0, fmt.Errorf("node %d already has a replica of shard %s", h.nodeID, id)
	}
	created := NewReplicaID(h.nodeID)
	if err := h.createReplica(id, appliedState{ReplicaID: created}, TrustVerified); err != nil {
		return 0, err
	}
	h.getReplicas()[id].creatorMembership = committed
	return created, nil
}

func (r *replica) rebalanceLeadership(l *leadership, preferred shard.NodeID) {
	index := slices.Index(ListNodes(r.membership.Voters), preferred)
	if preferred == r.host.nodeID || index < 0 {
		return
	}
	f := l.getFollower(r.membership.Voters[index])
	if f.caughtUpTickCount >= stableTicks && f.impairments.isWithin(r.getImpairments()) {
		r.transferLeadership(l, r.membership.Voters[index])
	} else if f.caughtUpTickCount == 0 || f.impairments != 0 {
		r.spreadLeadership(l)
	}
}

// spreadLeadership transfers a group shard whose preferred leader is unavailable to a node that leads at least two
// fewer. Elections can give one node all such shards, and its link then limits them. Account shards stay, because
// a change of their leader interrupts leases.
func (r *replica) spreadLeadership(l *leadership) {
	loop := &r.host.loop
	if r.id.Kind() == shard.KindGroup && loop.tickCount >= loop.nextSpreadTick && r.transferToAnyVoter(l, func(f *follower) bool {
		return f.caughtUpTickCount >= stableTicks && f.impairments == 0 && f.ledGroupShardCount+2 <= loop.ledGroupShardCount
	}) {
		loop.nextSpreadTick = loop.tickCount + spreadTicks
	}
}

// transferToAnyVoter reports whether it started a transfer to an eligible voter that is
// keeping up. It chooses at random, so that one node's shards spread out.
func (r *replica) transferToAnyVoter(l *leadership, isEligible func(*follower) bool) bool {
	for _, index := range rand.Perm(len(r.membership.Voters)) {
		voter := r.membership.Voters[index]
		f := l.getFollower(voter)
		if voter != r.record.ID && f.caughtUpTickCount > 0 && isEligible(f) && r.transferLeadership(l, voter) {
			return true
		}
	}
	return false
}

// transferToBestVoter prefers a voter without impairments.
func (r *replica) transferToBestVoter(l *leadership) {
	if !r.transferToAnyVoter(l, func(f *follower) bool { return f.impairments == 0 }) {
		r.transferToAnyVoter(l, func(*follower) bool { return true })
	}
}

// transferLeadership reports whether it started a transfer.
func (r *replica) transferLeadership(l *leadership, voter ReplicaID) bool {
	f, tickCount := l.getFollower(voter), r.host.loop.tickCount
	if tickCount < f.nextTransferTick {
		return false
	}
	f.nextTransferTick = tickCount + rebalanceRetryTicks
	r.raft.TransferLeader(uint64(voter))
	r.markDirty()
	return true
}

// HandOverLeadership transfers away every leadership that has an active voter to
// take it, and refuses new transfers. It returns when none is left or ctx ends.
func (h *Host) HandOverLeadership(ctx context.Context) {
	errPending := errors.New("leadership is not yet transferred")
	handOver := func() (err error) {
		h.loop.isHandingOver = true
		for _, r := range h.getReplicas() {
			l := r.leadership.Load()
			if l == nil ||
				!slices.ContainsFunc(r.membership.Voters, func(voter ReplicaID) bool { return l.getFollower(voter).isActive() }) {
				continue
			}
			if err = errPending; r.raft.BasicStatus().LeadTransferee == raft.None {
				r.transferToBestVoter(l)
			}
		}
		return err
	}
	for isActive := true; isActive && errors.Is(h.runOnLoop(handOver), errPending); {
		isActive = shard.SleepContext(ctx, 5*time.Millisecond)
	}
}
