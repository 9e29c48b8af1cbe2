package gateway

import (
	"sync"
	"sync/atomic"

	"korvel.example/korvel/internal/gateway/flowcontrol"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// subscriptionBytes is the cost of one queued subscription.
const subscriptionBytes = 64

// groupSubscription is a subscription whose read access is not verified yet.
type groupSubscription struct {
	session *session
	id      groupID
	cursor  uint64
	// call is nil when the gateway verifies an existing subscription again.
	call *subscribeCall
}

// subscribeCall is a SubscribeRequest whose groups are being verified.
type subscribeCall struct {
	outbox       *outbox
	id           uint64
	ticket       flowcontrol.Ticket
	pendingCount atomic.Int32
	// recordBytes is what remains of SubscribeRequest.max_record_bytes.
	recordBytes atomic.Int64
}

// subscribe runs on the goroutine that reads the connection, so it waits for no feed.
func (s *session) subscribe(r request) *korvelv1.Error {
	g, call := s.connection.gateway, &subscribeCall{outbox: &s.connection.outbox, id: r.id}
	subscriptions, refusal := call.parseSubscriptions(s, r.body)
	if refusal != nil {
		return refusal
	}
	groupCount := int32(len(subscriptions))
	if total := s.subscriptionCount.Load() + groupCount; total > maxSubscriptionsPerSession {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "the session would have %d subscriptions, the limit is %d", total, maxSubscriptionsPerSession)
	}
	// The capacity of subscriptions takes twice the size of the request, which may be padded.
	byteCount := max(len(subscriptions)*subscriptionBytes, 2*len(r.body))
	admission := flowcontrol.Request{Kind: s.selectFlowKind(r), Session: &s.usage, ByteCount: byteCount}
	if refusal := g.admitRequest(&call.ticket, admission); refusal != nil {
		return refusal
	}
	s.subscriptionCount.Add(groupCount)
	s.callWhenServable(func(refusal *korvelv1.Error) {
		if refusal == nil && !s.isActive.Load() {
			refusal = errDeviceInactive
		}
		if refusal != nil {
			s.subscriptionCount.Add(-groupCount)
			call.outbox.sendError(call.id, refusal)
			call.ticket.Release(false)
			return
		}
		s.connection.subscribeCount.Add(1)
		call.pendingCount.Store(groupCount + 1)
		for index := range subscriptions {
			g.getGroupTable(subscriptions[index].id[:]).subscribe(subscriptions[index])
		}
		call.finishGroup()
	})
	return nil
}

// parseSubscriptions decodes a SubscribeRequest of s with one allocation, not two for each group.
func (c *subscribeCall) parseSubscriptions(s *session, encoded []byte) (subscriptions []groupSubscription, refusal *korvelv1.Error) {
	const minCursorBytes = korvelv1.GroupIDBytes + 4
	subscriptions = make([]groupSubscription, 0, len(encoded)/minCursorBytes)
	var cursor korvelv1.GroupCursor
	err := visitFields(encoded, func(field wireField) error {
		switch {
		case field.number == fieldMaxRecordBytes:
			c.recordBytes.Store(int64(uint32(field.varint)))
		case field.number == fieldSubscribeGroups && refusal == nil:
			cursor.GroupId, cursor.Sequence = cursor.GroupId[:0], 0
			if err := cursor.UnmarshalVT(field.bytes); err != nil {
				return err
			}
			if refusal = checkGroupID(cursor.GroupId); refusal == nil {
				subscriptions = append(subscriptions, groupSubscription{s, groupID(cursor.GroupId), cursor.Sequence, c})
			}
		}
		return nil
	})
	if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "malformed subscribe request: %v", err)
	}
	return subscriptions, refusal
}

// finishGroup responds after the last group, behind the notifications that the call caused.
func (c *subscribeCall) finishGroup() {
	if c != nil && c.pendingCount.Add(-1) == 0 {
		c.outbox.connection.subscribeCount.Add(-1)
		c.outbox.endFrame()
		c.outbox.sendResponse(c.id, nil)
		c.ticket.Release(true)
	}
}

// subscriptionQueue has its own mutex, because the feed's is held for whole batches and fan-outs.
type subscriptionQueue struct {
	mutex         sync.Mutex
	subscriptions []groupSubscription
}

// appendSubscriptions reports whether q was empty.
func (q *subscriptionQueue) appendSubscriptions(subscriptions ...groupSubscription) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.subscriptions = append(q.subscriptions, subscriptions...)
	return len(q.subscriptions) == len(subscriptions)
}

func (q *subscriptionQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.subscriptions) == 0
}

func (q *subscriptionQueue) takeBatch(f *feed) []groupSubscription {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return takeElements(&q.subscriptions, f)
}

func (q *subscriptionQueue) takeAll() (taken []groupSubscription) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.subscriptions = q.subscriptions, nil
	return taken
}
