package gateway

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/prefetch"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	targetFrameBytes    = 64 << 10
	maxFieldHeaderBytes = 6
	// Above responseBacklogBytes, no request is read. At maxBacklogBytes the connection is closed.
	responseBacklogBytes = 16 << 20
	maxBacklogBytes      = 64 << 20
	// While the node's output budget is exhausted, the limit on responses is divided by backlogDivisor.
	backlogDivisor      = 64
	backlogPollInterval = 10 * time.Millisecond
)

// outbox is the bounded output queue of a connection. Its methods never block on the network. A
// writer goroutine exists only while there is output. It takes pushes from their queue only when it is
// about to write them, so responses overtake them.
type outbox struct {
	connection *connection
	byteCount  atomic.Int64 // queued or being written
	pushes     *fanout.Queue
	// uploadTime is when a long frame, behind which acknowledgements wait, last made progress.
	uploadTime atomic.Int64

	// The fields that ScheduleWrite uses come first, because routing prefetches only the start of an outbox.
	mutex     sync.Mutex
	isWriting bool
	isClosed  bool
	// flushTime is when the flusher starts a writer, or 0.
	flushTime  time.Duration
	fullFrames [][]byte
	frame      []byte
	// urgentFrames pass the other frames and the window.
	urgentFrames  [][]byte
	window        outputWindow
	heartbeat     heartbeat
	confirmations pushConfirmations
	credits       [len(pushQueues)]pushCredit
	// These belong to the running drainPushes.
	chargedCredit                    *pushCredit
	needsMemory, hasRepetitivePushes bool
	// share is that of the organization of the latest active session.
	share atomic.Pointer[traffic.Share]

	// writePath holds the objects that a write to the stream reads. It is constant once the Hello is queued.
	writePath prefetch.Set
}

// exceedsBacklog reports whether more than limit bytes are queued.
func (o *outbox) exceedsBacklog(limit int64) bool {
	byteCount, gateway := o.byteCount.Load(), o.connection.gateway
	return byteCount > limit || byteCount > limit/backlogDivisor && gateway.outputBytes.Load() > gateway.limits.MaxOutputBytes
}

func (o *outbox) sendResponse(id uint64, response []byte) {
	o.sendResponseInClass(traffic.Interactive, id, response)
}

func (o *outbox) sendResponseInClass(class traffic.Class, id uint64, response []byte) {
	var buffer [16]byte
	o.sendFieldInClass(class, fieldResponses, response, wirefield.AppendVarint(buffer[:0], fieldResponseID, id))
}

func (o *outbox) sendError(id uint64, err error) {
	o.sendResponse(id, wirefield.EncodeMessage(servicepb.NewErrorResponse(err)))
}

// sendField queues one field of a ServerFrame and starts writing immediately.
func (o *outbox) sendField(number protowire.Number, body, suffix []byte) {
	o.sendFieldInClass(traffic.Interactive, number, body, suffix)
}

func (o *outbox) sendFieldInClass(class traffic.Class, number protowire.Number, body, suffix []byte) {
	if o.byteCount.Load() > maxBacklogBytes {
		o.connection.cancel(fmt.Errorf("%w: more than %d bytes of output are unread", errSlowReader, maxBacklogBytes))
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendField(class, number, body, suffix)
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

func (o *outbox) appendField(class traffic.Class, number protowire.Number, body, suffix []byte) {
	if o.isClosed {
		return
	}
	frame := &o.frame
	if class != traffic.Interactive {
		if count := len(o.urgentFrames); count == 0 || len(o.urgentFrames[count-1])+len(body) > targetFrameBytes {
			o.urgentFrames = append(o.urgentFrames, nil)
		}
		frame = &o.urgentFrames[len(o.urgentFrames)-1]
	} else if len(o.frame)+len(body) > targetFrameBytes {
		o.endFrameLocked()
	}
	previousSize := len(*frame)
	*frame = growFrame(*frame, previousSize+len(body)+len(suffix)+maxFieldHeaderBytes)
	*frame = wirefield.AppendMessage(*frame, number, body, suffix)
	o.addBytes(len(*frame) - previousSize)
}

func (o *outbox) addBytes(count int) {
	o.byteCount.Add(int64(count))
	o.connection.gateway.outputBytes.Add(int64(count))
}

func (o *outbox) startWriter() {
	if !o.isWriting {
		o.isWriting, o.flushTime = true, 0
		go o.writeFrames()
	}
}

// ScheduleWrite implements fanout.Connection.
func (o *outbox) ScheduleWrite(now, delay time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case delay == 0:
		o.startWriter()
	case delay >= flushInterval:
		o.scheduleWriter(now, delay)
	case !o.isWriting && (o.flushTime == 0 || o.flushTime > now):
		o.flushTime = now
		o.connection.gateway.flusher.schedulePromptFlush(o)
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
	for frame, releasedBytes := o.takeFrame(); frame != nil; frame, releasedBytes = o.takeFrame() {
		if err := o.connection.stream.WriteFrame(frame); err != nil {
			o.connection.cancel(err)
			o.close()
		}
		o.addBytes(-releasedBytes)
		o.connection.gateway.metrics.sentBytes.Add(float64(len(frame)))
		releaseFrame(frame)
	}
}

// takeFrame returns the next frame, and the queued bytes that writing it releases. After it returns
// nil, the writer must exit.
func (o *outbox) takeFrame() (frame []byte, releasedBytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := readClock()
	needsRetry := o.drainPushes(now)
	if len(o.urgentFrames) > 0 {
		frame, o.urgentFrames[0], o.urgentFrames = o.urgentFrames[0], nil, o.urgentFrames[1:]
		return o.heartbeat.stampFrame(frame, now), len(frame)
	}
	frame, releasedBytes = o.takeOrdinaryFrame(now)
	if !needsRetry {
		frame = o.appendConfirmationProbe(frame)
	}
	frame = o.heartbeat.stampFrame(frame, now)
	o.isWriting = frame != nil
	if needsRetry {
		o.scheduleWriter(now, fanout.RetryDelay)
	} else if !o.window.hasSpace() && !o.isClosed {
		o.scheduleWriter(now, writeTimeout)
	}
	return frame, releasedBytes
}

// close discards all output.
func (o *outbox) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endFrameLocked()
	for _, frame := range slices.Concat(o.urgentFrames, o.fullFrames) {
		o.addBytes(-len(frame))
	}
	o.urgentFrames, o.fullFrames, o.isClosed = nil, nil, true
	o.connection.gateway.heartbeats.releaseSlot(o.heartbeat.slot)
	o.heartbeat.slot = nil
	o.pushes.Close()
}
