package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"korvel.example/korvel/internal/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// targetFrameBytes keeps frames short, because a node handles no request of a partial frame.
	targetFrameBytes = 16 << 10
	// drainTimeout exceeds the time for which a node holds a long poll.
	drainTimeout = time.Minute
)

// connection is one Exchange stream to one node.
type connection struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	address string
	stream  frameStream
	hello   *korvelv1.Hello
	health  health
	wake    chan struct{}
	// suspected is signalled when health.isSuspect is set.
	suspected chan struct{}

	// minUnavailableUptime is the uptime before which refusals do not end the connection.
	minUnavailableUptime time.Duration
	// minIsolatedUptime is the same for an Isolation.
	minIsolatedUptime time.Duration
	notificationsOnly bool

	mutex         sync.Mutex
	lastRequestID uint64
	pending       map[uint64]pendingRequest
	priorityQueue []queuedRequest
	normalQueue   []queuedRequest
}

// pendingRequest is a request without a response.
type pendingRequest struct {
	reply     chan<- *korvelv1.Response
	byteCount int
}

type queuedRequest struct {
	*korvelv1.Request
	byteCount int
	// handleDequeue may be nil.
	handleDequeue func()
}

func newConnection(ctx context.Context) *connection {
	c := &connection{wake: make(chan struct{}, 1), suspected: make(chan struct{}, 1), pending: map[uint64]pendingRequest{}}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	return c
}

// open connects to the next of nodes and reads its Hello within timeout.
func (c *connection) open(config Config, nodes *dialer, timeout time.Duration) error {
	timer := time.AfterFunc(timeout, func() { c.cancel(errReadTimeout) })
	defer timer.Stop()
	dialed := nodes.dialNextNode(c.ctx)
	err := dialed.err
	if c.address = dialed.address; err == nil {
		context.AfterFunc(c.ctx, func() { _ = dialed.socket.Close() })
		err = c.openStream(config, monitoredSocket{dialed.socket, &c.health})
	}
	if err != nil {
		c.cancel(err)
	}
	return context.Cause(c.ctx)
}

func (c *connection) openStream(config Config, socket net.Conn) (err error) {
	open := c.openWebSocketStream
	if config.UseGRPC {
		open = c.openGRPCStream
	}
	if c.stream, err = open(config, socket); err != nil {
		return err
	}
	frame, err := c.receiveFrame()
	if err != nil {
		return err
	}
	if c.hello = frame.Hello; c.hello == nil {
		return errors.New("the first server frame has no Hello")
	}
	return nil
}

func (c *connection) receiveFrame() (*korvelv1.ServerFrame, error) {
	frame, err := c.stream.Recv()
	if err == nil && frame.Isolation != nil && c.getUptime() >= c.minIsolatedUptime {
		return nil, errNodeIsolated
	}
	return frame, err
}

// run serves the connection until it ends.
func (c *connection) run(client *Client, readTimeout time.Duration) {
	go c.writeFrames()
	go c.monitorHealth(readTimeout)
	var congestion congestionDetector
	for {
		frame, err := c.receiveFrame()
		if err != nil {
			c.cancel(err)
			return
		}
		congestion.countResponses(frame.Responses)
		c.deliverResponses(frame.Responses)
		if !client.isCurrent(c) {
			continue // The sessions subscribe again on the current connection.
		}
		client.dispatchPushes(frame)
		// Sessions that share a connection share each push, so fetching would cost them more.
		if !c.notificationsOnly && client.countSessions() == 1 && congestion.observeFrame(frame, c.getUptime(), c.sendPing) {
			c.cancel(errPushCongestion)
		}
	}
}

func (c *connection) deliverResponses(responses []*korvelv1.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, response := range responses {
		if request, isPending := c.pending[response.Id]; isPending {
			delete(c.pending, response.Id)
			request.reply <- response
		}
	}
}

// enqueue assigns request an ID and returns the channel that receives its response.
func (c *connection) enqueue(request *korvelv1.Request, options callOptions) <-chan *korvelv1.Response {
	reply, byteCount := make(chan *korvelv1.Response, 1), request.SizeVT()
	c.mutex.Lock()
	c.lastRequestID++
	request.Id = c.lastRequestID
	c.pending[request.Id] = pendingRequest{reply, byteCount}
	if queued := (queuedRequest{request, byteCount, options.handleDequeue}); options.hasPriority {
		c.priorityQueue = append(c.priorityQueue, queued)
	} else {
		c.normalQueue = append(c.normalQueue, queued)
	}
	c.mutex.Unlock()
	sendSignal(c.wake)
	return reply
}

// countPending returns the number and the size of the requests without a response.
func (c *connection) countPending() (requestCount, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range c.pending {
		byteCount += request.byteCount
	}
	return len(c.pending), byteCount
}

// closeWhenAnswered ends a replaced connection once its requests have responses, or after drainTimeout.
func (c *connection) closeWhenAnswered() {
	defer c.cancel(errConnectionUnused)
	ctx, cancel := context.WithTimeout(c.ctx, drainTimeout)
	defer cancel()
	for backoff.Sleep(ctx, healthInterval) == nil {
		if requestCount, _ := c.countPending(); requestCount == 0 {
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
		c.health.recordResponse(response)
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

func (c *connection) writeFrames() {
	for {
		if requests := c.takeBatch(); len(requests) > 0 {
			if c.stream.Send(buildFrame(requests)) != nil {
				return
			}
			continue
		}
		select {
		case <-c.wake:
		case <-c.ctx.Done():
			return
		}
	}
}

// takeBatch dequeues about targetFrameBytes of requests, those with priority first.
func (c *connection) takeBatch() []*korvelv1.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var batch []*korvelv1.Request
	byteCount := 0
	for _, queue := range []*[]queuedRequest{&c.priorityQueue, &c.normalQueue} {
		count := 0
		for ; count < len(*queue) && byteCount < targetFrameBytes; count++ {
			queued := (*queue)[count]
			batch, byteCount = append(batch, queued.Request), byteCount+queued.byteCount
			if queued.handleDequeue != nil {
				queued.handleDequeue()
			}
		}
		clear((*queue)[:count])
		*queue = (*queue)[count:]
	}
	return batch
}
