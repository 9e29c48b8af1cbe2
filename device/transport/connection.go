package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// targetFrameBytes keeps frames short, because a node handles no request of a partial frame.
	targetFrameBytes = 16 << 10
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

	mutex         sync.Mutex
	lastRequestID uint64
	pending       map[uint64]chan *korvelv1.Response
	priorityQueue []*korvelv1.Request
	normalQueue   []*korvelv1.Request
}

// dialConnection connects to address and reads the node's Hello within timeout.
func dialConnection(ctx context.Context, config Config, address string, timeout time.Duration) (*connection, error) {
	c := &connection{address: address, wake: make(chan struct{}, 1), pending: map[uint64]chan *korvelv1.Response{}}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { c.cancel(errReadTimeout) })
	defer timer.Stop()
	if err := c.openStream(config); err != nil {
		c.cancel(err)
		return nil, context.Cause(c.ctx)
	}
	return c, nil
}

func (c *connection) openStream(config Config) (err error) {
	open := c.openWebSocketStream
	if config.UseGRPC {
		open = c.openGRPCStream
	}
	if c.stream, err = open(config); err != nil {
		return err
	}
	frame, err := c.stream.Recv()
	if err != nil {
		return err
	}
	if c.hello = frame.Hello; c.hello == nil {
		return errors.New("the first server frame has no Hello")
	}
	return nil
}

// run serves the connection until it fails, and returns the cause.
func (c *connection) run(dispatchPushes func(*korvelv1.ServerFrame), readTimeout time.Duration) error {
	go c.writeFrames()
	go c.monitorHealth(readTimeout)
	for {
		frame, err := c.stream.Recv()
		if err != nil {
			c.cancel(err)
			return context.Cause(c.ctx)
		}
		c.deliverResponses(frame.Responses)
		dispatchPushes(frame)
	}
}

func (c *connection) deliverResponses(responses []*korvelv1.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, response := range responses {
		if reply, isPending := c.pending[response.Id]; isPending {
			delete(c.pending, response.Id)
			reply <- response
		}
	}
}

// enqueue assigns request an ID and returns the channel that receives its response.
func (c *connection) enqueue(request *korvelv1.Request, hasPriority bool) <-chan *korvelv1.Response {
	reply := make(chan *korvelv1.Response, 1)
	c.mutex.Lock()
	c.lastRequestID++
	request.Id = c.lastRequestID
	c.pending[request.Id] = reply
	if hasPriority {
		c.priorityQueue = append(c.priorityQueue, request)
	} else {
		c.normalQueue = append(c.normalQueue, request)
	}
	c.mutex.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
	return reply
}

// waitForResponse returns the response on reply, or OUTCOME_UNKNOWN if ctx or the connection ends.
func (c *connection) waitForResponse(ctx context.Context, reply <-chan *korvelv1.Response) *korvelv1.Response {
	select {
	case response := <-reply:
		c.health.recordResponse(response)
		return response
	case <-c.ctx.Done():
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
			if c.stream.Send(&korvelv1.ClientFrame{Requests: requests}) != nil {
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
	for _, queue := range []*[]*korvelv1.Request{&c.priorityQueue, &c.normalQueue} {
		count := 0
		for ; count < len(*queue) && byteCount < targetFrameBytes; count++ {
			byteCount += (*queue)[count].SizeVT()
		}
		batch = append(batch, (*queue)[:count]...)
		clear((*queue)[:count])
		*queue = (*queue)[count:]
	}
	return batch
}
