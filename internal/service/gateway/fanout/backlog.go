package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// Records that a session has asked for wait for the other sessions of its connection to ask too: for
// minSharingDelay, and up to maxSharingDelay while those are subscribing.
const minSharingDelay, maxSharingDelay = 100 * time.Millisecond, time.Second

const (
	// A connection has up to maxPendingReads for each session, and one while the node's link is full. What it read
	// beyond its next writes would displace other records from the cache, and be displaced before it is written.
	maxPendingReads = 64
	// A read that takes slowReadDuration, as on an unavailable shard, delays no other.
	slowReadDuration = 500 * time.Millisecond
)

// missedRange says that a session may read, and was not pushed, the records in (after, last]. An empty
// range is a notification of last.
type missedRange struct {
	subscriber  *Subscriber
	after, last uint64
	// call, unless it is nil, has a step that lasts until the session has been sent callSequence.
	call         *call
	callSequence uint64
}

func (r *missedRange) releaseCall() {
	r.call.finishStep()
	r.call = nil
}

// mergeRange extends r by other, of the same subscriber, unless that would skip or add records.
func (r *missedRange) mergeRange(other missedRange) bool {
	switch {
	case r.after == r.last && other.after == other.last:
		r.after = max(r.last, other.last)
	case r.after <= other.last && other.after <= r.last:
		r.after = min(r.after, other.after)
	default:
		return false
	}
	r.last = max(r.last, other.last)
	if r.call == nil {
		r.call, r.callSequence = other.call, other.callSequence
	} else {
		other.releaseCall()
	}
	return true
}

// groupBacklog holds the missed ranges of one group, sorted by subscriber.
type groupBacklog struct {
	id     GroupID
	ranges []missedRange
	// requestTime is set if a session's request created the backlog.
	requestTime time.Duration
}

// findRanges returns the bounds of the ranges of s.
func (b *groupBacklog) findRanges(s *Subscriber) (start, end int) {
	start, _ = slices.BinarySearchFunc(b.ranges, s.serialNumber, func(r missedRange, serialNumber uint64) int {
		return cmp.Compare(r.subscriber.serialNumber, serialNumber)
	})
	for end = start; end < len(b.ranges) && b.ranges[end].subscriber == s; {
		end++
	}
	return start, end
}

func (b *groupBacklog) releaseCalls() {
	for index := range b.ranges {
		b.ranges[index].releaseCall()
	}
}

// backlog holds the cursors of a connection that is behind: because its link or the node's is full, its
// lease has expired, or its devices were elsewhere. Its size does not depend on the number of records.
// The Queue's mutex guards it.
type backlog struct {
	groups map[GroupID]*groupBacklog
	// ready holds the groups that do not wait for the record cache, in the order of service.
	ready []*groupBacklog
	// readCount is the number of reads that were started since readTime and have not finished.
	readCount int
	readTime  time.Duration
}

// pushRange queues missed, a range of the group id.
func (q *Queue) pushRange(id GroupID, missed missedRange, now time.Duration) {
	q.mutex.Lock()
	q.addRange(id, missed, now)
	if !q.isClosed {
		q.addQueuedCount(int64(min(missed.last-missed.after, maxCountedRecords)))
	}
	q.mutex.Unlock()
	delay := FlushInterval
	if missed.call == nil {
		delay = minSharingDelay
	}
	q.connection.ScheduleWrite(now, delay)
}

func (q *Queue) awaitsSharing(b *groupBacklog, now time.Duration) bool {
	age := now - b.requestTime
	return q.subscriberCount.Load() > 1 && (age < minSharingDelay || age < maxSharingDelay && q.queryCount.Load() > 0)
}

func (q *Queue) addRange(id GroupID, added missedRange, now time.Duration) {
	if q.isClosed {
		added.releaseCall()
		return
	}
	if q.backlog == nil {
		q.backlog = &backlog{groups: map[GroupID]*groupBacklog{}}
	}
	b := q.backlog.groups[id]
	if b == nil {
		b = &groupBacklog{id: id}
		if added.call != nil {
			b.requestTime = now
		}
		q.backlog.groups[id], q.backlog.ready = b, append(q.backlog.ready, b)
	}
	start, end := b.findRanges(added.subscriber)
	kept := slices.DeleteFunc(b.ranges[start:end], added.mergeRange)
	b.ranges = slices.Replace(b.ranges, start+len(kept), end, added)
}

// hasEarlierRange reports whether pushed would overtake a missed record of s.
func (q *Queue) hasEarlierRange(s *Subscriber, pushed *update) bool {
	if q.backlog == nil || q.backlog.groups[pushed.id] == nil {
		return false
	}
	b := q.backlog.groups[pushed.id]
	start, end := b.findRanges(s)
	return slices.ContainsFunc(b.ranges[start:end], func(r missedRange) bool { return r.after < min(r.last, pushed.head) })
}

func (q *Queue) discardBacklog() {
	if q.backlog != nil {
		for _, b := range q.backlog.groups {
			b.releaseCalls()
		}
	}
	q.backlog = nil
}

// drainResult says why a group has no further push for now.
type drainResult uint8

const (
	groupFinished drainResult = iota
	groupNeedsRecords
	groupNeedsRetry
	groupNeedsCredit
	// groupNeedsTurn means that the connection has its maximum of reads.
	groupNeedsTurn
)

