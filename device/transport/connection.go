package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// drainTimeout is short, because the previous node keeps pushing, and may be the overloaded one.
	drainTimeout = 2 * time.Second
	// A client skips up to maxSkippedNodes that are silent for firstByteTimeout and two round trips. After the
	// first byte it waits twice as long, because a skip then wastes the TLS computation of a node that is only busy.
	firstByteTimeout  = 400 * time.Millisecond
	maxSkippedNodes   = 2
	drainPollInterval = 250 * time.Millisecond
)

// connection is one Exchange stream to one node.
type connection struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	address string
	// dialDuration is that of the TCP handshake.
	dialDuration time.Duration
	stream       Stream
	hello        *korvelv1.Hello
	health       health
	// suspected is signalled when health.isSuspect is set.
	suspected chan struct{}
	homes     chan []string
	// moveRequested is signalled by a node that is slow but still serves.
	moveRequested chan struct{}
	// isOptional means that the client had a working connection when it dialled this one.
	isOptional bool
	// expectsBusyNode is set after a busy node's refusal, or a failure of all nodes. A slow answer is then no sign
	// of a lost node, and a skipped node would waste its key exchange or the time that it has reserved for the client.
	expectsBusyNode bool

	// isUrgent is Client.isUrgent.
	isUrgent func() bool
	// minIsolatedUptime is the uptime before which an Isolation does not end the connection.
	minIsolatedUptime time.Duration
	// fragments is the start of a ServerFrame. It belongs to the goroutine that receives.
	fragments []byte

	mutex sync.Mutex
	queue sendQueue
	// isWriting means that a goroutine runs writeFrames. An idle connection has none.
	isWriting bool
	// acknowledgement is the next frame's acknowledged_offset.
	acknowledgement *uint64
	// The next frame carries isBackground unless isBackgroundSent is set.
	isBackground, isBackgroundSent bool
}

func newConnection(ctx context.Context) *connection {
	c := &connection{
		suspected: make(chan struct{}, 1), moveRequested: make(chan struct{}, 1), homes: make(chan []string, 1),
		queue: newSendQueue(),
	}
	c.health.congestion, c.isUrgent = &congestionDetector{}, func() bool { return false }
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	return c
}

// open connects to the next of nodes and reads its Hello. It fails after timeout without a received byte.
func (c *connection) open(client *Client, nodes *dialer, timeout time.Duration) error {
	opening, finishOpening := context.WithCancel(c.ctx)
	defer finishOpening()
	go c.cancelIfSilent(opening, timeout)
	isSilent, err := true, error(nil)
	for skippedCount := 0; isSilent; skippedCount++ {
		// After a timeout, the cause may be the client's link or the nodes' queues of handshakes.
		maySkip := timeout == minReadTimeout && !c.expectsBusyNode && skippedCount < min(maxSkippedNodes, len(nodes.addresses)-1)
		isSilent, err = c.connectToNextNode(client, nodes, maySkip)
	}
	if err != nil {
		c.cancel(err)
	}
	return context.Cause(c.ctx)
}

// cancelIfSilent ends c after timeout without a received byte, or after maxReadTimeout, unless opening ends first.
func (c *connection) cancelIfSilent(opening context.Context, timeout time.Duration) {
	startTime := traffic.ReadClock()
	for remaining := timeout; remaining > 0; {
		if backoff.Sleep(opening, remaining) != nil {
			return
		}
		remaining = min(max(startTime, c.health.getLastReadTime())+timeout, startTime+maxReadTimeout) - traffic.ReadClock()
	}
	c.cancel(errReadTimeout)
}

// connectToNextNode may skip a node that accepts the connection and is silent at any step of the handshake.
func (c *connection) connectToNextNode(client *Client, nodes *dialer, maySkip bool) (isSilent bool, _ error) {
	dialed := nodes.dialNextNode(c.ctx)
	if c.address, c.dialDuration = dialed.address, dialed.duration; dialed.err != nil {
		return false, dialed.err
	}
	context.AfterFunc(c.ctx, func() { _ = dialed.socket.Close() })
	connectTime := traffic.ReadClock()
	result := make(chan error, 1)
	go func() { result <- c.openStream(client, &monitoredSocket{Conn: dialed.socket, health: &c.health}) }()
	for maySkip {
		deadline := connectTime + firstByteTimeout
		if readTime := c.health.getLastReadTime(); readTime >= connectTime {
			deadline = readTime + 2*firstByteTimeout
		}
		remaining := deadline + 2*dialed.duration - traffic.ReadClock()
		if remaining <= 0 && len(result) == 0 {
			_ = dialed.socket.Close()
			return true, <-result
		}
		select {
		case err := <-result:
			return false, err
		case <-backoff.StartTimer(remaining):
		}
	}
	return false, <-result
}

func (c *connection) openStream(client *Client, socket *monitoredSocket) (err error) {
	open := client.config.OpenStream
	if open == nil {
		open = openWebSocket
	}
	c.stream, err = open(c.ctx, socket, c.address, client.buildTLSConfig(c.isOptional))
	if refusal := socket.refusal.Load(); refusal != nil {
		return refusal
	} else if err != nil {
		return err
	}
	frame, err := c.receiveFrame()
	if err != nil {
		return err
	}
	if c.hello = frame.Hello; c.hello == nil {
		return errors.New("the first server frame has no Hello")
	}
	socket.ignoresSmallReads.Store(client.config.OpenStream != nil)
	c.queue.acceptsFragments = c.hello.AcceptsFragments
	c.acknowledgement, c.isBackground = new(uint64), client.isBackground.Load()
	return nil
}

