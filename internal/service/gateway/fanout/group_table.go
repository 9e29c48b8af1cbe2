package fanout

import (
	"cmp"
	"runtime"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/servicepb"
)

// maxCountedRecords bounds what a cursor, which a client chooses, adds to the count of queued pushes.
const maxCountedRecords = 64

// query asks a group's leader whether a user is a member.
type query struct {
	group *group
	user  *user
	// With hasCursor, the records after cursor are then pushed to subscriber or, if that is nil, to all
	// subscribers of user.
	hasCursor  bool
	cursor     uint64
	subscriber *Subscriber
	call       *call
	// awaitedHead is the head of an earlier answer that was ahead of the stream.
	awaitedHead uint64
	// resetCount is that of the table when the query was added.
	resetCount uint32
}

func (q *query) isAbandoned() bool {
	return q.user.isEvicted || q.subscriber != nil && q.subscriber.isClosed.Load()
}

// groupTable adds the groups of one shard to the index. The Hub's mutex guards it.
type groupTable struct {
	stream
	// No session waits for a background query.
	queries, backgroundQueries []query
	// barriers wait until the stream has every record that was acknowledged before they were added.
	barriers   []*call
	resetCount uint32
}

func startGroupTable(h *Hub, id shard.ID) *groupTable {
	t := &groupTable{}
	t.start(h, id, traffic.Interactive, &h.mutex, t)
	return t
}

// addQuery queues q for the group id.
func (h *Hub) addQuery(id GroupID, q query) {
	if q.group = h.index.findGroup(id); q.group == nil {
		q.group = h.index.addGroup(id, servicepb.LocateGroup(h.layout, id[:]).Index())
		h.groupTables[q.group.tableIndex].addTopic(id[:])
	}
	q.group.queryCount++
	if q.subscriber != nil {
		q.subscriber.addQueries(1)
	}
	q.call.addStep()
	t := h.groupTables[q.group.tableIndex]
	q.resetCount = t.resetCount
	t.enqueueQuery(q)
}

func (h *Hub) finishQuery(q *query) {
	q.group.queryCount--
	h.deleteGroupIfUnused(q.group)
	if q.subscriber != nil {
		q.subscriber.addQueries(-1)
	}
	q.call.finishStep()
}

func (h *Hub) deleteGroupIfUnused(g *group) {
	if g.members.count == 0 && g.queryCount == 0 {
		h.groupTables[g.tableIndex].removeTopic(g.id[:])
		h.updateRecordDemand(g)
		h.lazy.forgetGroup(g)
		h.index.deleteGroup(g)
	}
}

func (t *groupTable) enqueueQuery(q query) {
	if q.user.sessionCount > 0 {
		t.queries = append(t.queries, q)
	} else {
		t.backgroundQueries = append(t.backgroundQueries, q)
	}
	t.wakeGoroutines()
}

func (t *groupTable) addBarrier(c *call) {
	t.barriers = append(t.barriers, c.addStep())
	t.wakeGoroutines()
}

// needsEvents is true while any user is followed, whom a group of this shard may add.
func (t *groupTable) needsEvents() bool { return len(t.hub.index.usersByName) > 0 }

func (t *groupTable) hasQueries() bool {
	return len(t.queries)+len(t.backgroundQueries)+len(t.barriers) > 0
}

// failQueries keeps the queries, but one unavailable shard must not delay the responses that wait for them.
func (t *groupTable) failQueries(err error) {
	for _, barrier := range t.barriers {
		barrier.failStep(err)
	}
	t.barriers = nil
	for _, queue := range []*[]query{&t.queries, &t.backgroundQueries} {
		kept := (*queue)[:0]
		for _, q := range *queue {
			if q.isAbandoned() {
				t.hub.finishQuery(&q)
				continue
			}
			q.call.finishStep()
			q.call = nil
			kept = append(kept, q)
		}
		*queue = kept
	}
}

