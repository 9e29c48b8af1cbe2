package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/receipts"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxDrainBytes, plus one record, bounds the pushes that a response waits behind.
	maxDrainBytes = 32 << 10
	// Live pushes move to the backlog when they exceed maxLiveBytes or the oldest exceeds maxLiveAge.
	maxLiveBytes = 2 << 20
	maxLiveAge   = time.Second
	// maxLiveRecordBytes is the size above which a record uses only spare bandwidth.
	maxLiveRecordBytes = 64 << 10
	// Above maxAccountBytes, a session's account updates are replaced by the account's head.
	maxAccountBytes = 4 << 20
	// maxIdleCapacity bounds the live pushes for which a drained queue keeps memory, for each subscriber.
	maxIdleCapacity = 4
	// The commits that refresh one user's leaves repeat its Replacement, and a device reads one for each of its groups.
	// A frame with minCompressedRefreshes of them is compressed. See journal/bulk-calls.md.
	minCompressedRefreshes = 4
)

// Connection is the writing side of a client's connection.
type Connection interface {
	// ScheduleWrite makes the connection call Queue.Drain within delay. With a positive delay below
	// FlushInterval it does so at once, but in a goroutine that also serves other connections.
	ScheduleWrite(now, delay time.Duration)
	// RequestCredit reports whether about byteCount bytes of queue may be written now. Otherwise the
	// connection calls Drain again once they may. Only Drain calls it.
	RequestCredit(queue traffic.Queue, byteCount int) bool
	// AppendPush copies a field of a ServerFrame, whose value is body followed by suffix. Only Drain calls it.
	AppendPush(number protowire.Number, body, suffix []byte)
	// RequestCompression says that the group updates of the running Drain are worth compressing.
	RequestCompression()
}

// livePush is an update for one session. Those of one update are adjacent.
type livePush struct {
	update     *update
	subscriber *Subscriber
	// startTime is when the push was added, plus any backgroundDelay.
	startTime time.Duration
}

// Queue holds the pushes of one connection until they are written. It is safe for concurrent use.
type Queue struct {
	hub             *Hub
	connection      Connection
	subscriberCount atomic.Int32
	// queryCount is the sum of those of the subscribers.
	queryCount atomic.Int32
	// staged is guarded by the Hub's mutex.
	staged []*Subscriber
	// stagedArray and liveArray are the initial storage of staged and live, which then costs no cache miss.
	stagedArray [1]*Subscriber
	liveArray   [maxIdleCapacity]livePush

	mutex        sync.Mutex
	isClosed     bool
	isBackground bool
	rate         pushRate
	live         []livePush
	liveBytes    int
	// unwrittenCount is this queue's part of the difference between the results of Hub.CountPushes.
	unwrittenCount int64
	// accountSubscribers are the subscribers with account updates.
	accountSubscribers []*Subscriber
	accountBytes       int
	// backlog is nil unless the connection is behind.
	backlog *backlog
	// These belong to the running Drain. sessionIDs are the recipients of a complete record.
	drainedBytes   int
	refreshCount   int
	recipientCount int64
	sessionIDs     []byte
	abridgedPush   *abridgedPush
	needsReceipt   bool
	lastReceipt    *receipts.Receipt
}

// NewQueue returns the queue of connection. The caller must close it.
func (h *Hub) NewQueue(connection Connection) *Queue {
	q := &Queue{hub: h, connection: connection}
	q.staged, q.live = q.stagedArray[:0], q.liveArray[:0]
	return q
}

// Close discards all pushes.
func (q *Queue) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.discardBacklog()
	q.addQueuedCount(-q.unwrittenCount)
	q.isClosed, q.live, q.accountSubscribers = true, nil, nil
}

func (q *Queue) addQueuedCount(count int64) {
	if count != 0 {
		q.unwrittenCount += count
		q.hub.metrics.queuedCount.Add(count)
	}
}

func (q *Queue) isBehind() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.liveBytes > maxLiveBytes/4 || q.backlog != nil && len(q.backlog.groups) > int(q.subscriberCount.Load())*maxIdleCapacity
}