func (c *connection) receiveFrame() (*korvelv1.ServerFrame, error) {
	frame, err := c.stream.Recv()
	if err == nil {
		c.health.recordRead()
	}
	if err == nil && frame.Isolation.GetIsServing() {
		sendSignal(c.moveRequested)
	} else if err == nil && frame.Isolation != nil && c.getUptime() >= c.minIsolatedUptime {
		return nil, errNodeIsolated
	}
	if err == nil && frame.Fragment != nil {
		err = c.joinFragment(frame)
	}
	if err == nil {
		err = expandGroupUpdates(frame)
	}
	return frame, err
}

// joinFragment merges into frame the frame that its fragment completes.
func (c *connection) joinFragment(frame *korvelv1.ServerFrame) error {
	fragment := frame.Fragment
	if int(fragment.Offset) != len(c.fragments) || len(c.fragments)+len(fragment.Data) > korvelv1.MaxFrameBytes {
		return fmt.Errorf("a fragment of %d bytes has offset %d, expected offset %d and at most %d bytes in total",
			len(fragment.Data), fragment.Offset, len(c.fragments), korvelv1.MaxFrameBytes)
	}
	c.fragments = append(c.fragments, fragment.Data...)
	if !fragment.IsLast {
		return nil
	}
	defer func() { c.fragments = nil }()
	return frame.UnmarshalVT(c.fragments)
}

// run serves the connection until it ends.
func (c *connection) run(client *Client) {
	for {
		frame, err := c.receiveFrame()
		if err != nil {
			c.cancel(err)
			return
		}
		c.deliverResponses(frame)
		if client.isCurrent(c) { // Otherwise the sessions subscribe again on the current connection.
			client.dispatchPushes(frame)
			c.offerHomes(frame.HomeAddresses)
		}
		if frame.ProbeOffset != 0 {
			c.acknowledgeProbe(frame.ProbeOffset)
		}
	}
}

// acknowledgeProbe follows dispatchPushes, so the node first gets the close_session or end_pushes of a session
// that has missed a push.
func (c *connection) acknowledgeProbe(offset uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acknowledgement = &offset
	c.startWriter()
}

func (c *connection) deliverResponses(frame *korvelv1.ServerFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, response := range frame.Responses {
		c.queue.deliverResponse(response)
	}
	if frame.PingDelayMs != 0 {
		c.health.setIdlePingDelay(time.Duration(frame.PingDelayMs) * time.Millisecond)
	}
	c.startWriter()
}

// enqueue assigns request an ID and returns the channel that receives its response. The request is not
// sent once ctx has ended.
func (c *connection) enqueue(ctx context.Context, request *korvelv1.Request, options callOptions) <-chan *korvelv1.Response {
	queued := queuedRequest{request, options, ctx, request.SizeVT()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expectResponse()
	return c.enqueueLocked(queued)
}

func (c *connection) enqueueLocked(request queuedRequest) <-chan *korvelv1.Response {
	defer c.startWriter()
	return c.queue.addRequest(request)
}

func (c *connection) canSend() bool {
	return c.acknowledgement != nil || !c.isBackgroundSent || c.queue.canSend()
}

func (c *connection) startWriter() {
	if !c.isWriting && c.canSend() {
		c.isWriting = true
		go c.writeFrames()
	}
}

func (c *connection) hasPendingRequests() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue.pending) > 0
}

// closeWhenAnswered ends a replaced connection once its requests have responses, or after drainTimeout.
func (c *connection) closeWhenAnswered() {
	defer c.cancel(errConnectionUnused)
	ctx, cancel := context.WithTimeout(c.ctx, drainTimeout)
	defer cancel()
	for backoff.Sleep(ctx, drainPollInterval) == nil {
		if !c.hasPendingRequests() {
			return
		}
	}
}

// sendSignal does nothing if signals is full.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// waitForResponse returns the response on reply, or OUTCOME_UNKNOWN if ctx or the connection ends.
func (c *connection) waitForResponse(ctx context.Context, reply <-chan *korvelv1.Response) *korvelv1.Response {
	select {
	case response := <-reply:
		c.recordResponse(response)
		return response
	case <-c.ctx.Done():
		if len(reply) > 0 {
			return <-reply
		}
		ctx = c.ctx
	case <-ctx.Done():
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Error{
		Error: korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "no response from %s: %v", c.address, context.Cause(ctx)),
	}}
}

// writeFrames leaves isWriting set after a failure, so nothing is written again.
func (c *connection) writeFrames() {
	for frame := c.takeFrame(); frame != nil && c.stream.Send(frame) == nil; frame = c.takeFrame() {
	}
}

// takeFrame returns the next frame. After it returns nil, the writer must exit.
func (c *connection) takeFrame() *korvelv1.ClientFrame {
	c.mutex.Lock()
	c.isWriting = c.canSend()
	if !c.isWriting {
		c.mutex.Unlock()
		return nil
	}
	requests, fragment := c.queue.takeFrame()
	acknowledgement := c.acknowledgement
	c.acknowledgement = nil
	var isBackground *bool
	if !c.isBackgroundSent {
		isBackground, c.isBackgroundSent = new(c.isBackground), true
	}
	c.mutex.Unlock()
	frame := buildFrame(requests)
	frame.Fragment, frame.AcknowledgedOffset, frame.IsBackground = fragment, acknowledgement, isBackground
	return frame
}
