package fanout

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxCacheAge exceeds the time in which the backlog of a lost zone is served.
	maxCacheAge = time.Minute
	// updateOverheadBytes is charged for each update in addition to its encoding.
	updateOverheadBytes = 160
	maxCursorsPerRead   = 256
)

type recordKey struct {
	id       GroupID
	sequence uint64
}

type cacheEntry struct {
	update  *update
	addTime time.Duration
}

// readResult is the outcome of recordCache.readRecords.
type readResult uint8

const (
	// readFinished means that the record is probably cached. Otherwise the caller asks again.
	readFinished readResult = iota
	// readRefused means that the record has expired or is too large to push.
	readRefused
	// readFailed means that the shard is unavailable.
	readFailed
)

// recordRead is the read of one group, which all connections that lack its records share.
type recordRead struct {
	id      GroupID
	after   uint64
	waiters []readWaiter
}

type readWaiter struct {
	after  uint64
	finish func(readResult)
}

// recordCache is the gateway's copy of the latest records, in order of arrival.
type recordCache struct {
	hub *Hub

	mutex     sync.Mutex
	updates   map[recordKey]*update
	entries   []cacheEntry
	byteCount int
	// reads holds the queued and the running reads. A shard in queuedReads has a goroutine.
	reads       map[GroupID]*recordRead
	queuedReads map[shard.ID][]*recordRead
}

func newRecordCache(h *Hub) *recordCache {
	return &recordCache{
		hub: h, updates: map[recordKey]*update{}, reads: map[GroupID]*recordRead{}, queuedReads: map[shard.ID][]*recordRead{},
	}
}

func (c *recordCache) findUpdate(id GroupID, sequence uint64) *update {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.updates[recordKey{id, sequence}]
}

func (c *recordCache) addUpdate(added *update, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.byteCount > c.hub.config.CacheBytes {
		c.removeOldest()
	}
	c.updates[recordKey{added.id, added.head}] = added
	c.entries, c.byteCount = append(c.entries, cacheEntry{added, now}), c.byteCount+added.estimateMemoryBytes()
}

func (c *recordCache) removeOldest() {
	oldest := c.entries[0].update
	c.entries[0], c.entries, c.byteCount = cacheEntry{}, c.entries[1:], c.byteCount-oldest.estimateMemoryBytes()
	if key := (recordKey{oldest.id, oldest.head}); c.updates[key] == oldest {
		delete(c.updates, key)
	}
}

func (c *recordCache) expireUpdates(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxAge := min(maxCacheAge, cmp.Or(c.hub.config.Retention/2, maxCacheAge))
	for len(c.entries) > 0 && now-c.entries[0].addTime > maxAge {
		c.removeOldest()
	}
}

func (c *recordCache) discardShard(id shard.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.updates, func(key recordKey, _ *update) bool { return servicepb.LocateGroup(c.hub.layout, key.id[:]) == id })
}

func (c *recordCache) countBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byteCount
}

// isReading reports whether a connection waits for records from a shard.
func (c *recordCache) isReading() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.reads) > 0
}

// readRecords caches the records of the group id that follow after, and calls finish in another goroutine.
func (c *recordCache) readRecords(id GroupID, after uint64, finish func(readResult)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read := c.reads[id]
	if read == nil {
		read = &recordRead{id: id, after: after}
		shardID := servicepb.LocateGroup(c.hub.layout, id[:])
		queued, isRunning := c.queuedReads[shardID]
		c.reads[id], c.queuedReads[shardID] = read, append(queued, read)
		if !isRunning {
			go c.drainReads(shardID)
		}
	}
	read.waiters = append(read.waiters, readWaiter{after, finish})
}

// drainReads has one call in flight, which bounds what a gateway's catch-up costs the shard.
func (c *recordCache) drainReads(id shard.ID) {
	h := c.hub
	for reads := c.takeReads(id); len(reads) > 0; reads = c.takeReads(id) {
		for len(reads) > 0 {
			request := &servicepb.ReadRecordsRequest{}
			for _, read := range reads {
				request.Cursors = append(request.Cursors, &korvelv1.GroupCursor{GroupId: read.id[:], Sequence: read.after})
			}
			response, _ := servicepb.ReadRecords.Call(h.ctx, h.config.Router, id, request)
			if len(response.GetRuns()) == 0 {
				shard.SleepContext(h.ctx, RetryDelay)
				break
			}
			for index, read := range takeElements(&reads, len(response.Runs)) {
				c.finishRead(read, c.addRun(read, response.Runs[index]))
			}
		}
		for _, read := range reads {
			c.finishRead(read, readFailed)
		}
	}
}

// takeReads returns nil when the caller must exit.
func (c *recordCache) takeReads(id shard.ID) []*recordRead {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queued := c.queuedReads[id]
	taken := takeElements(&queued, maxCursorsPerRead)
	if c.queuedReads[id] = queued; len(taken) == 0 {
		delete(c.queuedReads, id)
	}
	return taken
}

func (c *recordCache) addRun(read *recordRead, run *servicepb.RecordRun) readResult {
	c.hub.metrics.recordReads.Inc()
	if len(run.Records) == 0 {
		return readRefused
	}
	now := c.hub.config.ReadClock()
	for index, record := range run.Records {
		if sequence := read.after + 1 + uint64(index); c.findUpdate(read.id, sequence) == nil {
			added := newRecordUpdate(read.id, sequence, record)
			if index < len(run.AbridgementPlans) { // A user whom the commit removes fetches it again.
				added.abridged = abridgeCommit(record, run.AbridgementPlans[index], nil)
			}
			c.addUpdate(added, now)
		}
	}
	return readFinished
}

func (c *recordCache) finishRead(read *recordRead, result readResult) {
	c.mutex.Lock()
	delete(c.reads, read.id)
	c.mutex.Unlock()
	for _, waiter := range read.waiters {
		if result == readRefused && waiter.after != read.after {
			waiter.finish(readFinished)
		} else {
			waiter.finish(result)
		}
	}
}
