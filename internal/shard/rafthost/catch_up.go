package rafthost

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"korvel.example/korvel/internal/peer"
)

// minCatchUpBytes keeps a follower that has missed only a round or two in the replication lane.
const minCatchUpBytes = 64 << 10

// catchUp is a leader's state for a follower whose appends go through the log reader or the bulk lane.
// Raft's limit on the bytes in flight bounds it.
type catchUp struct {
	lane peer.Lane
	// pendingCount is the number of appends that a later one in another lane could overtake.
	pendingCount int
	// held are the appends that wait for those, because the follower would reject them.
	held []*raftpb.Message
}

// sendAppend keeps the appends to each follower in order.
func (r *replica) sendAppend(message *raftpb.Message) {
	to := ReplicaID(message.GetTo())
	delete(r.emptyAppends, to)
	r.routeAppend(to, message)
}

func (r *replica) routeAppend(to ReplicaID, message *raftpb.Message) {
	uncached, isCompacted := r.listUncachedEntries(message)
	lane, c := r.selectAppendLane(to, message), r.catchUps[to]
	switch h := r.host; {
	case isCompacted:
	case c == nil && lane == peer.LaneReplication && len(uncached) == 0:
		r.queueMessage(lane, message)
	case c != nil && (len(message.Entries) == 0 || r.isProbing(to)):
		// Raft repeats these at each heartbeat, which would multiply a probe on a slow link.
	case c != nil && (c.lane != lane || len(c.held) > 0):
		c.held = append(c.held, message)
	case len(h.logReads) < cap(h.logReads):
		if c == nil {
			c = &catchUp{lane: lane}
			r.catchUps[to] = c
		}
		c.pendingCount++
		h.logReads <- func() { r.readAndSendAppend(c, message, uncached) }
	}
}

// selectAppendLane chooses the bulk lane for a backlog of committed entries, unless the next commit
// needs that follower.
func (r *replica) selectAppendLane(to ReplicaID, message *raftpb.Message) peer.Lane {
	committedBytes := 0
	for _, entry := range message.Entries {
		if entry.GetIndex() <= r.commitIndex {
			committedBytes += len(entry.Data)
		}
	}
	l := r.leadership.Load()
	if l == nil {
		return peer.LaneReplication
	}
	f, targets := l.getFollower(to), r.host.loop.targets[r.id]
	isPreferred := len(targets) > 0 && targets[0] == to.NodeID()
	// On a full link, the wait in any other lane would keep the preferred leader lagging, and so a follower.
	if committedBytes < minCatchUpBytes && (!f.isLagging || isPreferred && f.impairments == 0) {
		return peer.LaneReplication
	}
	others := slices.DeleteFunc(excludeReplica(r.membership.Voters, to), func(voter ReplicaID) bool {
		return voter != r.record.ID && (!l.getFollower(voter).isActive() || r.catchUps[voter] != nil)
	})
	if 2*len(others) <= len(r.membership.Voters) {
		return peer.LaneReplication
	}
	// A cluster is short of capacity until the preferred leader can take over again.
	if isPreferred {
		return peer.LaneStream
	}
	return peer.LaneBulk
}

func (r *replica) isProbing(follower ReplicaID) (isProbing bool) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || ReplicaID(id) == follower && progress.State == tracker.StateProbe
	})
	return isProbing
}

// readAndSendAppend runs on the log reader.
func (r *replica) readAndSendAppend(c *catchUp, message *raftpb.Message, uncached []uncachedEntry) {
	h, to := r.host, ReplicaID(message.GetTo())
	finish := func([]byte, error) { h.events.push(func() { r.finishAppend(to, c) }) } // Raft retransmits
	if !h.loadEntries(uncached) {
		finish(nil, nil)
		return
	}
	frame := peer.Message{Method: methodRaft, Payload: appendRaftMessage(nil, r.id, message)}
	if c.lane != peer.LaneReplication {
		h.config.Transport.Call(to.NodeID(), c.lane, frame, finish)
	} else {
		finish(nil, h.config.Transport.Send(to.NodeID(), c.lane, frame))
	}
}

func (r *replica) finishAppend(to ReplicaID, c *catchUp) {
	c.pendingCount--
	if c.pendingCount > 0 {
		return
	}
	delete(r.catchUps, to)
	for _, message := range c.held {
		if r.raft != nil && r.isCurrentLeader(message.GetTerm()) {
			r.routeAppend(to, message)
		}
	}
}
