package peer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/platform/pacing"
)

const (
	// maxQueuedBytes is the queue size above which messages are refused. A
	// reply cannot be refused, so at twice this size the connection fails.
	maxQueuedBytes  = 64 << 20
	maxPendingCalls = 1 << 18
	readBufferBytes = 4 << 10

	// Liveness is counted in monitor ticks, so a pause of this process does not
	// count against its peers.
	monitorInterval = 250 * time.Millisecond
	pingTicks       = 1
	timeoutTicks    = 12
	idleTicks       = 240
	// maxRetiredTicks is how long pending calls keep a tunnel open that its path no longer uses.
	maxRetiredTicks = 20
	// keepaliveInterval bounds the silence of a writer that waits for the node's link. A ping and its pong may both wait.
	keepaliveInterval = 2 * monitorInterval
	// maxDriftPerPong exceeds the amount by which two clocks diverge between pongs.
	maxDriftPerPong = 10 * time.Millisecond
)

var (
	errUnresponsive = fmt.Errorf("no data received for %v", timeoutTicks*monitorInterval)
	errIdle         = errors.New("idle connection closed")
	errRouteChanged = errors.New("the route to the node has changed")
)

// connection is one TLS connection with its send queue and pending calls.
type connection struct {
	transport *Transport
	node      NodeID
	path      *path
	lane      Lane
	// machine and principal are set before the connection is listed in Transport.connections.
	machine   machine
	principal pki.Principal
	// relay is the node through which an outbound connection is dialled, or 0.
	relay NodeID
	// isRetired means that the path has selected another route.
	isRetired atomic.Bool
	// unregister removes an established outbound connection from the transport.
	// It is nil for an inbound connection.
	unregister    func()
	wakeWriter    chan struct{}
	failed        chan struct{}
	isEstablished atomic.Bool
	hasReceived   atomic.Bool // since the last monitor tick
	// writeGranted is signalled by grantWrite, which a traffic.Link calls.
	writeGranted chan struct{}
	grantWrite   func()
	// requestedBytes is the size of the grant that the writer has yet to receive, or 0.
	requestedBytes int

	mutex             sync.Mutex
	failure           error
	queue             sendQueue
	calls             map[uint64]ReplyFunc
	lastCallID        uint64
	lastWrittenCallID uint64
	hasSent           bool // a message, since data was last received
	silentTickCount   int
	idleTickCount     int
	retiredTickCount  int
	heardTickCount    int // counts down from the latest data received
	// clockOffset is the peer's clock minus the local one. It is valid once isEstablished is set.
	clockOffset time.Duration
}

func newConnection(p *path, lane Lane) *connection {
	c := &connection{
		transport: p.transport, node: p.node, path: p, lane: lane, calls: map[uint64]ReplyFunc{},
		wakeWriter: make(chan struct{}, 1), writeGranted: make(chan struct{}, 1), failed: make(chan struct{}),
	}
	c.grantWrite = func() { c.writeGranted <- struct{}{} }
	return c
}

func (c *connection) isOutbound() bool { return c.unregister != nil }

// isHeard reports whether an outbound connection has received data within unheardTicks.
func (c *connection) isHeard() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failure == nil && c.heardTickCount > 0
}

// serve runs the connection until it fails or the transport closes.
func (c *connection) serve(socket *secureSocket) {
	c.mutex.Lock()
	c.clockOffset = socket.clockOffset
	c.isEstablished.Store(true)
	c.mutex.Unlock()
	var loops sync.WaitGroup
	loops.Go(func() { c.fail(c.readFrames(socket)) })
	loops.Go(func() { c.fail(c.writeFrames(socket)) })
	select {
	case <-c.failed:
	case <-c.transport.ctx.Done():
		c.fail(net.ErrClosed)
	}
	socket.abort()
	loops.Wait()
}

func (c *connection) enqueueMessage(message Message, callback ReplyFunc) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		return fmt.Errorf("%w: node %d: %w", ErrNotSent, c.node, c.failure)
	}
	if c.queue.byteCount > maxQueuedBytes || len(c.calls) >= maxPendingCalls {
		return ErrQueueFull
	}
	f := frame{Message: message, frameType: frameMessage}
	if f.Deadline != 0 && c.isEstablished.Load() {
		f.Deadline += traffic.Deadline(c.clockOffset)
	} else {
		f.Deadline = 0
	}
	if callback != nil {
		c.lastCallID++
		f.callID = c.lastCallID
		c.calls[f.callID] = callback
	}
	c.hasSent, c.idleTickCount = true, 0
	c.enqueueLocked(f)
	return nil
}

