package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	targetFrameBytes    = 64 << 10
	maxFieldHeaderBytes = 6
	// Above pushBacklogBytes of queued output, pushes are deferred.
	pushBacklogBytes = 4 << 20
	// Above responseBacklogBytes, no request is read. At maxBacklogBytes the connection is closed.
	responseBacklogBytes = 16 << 20
	maxBacklogBytes      = 64 << 20
	// While the node's output budget is exhausted, the first two limits are divided by backlogDivisor.
	backlogDivisor      = 64
	backlogPollInterval = 10 * time.Millisecond
)

// outbox is the bounded output queue of a connection. Its methods never block on the network. A
// writer goroutine exists only while there is output.
type outbox struct {
	connection *connection
	byteCount  atomic.Int64 // queued or being written
	isShared   atomic.Bool  // by several sessions

	mutex      sync.Mutex
	fullFrames [][]byte
	frame      []byte
	isWriting  bool
	isClosed   bool
	// flushTime is when the flusher starts a writer, or 0.
	flushTime time.Duration
	// nextPushTime is when the rate limit on one device's push writes permits the latest one.
	nextPushTime time.Duration
	// The pushes for a slow reader, or for sessions without a valid lease.
	deferredGroups   map[groupID]*deferredGroup
	deferredAccounts map[*session][]byte
	nextDeferredTime time.Duration
}

// exceedsBacklog reports whether more than limit bytes are queued.
func (o *outbox) exceedsBacklog(limit int64) bool {
	byteCount, gateway := o.byteCount.Load(), o.connection.gateway
	return byteCount > limit || byteCount > limit/backlogDivisor && gateway.outputBytes.Load() > gateway.limits.MaxOutputBytes
}

func (o *outbox) hasSpaceForPush(byteCount int) bool {
	gateway := o.connection.gateway
	return !o.exceedsBacklog(pushBacklogBytes) &&
		(byteCount <= maxPushedRecordBytes || byteCount <= pushBacklogBytes && gateway.outputBytes.Load() < gateway.limits.MaxOutputBytes/2)
}

func (o *outbox) sendResponse(id uint64, response []byte) {
	var buffer [16]byte
	o.sendField(fieldResponses, response, appendVarintField(buffer[:0], fieldResponseID, id))
}

func (o *outbox) sendError(id uint64, err error) {
	o.sendResponse(id, encodeMessage(servicepb.NewErrorResponse(err)))
}

// sendField queues one field of a ServerFrame and starts writing immediately.
func (o *outbox) sendField(number protowire.Number, body, suffix []byte) {
	if o.byteCount.Load() > maxBacklogBytes {
		o.connection.cancel(fmt.Errorf("%w: more than %d bytes of output are unread", errSlowReader, maxBacklogBytes))
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendField(number, body, suffix)
	o.startWriter()
}

// endFrame makes the client handle everything queued so far before any later field.
func (o *outbox) endFrame() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endFrameLocked()
}

func (o *outbox) endFrameLocked() {
	if len(o.frame) > 0 {
		o.fullFrames, o.frame = append(o.fullFrames, o.frame), nil
	}
}

func (o *outbox) appendField(number protowire.Number, body, suffix []byte) {
	if o.isClosed {
		return
	}
	if len(o.frame)+len(body) > targetFrameBytes {
		o.endFrameLocked()
	}
	previousSize := len(o.frame)
	o.frame = growFrame(o.frame, previousSize+len(body)+len(suffix)+maxFieldHeaderBytes)
	o.frame = appendMessageField(o.frame, number, body, suffix)
	o.addBytes(len(o.frame) - previousSize)
}

func (o *outbox) addBytes(count int) {
	o.byteCount.Add(int64(count))
	o.connection.gateway.outputBytes.Add(int64(count))
}

// pushGroupUpdate queues update for those of sessions that may be served at now (P6).
func (o *outbox) pushGroupUpdate(update groupUpdate, sessions []*session, now time.Duration) {
	var buffer [64]byte
	sessionIDs, hasSpace := buffer[:0], o.hasSpaceForPush(len(update.encoded))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	deferred := o.deferredGroups[update.id]
	for _, s := range sessions {
		if hasSpace && s.isServable(now) && !deferred.includesSession(s) {
			sessionIDs = appendSessionID(sessionIDs, s)
		} else {
			o.deferUpdate(update, s)
		}
	}
	if len(sessionIDs) > 0 {
		o.appendField(fieldGroupUpdates, update.encoded, sessionIDs)
	}
	if len(sessionIDs) == 0 {
		o.scheduleWriter(now, retryDelay)
	} else if delay := o.selectPushDelay(update, now); delay > 0 {
		o.scheduleWriter(now, delay)
	} else {
		o.startWriter()
	}
}

