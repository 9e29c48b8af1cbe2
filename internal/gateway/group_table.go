package gateway

import (
	"cmp"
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
// Invariant: the user of every session is a member after record head. Only the event that follows
// head directly is delivered, so no subscriber receives a record after its removal.
type groupTopic struct {
	id   groupID
	head uint64
	// lastRemoval is an upper bound of the sequence of the latest removal up to head.
	lastRemoval uint64
	// sessions is sorted by compareSessions, so those of one connection are adjacent.
	sessions []*session
	// isPinned keeps a topic without sessions while a request for it is in flight.
	isPinned bool
}

// groupSubscription is a subscription whose read access is not verified yet.
type groupSubscription struct {
	session *session
	id      groupID
	cursor  uint64
	// call is nil when the gateway verifies an existing subscription again.
	call *subscribeCall
}

// groupTable holds the subscriptions to the groups of one shard.
type groupTable struct {
	feed
	metrics         *metrics
	topics          map[groupID]*groupTopic
	queued          []groupSubscription
	unverified      []*groupTopic
	unsubscribeKeys [][]byte
	earlyEvents     map[*groupTopic][]*servicepb.GroupEvent
}

func (t *groupTable) subscribe(subscription groupSubscription) {
	t.mutex.Lock()
	t.queued = append(t.queued, subscription)
	t.mutex.Unlock()
	t.wake.notify()
}

func (t *groupTable) unsubscribe(s *session, topic *groupTopic) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, found := slices.BinarySearchFunc(topic.sessions, s, compareSessions); found {
		topic.sessions = slices.Delete(topic.sessions, index, index+1)
		t.deleteIfUnused(topic)
	}
}

func compareSessions(a, b *session) int {
	return cmp.Or(cmp.Compare(a.connection.serialNumber, b.connection.serialNumber), cmp.Compare(a.serialNumber, b.serialNumber))
}

func (t *groupTable) deleteIfUnused(topic *groupTopic) {
	if len(topic.sessions) == 0 && !topic.isPinned && t.topics[topic.id] == topic {
		delete(t.topics, topic.id)
		delete(t.earlyEvents, topic)
		t.unsubscribeKeys = append(t.unsubscribeKeys, topic.id[:])
	}
}

func (t *groupTable) isIdle() bool { return len(t.topics)+len(t.queued)+len(t.unsubscribeKeys) == 0 }

func (t *groupTable) invalidateTopics() { t.unverified = slices.Collect(maps.Values(t.topics)) }

func (t *groupTable) failQueued(err error) {
	t.queued = slices.DeleteFunc(t.queued, func(subscription groupSubscription) bool {
		return subscription.session.isEnded() && subscription.call == nil
	})
	// One unavailable shard must not delay the response. Its subscriptions stay queued.
	for index := range t.queued {
		t.queued[index].call.finishGroup()
		t.queued[index].call = nil
	}
}

func (t *groupTable) takeBatch(request *servicepb.StreamRequest) func(*servicepb.HeadsResponse, error) {
	request.UnsubscribeKeys, t.unsubscribeKeys = t.unsubscribeKeys, nil
	batch := map[*groupTopic][]groupSubscription{}
	for _, topic := range takeElements(&t.unverified, t.wake) {
		if t.topics[topic.id] == topic {
			batch[topic] = nil
		}
	}
	for _, subscription := range takeElements(&t.queued, t.wake) {
		topic := t.topics[subscription.id]
		if topic == nil {
			topic = &groupTopic{id: subscription.id}
			t.topics[topic.id] = topic
		}
		batch[topic] = append(batch[topic], subscription)
	}
	topics := slices.Collect(maps.Keys(batch))
	for _, topic := range topics {
		topic.isPinned = true
		entry := &servicepb.Topic{Key: topic.id[:]}
		for _, subscription := range batch[topic] {
			entry.Users = append(entry.Users, subscription.session.user)
		}
		request.Subscribe.Topics = append(request.Subscribe.Topics, entry)
	}
	return func(heads *servicepb.HeadsResponse, err error) {
		now := readClock()
		for index, topic := range topics {
			if err != nil {
				t.queued = append(t.queued, batch[topic]...)
			} else {
				t.applyHead(topic, heads.Groups[index], batch[topic], now)
			}
			topic.isPinned = false
			t.deleteIfUnused(topic)
		}
	}
}