func (c *connection) enqueueLocked(f frame) {
	if c.queue.byteCount == 0 {
		select {
		case c.wakeWriter <- struct{}{}:
		default:
		}
	}
	c.queue.appendFrame(f)
}

func (c *connection) enqueueResponse(f frame) {
	c.mutex.Lock()
	isFull := c.queue.byteCount > 2*maxQueuedBytes
	if c.failure == nil && !isFull {
		c.enqueueLocked(f)
	}
	c.mutex.Unlock()
	if isFull {
		c.fail(errors.New("reply queue is full"))
	}
}

func (c *connection) sendReply(callID uint64, payload []byte, err error) {
	if len(payload) > MaxPayloadBytes {
		err = newSizeError(len(payload))
	}
	if err == nil {
		c.enqueueResponse(frame{Message{Tag: uint64(c.transport.processor.GetDelay()), Payload: payload}, frameReply, callID})
		return
	}
	remote, isRemote := errors.AsType[*RemoteError](err)
	if !isRemote {
		remote = &RemoteError{Data: []byte(err.Error())}
	}
	c.enqueueResponse(frame{Message{Method: Method(remote.Code), Payload: remote.Data}, frameError, callID})
}

func (c *connection) writeFrames(socket *secureSocket) error {
	var batch sendQueue
	write := func(data []byte) error { return c.writeWithinLink(socket, data) }
	for {
		select {
		case <-c.wakeWriter:
		case <-c.failed:
			return net.ErrClosed
		}
		time.Sleep(c.getWriteDelay())
		c.mutex.Lock()
		batch, c.queue = c.queue, batch
		c.lastWrittenCallID = c.lastCallID
		c.mutex.Unlock()
		c.transport.sentBytes.Add(uint64(batch.byteCount))
		if err := batch.drainChunks(write); err != nil {
			return err
		}
		c.transport.writeCount.Add(1)
	}
}