// pushUpdates queues each of updates for each of subscribers.
func (q *Queue) pushUpdates(subscribers []*Subscriber, updates []*update, now, minDelay time.Duration) {
	q.mutex.Lock()
	if q.isClosed || len(updates) == 0 {
		q.mutex.Unlock()
		return
	}
	q.deferExcessPushes(now)
	q.addQueuedCount(int64(len(updates) * len(subscribers)))
	last, startTime := updates[len(updates)-1], now
	if q.isBackground && last.isMessage {
		startTime += backgroundDelay
	}
	for _, added := range updates {
		q.liveBytes += added.estimatePushBytes()
		for _, s := range subscribers {
			q.live = append(q.live, livePush{added, s, startTime})
		}
	}
	delay := q.selectDelay(last, now)
	q.mutex.Unlock()
	q.connection.ScheduleWrite(now, max(delay, minDelay))
}

func (q *Queue) deferExcessPushes(now time.Duration) {
	if len(q.live) == 0 || q.liveBytes <= maxLiveBytes && now-q.live[0].startTime <= maxLiveAge {
		return
	}
	for _, push := range q.live {
		q.deferPush(push)
	}
	q.resetLivePushes()
}

func (q *Queue) resetLivePushes() {
	clear(q.liveArray[:])
	q.live, q.liveBytes = q.liveArray[:0], 0
}

func (q *Queue) deferPush(push livePush) {
	missed := missedRange{subscriber: push.subscriber, after: push.update.after, last: push.update.head}
	if push.subscriber.prefersNotification(push.update) {
		missed.after = missed.last
	}
	q.hub.metrics.deferredPushes.Inc()
	q.addRange(push.update.id, missed, push.startTime)
}

// prefersNotification reports whether s is sent the head of pushed instead of its record. During a
// revocation a device needs its link for its refreshes, and already has those that it made itself.
// Sessions that share a connection share one copy, where each would fetch its own.
func (s *Subscriber) prefersNotification(pushed *update) bool {
	if pushed.after < pushed.head && s.awaitsCheck(pushed.id) { // Its fetch presents the receipt to the shard.
		return true
	}
	if !s.NotificationsOnly && len(pushed.refreshedUsers) == 0 && len(pushed.encoded) <= maxLiveRecordBytes {
		return false
	}
	return s.queue.subscriberCount.Load() == 1 && (s.NotificationsOnly || s.Session.IsRefreshing() &&
		(len(pushed.encoded) > maxLiveRecordBytes && !pushed.isLiveFor(s) || slices.Contains(pushed.refreshedUsers, s.User)))
}

func (q *Queue) addAccountUpdate(s *Subscriber, added *korvelv1.AccountUpdate, encoded []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(s.accountUpdates) == 0 {
		q.accountSubscribers = append(q.accountSubscribers, s)
	}
	if q.accountBytes > maxAccountBytes {
		head := added.CloneVT()
		head.Records, head.Memberships, head.AfterMembershipVersion = nil, nil, head.MembershipVersion
		encoded = wirefield.EncodeMessage(head)
		q.discardAccountUpdates(s)
	}
	s.accountUpdates, q.accountBytes = append(s.accountUpdates, encoded), q.accountBytes+len(encoded)
}

func (q *Queue) discardAccountUpdates(s *Subscriber) {
	for _, encoded := range s.accountUpdates {
		q.accountBytes -= len(encoded)
	}
	s.accountUpdates = nil
}

// Drain passes about one frame of pushes to the connection: account updates, then live records, then the
// backlog. The connection calls it again as long as it passes any, and after RetryDelay if needsRetry is set.
func (q *Queue) Drain(now time.Duration) (needsRetry bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.drainedBytes, q.refreshCount, q.lastReceipt = 0, 0, nil
	q.accountSubscribers = slices.DeleteFunc(q.accountSubscribers, func(s *Subscriber) bool { return q.drainAccountUpdates(s, now) })
	q.deferExcessPushes(now)
	q.drainLivePushes(now)
	needsRetry = q.drainBacklog(now) || len(q.accountSubscribers) > 0
	if len(q.live) == 0 && q.backlog == nil { // Fetches and notifications have replaced the unwritten pushes.
		q.addQueuedCount(-q.unwrittenCount)
	}
	if q.refreshCount >= minCompressedRefreshes && q.subscriberCount.Load() == 1 {
		q.connection.RequestCompression()
	}
	return needsRetry
}

