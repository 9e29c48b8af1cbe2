package fanout

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// maxBatchSize bounds the queries of one request, and the results that are applied without releasing the mutex.
	maxBatchSize = 4096
	// maxAwaitedBatchSize replaces the first bound for the memberships that sessions wait for. After a restart there are
	// 100,000 for each shard, and a request of any size takes a saturated leader about a second. See journal/recovery.md.
	maxAwaitedBatchSize = 8 * maxBatchSize
	// A batch of queries costs the leader a round of heartbeats, so batches start queryInterval apart.
	queryInterval = 10 * time.Millisecond
	// queryTimeout applies while the leader answers other calls. After a restart its caches are cold, and a batch
	// would exceed the router's default timeout each time that it is repeated.
	queryTimeout = time.Minute
	// After a larger response the stream may be behind, so the next read starts at once.
	maxPacedReadBytes = 128 << 10
	// RetryDelay is the time after which a failed call, or a push under an expired lease, is repeated.
	RetryDelay = 50 * time.Millisecond
)

var errStreamClosed = errors.New("the shard's leader closed the stream")

// topicTable is the part of a stream's consumer that depends on the kind of shard. The stream holds its
// mutex during every call. Only finishBatch may release it temporarily.
type topicTable interface {
	// resetTopics queues a query for every topic, because events may have been skipped.
	resetTopics()
	prefetchEvents(events []*servicepb.StreamEvent)
	// applyEvent must not retain event, its Key or its Records.
	applyEvent(event *servicepb.StreamEvent, now time.Duration)
	// needsEvents reports whether the stream is read even without topics.
	needsEvents() bool
	listHeaderOnlyTopics() []push.Topic
	hasQueries() bool
	// takeBatch dequeues queries. After an error, finishBatch queues them again.
	takeBatch() (_ *servicepb.HeadsRequest, finishBatch func(*servicepb.HeadsResponse, error))
	// failQueries answers the callers that wait for the unavailable shard.
	failQueries(err error)
}

// stream reads the events of one shard and sends its table's queries. A query's result is applied only
// after the events that preceded it.
type stream struct {
	hub   *Hub
	ctx   context.Context
	id    shard.ID
	table topicTable

	mutex *sync.Mutex
	// readerWake is signalled when the stream becomes needed, and querierWake after any change.
	readerWake, querierWake sync.Cond
	// topicCounts holds the number of groups or users of each followed topic.
	topicCounts      map[push.Topic]int32
	unfollowedTopics []push.Topic
	// headerOnlyTopics and completeTopics are those of the next read.
	headerOnlyTopics, completeTopics []push.Topic
	isQuerying                       bool
	streamID                         uint64 // 0 while the stream is closed
	position, cursor                 uint64
	// currentTime is when a read last reached the end of the shard's events.
	currentTime time.Duration
}

func (s *stream) start(h *Hub, id shard.ID, class traffic.Class, mutex *sync.Mutex, table topicTable) {
	s.hub, s.ctx, s.id, s.table = h, traffic.WithClass(h.ctx, class), id, table
	s.mutex, s.readerWake.L, s.querierWake.L, s.topicCounts = mutex, mutex, mutex, map[push.Topic]int32{}
	context.AfterFunc(s.ctx, func() {
		mutex.Lock()
		defer mutex.Unlock()
		s.wakeGoroutines()
	})
	h.goroutines.Go(s.runReader)
	h.goroutines.Go(s.runQuerier)
}

func (s *stream) wakeGoroutines() {
	s.readerWake.Signal()
	s.querierWake.Signal()
}

// addTopic makes later streams follow key. The present one follows it from its first query.
func (s *stream) addTopic(key []byte) { s.topicCounts[push.ComputeTopic(key)]++ }

func (s *stream) removeTopic(key []byte) {
	topic := push.ComputeTopic(key)
	s.topicCounts[topic]--
	if s.topicCounts[topic] > 0 {
		return
	}
	delete(s.topicCounts, topic)
	s.unfollowedTopics = append(s.unfollowedTopics, topic)
	s.wakeGoroutines()
}

func (s *stream) hasChanges() bool { return len(s.unfollowedTopics) > 0 || s.table.hasQueries() }

// runUnlocked releases the mutex during work.
func (s *stream) runUnlocked(work func()) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	work()
}

func (s *stream) runReader() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ctx := traffic.WithHoldTime(s.ctx, push.ReadTimeout); ctx.Err() == nil; {
		switch {
		case len(s.topicCounts) == 0 && !s.hasChanges() && !s.isQuerying && !s.table.needsEvents():
			s.streamID, s.cursor = 0, 0
			s.readerWake.Wait()
		case s.streamID == 0:
			s.handleError(s.openStream())
		default:
			s.handleError(s.readEvents(ctx))
		}
		s.wakeQuerier()
	}
}

func (s *stream) handleError(err error) {
	if err == nil || errors.Is(err, errStreamClosed) {
		return
	}
	if !errors.Is(err, shard.ErrOverloaded) {
		s.table.failQueries(err)
	}
	s.runUnlocked(func() { shard.SleepContext(s.ctx, RetryDelay) })
}

