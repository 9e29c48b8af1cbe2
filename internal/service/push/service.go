package push

import (
	"context"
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

const (
	// ReadTimeout is how long a leader holds a read that no event answers.
	ReadTimeout = 500 * time.Millisecond
	// streamTimeout is how long a leader keeps a stream that is not read.
	streamTimeout = 10 * time.Second
	// MaxReadBytes, plus one event, bounds the bytes in flight from one shard to one gateway.
	MaxReadBytes = 256 << 10
	// A gateway that lags by maxBodyAge has probably lost its sessions. It reads the records that it still needs.
	maxBodyAge = 3 * time.Second
)

var fieldEvents = wirefield.FindNumber(&servicepb.ReadStreamResponse{}, "events")

// service adds streams to the Service of one replica.
type service struct {
	shard.Service
	id      shard.ID
	replica shard.Replica
	router  shard.Router

	mutex   sync.Mutex
	log     eventLog
	encoder eventEncoder
	streams []*stream
	// leaderTime is when the present leadership began, or zero.
	leaderTime time.Time
	// selectedEvents is reused by answerRead.
	selectedEvents []logEvent
}

// stream is one gateway's subscription during one leadership.
type stream struct {
	node shard.NodeID
	id   uint64
	// topics holds the followed topics. Those that are also in headerOnlyTopics get no bodies.
	topics, headerOnlyTopics topicSet
	requestNumber            uint64
	// minPosition is that of the latest FollowResponse. A read that starts below it is not held.
	minPosition uint64
	expiry      *time.Timer
	recipients  recentRecipients

	// reply answers the held read, or is nil. No event in [readPosition, scanPosition) is followed.
	reply                      func([]byte, error)
	readPosition, scanPosition uint64
	readTimer                  *time.Timer
}

func (s *stream) omitBodies(headerOnlyTopics, completeTopics []Topic) {
	for _, topic := range headerOnlyTopics {
		if s.topics.hasTopic(topic) {
			s.headerOnlyTopics.addTopic(topic)
		}
	}
	for _, topic := range completeTopics {
		s.headerOnlyTopics.removeTopic(topic)
	}
}

// HandleRequest implements shard.Service.
func (s *service) HandleRequest(request shard.Request) {
	switch request.Method {
	case servicepb.MethodOpenStream:
		servicepb.OpenStream.ServeInGoroutine(request,
			func(ctx context.Context, input *servicepb.OpenStreamRequest) (*servicepb.OpenStreamResponse, error) {
				return s.openStream(ctx, request.From, input), nil
			})
	case servicepb.MethodReadStream:
		s.readStream(request)
	case servicepb.MethodFollowTopics:
		go servicepb.FollowTopics.Serve(request, func(input *servicepb.FollowRequest, reply followReply) {
			s.followTopics(request, input, reply)
		})
	default:
		s.Service.HandleRequest(request)
	}
}

// ResetCaches implements shard.Service. A snapshot skips events.
func (s *service) ResetCaches() {
	s.Service.ResetCaches()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.discardEvents()
}

// RunLeader implements shard.Service.
func (s *service) RunLeader(ctx context.Context) {
	s.setLeaderTime(time.Now())
	s.Service.RunLeader(ctx)
	<-ctx.Done()
	s.setLeaderTime(time.Time{})
}

func (s *service) setLeaderTime(leaderTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaderTime = leaderTime
}

func (s *service) findStream(id uint64) *stream {
	if index := slices.IndexFunc(s.streams, func(other *stream) bool { return other.id == id }); index >= 0 {
		return s.streams[index]
	}
	return nil
}

func (s *service) openStream(
	leadership context.Context, node shard.NodeID, request *servicepb.OpenStreamRequest,
) *servicepb.OpenStreamResponse {
	opened := &stream{node: node, id: request.StreamId}
	for _, topic := range request.Topics {
		opened.topics.addTopic(topic)
	}
	opened.omitBodies(request.HeaderOnlyTopics, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findStream(opened.id) == nil {
		s.addStream(leadership, opened)
	}
	position, isResumed := s.log.findPosition(request.Cursor)
	return &servicepb.OpenStreamResponse{Position: position, Cursor: s.log.getCursor(position), IsResumed: isResumed}
}

// addStream replaces the earlier streams of the same node.
func (s *service) addStream(leadership context.Context, added *stream) {
	for _, previous := range s.streams {
		if previous.node == added.node {
			previous.expiry.Reset(0)
		}
	}
	ctx, cancel := context.WithCancel(leadership)
	added.expiry = time.AfterFunc(streamTimeout, cancel)
	added.readTimer = time.AfterFunc(ReadTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.answerRead(added, true)
	})
	s.streams = append(s.streams, added)
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other == added })
		added.sendReply(encodeClosure())
		if users := added.recipients.listUsers(); len(users) > 0 {
			go s.reportMessages(context.WithoutCancel(leadership), users)
		}
	})
}