// drainAccountUpdates needs no credit, because revocations wait for these updates.
func (q *Queue) drainAccountUpdates(s *Subscriber, now time.Duration) (isDrained bool) {
	if s.Session.IsServable(now) { // P6
		for _, encoded := range s.accountUpdates {
			q.connection.AppendPush(fieldAccountUpdates, encoded, s.buildAccountSuffix())
		}
	} else if !s.isClosed.Load() {
		return false
	}
	q.discardAccountUpdates(s)
	return true
}

func (q *Queue) requestCredit(queue traffic.Queue, byteCount int) bool {
	return q.drainedBytes < maxDrainBytes && q.connection.RequestCredit(queue, byteCount)
}

func (q *Queue) drainLivePushes(now time.Duration) {
	remaining := q.live
	for len(remaining) > 0 && q.requestCredit(traffic.QueuePush, min(q.liveBytes, maxDrainBytes)) {
		count := 1
		for count < len(remaining) && remaining[count].update == remaining[0].update {
			count++
		}
		q.liveBytes -= remaining[0].update.estimatePushBytes()
		q.appendLiveUpdate(remaining[:count], now)
		clear(remaining[:count])
		remaining = remaining[count:]
	}
	switch {
	case len(remaining) > 0:
		q.live = remaining
	case cap(q.live) <= maxIdleCapacity || cap(q.live) > maxIdleCapacity*int(q.subscriberCount.Load()):
		q.resetLivePushes()
	default:
		q.live = q.live[:0]
	}
}

// appendLiveUpdate appends one copy of the update of pushes.
func (q *Queue) appendLiveUpdate(pushes []livePush, now time.Duration) {
	pushed := pushes[0].update
	for _, push := range pushes {
		switch s := push.subscriber; {
		case !pushed.isLiveFor(s) || !s.Session.IsServable(now) || !pushed.isImmediate && q.hasEarlierRange(s, pushed): // P6
			q.deferPush(push)
		case s.prefersNotification(pushed):
			q.appendNotification(s, pushed.id, pushed.head)
		default:
			q.addRecipient(s, pushed)
		}
	}
	q.appendUpdate(pushed, pushed.cause)
}

// addRecipient makes s a recipient of the next appendUpdate.
func (q *Queue) addRecipient(s *Subscriber, pushed *update) {
	q.recipientCount++
	q.needsReceipt = q.needsReceipt || s.AcceptsReceipts && pushed.after < pushed.head
	if !pushed.abridged.isUsableBy(s) {
		q.sessionIDs = appendSessionID(q.sessionIDs, s)
		return
	}
	if q.abridgedPush == nil {
		q.abridgedPush = abridgedPushPool.Get().(*abridgedPush)
	}
	q.abridgedPush.addRecipient(s, pushed.abridged)
}

// appendUpdate appends pushed once in each form that has a recipient.
func (q *Queue) appendUpdate(pushed *update, cause traffic.Cause) {
	if q.recipientCount == 0 {
		return
	}
	previousBytes := q.drainedBytes
	if len(q.sessionIDs) > 0 {
		q.sessionIDs = q.appendGroupReceipt(q.sessionIDs, pushed)
		q.appendGroupUpdate(pushed.encoded, q.sessionIDs)
	}
	if p := q.abridgedPush; p != nil {
		p.sessionIDs = q.appendGroupReceipt(p.sessionIDs, pushed)
		q.appendGroupUpdate(p.encodeUpdate(pushed), p.sessionIDs)
		p.releaseBuffers()
	}
	q.hub.CountBytes(cause, q.drainedBytes-previousBytes)
	q.hub.metrics.writtenCount.Add(q.recipientCount)
	q.unwrittenCount -= q.recipientCount
	pushed.span.End(false)
	q.sessionIDs, q.abridgedPush, q.recipientCount, q.needsReceipt = q.sessionIDs[:0], nil, 0, false
}

func (q *Queue) appendGroupUpdate(encoded, sessionIDs []byte) {
	q.connection.AppendPush(fieldGroupUpdates, encoded, sessionIDs)
	q.drainedBytes += len(encoded) + len(sessionIDs)
}

func (q *Queue) appendNotification(s *Subscriber, id GroupID, head uint64) {
	q.appendGroupUpdate(appendNotification(nil, id, head), appendSessionID(nil, s))
	q.hub.metrics.notifications.Inc()
}
