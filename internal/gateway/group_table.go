package gateway

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxPushedRecordBytes is the size above which a single device gets a notification instead of records.
	maxPushedRecordBytes = 64 << 10
	// maxEarlyEvents bounds the events of one group that wait for a head comparison.
	maxEarlyEvents = 64
)

type groupID = [korvelv1.GroupIDBytes]byte

// groupTopic holds the local subscribers of one group.
//
// Invariant: the user of every subscriber is a member after record head. Only the event that follows
// head directly is delivered, so no subscriber receives a record after its removal.
type groupTopic struct {
	head uint64
	// lastRemoval is an upper bound of the sequence of the latest removal up to head.
	lastRemoval uint64
	subscribers keySet
}

// groupTable holds the subscriptions to the groups of one shard.
type groupTable struct {
	feed
	topics map[groupID]groupTopic
	arena  keyArena
	queued subscriptionQueue
	// The heads of unverified topics are compared on a new stream. Those of changed ones, which
	// probably lack records, do not wait behind them.
	unverified, changed []groupID
	// retried subscriptions do not wait behind queued ones again.
	retried []groupSubscription
	// inFlight holds the topics of the current request, which are kept even without subscribers.
	inFlight        map[groupID]bool
	unsubscribeKeys [][]byte
	earlyEvents     map[groupID][]*servicepb.GroupEvent
	sessionBuffer   []*session
}

func newGroupTable() *groupTable {
	return &groupTable{topics: map[groupID]groupTopic{}, inFlight: map[groupID]bool{}, earlyEvents: map[groupID][]*servicepb.GroupEvent{}}
}

func (t *groupTable) subscribe(subscription groupSubscription) {
	if t.queued.appendSubscriptions(subscription) {
		t.wake.notify()
	}
}

func (t *groupTable) unsubscribe(s *session, id groupID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if topic, found := t.topics[id]; found {
		t.arena.deleteKey(&topic.subscribers, s.key)
		t.storeTopic(id, topic)
	}
}

// storeTopic deletes a topic that is unused.
func (t *groupTable) storeTopic(id groupID, topic groupTopic) {
	if topic.subscribers.count > 0 || t.inFlight[id] {
		t.topics[id] = topic
		return
	}
	delete(t.topics, id)
	delete(t.earlyEvents, id)
	t.unsubscribeKeys = append(t.unsubscribeKeys, append([]byte(nil), id[:]...))
}

// listSubscribers returns a slice that is valid until the next call.
func (t *groupTable) listSubscribers(topic *groupTopic) []*session {
	t.sessionBuffer = t.gateway.sessions.appendSessions(t.sessionBuffer[:0], t.arena.getKeys(topic.subscribers))
	return t.sessionBuffer
}

func (t *groupTable) isIdle() bool {
	return len(t.topics)+len(t.retried)+len(t.unsubscribeKeys) == 0 && t.queued.isEmpty()
}

func (t *groupTable) invalidateTopics() {
	t.unverified, t.changed = slices.AppendSeq(make([]groupID, 0, len(t.topics)), maps.Keys(t.topics)), nil
}

func (t *groupTable) failQueued(error) {
	subscriptions := slices.DeleteFunc(append(t.queued.takeAll(), t.retried...), func(subscription groupSubscription) bool {
		return subscription.session.isEnded() && subscription.call == nil
	})
	// One unavailable shard must not delay the response. Its subscriptions stay queued.
	for index := range subscriptions {
		subscriptions[index].call.finishGroup()
		subscriptions[index].call = nil
	}
	t.retried = subscriptions
}

// takeBatch requests one topic for each head comparison, and then one for each subscription.
func (t *groupTable) takeBatch(request *servicepb.StreamRequest) func(*servicepb.HeadsResponse, error) {
	request.UnsubscribeKeys, t.unsubscribeKeys = t.unsubscribeKeys, nil
	ids := append(takeElements(&t.changed, &t.feed), takeElements(&t.unverified, &t.feed)...)
	subscriptions := append(t.queued.takeBatch(&t.feed), takeElements(&t.retried, &t.feed)...)
	request.IsResubscribing = len(t.unverified) > 0
	requested := make([]servicepb.GroupTopic, 0, len(ids)+len(subscriptions))
	for _, id := range ids {
		requested = append(requested, t.requestTopic(id, ""))
	}
	for _, subscription := range subscriptions {
		requested = append(requested, t.requestTopic(subscription.id, subscription.session.user))
	}
	request.Subscribe = servicepb.NewGroupHeadsRequest(requested)
	return func(response *servicepb.HeadsResponse, err error) {
		var heads []servicepb.GroupHead
		if err == nil {
			heads, err = response.ListGroupHeads(len(requested))
		}
		if err != nil {
			t.streamID, t.retried = 0, append(t.retried, subscriptions...)
		} else {
			t.applyHeads(requested, heads, subscriptions)
		}
		t.releaseTopics()
	}
}

