package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// streamTimeout is how long a leader keeps a stream whose gateway sends no request.
	streamTimeout = 20 * streamPollInterval
	// maxChangedGroups exceeds twice the writes that wait for a busy shard during an election.
	maxChangedGroups = 8192
)

// Publisher is the leader's side of push: it sends each event once to every gateway that
// subscribed to its topic. The zero value is ready for use.
type Publisher struct {
	services sync.Map // shard.ID to *publishingService
}

// WrapFactory returns a factory whose services also serve servicepb.MethodSubscribe.
func (p *Publisher) WrapFactory(factory shard.ServiceFactory) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		service := &publishingService{
			Service: factory(replica, router),
			id:      replica.ShardID(),
			router:  router,
			streams: map[shard.NodeID]*pushStream{},
		}
		p.services.Store(service.id, service)
		return service
	}
}

func (p *Publisher) lockService(id shard.ID) *publishingService {
	value, _ := p.services.Load(id)
	service := value.(*publishingService)
	service.mutex.Lock()
	return service
}

// PublishGroupEvents pushes events, which are in log order, to their subscribers.
func (p *Publisher) PublishGroupEvents(id shard.ID, events []*servicepb.GroupEvent) {
	service := p.lockService(id)
	defer service.mutex.Unlock()
	var recipients []*pushStream
	for _, event := range events {
		service.recordChangedGroup(event.GroupId)
		for stream := range service.topics.findStreams(topicKey(event.GroupId)) {
			if stream.batch == nil {
				recipients = append(recipients, stream)
			}
			stream.batch = append(stream.batch, event)
		}
	}
	for _, stream := range recipients {
		service.sendNextPush(stream, &servicepb.Push{GroupEvents: stream.batch})
		stream.batch = nil
	}
}

// PublishAccountUpdate pushes update to the gateways that have a session of user.
func (p *Publisher) PublishAccountUpdate(id shard.ID, user string, update *korvelv1.AccountUpdate) {
	service := p.lockService(id)
	defer service.mutex.Unlock()
	for stream := range service.topics.findStreams(hashUser([]byte(user))) {
		service.sendNextPush(stream, &servicepb.Push{User: user, AccountUpdate: update})
	}
}

// IsOnline reports whether some gateway has an active session of user.
func (p *Publisher) IsOnline(id shard.ID, user string) bool {
	service := p.lockService(id)
	defer service.mutex.Unlock()
	for range service.topics.findStreams(hashUser([]byte(user))) {
		return true
	}
	return false
}

// publishingService adds push streams to the Service of one replica.
type publishingService struct {
	shard.Service
	id     shard.ID
	router shard.Router
	chunks chunkSender

	mutex   sync.Mutex
	streams map[shard.NodeID]*pushStream
	topics  topicIndex
	// changedGroupIDs is Push.changed_group_ids.
	changedGroupIDs []byte
}

// pushStream is one gateway's subscription during one leadership.
type pushStream struct {
	node          shard.NodeID
	id            uint64
	slot          int
	isWildcard    bool
	requestNumber uint64
	pushCount     uint64
	expiry        *time.Timer
	batch         []*servicepb.GroupEvent
}

// HandleRequest implements shard.Service.
func (s *publishingService) HandleRequest(request shard.Request) {
	switch request.Method {
	case servicepb.MethodSubscribe:
		s.serveStreamRequest(request)
	case servicepb.MethodChunkedRequest, servicepb.MethodChunkedRetry:
		s.serveChunkedRequest(request)
	default:
		s.Service.HandleRequest(request)
	}
}

func (s *publishingService) serveChunkedRequest(request shard.Request) {
	inner := request
	inner.Method = servicepb.MethodDeviceRequest
	inner.Reply = func(response []byte, err error) {
		switch {
		case err != nil:
			request.Reply(nil, err)
		case len(response) < minChunkBytes || request.From == s.router.NodeID():
			request.Reply(encodeMessage(&servicepb.ChunkedResponse{Chunks: []*servicepb.Chunk{{Data: response}}}), nil)
		default:
			go s.chunks.sendResponse(request, response)
		}
	}
	s.Service.HandleRequest(inner)
}

