package push

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
	"korvel.example/korvel/internal/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// ReadTimeout is how long a leader holds a read that no event answers.
	ReadTimeout = 500 * time.Millisecond
	// streamTimeout is how long a leader keeps a stream that is not read.
	streamTimeout = 10 * time.Second
	// maxReadBytes, plus one event, bounds the bytes in flight from one shard to one gateway.
	maxReadBytes = 256 << 10
	// A gateway that lags by maxBodyAge has probably lost its sessions. It reads the records that it still needs.
	maxBodyAge = 3 * time.Second
)

var fieldEvents = wirefield.FindNumber(&servicepb.ReadStreamResponse{}, "events")

// service adds streams to the Service of one replica.
type service struct {
	shard.Service
	id     shard.ID
	router shard.Router

	mutex   sync.Mutex
	log     eventLog
	encoder eventEncoder
	streams []*stream
	// leaderTime is when the present leadership began, or zero.
	leaderTime     time.Time
	responseBuffer []byte
}

// stream is one gateway's subscription during one leadership.
type stream struct {
	node shard.NodeID
	id   uint64
	// topics holds the followed topics. Those whose value is true get no bodies.
	topics        map[Topic]bool
	requestNumber uint64
	// minPosition is that of the latest FollowResponse. A read that starts below it is not held.
	minPosition uint64
	expiry      *time.Timer

	// reply answers the held read, or is nil. No event in [readPosition, scanPosition) is followed.
	reply                      func([]byte, error)
	readPosition, scanPosition uint64
	readTimer                  *time.Timer
}

func (s *stream) isFollowing(topic Topic) bool {
	_, found := s.topics[topic]
	return found
}

func (s *stream) omitBodies(headerOnlyTopics, completeTopics []Topic) {
	for _, topic := range headerOnlyTopics {
		if s.isFollowing(topic) {
			s.topics[topic] = true
		}
	}
	for _, topic := range completeTopics {
		if s.topics[topic] {
			s.topics[topic] = false
		}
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
	opened := &stream{node: node, id: request.StreamId, topics: make(map[Topic]bool, len(request.Topics))}
	for _, topic := range request.Topics {
		opened.topics[topic] = false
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
	events, now := s.responseBuffer[:0], traffic.ReadClock()
	for position, event := range s.log.scanEvents(target.scanPosition) {
		if len(events) >= maxReadBytes {
			break
		}
		isHeaderOnly, isFollowed := target.topics[event.topic]
		if isFollowed && !isHeaderOnly && now-event.appendTime <= maxBodyAge {
			events = wirefield.AppendMessage(events, fieldEvents, event.header, event.body)
		} else if isFollowed || event.isBroadcast {
			events = wirefield.AppendMessage(events, fieldEvents, event.header, nil)
		}
		target.scanPosition = position + 1
	}
	s.responseBuffer = events
	if len(events) > 0 || isExpired || target.readPosition < target.minPosition {
		response := servicepb.ReadStreamResponse{Position: target.scanPosition, Cursor: s.log.getCursor(target.scanPosition)}
		target.sendReply(slices.Concat(wirefield.EncodeMessage(&response), events))
	}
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
		reply(&servicepb.FollowResponse{Heads: heads, Position: position}, err)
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
		delete(target.topics, topic)
	}
	for _, topic := range followed {
		if !target.isFollowing(topic) {
			target.topics[topic] = false
		}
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
