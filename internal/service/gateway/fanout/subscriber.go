package fanout

import (
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/service/gateway/receipts"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Session is what the Hub needs of an authenticated device. Its methods must not call the Hub.
type Session interface {
	// IsServable reports whether the session has a valid lease at now and has not ended (P6).
	IsServable(now time.Duration) bool
	// IsRefreshing reports whether a revocation of the session's account is not done.
	IsRefreshing() bool
	// ObserveRevocations receives the account's revocation count, and whether a revocation is not done.
	ObserveRevocations(count uint64, isPending bool)
	// RequestConfirmation has the device woken if the session ends before it has confirmed its pushes.
	RequestConfirmation()
}

// Identity describes the session of a Subscriber.
type Identity struct {
	Session Session
	// SessionID is unique among the open sessions of the connection.
	SessionID uint32
	User      string
	DeviceKey []byte
	// These are the fields of the AuthenticateRequest.
	NotificationsOnly, AcceptsAbridgedCommits bool
	// AcceptsReceipts is false for a client that would ignore log receipts.
	AcceptsReceipts bool
	// AcceptsCompression means that the client reads ServerFrame.compressed_group_updates.
	AcceptsCompression bool
	// Gate may be nil.
	Gate *receipts.Gate
}

// Subscriber is the push state of one session. It is safe for concurrent use.
type Subscriber struct {
	Identity
	queue        *Queue
	serialNumber uint64
	userHash     uint32
	isClosed     atomic.Bool
	isRedirected atomic.Bool
	queryCount   atomic.Int32

	// The Hub's mutex guards these. user is set from the first subscription until Close.
	user       *user
	hasSummary bool
	// knownHoldCount is lazyCommits.holdCount at the latest summary.
	knownHoldCount uint64
	// preferenceTime is from when MemberPushRequest.preferred_users may select this session again.
	preferenceTime time.Duration

	// accountUpdates are encoded. The Queue's mutex guards them.
	accountUpdates [][]byte
}

// Cursor is a device's position in one group.
type Cursor struct {
	ID       GroupID
	Sequence uint64
}

// NewSubscriber returns a subscriber whose pushes go to q. The caller must close it.
func (q *Queue) NewSubscriber(identity Identity) *Subscriber {
	q.subscriberCount.Add(1)
	return &Subscriber{
		Identity: identity, queue: q, serialNumber: q.hub.serialNumber.Add(1),
		userHash: servicepb.HashUser(identity.User),
	}
}

// Close ends the subscriptions of s.
func (s *Subscriber) Close() {
	h := s.queue.hub
	if s.isClosed.Swap(true) {
		return
	}
	s.queue.subscriberCount.Add(-1)
	h.getAccountTable(s.User).removeSubscriber(s)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if u := s.user; u != nil {
		u.subscribers = slices.DeleteFunc(u.subscribers, func(other *Subscriber) bool { return other == s })
		u.sessionCount--
		if !s.isRedirected.Load() {
			u.expiry = max(u.expiry, h.config.ReadClock()+nonHomeUserTTL)
		}
		s.user, u.offlineTime = nil, h.config.ReadClock()+onlineGracePeriod
	}
}

// IsClosed reports whether Close has been called.
func (s *Subscriber) IsClosed() bool { return s.isClosed.Load() }

// MarkRedirected records that the device of s is unlikely to return to this gateway.
func (s *Subscriber) MarkRedirected() { s.isRedirected.Store(true) }

// CountQueries returns the number of groups of s that wait for their shards.
func (s *Subscriber) CountQueries() int { return int(s.queryCount.Load()) }

func (s *Subscriber) addQueries(count int32) {
	s.queryCount.Add(count)
	s.queue.queryCount.Add(count)
}

// withUser calls use under the Hub's mutex, unless s is closed.
func (s *Subscriber) withUser(use func(*Hub, *user)) {
	h := s.queue.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.isClosed.Load() {
		return
	}
	if s.user == nil {
		s.user = h.followUser(s.User)
		s.user.sessionCount++
	}
	use(h, s.user)
}

// LoadGroups starts to read the groups of the user of s, whose device is active and about to subscribe.
func (s *Subscriber) LoadGroups() { s.withUser(func(h *Hub, u *user) { h.loadUser(u, nil) }) }

func (h *Hub) addSubscriber(u *user, s *Subscriber) {
	h.setOnline(u, true)
	if !slices.Contains(u.subscribers, s) {
		u.subscribers = append(u.subscribers, s)
	}
}

// SubscribeByCursors pushes what follows cursors, with about maxRecordBytes of records and otherwise as
// notifications. It then calls finish in another goroutine. It does not wait for an unavailable shard.
func (s *Subscriber) SubscribeByCursors(cursors []Cursor, maxRecordBytes uint32, finish func()) {
	c := newCall(func(error) { finish() })
	c.recordBytes.Store(int64(maxRecordBytes))
	defer c.finishStep()
	s.withUser(func(h *Hub, u *user) {
		h.addSubscriber(u, s)
		now := h.config.ReadClock()
		for _, cursor := range cursors {
			q := query{
				group: h.index.findGroup(cursor.ID), user: u, hasCursor: true, cursor: cursor.Sequence, subscriber: s,
				call: c,
			}
			var m *member
			if q.group != nil {
				m = h.index.findMember(q.group, u)
			}
			// The client chooses the cursor, so only the leader can tell that it does not precede the join.
			// A cursor beyond the head may follow a removal and a join, and the stream may lose only the latter.
			if m == nil || cursor.Sequence > q.group.head || maxRecordBytes > 0 && cursor.Sequence < m.firstSequence-1 {
				h.addQuery(cursor.ID, q)
			} else {
				h.answerQuery(&q, m.firstSequence, q.group.head, now)
			}
		}
	})
}

// SubscribeBySummary compares summary, which must have a bucket, with the heads of the user's groups, and
// pushes later records. It calls finish in another goroutine.
func (s *Subscriber) SubscribeBySummary(
	summary *korvelv1.GroupSummary, isLinearizable bool, finish func(*korvelv1.SubscribeResponse, error),
) {
	// isCurrent, unless it is nil, marks the shards whose barriers the comparison waited for.
	var isCurrent []bool
	s.addQueries(1)
	comparison := newCall(func(err error) {
		s.addQueries(-1)
		var response *korvelv1.SubscribeResponse
		s.withUser(func(h *Hub, u *user) {
			h.addSubscriber(u, s)
			s.hasSummary, response = true, h.compareSummary(u, summary, isCurrent)
			if err == nil && !isLinearizable { // The caller of a Sync may have stopped waiting for the reply.
				s.knownHoldCount = h.lazy.holdCount
			}
		})
		if response == nil {
			err = korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the session's pushes have ended")
		}
		finish(response, err)
	})
	load := comparison
	if isLinearizable {
		load = newCall(func(error) {
			s.withUser(func(h *Hub, u *user) { isCurrent = h.addBarriers(u, comparison) })
			comparison.finishStep()
		})
	}
	s.withUser(func(h *Hub, u *user) { h.loadUser(u, load) })
	load.finishStep()
}

// addBarriers makes c wait for the shards that hold a group of u, and returns which those are.
func (h *Hub) addBarriers(u *user, c *call) (hasBarrier []bool) {
	hasBarrier = make([]bool, len(h.groupTables))
	for _, slot := range u.groupSlots {
		if index := h.index.groups.getElement(slot).tableIndex; !hasBarrier[index] {
			hasBarrier[index] = true
			h.groupTables[index].addBarrier(c)
		}
	}
	return hasBarrier
}

func (h *Hub) compareSummary(u *user, summary *korvelv1.GroupSummary, isCurrent []bool) *korvelv1.SubscribeResponse {
	heads, own := h.headBuffer[:0], &korvelv1.GroupSummary{Seed: summary.Seed, Buckets: make([]uint64, len(summary.Buckets))}
	for g := range h.index.scanGroups(u) {
		if isCurrent == nil || isCurrent[g.tableIndex] {
			heads = append(heads, Cursor{g.id, g.head})
			own.AddCursor(g.id, g.head)
		}
	}
	h.headBuffer = heads
	response := &korvelv1.SubscribeResponse{}
	for index, sum := range own.Buckets {
		if sum != summary.Buckets[index] {
			response.ChangedBuckets = append(response.ChangedBuckets, uint32(index))
		}
	}
	if len(response.ChangedBuckets) > 0 {
		response.Heads = convertCursors(slices.DeleteFunc(heads, func(head Cursor) bool {
			bucket := own.FindBucket(head.ID)
			return own.Buckets[bucket] == summary.Buckets[bucket]
		}))
	}
	return response
}

// convertCursors copies cursors with three allocations, not two for each.
func convertCursors(cursors []Cursor) []*korvelv1.GroupCursor {
	cursors = slices.Clone(cursors)
	messages, pointers := make([]korvelv1.GroupCursor, len(cursors)), make([]*korvelv1.GroupCursor, len(cursors))
	for index := range cursors {
		pointers[index] = &messages[index]
		pointers[index].GroupId, pointers[index].Sequence = cursors[index].ID[:], cursors[index].Sequence
	}
	return pointers
}