func (s *publishingService) serveStreamRequest(request shard.Request) {
	go updateStream.Serve(request, func(input *servicepb.StreamRequest, reply func(*servicepb.StreamResponse, error)) {
		isOpen := s.applyStreamRequest(request.Context, request.From, input)
		if !isOpen || input.Subscribe.CountTopics() == 0 {
			reply(&servicepb.StreamResponse{IsClosed: !isOpen}, nil)
			return
		}
		s.Service.HandleRequest(shard.Request{
			Context: request.Context,
			From:    request.From,
			Method:  servicepb.MethodGetHeads,
			Payload: encodeMessage(input.Subscribe),
			Reply:   func(heads []byte, err error) { reply(&servicepb.StreamResponse{Heads: heads}, err) },
		})
	})
}

// applyStreamRequest changes the stream's subscriptions and reports whether the stream is open.
func (s *publishingService) applyStreamRequest(leadership context.Context, node shard.NodeID, request *servicepb.StreamRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stream := s.streams[node]
	if stream == nil || stream.id != request.StreamId {
		if request.RequestNumber == 0 {
			s.openStream(leadership, node, request.StreamId)
		}
		return request.RequestNumber == 0
	}
	if request.RequestNumber < stream.requestNumber {
		return false // a delayed duplicate, whose reply nobody reads
	}
	stream.requestNumber = request.RequestNumber
	stream.expiry.Reset(streamTimeout)
	for _, key := range request.UnsubscribeKeys {
		s.topics.unsubscribe(s.convertKey(key), stream)
	}
	s.subscribeStream(stream, request.Subscribe)
	if request.ReceivedPushCount != stream.pushCount {
		s.sendNextPush(stream, &servicepb.Push{}) // exposes the loss of the latest push
	}
	if s.topics.setWildcard(stream, request.IsResubscribing) && request.IsResubscribing {
		s.sendNextPush(stream, &servicepb.Push{ChangedGroupIds: s.changedGroupIDs})
	}
	return true
}

// recordChangedGroup keeps the newer half of a full list.
func (s *publishingService) recordChangedGroup(id []byte) {
	if size := len(s.changedGroupIDs); size == maxChangedGroups*korvelv1.GroupIDBytes {
		s.changedGroupIDs = append(s.changedGroupIDs[:0], s.changedGroupIDs[size/2:]...)
	}
	s.changedGroupIDs = append(s.changedGroupIDs, id...)
}

func (s *publishingService) subscribeStream(stream *pushStream, request *servicepb.HeadsRequest) {
	if s.id.Kind() == shard.KindGroup {
		for id := range slices.Chunk(request.GetGroupIds(), korvelv1.GroupIDBytes) {
			s.topics.subscribe(topicKey(id), stream)
		}
		return
	}
	for _, user := range request.GetUsers() {
		s.topics.subscribe(hashUser([]byte(user)), stream)
	}
}

func (s *publishingService) convertKey(key []byte) topicKey {
	if s.id.Kind() == shard.KindGroup {
		return topicKey(key)
	}
	return hashUser(key)
}

func (s *publishingService) openStream(leadership context.Context, node shard.NodeID, id uint64) {
	if previous := s.streams[node]; previous != nil {
		previous.expiry.Reset(0)
	}
	ctx, cancel := context.WithCancel(leadership)
	stream := &pushStream{node: node, id: id, expiry: time.AfterFunc(streamTimeout, cancel)}
	s.streams[node] = stream
	s.topics.addStream(stream)
	context.AfterFunc(ctx, func() { s.closeStream(stream) })
}

func (s *publishingService) closeStream(stream *pushStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.streams, func(_ shard.NodeID, other *pushStream) bool { return other == stream })
	s.sendPush(stream, &servicepb.Push{})
	s.topics.removeStream(stream)
}

func (s *publishingService) sendNextPush(stream *pushStream, push *servicepb.Push) {
	stream.pushCount++
	push.PushNumber = stream.pushCount
	s.sendPush(stream, push)
}

func (s *publishingService) sendPush(stream *pushStream, push *servicepb.Push) {
	push.ShardId, push.StreamId = uint32(s.id), stream.id
	// The gateway detects a lost push by the number of the next one.
	_ = s.router.SendToNode(stream.node, traffic.Interactive, servicepb.NodeMethodPush, encodeMessage(push))
}
