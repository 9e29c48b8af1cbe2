package gateway

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A device whose pushes lag reads a group before it writes to it. That read must neither load the leader
// nor be followed by pushes of the same records. See journal/push-streams.md.

const maxCachedFetchBytes = 256 << 10

var (
	fieldResponseFetch  = wirefield.FindNumber(&korvelv1.Response{}, "fetch")
	fieldFetchedRecords = wirefield.FindNumber(&korvelv1.FetchResponse{}, "records")
	// cursorFields locates the sender's cursor in a write.
	fieldRecordKind = wirefield.FindNumber(&korvelv1.Record{}, "kind")
	cursorFields    = map[protoreflect.Name]protowire.Number{
		"send":   wirefield.FindNumber(&korvelv1.SendRequest{}, "after_sequence"),
		"commit": wirefield.FindNumber(&korvelv1.CommitRequest{}, "after_sequence"),
	}
)

// observeWrite adapts the pushes of s to r, a request that changes a group.
func (s *clientSession) observeWrite(r request) {
	s.connection.outbox.pushes.ResetWriteLimit()
	s.bulkPriorityExpiry.Store(int64(readClock() + traffic.KindMessage.GetPolicy().Timeout))
	if number, found := cursorFields[r.kind.name]; found && len(r.groupID) == korvelv1.GroupIDBytes {
		s.subscriber.SkipRecords(fanout.GroupID(r.groupID), findEncodedField(r.body, number).varint)
	}
}

func isLargeCommit(encodedRecord []byte) bool {
	return len(encodedRecord) >= korvelv1.MinAbridgedFetchBytes &&
		findEncodedField(encodedRecord, fieldRecordKind).varint == uint64(korvelv1.Record_COMMIT)
}

// serveFromCache answers r and calls finish, or returns false if the leader must answer.
func (s *clientSession) serveFromCache(r request, finish func(responseBytes int)) bool {
	var fetch korvelv1.FetchRequest
	if r.kind.name != "fetch" || len(r.groupID) != korvelv1.GroupIDBytes || fetch.UnmarshalVT(r.body) != nil ||
		!fetch.AllowCached || fetch.UseReplayLimit || fetch.OnlyIfComplete {
		return false
	}
	id, maxBytes := fanout.GroupID(r.groupID), min(cmp.Or(fetch.MaxBytes, maxCachedFetchBytes), maxCachedFetchBytes)
	records, head := s.subscriber.ReadCachedRecords(id, fetch.AfterSequence, int(maxBytes))
	if len(records) == 0 || fetch.AllowAbridged && slices.ContainsFunc(records, isLargeCommit) { // The leader abridges it.
		return false
	}
	fetched := wirefield.EncodeMessage(&korvelv1.FetchResponse{HeadSequence: head, FirstSequence: fetch.AfterSequence + 1})
	for _, record := range records {
		fetched = wirefield.AppendMessage(fetched, fieldFetchedRecords, record, nil)
	}
	call := &localCall{session: s, id: r.id, finish: finish}
	admission := flowcontrol.Request{Kind: traffic.KindSubscription, Session: &s.usage, ByteCount: len(fetched)}
	if refusal := s.connection.gateway.admitRequest(&call.ticket, admission); refusal != nil {
		s.connection.outbox.sendError(r.id, refusal)
		finish(0)
		return true
	}
	s.subscriber.SkipRecords(id, fetch.AfterSequence+uint64(len(records)))
	call.respondWhenPermitted(wirefield.AppendMessage(nil, fieldResponseFetch, fetched, nil))
	return true
}