// requestTopic keeps the topic of id until releaseTopics.
func (t *groupTable) requestTopic(id groupID, user string) servicepb.GroupTopic {
	if t.inFlight[id] {
		return servicepb.GroupTopic{ID: id, User: user}
	}
	topic := t.topics[id]
	t.topics[id], t.inFlight[id] = topic, true
	// A head may overtake pushes. Its records then save every subscriber a fetch.
	return servicepb.GroupTopic{ID: id, User: user, KnownSequence: topic.head}
}

// applyHeads verifies subscriptions with the last elements of heads.
func (t *groupTable) applyHeads(requested []servicepb.GroupTopic, heads []servicepb.GroupHead, subscriptions []groupSubscription) {
	now, comparisonCount := readClock(), len(heads)-len(subscriptions)
	for index := range heads {
		id := requested[index].ID
		topic, head := t.topics[id], &heads[index]
		if index >= comparisonCount && topic.subscribers.count > 0 && min(head.LastRemovalSequence, head.HeadSequence) > topic.head {
			// head overtook the push of a removal. Skipping it would verify every subscriber again.
			t.retried = append(t.retried, subscriptions[index-comparisonCount])
			continue
		}
		if head.HeadSequence > topic.head {
			t.skipToHead(id, &topic, head, now)
		}
		if index >= comparisonCount {
			t.addSubscriber(&topic, head, subscriptions[index-comparisonCount], now)
		}
		t.topics[id] = topic
	}
}

// releaseTopics ends a request, and delivers the events that overtook its heads.
func (t *groupTable) releaseTopics() {
	now := readClock()
	for id := range t.inFlight {
		topic, events := t.topics[id], t.earlyEvents[id]
		delete(t.earlyEvents, id)
		delete(t.inFlight, id)
		for _, event := range events {
			t.deliverEvent(id, &topic, event, now)
		}
		t.storeTopic(id, topic)
	}
}

// addSubscriber adds subscription if head permits it.
func (t *groupTable) addSubscriber(topic *groupTopic, head *servicepb.GroupHead, subscription groupSubscription, now time.Duration) {
	readable, s := head.ReadableSequence, subscription.session
	isMember := readable == servicepb.UnlimitedSequence
	if isMember && topic.lastRemoval > head.HeadSequence {
		t.requeue(subscription) // a removal overtook head
		return
	}
	if isMember && !t.arena.containsKey(topic.subscribers, s.key) && s.addTopic(subscription.id) {
		t.arena.insertKey(&topic.subscribers, s.key)
	} else {
		s.subscriptionCount.Add(-1)
	}
	if isMember && subscription.cursor < topic.head {
		subscription.cursor = t.pushRecentUpdates(subscription, head.LastAdditionSequence, now)
	}
	if sequence := min(readable, topic.head); sequence > subscription.cursor {
		s.connection.outbox.pushGroupUpdate(newGroupUpdate(subscription.id, sequence, nil), []*session{s}, now)
	}
	subscription.call.finishGroup()
}

// pushRecentUpdates pushes what a member has missed, and returns its new cursor. The client chooses the
// cursor, so only lastAddition shows that a record does not precede the user's join.
func (t *groupTable) pushRecentUpdates(subscription groupSubscription, lastAddition uint64, now time.Duration) uint64 {
	s, call, cursor := subscription.session, subscription.call, subscription.cursor
	if call == nil || lastAddition == 0 || s.notificationsOnly || s.isRefreshing() {
		return cursor
	}
	for _, update := range t.gateway.recent.listUpdatesAfter(subscription.id, cursor) {
		if update.after+1 < lastAddition || call.recordBytes.Add(-int64(len(update.encoded))) < 0 {
			break
		}
		s.connection.outbox.pushMissedUpdate(update, s, now)
		cursor = update.head
	}
	return cursor
}

