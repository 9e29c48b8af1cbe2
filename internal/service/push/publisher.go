package push

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	fieldRecords         = wirefield.FindNumber(&servicepb.StreamEvent{}, "records")
	fieldAbridgementPlan = wirefield.FindNumber(&servicepb.StreamEvent{}, "abridgement_plan")
	fieldAccountUpdate   = wirefield.FindNumber(&servicepb.StreamEvent{}, "account_update")
)

// maxAbridgedBytes exceeds the size of a commit in the largest blank tree.
const maxAbridgedBytes = korvelv1.MaxGroupMembers * korvelv1.MaxPathCiphertextBytes

// Publisher holds the streams of a node's replicas. The zero value is ready for use.
type Publisher struct {
	services sync.Map // shard.ID to *service
	// overdueCounts maps a shard.NodeID to the *atomic.Int64 of pushThroughGateway.
	overdueCounts sync.Map
}

// WrapFactory returns a factory whose services also serve streams.
func (p *Publisher) WrapFactory(factory shard.ServiceFactory) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		s := &service{Service: factory(replica, router), id: replica.ShardID(), replica: replica, router: router}
		p.services.Store(s.id, s)
		return s
	}
}

func (p *Publisher) lockService(id shard.ID) *service {
	value, _ := p.services.Load(id)
	s := value.(*service)
	s.mutex.Lock()
	return s
}

// PublishGroupEvents appends events to the streams of the group shard id. Every replica must call it
// for every event, in log order.
func (p *Publisher) PublishGroupEvents(id shard.ID, events []*servicepb.GroupEvent) {
	s := p.lockService(id)
	defer s.mutex.Unlock()
	now := traffic.ReadClock()
	for _, event := range events {
		s.log.appendEvent(s.encoder.encodeGroupEvent(event, now))
	}
	s.answerReads()
}

// PublishAccountUpdate sends update to the gateways that have a session of user.
func (p *Publisher) PublishAccountUpdate(id shard.ID, user string, update *korvelv1.AccountUpdate) {
	key := []byte(user)
	event := logEvent{
		topic: ComputeTopic(key), header: wirefield.EncodeMessage(&servicepb.StreamEvent{Key: key}),
		body: wirefield.AppendMessage(nil, fieldAccountUpdate, wirefield.EncodeMessage(update), nil), appendTime: traffic.ReadClock(),
	}
	s := p.lockService(id)
	defer s.mutex.Unlock()
	s.log.appendEvent(event)
	s.answerReads()
}

// eventEncoder reuses its buffers, so an event is valid until the next call.
type eventEncoder struct {
	header, body []byte
}

func (e *eventEncoder) encodeGroupEvent(event *servicepb.GroupEvent, now time.Duration) logEvent {
	first := event.Records[0]
	header := servicepb.StreamEvent{
		Key: event.GroupId, AfterSequence: first.Sequence - 1, RecordCount: uint32(len(event.Records)),
		AddedUsers: event.AddedUsers, RemovedUsers: event.RemovedUsers, RefreshedUsers: event.RefreshedUsers,
		IsMessage: first.Kind == korvelv1.Record_MESSAGE,
	}
	if event.IsDeferrable {
		header.DeferrableAuthor = first.User
	}
	e.header, e.body = extendBuffer(e.header[:0], header.SizeVT()), e.body[:0]
	_, _ = header.MarshalToSizedBufferVT(e.header) // The generated encoders never fail.
	for _, record := range event.Records {
		size := record.SizeVT()
		// Only an event has the plan, and abridging saves most in the largest commits.
		if len(e.body)+size > maxSegmentBytes && (record != first || len(event.AbridgementPlan) == 0 || size > maxAbridgedBytes) {
			break // a gateway that needs the remaining records reads them in the bulk class
		}
		e.body = protowire.AppendVarint(protowire.AppendTag(e.body, fieldRecords, protowire.BytesType), uint64(size))
		e.body = extendBuffer(e.body, size)
		_, _ = record.MarshalToSizedBufferVT(e.body) // It fills the end of the buffer.
	}
	if len(e.body) > 0 && len(event.AbridgementPlan) > 0 {
		e.body = wirefield.AppendMessage(e.body, fieldAbridgementPlan, event.AbridgementPlan, nil)
	}
	return logEvent{ComputeTopic(event.GroupId), len(event.AddedUsers) > 0, e.header, e.body, now}
}

func extendBuffer(buffer []byte, byteCount int) []byte {
	return slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
}
