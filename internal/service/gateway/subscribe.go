package gateway

import (
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// subscriptionBytes is the cost of a group that waits for verification, and summaryBytes that of a summary.
	subscriptionBytes = 96
	summaryBytes      = 8 << 10
)

// subscribeCall is a SubscribeRequest that is being served.
type subscribeCall struct {
	localCall
	cursors        []fanout.Cursor
	maxRecordBytes uint32
	summary        *korvelv1.GroupSummary
	isLinearizable bool
}

func (s *clientSession) subscribe(r request) *korvelv1.Error {
	if findEncodedField(r.body, fieldEndPushes).varint != 0 {
		s.subscriber.Close()
		s.connection.outbox.sendResponse(r.id, nil)
		return nil
	}
	call := &subscribeCall{localCall: localCall{session: s, id: r.id}}
	if refusal := call.parseRequest(r.body); refusal != nil {
		return refusal
	}
	if total := s.subscriber.CountQueries() + len(call.cursors); total > maxSubscriptionsPerSession {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
			"the session would have %d unverified subscriptions, the limit is %d", total, maxSubscriptionsPerSession)
	}
	// The capacity of cursors exceeds the size of the request, which may be padded.
	byteCount := max(len(call.cursors)*subscriptionBytes, 2*len(r.body))
	if call.summary != nil {
		byteCount += summaryBytes
	}
	admission := flowcontrol.Request{Kind: s.selectFlowKind(r), Session: &s.usage, ByteCount: byteCount}
	if refusal := s.connection.gateway.admitRequest(&call.ticket, admission); refusal != nil {
		return refusal
	}
	// The goroutine that reads the connection must not wait for the index.
	s.CallWhenServable(func(refusal *korvelv1.Error) { go call.start(refusal) })
	return nil
}

// parseRequest decodes a SubscribeRequest with one allocation, not two for each group.
func (c *subscribeCall) parseRequest(encoded []byte) (refusal *korvelv1.Error) {
	const minCursorBytes = korvelv1.GroupIDBytes + 4
	c.cursors = make([]fanout.Cursor, 0, len(encoded)/minCursorBytes)
	var cursor korvelv1.GroupCursor
	err := visitFields(encoded, func(field wireField) error {
		switch {
		case field.number == fieldMaxRecordBytes:
			c.maxRecordBytes = uint32(field.varint)
		case field.number == fieldIsLinearizable:
			c.isLinearizable = field.varint != 0
		case field.number == fieldSummary:
			c.summary = &korvelv1.GroupSummary{}
			return c.summary.UnmarshalVT(field.bytes)
		case field.number == fieldSubscribeGroups && refusal == nil:
			cursor.GroupId, cursor.Sequence = cursor.GroupId[:0], 0
			if err := cursor.UnmarshalVT(field.bytes); err != nil {
				return err
			}
			if refusal = checkGroupID(cursor.GroupId); refusal == nil {
				c.cursors = append(c.cursors, fanout.Cursor{ID: fanout.GroupID(cursor.GroupId), Sequence: cursor.Sequence})
			}
		}
		return nil
	})
	if err != nil {
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "malformed subscribe request: %v", err)
	}
	count := len(c.summary.GetBuckets())
	if c.summary != nil && (count == 0 || count > korvelv1.MaxSummaryBuckets || len(c.cursors) > 0) {
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
			"the request has a summary of %d buckets and %d groups, expected 1 to %d buckets and no group",
			count, len(c.cursors), korvelv1.MaxSummaryBuckets)
	}
	return refusal
}

func (c *subscribeCall) start(refusal *korvelv1.Error) {
	switch s := c.session; {
	case refusal != nil:
		c.refuse(refusal)
	case !s.IsActive():
		c.refuse(errDeviceInactive)
	case c.summary != nil:
		s.subscriber.SubscribeBySummary(c.summary, c.isLinearizable, c.sendComparison)
	default:
		s.subscriber.SubscribeByCursors(c.cursors, c.maxRecordBytes, func() {
			// The client handles a frame's responses before its pushes.
			s.connection.outbox.endFrame()
			c.respond(nil)
		})
	}
}

func (c *subscribeCall) sendComparison(comparison *korvelv1.SubscribeResponse, err error) {
	if err != nil {
		c.refuse(convertReadError(err))
		return
	}
	c.respondWhenPermitted(wirefield.EncodeMessage(&korvelv1.Response{Body: &korvelv1.Response_Subscribe{Subscribe: comparison}}))
}