// skipToHead advances topic over records that were not pushed.
func (t *groupTable) skipToHead(id groupID, topic *groupTopic, head *servicepb.GroupHead, now time.Duration) {
	if head.LastRemovalSequence > topic.head {
		for _, s := range t.listSubscribers(topic) {
			s.removeTopic(id)
			t.requeue(groupSubscription{session: s, id: id, cursor: topic.head})
		}
		t.arena.resizeSet(&topic.subscribers, 0)
	}
	missed := slices.DeleteFunc(head.Records, func(record *korvelv1.Record) bool { return record.Sequence <= topic.head })
	topic.head, topic.lastRemoval = head.HeadSequence, min(head.LastRemovalSequence, head.HeadSequence)
	t.fanOut(t.listSubscribers(topic), id, topic.head, missed, now)
}

func (t *groupTable) requeue(subscription groupSubscription) {
	t.retried = append(t.retried, subscription)
	t.wake.notify()
}

func (t *groupTable) deliverPush(push *servicepb.Push) {
	now := readClock()
	for id := range slices.Chunk(push.ChangedGroupIds, korvelv1.GroupIDBytes) {
		if _, found := t.topics[groupID(id)]; found {
			t.markChanged(groupID(id))
		}
	}
	for _, event := range push.GroupEvents {
		id := groupID(event.GroupId)
		if topic, found := t.topics[id]; found && len(event.Records) > 0 {
			t.deliverEvent(id, &topic, event, now)
			t.storeTopic(id, topic)
		}
	}
}

func (t *groupTable) deliverEvent(id groupID, topic *groupTopic, event *servicepb.GroupEvent, now time.Duration) {
	first, last := event.Records[0].Sequence, event.Records[len(event.Records)-1].Sequence
	switch {
	case last <= topic.head:
	case first != topic.head+1:
		t.holdEarlyEvent(id, event)
	default:
		if len(event.RemovedUsers) > 0 {
			topic.lastRemoval = first
			t.fanOut(t.removeUsers(id, topic, event.RemovedUsers), id, first, event.Records[:1], now)
		}
		topic.head = last
		t.fanOut(t.listSubscribers(topic), id, last, event.Records, now)
	}
}

func (t *groupTable) markChanged(id groupID) {
	t.changed = append(t.changed, id)
	t.wake.notify()
}

func (t *groupTable) holdEarlyEvent(id groupID, event *servicepb.GroupEvent) {
	events := t.earlyEvents[id]
	if len(events) == 0 {
		t.markChanged(id)
	}
	t.earlyEvents[id] = append(events[max(0, len(events)+1-maxEarlyEvents):], event)
}

// removeUsers ends the subscriptions of users and returns their sessions.
func (t *groupTable) removeUsers(id groupID, topic *groupTopic, users []string) (removed []*session) {
	slices.Sort(users)
	for _, s := range t.listSubscribers(topic) {
		if _, isRemoved := slices.BinarySearch(users, s.user); isRemoved {
			t.arena.deleteKey(&topic.subscribers, s.key)
			s.removeTopic(id)
			s.subscriptionCount.Add(-1)
			removed = append(removed, s)
		}
	}
	return removed
}

// fanOut encodes an update once and queues it once on each connection of sessions.
func (t *groupTable) fanOut(sessions []*session, id groupID, head uint64, records []*korvelv1.Record, now time.Duration) {
	if len(sessions) == 0 {
		return
	}
	t.gateway.metrics.deliveries.Add(float64(len(sessions)))
	update, pushCount := newGroupUpdate(id, head, records), int64(0)
	if len(sessions) >= minRecentSubscriberCount && len(records) > 0 {
		t.gateway.recent.addUpdate(update)
	}
	for ; len(sessions) > 0; pushCount++ {
		connection, count := sessions[0].connection, 1
		for count < len(sessions) && sessions[count].connection == connection {
			count++
		}
		// Sessions that share a connection share one copy, where each would fetch its own.
		if count > 1 || len(update.encoded) <= maxPushedRecordBytes && !sessions[0].notificationsOnly && !isOwnRefresh(sessions[0], records) {
			connection.outbox.pushGroupUpdate(update, sessions[:count], now)
		} else {
			connection.outbox.pushGroupUpdate(newGroupUpdate(id, head, nil), sessions[:count], now)
		}
		sessions = sessions[count:]
	}
	t.gateway.pushDelay.pushCount.Add(pushCount)
}

// isOwnRefresh reports that records start with a commit by the user of s during a revocation. Its
// author has it already, and a sibling needs its link for its own share, so both get a notification.
func isOwnRefresh(s *session, records []*korvelv1.Record) bool {
	return len(records) > 0 && records[0].Kind == korvelv1.Record_COMMIT && s.isRefreshing() && records[0].User == s.user
}