// selectPushDelay returns how long update, which is queued, waits for further output.
func (o *outbox) selectPushDelay(update groupUpdate, now time.Duration) time.Duration {
	policy := &o.connection.gateway.pushDelay
	delay := policy.getDelay()
	if update.isUrgent || o.byteCount.Load() >= fullBatchBytes {
		delay = min(delay, flushInterval)
	}
	if !o.isWriting && o.flushTime == 0 && !o.isShared.Load() {
		o.nextPushTime = max(o.nextPushTime, now-pushBurstCount*policy.deviceInterval) + policy.deviceInterval
	}
	return max(delay, (o.nextPushTime - now).Truncate(flushInterval))
}

// resetPushLimit permits a new burst. A device that writes to groups would lose epoch races while its pushes wait.
func (o *outbox) resetPushLimit() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.nextPushTime = 0
}

// pushAccountUpdate queues update, whose encoding is encoded, if s may be served at now (P6).
func (o *outbox) pushAccountUpdate(update *korvelv1.AccountUpdate, encoded []byte, s *session, now time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.startWriter()
	if !o.exceedsBacklog(pushBacklogBytes) && s.isServable(now) {
		o.appendAccountUpdate(s, encoded)
		return
	}
	if o.deferredAccounts == nil {
		o.deferredAccounts = map[*session][]byte{}
	}
	head := update.CloneVT()
	head.Records, head.Memberships, head.AfterMembershipVersion = nil, nil, head.MembershipVersion
	o.deferredAccounts[s] = encodeMessage(head)
}

func (o *outbox) appendAccountUpdate(s *session, encoded []byte) {
	delete(o.deferredAccounts, s)
	o.appendField(fieldAccountUpdates, encoded, appendVarintField(nil, fieldAccountSessionIDs, uint64(s.id)))
}

// appendDeferred resumes the deferred pushes whose sessions may be served again.
func (o *outbox) appendDeferred(now time.Duration) {
	for s, encoded := range o.deferredAccounts {
		if s.isServable(now) {
			o.appendAccountUpdate(s, encoded)
		} else if s.isEnded() {
			delete(o.deferredAccounts, s)
		}
	}
	for id, deferred := range o.deferredGroups {
		if o.isResumable(deferred, now) {
			o.resumeGroup(id, deferred, now)
		}
	}
	if len(o.deferredGroups) == 0 {
		o.deferredGroups = nil
	}
}

func (o *outbox) startWriter() {
	if !o.isWriting {
		o.isWriting, o.flushTime = true, 0
		go o.writeFrames()
	}
}

// scheduleWriter makes a writer run within delay, which is at least flushInterval.
func (o *outbox) scheduleWriter(now, delay time.Duration) {
	if flushTime := (now + delay).Truncate(flushInterval); !o.isWriting && (o.flushTime == 0 || flushTime < o.flushTime) {
		o.flushTime = flushTime
		o.connection.gateway.flusher.scheduleFlush(o, flushTime)
	}
}

// flushIfDue does nothing if an earlier writer took the output for which it was scheduled.
func (o *outbox) flushIfDue(now time.Duration) {
	o.mutex.Lock()
	isDue := o.flushTime != 0 && o.flushTime <= now
	if isDue {
		o.isWriting, o.flushTime = true, 0
	}
	o.mutex.Unlock()
	if isDue {
		o.writeFrames()
	}
}

func (o *outbox) writeFrames() {
	for frame := o.takeFrame(); frame != nil; frame = o.takeFrame() {
		if err := o.connection.stream.WriteFrame(frame); err != nil {
			o.connection.cancel(err)
			o.close()
		}
		o.addBytes(-len(frame))
		releaseFrame(frame)
	}
}

// takeFrame returns the oldest frame. After it returns nil, the writer must exit.
func (o *outbox) takeFrame() (frame []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	hasDeferred := len(o.deferredGroups)+len(o.deferredAccounts) > 0 && !o.isClosed
	if hasDeferred && !o.exceedsBacklog(pushBacklogBytes) && readClock() >= o.nextDeferredTime {
		o.nextDeferredTime = readClock() + retryDelay
		o.appendDeferred(readClock())
	}
	if len(o.fullFrames) > 0 {
		frame, o.fullFrames[0] = o.fullFrames[0], nil
		o.fullFrames = o.fullFrames[1:]
		return frame
	}
	if frame, o.frame = o.frame, nil; frame != nil {
		return frame
	}
	if o.isWriting = false; hasDeferred {
		o.scheduleWriter(readClock(), retryDelay)
	}
	return nil
}

// close discards all output.
func (o *outbox) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endFrameLocked()
	for _, frame := range o.fullFrames {
		o.addBytes(-len(frame))
	}
	o.fullFrames, o.isClosed = nil, true
}