// applyHead adds the subscriptions that head permits and delivers the events that overtook head.
func (t *groupTable) applyHead(topic *groupTopic, head *servicepb.GroupHead, subscriptions []groupSubscription, now time.Duration) {
	if head.HeadSequence > topic.head {
		t.skipToHead(topic, head, now)
	}
	for index, subscription := range subscriptions {
		readable, s := head.ReadableSequences[index], subscription.session
		if readable == servicepb.UnlimitedSequence && topic.lastRemoval > head.HeadSequence {
			t.requeue(subscription) // a removal overtook head
			continue
		}
		position, exists := slices.BinarySearchFunc(topic.sessions, s, compareSessions)
		if readable == servicepb.UnlimitedSequence && !exists && s.addTopic(topic) {
			topic.sessions = slices.Insert(topic.sessions, position, s)
		} else {
			s.subscriptionCount.Add(-1)
		}
		if sequence := min(readable, topic.head); sequence > subscription.cursor {
			s.connection.outbox.pushGroupUpdate(newGroupUpdate(topic.id, sequence, nil), []*session{s}, now)
		}
		subscription.call.finishGroup()
	}
	events := t.earlyEvents[topic]
	delete(t.earlyEvents, topic)
	for _, event := range events {
		t.deliverEvent(topic, event, now)
	}
}

// skipToHead advances topic over records that were not pushed.
func (t *groupTable) skipToHead(topic *groupTopic, head *servicepb.GroupHead, now time.Duration) {
	if head.LastRemovalSequence > topic.head {
		for _, s := range topic.sessions {
			s.removeTopic(topic)
			t.requeue(groupSubscription{session: s, id: topic.id, cursor: topic.head})
		}
		topic.sessions = nil
	}
	topic.head, topic.lastRemoval = head.HeadSequence, min(head.LastRemovalSequence, head.HeadSequence)
	t.fanOut(topic.sessions, topic.id, topic.head, nil, now)
}

func (t *groupTable) requeue(subscription groupSubscription) {
	t.queued = append(t.queued, subscription)
	t.wake.notify()
}

func (t *groupTable) deliverPush(push *servicepb.Push) {
	now := readClock()
	for _, event := range push.GroupEvents {
		if topic := t.topics[groupID(event.GroupId)]; topic != nil && len(event.Records) > 0 {
			t.deliverEvent(topic, event, now)
			t.deleteIfUnused(topic)
		}
	}
}

func (t *groupTable) deliverEvent(topic *groupTopic, event *servicepb.GroupEvent, now time.Duration) {
	first, last := event.Records[0].Sequence, event.Records[len(event.Records)-1].Sequence
	switch {
	case last <= topic.head:
	case first != topic.head+1:
		t.holdEarlyEvent(topic, event)
	default:
		if len(event.RemovedUsers) > 0 {
			topic.lastRemoval = first
			t.fanOut(topic.removeUsers(event.RemovedUsers), topic.id, first, event.Records[:1], now)
		}
		topic.head = last
		t.fanOut(topic.sessions, topic.id, last, event.Records, now)
	}
}

func (t *groupTable) holdEarlyEvent(topic *groupTopic, event *servicepb.GroupEvent) {
	events := t.earlyEvents[topic]
	if len(events) == 0 {
		t.unverified = append(t.unverified, topic)
		t.wake.notify()
	}
	t.earlyEvents[topic] = append(events[max(0, len(events)+1-maxEarlyEvents):], event)
}

// removeUsers ends the subscriptions of users and returns their sessions.
func (topic *groupTopic) removeUsers(users []string) (removed []*session) {
	slices.Sort(users)
	topic.sessions = slices.DeleteFunc(topic.sessions, func(s *session) bool {
		_, isRemoved := slices.BinarySearch(users, s.user)
		if isRemoved {
			s.removeTopic(topic)
			s.subscriptionCount.Add(-1)
			removed = append(removed, s)
		}
		return isRemoved
	})
	return removed
}

// fanOut encodes an update once and queues it once on each connection of sessions.
func (t *groupTable) fanOut(sessions []*session, id groupID, head uint64, records []*korvelv1.Record, now time.Duration) {
	if len(sessions) == 0 {
		return
	}
	t.metrics.deliveries.Add(float64(len(sessions)))
	update := newGroupUpdate(id, head, records)
	for len(sessions) > 0 {
		connection, count := sessions[0].connection, 1
		for count < len(sessions) && sessions[count].connection == connection {
			count++
		}
		// Sessions that share a connection share one copy, where each would fetch its own.
		if len(update.encoded) <= maxPushedRecordBytes || count > 1 && connection.outbox.hasSpaceForLargePush(len(update.encoded)) {
			connection.outbox.pushGroupUpdate(update, sessions[:count], now)
		} else {
			connection.outbox.pushGroupUpdate(newGroupUpdate(id, head, nil), sessions[:count], now)
		}
		sessions = sessions[count:]
	}
}