// drainBacklog serves the ready groups in turn.
func (q *Queue) drainBacklog(now time.Duration) (needsRetry bool) {
	backlog := q.backlog
	if backlog == nil {
		return false
	}
	for count := len(backlog.ready); count > 0 && q.drainedBytes < maxDrainBytes; count-- {
		b := backlog.ready[0]
		result := q.drainGroup(b, now)
		if result == groupNeedsCredit && q.drainedBytes < maxDrainBytes {
			break
		}
		if result == groupNeedsTurn || result == groupNeedsRetry && q.subscriberCount.Load() == 1 {
			return true // All groups wait for the same reads or lease.
		}
		backlog.ready = backlog.ready[1:]
		switch result {
		case groupFinished:
			delete(backlog.groups, b.id)
		case groupNeedsRetry, groupNeedsCredit:
			backlog.ready, needsRetry = append(backlog.ready, b), needsRetry || result == groupNeedsRetry
		}
	}
	if len(backlog.groups) == 0 {
		q.backlog = nil
	}
	return needsRetry
}

func (q *Queue) drainGroup(b *groupBacklog, now time.Duration) drainResult {
	for {
		after := q.appendNotifications(b, now)
		if len(b.ranges) == 0 {
			return groupFinished
		} else if after == math.MaxUint64 || q.awaitsSharing(b, now) {
			return groupNeedsRetry
		}
		next := q.hub.cache.findUpdate(b.id, after+1)
		if next == nil {
			return q.startRead(b, after, now)
		}
		estimatedBytes := max(next.estimatePushBytes(), min(next.estimatePushBytes()*len(q.backlog.ready), maxDrainBytes))
		if !q.requestCredit(traffic.QueueCatchUp, estimatedBytes) {
			return groupNeedsCredit
		}
		q.appendMissedUpdate(b, next, now)
	}
}

// startRead reads the records of b that follow after, if the connection could write them now.
func (q *Queue) startRead(b *groupBacklog, after uint64, now time.Duration) drainResult {
	backlog, limit := q.backlog, int(q.subscriberCount.Load())
	if !q.hub.isLinkFull(now) {
		limit *= maxPendingReads
	}
	if backlog.readCount == 0 || now-backlog.readTime >= slowReadDuration {
		backlog.readCount, backlog.readTime = 0, now
	}
	if backlog.readCount >= limit {
		return groupNeedsTurn
	} else if !q.requestCredit(traffic.QueueCatchUp, maxDrainBytes) {
		return groupNeedsCredit
	}
	backlog.readCount++
	q.hub.cache.readRecords(b.id, after, func(result readResult) { q.finishRead(b, after, result, now) })
	return groupNeedsRecords
}

// IsReading reports whether records are being read for q, which then needs its credit for traffic.QueueCatchUp.
func (q *Queue) IsReading() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.backlog != nil && len(q.backlog.groups) > len(q.backlog.ready)
}

// appendNotifications ends the ranges of b that get no records. It returns the lowest cursor of the other
// ranges whose sessions may be served, or math.MaxUint64.
func (q *Queue) appendNotifications(b *groupBacklog, now time.Duration) (after uint64) {
	after = math.MaxUint64
	b.ranges = slices.DeleteFunc(b.ranges, func(r missedRange) bool {
		switch s := r.subscriber; {
		case s.isClosed.Load():
		case !s.Session.IsServable(now): // P6
			return false
		case r.after == r.last || s.NotificationsOnly || r.call != nil && r.call.recordBytes.Load() <= 0:
			q.appendNotification(s, b.id, r.last)
		default:
			after = min(after, r.after)
			return false
		}
		r.releaseCall()
		return true
	})
	return after
}

// appendMissedUpdate appends one copy of next for the sessions that lack it first.
func (q *Queue) appendMissedUpdate(b *groupBacklog, next *update, now time.Duration) {
	kept := b.ranges[:0]
	for _, r := range b.ranges {
		switch s := r.subscriber; {
		case r.after != next.after || r.after == r.last || !s.Session.IsServable(now): // P6
		case s.prefersNotification(next) || r.call != nil && r.call.recordBytes.Add(-int64(next.estimatePushBytes())) < 0:
			r.after = r.last
		default:
			r.after = next.head
			q.addRecipient(s, next)
			if s.AcceptsCompression && slices.Contains(next.refreshedUsers, s.User) {
				q.refreshCount++
			}
			if r.after >= r.callSequence {
				r.releaseCall()
			}
			if r.after == r.last {
				continue
			}
		}
		kept = append(kept, r)
	}
	b.ranges = kept
	q.appendUpdate(next, traffic.CauseCatchUp)
}

// finishRead makes b ready again after the record cache has read the records that follow after.
func (q *Queue) finishRead(b *groupBacklog, after uint64, result readResult, startTime time.Duration) {
	q.mutex.Lock()
	if q.isClosed {
		q.mutex.Unlock()
		return
	}
	for index := range b.ranges {
		if r := &b.ranges[index]; result == readRefused && r.after == after {
			r.after = r.last
		}
	}
	if startTime >= q.backlog.readTime {
		q.backlog.readCount--
	}
	index := 0
	if result == readFailed {
		b.releaseCalls()
		index = len(q.backlog.ready)
	}
	q.backlog.ready = slices.Insert(q.backlog.ready, index, b)
	q.mutex.Unlock()
	q.connection.ScheduleWrite(q.hub.config.ReadClock(), FlushInterval)
}