func encodeClosure() []byte {
	return wirefield.EncodeMessage(&servicepb.ReadStreamResponse{IsClosed: true})
}

// sendReply does nothing unless a read is held.
func (s *stream) sendReply(response []byte) {
	if reply := s.reply; reply != nil {
		s.reply = nil
		reply(response, nil)
	}
}

func (s *service) readStream(request shard.Request) {
	var input servicepb.ReadStreamRequest
	if err := input.UnmarshalVT(request.Payload); err != nil {
		request.Reply(nil, err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.findStream(input.StreamId)
	if target == nil || input.Position < target.readPosition { // The latter is a delayed duplicate.
		request.Reply(encodeClosure(), nil)
		return
	}
	s.answerRead(target, true) // an earlier copy of this request
	target.reply, target.readPosition, target.scanPosition = request.Reply, input.Position, input.Position
	target.omitBodies(input.HeaderOnlyTopics, input.CompleteTopics)
	target.expiry.Reset(streamTimeout)
	target.readTimer.Reset(ReadTimeout)
	s.answerRead(target, false)
}

func (s *service) answerReads() {
	for _, target := range s.streams {
		s.answerRead(target, false)
	}
}

// answerRead answers the held read of target if it has events or isExpired is set.
func (s *service) answerRead(target *stream, isExpired bool) {
	if target.reply == nil {
		return
	}
	if !s.log.hasPosition(target.scanPosition) {
		target.sendReply(encodeClosure())
		return
	}
	events, byteCount, now := s.selectedEvents, 0, traffic.ReadClock()
	for position, event := range s.log.scanEvents(target.scanPosition) {
		if byteCount >= MaxReadBytes {
			break
		}
		target.scanPosition = position + 1
		isFollowed := target.topics.hasTopic(event.topic)
		if !isFollowed && !event.isBroadcast {
			continue
		} else if !isFollowed || target.headerOnlyTopics.hasTopic(event.topic) || now-event.appendTime > maxBodyAge {
			event.body = nil
		}
		events = append(events, event)
		byteCount += protowire.SizeTag(fieldEvents) + protowire.SizeBytes(len(event.header)+len(event.body))
	}
	if len(events) > 0 || isExpired || target.readPosition < target.minPosition {
		response := servicepb.ReadStreamResponse{Position: target.scanPosition, Cursor: s.log.getCursor(target.scanPosition)}
		response.LogReceipt = servicepb.GetLogReceipt(s.replica)
		encoded := make([]byte, response.SizeVT(), response.SizeVT()+byteCount)
		_, _ = response.MarshalToSizedBufferVT(encoded) // The generated encoders never fail.
		for _, event := range events {
			encoded = wirefield.AppendMessage(encoded, fieldEvents, event.header, event.body)
		}
		target.sendReply(encoded)
	}
	clear(events)
	s.selectedEvents = events[:0]
}

type followReply = func(*servicepb.FollowResponse, error)

// followTopics reads the heads after it adds their topics, so every later event is in the stream.
func (s *service) followTopics(request shard.Request, input *servicepb.FollowRequest, reply followReply) {
	target := s.changeTopics(input)
	if target == nil {
		reply(&servicepb.FollowResponse{IsClosed: true}, nil)
		return
	}
	request.Method, request.Payload = servicepb.MethodGetHeads, wirefield.EncodeMessage(input.Heads)
	request.Reply = func(heads []byte, err error) {
		s.mutex.Lock()
		position := s.log.endPosition
		target.minPosition = position
		s.answerRead(target, false)
		s.mutex.Unlock()
		reply(&servicepb.FollowResponse{Heads: heads, Position: position, LogReceipt: servicepb.GetLogReceipt(s.replica)}, err)
	}
	s.Service.HandleRequest(request)
}

// changeTopics returns nil if the stream is closed or request is a delayed duplicate.
func (s *service) changeTopics(request *servicepb.FollowRequest) *stream {
	followed := s.listTopics(request.Heads)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.findStream(request.StreamId)
	if target == nil || request.RequestNumber < target.requestNumber {
		return nil
	}
	target.requestNumber = request.RequestNumber
	for _, topic := range request.UnfollowedTopics {
		target.topics.removeTopic(topic)
		target.headerOnlyTopics.removeTopic(topic)
	}
	for _, topic := range followed {
		target.topics.addTopic(topic)
	}
	return target
}

func (s *service) listTopics(request *servicepb.HeadsRequest) (topics []Topic) {
	if s.id.Kind() == shard.KindAccount {
		for _, user := range request.GetUsers() {
			topics = append(topics, ComputeTopic([]byte(user)))
		}
	}
	for id := range slices.Chunk(request.GetGroupIds(), korvelv1.GroupIDBytes) {
		topics = append(topics, ComputeTopic(id))
	}
	return topics
}
