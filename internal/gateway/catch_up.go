package gateway

import (
	"cmp"
	"time"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	catchUpFetchBytes = 256 << 10
	// maxSharingDelay is how long missed records wait for other sessions of their connection to subscribe.
	maxSharingDelay = time.Second
)

// deferredGroup holds what the sessions of one connection were not pushed of one group, because the
// client read slowly, a lease had expired or they were on another node. For records that are not among
// the recent updates, a single session gets a notification and fetches. For several, the gateway
// fetches and pushes one copy, so catching up never costs more bytes than the pushes would have.
// See journal/overload.md. The outbox's mutex guards it.
type deferredGroup struct {
	ranges     map[*session]missedRange
	isFetching bool
	// sharingDeadline ends the maxSharingDelay of the first missed update.
	sharingDeadline time.Duration
}

// missedRange says that a session may be pushed the records in (after, last], and must learn of head.
type missedRange struct{ after, last, head uint64 }

// includesSession reports whether a push to s would overtake a deferred one. d may be nil.
func (d *deferredGroup) includesSession(s *session) bool {
	return d != nil && d.ranges[s].head != 0
}

// pushMissedUpdate queues an update from before s subscribed. The sessions of a connection arrive
// together and have missed the same updates, so it waits until they can share one copy.
func (o *outbox) pushMissedUpdate(update groupUpdate, s *session, now time.Duration) {
	if o.connection.sessionCount.Load() == 1 {
		o.pushGroupUpdate(update, []*session{s}, now)
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.deferUpdate(update, s)
	deferred := o.deferredGroups[update.id]
	deferred.sharingDeadline = cmp.Or(deferred.sharingDeadline, now+maxSharingDelay)
	o.scheduleWriter(now, retryDelay)
}

func (o *outbox) deferUpdate(update groupUpdate, s *session) {
	if o.deferredGroups == nil {
		o.deferredGroups = map[groupID]*deferredGroup{}
	}
	if o.deferredGroups[update.id] == nil {
		o.deferredGroups[update.id] = &deferredGroup{ranges: map[*session]missedRange{}}
	}
	ranges := o.deferredGroups[update.id].ranges
	missed := ranges[s]
	if missed.head == 0 {
		missed.after, missed.last = update.after, update.after
	}
	if missed.last == update.after {
		missed.last = update.head
	}
	missed.head = max(missed.head, update.head)
	ranges[s] = missed
}

// findFurthestBehind counts the servable sessions that lack records, and returns the one with the lowest cursor.
func (d *deferredGroup) findFurthestBehind(now time.Duration) (furthest *session, count int) {
	for s, missed := range d.ranges {
		if missed.after < missed.last && s.isServable(now) {
			if count++; furthest == nil || missed.after < d.ranges[furthest].after {
				furthest = s
			}
		}
	}
	return furthest, count
}

// selectFetcher returns the session in whose name the gateway fetches, or nil if fewer than two
// sessions lack records.
func (d *deferredGroup) selectFetcher(now time.Duration) *session {
	if fetcher, count := d.findFurthestBehind(now); count >= 2 {
		return fetcher
	}
	return nil
}

// isResumable reports whether resumeGroup has work to do.
func (o *outbox) isResumable(d *deferredGroup, now time.Duration) bool {
	if d.isFetching || now < d.sharingDeadline && o.connection.subscribeCount.Load() > 0 {
		return false
	}
	for s := range d.ranges {
		if s.lease.isValid(now) || s.isEnded() {
			return true
		}
	}
	return false
}

// resumeGroup pushes the recent updates that the sessions of d lack. It then queues the next fetch of
// d, or else notifies those of its sessions that are servable.
func (o *outbox) resumeGroup(id groupID, d *deferredGroup, now time.Duration) {
	if furthest, count := d.findFurthestBehind(now); count > 0 {
		for _, update := range o.connection.gateway.recent.listUpdatesAfter(id, d.ranges[furthest].after) {
			if o.hasSpaceForPush(len(update.encoded)) {
				o.appendMissedUpdate(d, update, now)
			}
		}
	}
	if d.isFetching = d.selectFetcher(now) != nil; d.isFetching {
		o.connection.reads.enqueueRead(0, func(finish func(int)) { o.fetchDeferred(id, d, finish) })
		return
	}
	for s, missed := range d.ranges {
		if s.isServable(now) {
			o.appendField(fieldGroupUpdates, newGroupUpdate(id, missed.head, nil).encoded, appendSessionID(nil, s))
			o.connection.gateway.metrics.deferredPushes.Inc()
		} else if !s.isEnded() {
			continue
		}
		delete(d.ranges, s)
	}
	if len(d.ranges) == 0 {
		delete(o.deferredGroups, id)
	}
}

func (o *outbox) fetchDeferred(id groupID, d *deferredGroup, finish func(responseBytes int)) {
	o.mutex.Lock()
	fetcher := d.selectFetcher(readClock())
	fetch := &korvelv1.FetchRequest{AfterSequence: d.ranges[fetcher].after, MaxBytes: catchUpFetchBytes}
	d.isFetching = fetcher != nil
	o.mutex.Unlock()
	if fetcher == nil {
		finish(0)
		return
	}
	g := o.connection.gateway
	request := &servicepb.DeviceRequest{Caller: fetcher.buildCaller(), Request: &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Fetch{Fetch: fetch}}}
	g.callChunked(g.ctx, servicepb.LocateGroup(g.layout, id[:]), servicepb.MethodChunkedRequest, encodeMessage(request), func(encoded []byte, err error) {
		defer finish(len(encoded))
		var response korvelv1.Response
		isAnswered := err == nil && response.UnmarshalVT(encoded) == nil && !response.GetError().GetCode().IsRetryable()
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if d.isFetching = false; isAnswered { // otherwise appendDeferred tries again
			o.appendFetched(id, d, fetcher, response.GetFetch().GetRecords())
		}
	})
}

func (o *outbox) appendFetched(id groupID, d *deferredGroup, fetcher *session, records []*korvelv1.Record) {
	now := readClock()
	if missed := d.ranges[fetcher]; len(records) == 0 || records[0].Sequence != missed.after+1 {
		d.ranges[fetcher] = missedRange{head: missed.head} // the records have expired
	}
	for _, record := range records {
		o.appendMissedUpdate(d, newGroupUpdate(id, record.Sequence, []*korvelv1.Record{record}), now)
	}
	o.resumeGroup(id, d, now)
	o.startWriter()
}

// appendMissedUpdate queues update for the sessions that lack it next and may be served (P6).
func (o *outbox) appendMissedUpdate(d *deferredGroup, update groupUpdate, now time.Duration) {
	var sessionIDs []byte
	for s, missed := range d.ranges {
		if missed.after != update.after || update.head > missed.last || !s.isServable(now) {
			continue
		}
		missed.after = update.head
		if sessionIDs, d.ranges[s] = appendSessionID(sessionIDs, s), missed; missed.after == missed.head {
			delete(d.ranges, s)
		}
	}
	if len(sessionIDs) > 0 {
		o.appendField(fieldGroupUpdates, update.encoded, sessionIDs)
	}
}

func appendSessionID(sessionIDs []byte, s *session) []byte {
	return appendVarintField(sessionIDs, fieldGroupSessionIDs, uint64(s.id))
}
