package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/gateway/receipts"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maintenanceInterval = 100 * time.Millisecond

// GroupID identifies a group.
type GroupID = [korvelv1.GroupIDBytes]byte

// maxCatchUpWait exceeds the wait for the link that a burst causes, such as the catch-up of clients that have just moved.
const maxCatchUpWait = 2 * time.Second

// Config configures a Hub.
type Config struct {
	Router shard.Router
	// Link, unless it is nil, is the node's.
	Link *traffic.Link
	// Receipts, unless it is nil, is the gateway's.
	Receipts *receipts.Table
	// ReadClock returns the time that Session and Connection expect.
	ReadClock func() time.Duration
	// MaxPushDelay is the time for which a loaded gateway batches the pushes to a busy connection.
	MaxPushDelay time.Duration
	// MaxMemberships is the size of the index above which users without a session are evicted.
	MaxMemberships int
	// CacheBytes bounds the record cache.
	CacheBytes int
	// Retention, unless it is zero, is the time for which the shards keep a record.
	Retention time.Duration
	CoreCount int
}

// Hub holds the subscriptions of one gateway. It is safe for concurrent use.
type Hub struct {
	ctx          context.Context
	config       Config
	layout       shard.Layout
	goroutines   sync.WaitGroup
	metrics      *metrics
	cache        *recordCache
	batching     batchPolicy
	serialNumber atomic.Uint64
	isLagging    atomic.Bool
	// fullLinkEndTime is activeDuration after a write last waited for the node's link.
	fullLinkEndTime atomic.Int64
	// Indexed by shard index.
	accountTables []*accountTable
	groupTables   []*groupTable

	// mutex guards the remaining fields, the group tables and their streams.
	mutex sync.Mutex
	index membershipIndex
	lazy  lazyCommits
	// awaitedUsers includes those with loadWaiters.
	awaitedUsers []*user
	// stagedQueues are the queues with staged recipients.
	stagedQueues []*Queue
	headBuffer   []Cursor
	prefetcher   routePrefetcher
}

// StartHub returns a Hub that runs until ctx ends.
func StartHub(ctx context.Context, config Config) *Hub {
	h := &Hub{
		ctx: ctx, config: config, layout: config.Router.Layout(), metrics: newMetrics(), lazy: newLazyCommits(),
		index: membershipIndex{groupSlots: map[GroupID]uint32{}, usersByName: map[string]*user{}},
	}
	h.cache, h.batching.maxDelay, h.batching.coreCount = newRecordCache(h), config.MaxPushDelay, max(1, config.CoreCount)
	for _, id := range h.layout.ListShards(shard.KindAccount) {
		h.accountTables = append(h.accountTables, startAccountTable(h, id))
	}
	for _, id := range h.layout.ListShards(shard.KindGroup) {
		h.groupTables = append(h.groupTables, startGroupTable(h, id))
	}
	h.goroutines.Go(h.runMaintenance)
	config.Router.RegisterNodeHandler(servicepb.NodeMethodListConnectedDevices, func(request shard.Request) {
		request.ServeInGoroutine(h.listConnectedDevices)
	})
	config.Router.RegisterNodeHandler(servicepb.NodeMethodConfirmPushes, func(request shard.Request) {
		request.ServeInGoroutine(h.confirmPushes)
	})
	config.Router.RegisterNodeHandler(servicepb.NodeMethodPushToMember, func(request shard.Request) {
		request.ServeInGoroutine(h.pushToMember)
	})
	config.Router.RegisterNodeHandler(servicepb.NodeMethodSelectOfflineGroups, func(request shard.Request) {
		request.ServeInGoroutine(h.selectOfflineGroups)
	})
	return h
}

// Wait returns once the goroutines of h have ended.
func (h *Hub) Wait() { h.goroutines.Wait() }

func (h *Hub) runMaintenance() {
	for tickCount := 1; shard.SleepContext(h.ctx, maintenanceInterval); tickCount++ {
		now := h.config.ReadClock()
		h.batching.adjustDelay()
		h.cache.expireUpdates(now)
		h.releaseDueCommits(now)
		h.isLagging.Store(h.hasSlowLoad(now) || h.hasLaggingStreams(now) || h.hasLaggingLink())
		if tickCount%int(evictionInterval/maintenanceInterval) == 0 {
			h.evictUsers(now)
		}
	}
}

func (h *Hub) isLinkFull(now time.Duration) bool { return int64(now) < h.fullLinkEndTime.Load() }

// IsLagging reports whether a device would get its records late, as it would just after a start or a partition of the node,
// or on a link that cannot serve the connections that are behind.
func (h *Hub) IsLagging() bool { return h.isLagging.Load() }

func (h *Hub) hasLaggingLink() bool {
	return h.config.Link.GetStatistics().WaitDurations[traffic.QueueCatchUp] > maxCatchUpWait
}

// hasLaggingStreams ignores a minority of closed streams, whose shards are probably unavailable to all gateways.
func (h *Hub) hasLaggingStreams(now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	closedCount := 0
	for _, t := range h.groupTables {
		switch {
		case !t.needsEvents() || now-t.currentTime <= 2*push.ReadTimeout:
		case t.streamID != 0:
			return true
		default:
			closedCount++
		}
	}
	return 2*closedCount > len(h.groupTables)
}

func (h *Hub) getAccountTable(user string) *accountTable {
	return h.accountTables[servicepb.LocateAccount(h.layout, user).Index()]
}

// call joins the steps of one request. A nil call ignores its steps.
type call struct {
	stepCount atomic.Int32
	// recordBytes is what remains of SubscribeRequest.max_record_bytes.
	recordBytes atomic.Int64
	err         atomic.Pointer[error]
	finish      func(error)
}

// newCall returns a call with one step. finish runs in its own goroutine after the last.
func newCall(finish func(error)) *call {
	c := &call{finish: finish}
	c.err.Store(new(error))
	return c.addStep()
}

func (c *call) addStep() *call {
	if c != nil {
		c.stepCount.Add(1)
	}
	return c
}

func (c *call) finishStep() {
	if c != nil && c.stepCount.Add(-1) == 0 {
		go c.finish(*c.err.Load())
	}
}

func (c *call) hasRecordBytes() bool { return c != nil && c.recordBytes.Load() > 0 }

func (c *call) failStep(err error) {
	c.err.Store(&err)
	c.finishStep()
}
