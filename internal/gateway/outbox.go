package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/gateway/fanout"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/wirefield"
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

	mutex      sync.Mutex
	fullFrames [][]byte
	frame      []byte
	isWriting  bool
	isClosed   bool
	// flushTime is when the flusher starts a writer, or 0.
	flushTime time.Duration
	credits   [len(pushQueues)]pushCredit
	// chargedCredit and needsMemory belong to the running drainPushes.
	chargedCredit *pushCredit
	needsMemory   bool
}

// exceedsBacklog reports whether more than limit bytes are queued.
func (o *outbox) exceedsBacklog(limit int64) bool {
	byteCount, gateway := o.byteCount.Load(), o.connection.gateway
	return byteCount > limit || byteCount > limit/backlogDivisor && gateway.outputBytes.Load() > gateway.limits.MaxOutputBytes
}

func (o *outbox) sendResponse(id uint64, response []byte) {
	var buffer [16]byte
	o.sendField(fieldResponses, response, wirefield.AppendVarint(buffer[:0], fieldResponseID, id))
}

func (o *outbox) sendError(id uint64, err error) {
	o.sendResponse(id, wirefield.EncodeMessage(servicepb.NewErrorResponse(err)))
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
	o.frame = wirefield.AppendMessage(o.frame, number, body, suffix)
	o.addBytes(len(o.frame) - previousSize)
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
	if delay > 0 {
		o.scheduleWriter(now, delay)
	} else {
		o.startWriter()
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
		o.connection.gateway.metrics.sentBytes.Add(float64(len(frame)))
		releaseFrame(frame)
	}
}

// takeFrame returns the oldest frame. After it returns nil, the writer must exit.
func (o *outbox) takeFrame() (frame []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.fullFrames) > 0 {
		frame, o.fullFrames[0] = o.fullFrames[0], nil
		o.fullFrames = o.fullFrames[1:]
		return frame
	}
	now := readClock()
	needsRetry := o.drainPushes(now)
	if frame, o.frame = o.frame, nil; frame != nil {
		return frame
	}
	o.isWriting = false
	if needsRetry {
		o.scheduleWriter(now, fanout.RetryDelay)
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
	o.pushes.Close()
}