func (t *groupTable) takeBatch() (*servicepb.HeadsRequest, func(*servicepb.HeadsResponse, error)) {
	queries, barriers := takeElements(&t.queries, maxAwaitedBatchSize), t.barriers
	queries, t.barriers = append(queries, takeElements(&t.backgroundQueries, max(0, maxBatchSize-len(queries)))...), nil
	topics := make([]servicepb.GroupTopic, len(queries))
	for index, q := range queries {
		topics[index] = servicepb.GroupTopic{ID: q.group.id, User: q.user.name, KnownSequence: q.cursor}
	}
	return servicepb.NewGroupHeadsRequest(topics), func(response *servicepb.HeadsResponse, err error) {
		var heads []servicepb.GroupHead
		if err == nil {
			heads, err = response.ListGroupHeads(len(queries))
		}
		if err == nil {
			queries, err = t.applyHeads(queries, heads)
		}
		if err != nil {
			t.queries, t.barriers = append(queries, t.queries...), append(t.barriers, barriers...)
			return
		}
		for _, barrier := range barriers {
			barrier.finishStep()
		}
	}
}

// applyHeads returns the remaining queries if the stream closes meanwhile, because its successor may skip events.
func (t *groupTable) applyHeads(queries []query, heads []servicepb.GroupHead) (remaining []query, _ error) {
	streamID, now := t.streamID, t.hub.config.ReadClock()
	for index := range queries {
		if index > 0 && index%maxBatchSize == 0 {
			t.runUnlocked(runtime.Gosched)
			now = t.hub.config.ReadClock()
		}
		if t.streamID != streamID {
			return queries[index:], errStreamClosed
		}
		t.hub.metrics.membershipQueries.Inc()
		t.applyHead(&queries[index], heads[index], now)
	}
	return nil, nil
}

func (t *groupTable) applyHead(q *query, head servicepb.GroupHead, now time.Duration) {
	h, g := t.hub, q.group
	if g.head < min(q.awaitedHead, head.HeadSequence) {
		h.invalidateGroup(g) // the stream has skipped an event
	}
	switch isMember := head.ReadableSequence == servicepb.UnlimitedSequence; {
	case q.isAbandoned():
	case !isMember:
		h.answerQuery(q, servicepb.UnlimitedSequence, head.ReadableSequence, now)
	case g.lastRemoval > head.HeadSequence, g.members.count > 0 && g.head < head.HeadSequence:
		// Either the user may have been removed since, or the leader had yet to publish the head.
		q.awaitedHead = head.HeadSequence
		t.enqueueQuery(*q)
		return
	default:
		g.head = max(g.head, head.HeadSequence)
		wasMember := h.index.findMember(g, q.user) != nil
		firstSequence := h.addMember(g, q.user, cmp.Or(head.FirstSequence, head.HeadSequence)).firstSequence
		if q.subscriber == nil && (wasMember || q.resetCount != t.resetCount) {
			firstSequence = servicepb.UnlimitedSequence // Later records may have been pushed.
		}
		h.answerQuery(q, firstSequence, g.head, now)
	}
	h.finishQuery(q)
}

// answerQuery brings the subscribers of q up to head. Their user may be pushed records from firstSequence.
func (h *Hub) answerQuery(q *query, firstSequence, head uint64, now time.Duration) {
	if !q.hasCursor || q.cursor >= head {
		return
	}
	missed := missedRange{after: q.cursor, last: head}
	if q.cursor+1 < firstSequence || q.subscriber != nil && !q.call.hasRecordBytes() {
		missed.after = head
	}
	subscribers := q.user.subscribers
	if q.subscriber != nil {
		subscribers = []*Subscriber{q.subscriber}
	}
	for _, s := range subscribers {
		missed.subscriber, missed.call, missed.callSequence = s, q.call.addStep(), head
		s.queue.pushRange(q.group.id, missed, now)
	}
}

// resetTopics also discards the shard's cached records, because its log may have been rolled back.
func (t *groupTable) resetTopics() {
	h, isReset := t.hub, false
	t.resetCount++
	for slot := range h.index.groups.slotCount {
		if g := h.index.groups.getElement(slot); int(g.tableIndex) == t.id.Index() && g.head > 0 {
			h.invalidateGroup(g)
			isReset = true
		}
	}
	h.cache.discardShard(t.id)
	if isReset {
		h.metrics.streamResets.Inc()
	}
}

// invalidateGroup replaces the members of g by queries.
func (h *Hub) invalidateGroup(g *group) {
	for g.members.count > 0 {
		m := &h.index.listMembers(g)[g.members.count-1]
		u := h.index.getUser(m)
		h.addQuery(g.id, query{user: u, hasCursor: true, cursor: h.lazy.getPushedSequence(g, m)})
		h.index.removeMember(g, u)
	}
	h.lazy.forgetGroup(g)
	g.head, g.lastRemoval = 0, 0
}