func (s *stream) openStream() (err error) {
	request := &servicepb.OpenStreamRequest{StreamId: rand.Uint64() | 1, Topics: slices.Collect(maps.Keys(s.topicCounts))}
	if s.id.Kind() == shard.KindGroup { // Only the leader of an account shard has events.
		request.Cursor = s.cursor
	}
	request.HeaderOnlyTopics = s.table.listHeaderOnlyTopics()
	request.LogReceipt = s.hub.config.Receipts.GetLatest(s.id).GetEncoding()
	s.unfollowedTopics, s.headerOnlyTopics, s.completeTopics = nil, nil, nil
	var response *servicepb.OpenStreamResponse
	s.runUnlocked(func() { response, err = servicepb.OpenStream.Call(s.ctx, s.hub.config.Router, s.id, request) })
	if err != nil {
		return err
	}
	s.streamID, s.position, s.cursor = request.StreamId, response.Position, response.Cursor
	if !response.IsResumed {
		s.table.resetTopics()
	}
	return nil
}

func (s *stream) readEvents(ctx context.Context) (err error) {
	request := &servicepb.ReadStreamRequest{StreamId: s.streamID, Position: s.position}
	request.HeaderOnlyTopics, request.CompleteTopics = s.headerOnlyTopics, s.completeTopics
	s.headerOnlyTopics, s.completeTopics = nil, nil
	var reply []byte
	var response *servicepb.ReadStreamResponse
	s.runUnlocked(func() {
		payload, _ := request.MarshalVT()
		reply, err = s.hub.config.Router.Call(ctx, s.id, servicepb.MethodReadStream, payload)
		response = responsePool.Get().(*servicepb.ReadStreamResponse)
		if err == nil {
			err = decodeEvents(response, reply)
		}
	})
	if err != nil || response.IsClosed {
		s.streamID = 0
		return err
	}
	now, byteCount := s.hub.config.ReadClock(), len(reply)
	s.hub.config.Receipts.RecordReceipt(s.id, response.LogReceipt)
	s.table.prefetchEvents(response.Events)
	for _, event := range response.Events {
		s.table.applyEvent(event, now)
	}
	s.position = response.Position
	if response.Cursor != 0 {
		s.cursor = response.Cursor
	}
	releaseResponse(response)
	if byteCount < push.MaxReadBytes {
		s.currentTime = now
	}
	if s.hub.batching.delay.Load() > 0 && byteCount < maxPacedReadBytes {
		s.waitForReadTime()
	}
	return nil
}

// waitForReadTime makes a loaded gateway read all streams together, once between two flushes. Its pushes
// wait for the flush anyway.
func (s *stream) waitForReadTime() {
	s.wakeQuerier()
	delay := FlushInterval - (s.hub.config.ReadClock()+FlushInterval/2)%FlushInterval
	s.runUnlocked(func() { time.Sleep(delay) })
}

func (s *stream) wakeQuerier() {
	if s.isQuerying || s.hasChanges() {
		s.querierWake.Signal()
	}
}

func (s *stream) runQuerier() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for requestNumber := uint64(1); s.ctx.Err() == nil; requestNumber++ {
		if s.streamID == 0 || !s.hasChanges() {
			s.querierWake.Wait()
			continue
		}
		nextTime := time.Now().Add(queryInterval)
		s.isQuerying = true
		s.handleError(s.sendBatch(requestNumber))
		s.isQuerying = false
		s.runUnlocked(func() { shard.SleepContext(s.ctx, time.Until(nextTime)) })
	}
}

func (s *stream) sendBatch(requestNumber uint64) error {
	unfollowed := slices.DeleteFunc(s.unfollowedTopics, func(topic push.Topic) bool { return s.topicCounts[topic] > 0 })
	s.unfollowedTopics = nil
	queries, finishBatch := s.table.takeBatch()
	heads, err := s.queryHeads(&servicepb.FollowRequest{
		StreamId: s.streamID, RequestNumber: requestNumber, UnfollowedTopics: unfollowed, Heads: queries,
	})
	if err != nil {
		s.unfollowedTopics = append(s.unfollowedTopics, unfollowed...)
	}
	finishBatch(heads, err)
	return err
}

// queryHeads returns once the events that precede the heads are applied.
func (s *stream) queryHeads(request *servicepb.FollowRequest) (_ *servicepb.HeadsResponse, err error) {
	var response *servicepb.FollowResponse
	heads := &servicepb.HeadsResponse{}
	s.runUnlocked(func() {
		ctx := traffic.WithDeadline(s.ctx, traffic.NewDeadline(queryTimeout))
		response, err = servicepb.FollowTopics.Call(ctx, s.hub.config.Router, s.id, request)
		if err == nil {
			s.hub.config.Receipts.RecordReceipt(s.id, response.LogReceipt)
			err = heads.UnmarshalVT(response.Heads)
		}
	})
	for ; err == nil; s.querierWake.Wait() {
		if response.IsClosed || s.streamID != request.StreamId || s.ctx.Err() != nil {
			return nil, errStreamClosed
		} else if s.position >= response.Position {
			return heads, nil
		}
	}
	return nil, err
}

// takeElements removes up to limit elements from the front of queue.
func takeElements[T any](queue *[]T, limit int) []T {
	taken := *queue
	if len(taken) <= limit {
		*queue = nil
		return taken
	}
	*queue = taken[limit:]
	return taken[:limit:limit]
}
