package rafthost

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"korvel.example/korvel/internal/cluster/peer"
)

const (
	// minCatchUpBytes keeps a follower that has missed only a round or two in the replication lane.
	minCatchUpBytes = 64 << 10
	// Above maxLimitedBytes in a lane that waits for the link, further appends are held. promoteCatchUps
	// therefore sends few bytes twice.
	maxLimitedBytes = 512 << 10
)

// minPreferredCatchUpBytes exceeds what a shard appends during one wait for a full link.
const minPreferredCatchUpBytes = 256 << 10

// clientReturnTicks is the time in which the clients of a node go back to it after an outage. They fill the
// leader's link until then. See journal/zone-failover.md.
const clientReturnTicks = 50

// catchUp is a leader's state for a follower whose appends go through the log reader or the bulk lane.
// Raft's limit on the bytes in flight bounds it.
type catchUp struct {
	lane peer.Lane
	// pending are the appends that a later one in another lane could overtake.
	pending      []*pendingAppend
	pendingBytes int
	// held are the appends that wait for those, because the follower would reject them.
	held []*raftpb.Message
}

// pendingAppend belongs to the log reader, except for byteCount.
type pendingAppend struct {
	message   *raftpb.Message
	epochs    []byte
	uncached  []uncachedEntry
	byteCount int
}

// sendAppend keeps the appends to each follower in order.
func (r *replica) sendAppend(message *raftpb.Message) {
	to := ReplicaID(message.GetTo())
	delete(r.emptyAppends, to)
	r.omitRepeatedEntries(to, message)
	r.routeAppend(to, message)
}

// omitRepeatedEntries empties every probe but a leader's first. Raft repeats a probe of up to maxEntryBytes at each
// heartbeat and after each rejection, so on a slow link the copies would delay the answer without bound. The
// acceptance of an empty probe makes Raft send the entries. See journal/full-links.md.
func (r *replica) omitRepeatedEntries(to ReplicaID, message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	if message.GetIndex() < r.maxSentIndexes[to] && r.isProbing(to) {
		message.Entries = nil
	}
	r.maxSentIndexes[to] = max(r.maxSentIndexes[to], message.GetIndex()+uint64(len(message.Entries)))
}

func (r *replica) routeAppend(to ReplicaID, message *raftpb.Message) {
	uncached, isCompacted := r.listUncachedEntries(message)
	lane, c := r.selectAppendLane(to, message), r.catchUps[to]
	switch {
	case isCompacted:
	case c == nil && lane == peer.LaneReplication && len(uncached) == 0:
		r.queueMessage(lane, message)
	case c != nil && (len(message.Entries) == 0 || r.isProbing(to)):
		// Raft repeats these at each heartbeat.
	case c != nil && (c.lane != lane || len(c.held) > 0 || lane != peer.LaneReplication && c.pendingBytes > maxLimitedBytes):
		c.held = append(c.held, message)
	default:
		pending := &pendingAppend{message: message, epochs: r.appendEpochs(nil, to), uncached: uncached}
		for _, entry := range message.Entries {
			pending.byteCount += len(entry.Data)
		}
		r.startAppend(to, lane, pending)
	}
}

// startAppend drops pending if the log reader's queue is full. Raft then retransmits it.
func (r *replica) startAppend(to ReplicaID, lane peer.Lane, pending *pendingAppend) {
	if h := r.host; len(h.logReads) < cap(h.logReads) {
		c := cmp.Or(r.catchUps[to], &catchUp{lane: lane})
		r.catchUps[to], c.pending, c.pendingBytes = c, append(c.pending, pending), c.pendingBytes+pending.byteCount
		h.logReads <- func() { r.readAndSendAppend(c, pending) }
	}
}

// promoteCatchUps sends again, in the replication lane, the appends of a follower that the quorum has come to
// need. On a full link the shard would otherwise stop until the bulk lane has delivered them.
func (r *replica) promoteCatchUps() {
	for to, c := range r.catchUps {
		if c.lane == peer.LaneReplication || !r.isNeededForQuorum(to) {
			continue
		}
		delete(r.catchUps, to)
		for _, pending := range c.pending {
			r.startAppend(to, peer.LaneReplication, pending)
		}
		r.routeHeldAppends(to, c)
	}
}

// isNeededForQuorum reports whether a leader's next commit waits for the follower to.
func (r *replica) isNeededForQuorum(to ReplicaID) bool {
	l := r.leadership.Load()
	if l == nil {
		return true
	}
	others := slices.DeleteFunc(excludeReplica(r.membership.Voters, to), func(voter ReplicaID) bool {
		return voter != r.record.ID && (!l.getFollower(voter).isActive() || r.catchUps[voter] != nil)
	})
	return 2*len(others) <= len(r.membership.Voters)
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
	if committedBytes < minCatchUpBytes && !f.isLagging ||
		committedBytes < minPreferredCatchUpBytes && isPreferred && f.impairments == 0 {
		return peer.LaneReplication
	}
	if r.isNeededForQuorum(to) {
		return peer.LaneReplication
	}
	// A cluster is short of capacity until the preferred leader can take over again.
	if isPreferred && f.activeTickCount >= clientReturnTicks {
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
func (r *replica) readAndSendAppend(c *catchUp, pending *pendingAppend) {
	h, to := r.host, ReplicaID(pending.message.GetTo())
	finish := func([]byte, error) { h.events.push(func() { r.finishAppend(to, c, pending) }) } // Raft retransmits
	if !h.loadEntries(pending.uncached) {
		finish(nil, nil)
		return
	}
	frame := peer.Message{Method: methodRaft, Payload: appendRaftMessage(nil, r.id, pending.message, pending.epochs)}
	if c.lane != peer.LaneReplication {
		h.config.Transport.Call(to.NodeID(), c.lane, frame, finish)
	} else {
		finish(nil, h.config.Transport.Send(to.NodeID(), c.lane, frame))
	}
}

func (r *replica) finishAppend(to ReplicaID, c *catchUp, finished *pendingAppend) {
	if r.catchUps[to] != c { // It was promoted.
		return
	}
	c.pending = slices.DeleteFunc(c.pending, func(pending *pendingAppend) bool { return pending == finished })
	c.pendingBytes -= finished.byteCount
	if len(c.pending) == 0 {
		delete(r.catchUps, to)
		r.routeHeldAppends(to, c)
	}
}

func (r *replica) routeHeldAppends(to ReplicaID, c *catchUp) {
	for _, message := range c.held {
		if r.raft != nil && r.isCurrentLeader(message.GetTerm()) {
			r.routeAppend(to, message)
		}
	}
}