// writeWithinLink writes data as fast as the lane's class may use the node's link.
func (c *connection) writeWithinLink(socket *secureSocket, data []byte) error {
	queue, isLimited := c.lane.getQueue()
	if !isLimited {
		c.transport.unlimitedBytes.Add(uint64(len(data)))
		return socket.writeAll(data)
	}
	for len(data) > 0 {
		size, err := c.awaitWriteGrant(queue, len(data))
		if err != nil {
			return err
		}
		if err := socket.writeAll(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

// awaitWriteGrant returns how many of byteCount bytes may be written. After keepaliveInterval a few may without a grant.
// Otherwise the connection would time out on a full link, and its partly sent frames would be sent again.
func (c *connection) awaitWriteGrant(queue traffic.Queue, byteCount int) (size int, _ error) {
	if c.requestedBytes == 0 {
		size = min(byteCount, c.transport.link.GetWriteSize())
		if c.transport.link.RequestWrite(queue, size, c.grantWrite) {
			return size, nil
		}
		c.requestedBytes = size
	}
	select {
	case <-c.writeGranted:
		size, c.requestedBytes = c.requestedBytes, 0
	case <-time.After(keepaliveInterval):
		size = frameHeaderBytes
	case <-c.failed:
		return 0, net.ErrClosed
	}
	return min(byteCount, size), nil
}

// getWriteDelay returns how long queued frames wait for others. Raft frames do
// not wait, because each is a batch already.
func (c *connection) getWriteDelay() time.Duration {
	switch pacer := c.transport.Pacer(); {
	case c.lane.GetClass() != traffic.Interactive:
		return 0
	case !c.isOutbound():
		return pacer.GetLinger()
	default:
		return pacer.GetDelay(pacing.StageForward)
	}
}

// activityReader records each read, so that a large frame on a slow link
// counts as liveness before it is complete.
type activityReader struct {
	io.Reader
	hasReceived *atomic.Bool
}

func (r activityReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.hasReceived.Store(true)
	return count, err
}

func (c *connection) readFrames(socket io.Reader) error {
	reader := bufio.NewReaderSize(activityReader{socket, &c.hasReceived}, readBufferBytes)
	for {
		f, err := readFrame(reader)
		if err != nil {
			return err
		}
		switch f.frameType {
		case frameMessage:
			f.Lane, f.Sender = c.lane, &c.principal
			c.dispatchMessage(f.Message, f.callID)
		case frameReply:
			if c.path.processorDelay.Load() != f.Tag {
				c.path.processorDelay.Store(f.Tag)
			}
			c.completeCall(f.callID, f.Payload, nil)
		case frameError:
			c.completeCall(f.callID, nil, &RemoteError{uint16(f.Method), f.Payload})
		case frameNoHandler:
			c.completeCall(f.callID, nil, errNoHandler)
		case framePing: // activityReader has recorded it
		case framePong:
			c.updateClockOffset(time.Duration(f.Tag) - traffic.ReadClock())
		default:
			return fmt.Errorf("unknown frame type %d", f.frameType)
		}
	}
}

// updateClockOffset prefers the highest offset, because a delayed pong understates it.
func (c *connection) updateClockOffset(offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clockOffset = max(offset, c.clockOffset-maxDriftPerPong)
}

func (c *connection) dispatchMessage(message Message, callID uint64) {
	var reply ReplyFunc
	if callID != 0 {
		if c.lane == LaneRequest || c.lane == LaneLargeReply {
			c.transport.pacer.RecordRequest()
		}
		reply = func(payload []byte, err error) { c.sendReply(callID, payload, err) }
	}
	if err := c.transport.dispatch(c.node, message, reply); err != nil && callID != 0 {
		c.enqueueResponse(frame{frameType: frameNoHandler, callID: callID})
	}
}

func (c *connection) completeCall(callID uint64, payload []byte, err error) {
	c.mutex.Lock()
	callback := c.calls[callID]
	delete(c.calls, callID)
	c.mutex.Unlock()
	if callback != nil {
		callback(payload, err)
	}
}

func (c *connection) checkLiveness() {
	check := c.checkOutboundLocked
	if !c.isOutbound() {
		check = c.checkInboundLocked
	}
	c.mutex.Lock()
	err := check(c.hasReceived.Swap(false))
	c.mutex.Unlock()
	if err != nil {
		c.fail(err)
	}
}

// checkOutboundLocked fails a connection that is in use and receives nothing.
// It pings so that the peer has data to acknowledge during a long call.
func (c *connection) checkOutboundLocked(hasReceived bool) error {
	c.idleTickCount++
	c.heardTickCount--
	switch {
	case hasReceived:
		c.hasSent, c.silentTickCount, c.heardTickCount = false, 0, unheardTicks
	case c.hasSent || len(c.calls) > 0:
		c.silentTickCount++
		if c.silentTickCount == pingTicks && c.idleTickCount > 1 {
			c.enqueueLocked(frame{frameType: framePing})
		}
		if c.silentTickCount >= timeoutTicks {
			return errUnresponsive
		}
	case c.idleTickCount >= idleTicks:
		return errIdle
	}
	return c.checkRouteLocked()
}

// checkRouteLocked fails a retired connection, so that the next message dials the current route. A direct connection
// that still works remains, and a tunnel first waits for a moment without pending calls.
func (c *connection) checkRouteLocked() error {
	if !c.isRetired.Load() {
		return nil
	}
	c.retiredTickCount++
	if c.heardTickCount <= 0 || c.relay != 0 && (len(c.calls) == 0 || c.retiredTickCount >= maxRetiredTicks) {
		return errRouteChanged
	}
	return nil
}

// checkInboundLocked sends a pong within pingTicks of receiving any data. It
// does not wait for a ping, which could be behind a long queue.
func (c *connection) checkInboundLocked(hasReceived bool) error {
	c.idleTickCount++
	if hasReceived {
		c.idleTickCount = 0
	}
	if hasReceived || c.silentTickCount > 0 {
		c.silentTickCount++
	}
	if c.silentTickCount > pingTicks {
		c.silentTickCount = 0
		c.enqueueLocked(frame{Message: Message{Tag: uint64(traffic.ReadClock())}, frameType: framePong})
	}
	if c.idleTickCount >= 2*idleTicks {
		return errIdle
	}
	return nil
}

// fail closes the connection and fails its pending calls. Only the first cause counts.
func (c *connection) fail(cause error) {
	c.mutex.Lock()
	if c.failure != nil {
		c.mutex.Unlock()
		return
	}
	if c.unregister != nil {
		c.unregister()
	}
	calls, lastWrittenCallID := c.calls, c.lastWrittenCallID
	c.failure, c.calls, c.queue = cause, nil, sendQueue{}
	c.mutex.Unlock()
	close(c.failed)
	replyLost := fmt.Errorf("%w: node %d: %w", ErrReplyLost, c.node, cause)
	notSent := fmt.Errorf("%w: node %d: %w", ErrNotSent, c.node, cause)
	for callID, callback := range calls {
		if callID <= lastWrittenCallID {
			callback(nil, replyLost)
		} else {
			callback(nil, notSent)
		}
	}
}
