package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	"korvel.example/korvel/internal/service/gateway/session"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// authenticationBytes is the cost of an authentication. It exceeds the size of the request, because
// it includes the session.
const authenticationBytes = 8 << 10

const (
	authenticationTimeout = 30 * time.Second
	// reauthenticationTimeout applies after the node has ended a connection's last session. After a partition
	// most such clients have left, and their sockets would keep others out until TCP notices.
	reauthenticationTimeout = 5 * time.Second
)

var (
	errNoSession      = errors.New("no session was authenticated before the timeout")
	errMalformedFrame = errors.New("malformed ClientFrame")
	errHelloOutdated  = errors.New("the service's keys have changed: reconnect")
	errSlowReader     = errors.New("the client reads too slowly")
	errShuttingDown   = errors.New("the node is shutting down")
)

// Stream carries encoded frames. One ReadFrame and one WriteFrame may run concurrently.
type Stream interface {
	// ReadFrame returns the next ClientFrame, which the gateway may retain.
	ReadFrame() ([]byte, error)
	// WriteFrame writes a ServerFrame and must not retain it. It blocks while the client does not read.
	WriteFrame([]byte) error
	// Abort is called once. It makes blocked and later calls fail.
	Abort(cause error)
}

// connection is one Stream and its sessions.
type connection struct {
	gateway   *Gateway
	stream    Stream
	ctx       context.Context
	cancel    context.CancelCauseFunc
	challenge [32]byte
	outbox    outbox
	reads     readQueue
	// unusedTimer ends a connection that has no session.
	unusedTimer *time.Timer
	// sessions belongs to the goroutine that reads frames. An ended session stays until its ID is
	// closed or reused, so that later requests get its cause.
	sessions map[uint32]*clientSession
	// fragments is the start of a request. It belongs to the same goroutine.
	fragments []byte
	// sessionCount excludes the ended sessions.
	sessionCount atomic.Int32
	// activeSessionCount is the part of sessionCount whose devices are active.
	activeSessionCount atomic.Int32
	// heldRefusalCount is the number of its refusals in the refusalPacer.
	heldRefusalCount atomic.Int32
	// shedAuthentication is the latest OVERLOADED refusal of an authentication, at shedTime.
	shedAuthentication *korvelv1.Error
	shedTime           time.Duration
	// inferredVersion is the result of inferClientVersion, once hasReadFrame is set.
	inferredVersion uint32
	hasReadFrame    bool
}

// AcceptStream serves the sessions of stream in the background, until it calls stream.Abort.
func (g *Gateway) AcceptStream(stream Stream) {
	if g.isDraining.Load() {
		stream.Abort(errShuttingDown)
		return
	}
	c := &connection{gateway: g, stream: stream, sessions: map[uint32]*clientSession{}}
	c.ctx, c.cancel = context.WithCancelCause(g.ctx)
	c.outbox.connection, c.reads.outbox, c.reads.responseBytes = c, &c.outbox, initialResponseBytes
	c.outbox.pushes = g.hub.NewQueue(&c.outbox)
	if webSocket, ok := stream.(*webSocketStream); ok {
		webSocket.addWritePath(&c.outbox.writePath)
	}
	c.unusedTimer = time.AfterFunc(authenticationTimeout, func() {
		if c.sessionCount.Load() == 0 {
			c.cancel(errNoSession)
		}
	})
	cancelExpiry := context.AfterFunc(g.generation.Load(), func() {
		time.AfterFunc(mathrand.N(connectionExpiryPeriod), func() { c.cancel(errHelloOutdated) })
	})
	context.AfterFunc(c.ctx, func() {
		cancelExpiry()
		c.unusedTimer.Stop()
		c.outbox.close()
		stream.Abort(context.Cause(c.ctx))
	})
	c.sendHello()
	if monitored, ok := stream.(monitoredStream); ok {
		monitored.getUploadMonitor().recordFrameEnd() // The handshake is no upload.
		monitored.getUploadMonitor().outbox.Store(&c.outbox)
	}
	go c.serveFrames()
}

func (c *connection) sendHello() {
	rand.Read(c.challenge[:])
	hello := c.gateway.buildHello()
	hello.AcceptsFragments = true
	hello.Challenge, hello.NodeId = c.challenge[:], uint64(c.gateway.router.NodeID())
	if isolation := c.gateway.isolation.Load(); isolation != nil {
		// No writer runs yet, so this shares the frame of the Hello, and a client that leaves opens no session.
		c.outbox.mutex.Lock()
		c.outbox.appendField(traffic.Control, fieldIsolation, wirefield.EncodeMessage(isolation), nil)
		c.outbox.mutex.Unlock()
	}
	c.outbox.sendFieldInClass(traffic.Control, fieldHello, wirefield.EncodeMessage(hello), nil)
}

// serveFrames continues in a new goroutine after each frame, so an idle device has a minimal stack.
// A connection of several sessions keeps its goroutine, because growing a stack costs CPU.
func (c *connection) serveFrames() {
	for c.handleFrame(c.stream.ReadFrame()); c.ctx.Err() == nil; c.handleFrame(c.stream.ReadFrame()) {
		if len(c.sessions) <= 1 {
			go c.serveFrames()
			return
		}
	}
	c.setFragments(nil)
	for _, s := range c.sessions {
		s.End(errSessionClosed)
	}
}

func (c *connection) handleFrame(frame []byte, readError error) {
	if !c.hasReadFrame {
		c.hasReadFrame, c.inferredVersion = true, inferClientVersion(frame)
	}
	if readError != nil {
		c.cancel(readError)
	} else if err := visitFields(frame, c.handleField); err != nil {
		c.cancel(fmt.Errorf("%w: %w", errMalformedFrame, err))
	}
}

func (c *connection) handleField(field wireField) error {
	if field.number == fieldAcknowledgedOffset {
		c.outbox.acknowledgeOutput(field.varint)
	}
	if field.number == fieldIsBackground {
		c.outbox.setBackground(field.varint != 0)
	}
	if field.number == fieldFragment {
		return c.handleFragment(field.bytes)
	}
	if field.number != fieldCompressed {
		return c.handleRequestField(field)
	}
	requests, err := korvelv1.DecompressBlock(field.bytes, korvelv1.MaxDecompressedBytes)
	if err != nil {
		return fmt.Errorf("compressed_requests: %w", err)
	}
	return visitFields(requests, c.handleRequestField)
}

func (c *connection) handleRequestField(field wireField) error {
	if field.number != fieldRequests {
		return nil
	}
	c.waitForBacklog()
	r, err := parseRequest(field.bytes)
	if err != nil {
		return err
	}
	if refusal := c.handleRequest(r); refusal != nil {
		response := wirefield.EncodeMessage(servicepb.NewErrorResponse(refusal))
		if !c.gateway.refusals.holdRefusal(c, heldRefusal{r.id, response, len(r.encoded)}) {
			c.outbox.sendResponse(r.id, response)
		}
	}
	return c.ctx.Err()
}

// waitForBacklog stops reading a client that does not read, because even a refusal is output, or whose
// refusals are paced.
func (c *connection) waitForBacklog() {
	isFull := func() bool {
		return c.outbox.exceedsBacklog(responseBacklogBytes) || c.reads.isFull(len(c.sessions)) ||
			int(c.heldRefusalCount.Load()) > maxHeldRefusals*max(len(c.sessions), 1)
	}
	if !isFull() {
		return
	}
	// The acknowledgements are behind the request that waits here.
	wasEnabled := c.outbox.disableWindow()
	for isFull() && shard.SleepContext(c.ctx, backlogPollInterval) {
	}
	if wasEnabled {
		c.outbox.acknowledgeOutput(0)
	}
}

// handleRequest starts serving r, or returns why it is refused.
func (c *connection) handleRequest(r request) *korvelv1.Error {
	s := c.sessions[r.sessionID]
	switch {
	case r.kind == nil:
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "the request's body is absent or of an unknown type")
	case len(r.encoded) > r.kind.maxBytes:
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "the %s request has %d bytes, the limit is %d",
			r.kind.name, len(r.encoded), r.kind.maxBytes)
	case r.kind.name == "ping":
		c.outbox.sendResponseInClass(traffic.Control, r.id, nil)
		return nil
	case r.kind.name == "close_session":
		c.closeSession(r.sessionID)
		s.reportUnprocessedPushes(r)
		c.outbox.sendResponse(r.id, nil)
		return nil
	case c.gateway.isDraining.Load():
		return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "%v", errShuttingDown)
	case r.kind.name == "authenticate":
		refusal := c.authenticate(r)
		if refusal.GetCode() == korvelv1.Error_OVERLOADED {
			c.shedAuthentication, c.shedTime = refusal, readClock()
		}
		return refusal
	case s == nil && readClock()-c.shedTime < 2*traffic.RetryDelay:
		return c.shedAuthentication // UNAVAILABLE would make the client leave this node
	case s == nil:
		return errSessionClosed
	case r.kind.name == "subscribe":
		return s.subscribe(r)
	case s.selectFlowKind(r) == traffic.KindRead:
		s.submitRead(r)
		return nil
	case len(r.groupID) > 0:
		s.observeWrite(r)
	case r.kind.name == "revoke":
		// The device starts its refreshes with the response. Each would lose its epoch to a commit that it lacks.
		s.subscriber.PushHeldCommits()
	}
	return s.forwardRequest(r, nil)
}

func (c *connection) closeSession(id uint32) {
	if s := c.sessions[id]; s != nil {
		s.End(errSessionClosed)
		delete(c.sessions, id)
		c.unusedTimer.Reset(authenticationTimeout)
	}
}

func decodeBody(r request, body interface{ UnmarshalVT([]byte) error }) *korvelv1.Error {
	if err := body.UnmarshalVT(r.body); err != nil {
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "malformed %s request: %v", r.kind.name, err)
	}
	return nil
}

// authenticate replaces the session r.sessionID.
func (c *connection) authenticate(r request) *korvelv1.Error {
	shard.GrowStack(0)
	c.closeSession(r.sessionID)
	var input korvelv1.AuthenticateRequest
	if refusal := decodeBody(r, &input); refusal != nil {
		return refusal
	}
	g := c.gateway
	s := &clientSession{connection: c, id: r.sessionID, acceptsHomes: input.AcceptsHomeAddresses}
	s.Owner, s.User, s.DeviceKey, s.HandlesDeposits = s, input.User, input.DeviceKey, input.HandlesDeposits
	s.ClientVersion = cmp.Or(input.ClientVersion, c.inferredVersion)
	if refusal := checkClientVersion(s.ClientVersion); refusal != nil {
		return refusal
	}
	var ticket flowcontrol.Ticket
	admission := flowcontrol.Request{Kind: traffic.KindAuthentication, Session: &s.usage, ByteCount: authenticationBytes}
	if refusal := g.admitRequest(&ticket, admission); refusal != nil {
		return refusal
	}
	if refusal := c.registerSession(s, &input); refusal != nil {
		ticket.Release(false)
		return refusal
	}
	requestID := r.id
	s.openAndFollow(&input, func(response *korvelv1.AuthenticateResponse, err error) {
		ticket.Release(err == nil)
		if err != nil {
			s.End(convertReadError(err))
		}
		if cause := s.GetEndCause(); cause != nil {
			c.unusedTimer.Reset(authenticationTimeout)
			c.outbox.sendError(requestID, cause)
			return
		}
		c.outbox.sendResponse(requestID, wirefield.EncodeMessage(&korvelv1.Response{Body: &korvelv1.Response_Authenticate{Authenticate: response}}))
		go s.ReleaseWaiters()
	})
	return nil
}

func (c *connection) registerSession(s *clientSession, input *korvelv1.AuthenticateRequest) *korvelv1.Error {
	g := c.gateway
	if g.sessions.CountSessions() >= g.limits.MaxSessions {
		return g.shedRequest("sessions", fmt.Sprintf("the node has its maximum of %d sessions", g.limits.MaxSessions))
	}
	if refusal := session.VerifyAuthentication(c.challenge[:], input); refusal != nil {
		return refusal
	}
	if len(c.sessions) >= maxSessionsPerConnection {
		maps.DeleteFunc(c.sessions, func(_ uint32, s *clientSession) bool { return s.IsEnded() })
	}
	if len(c.sessions) >= maxSessionsPerConnection {
		return g.shedRequest("sessions", fmt.Sprintf("the connection has its maximum of %d sessions", maxSessionsPerConnection))
	}
	c.sessionCount.Add(1)
	s.gate = g.receipts.NewGate(input.LogReceipts)
	s.subscriber = c.outbox.pushes.NewSubscriber(fanout.Identity{
		Session: s, SessionID: s.id, User: s.User, DeviceKey: s.DeviceKey, NotificationsOnly: input.NotificationsOnly,
		AcceptsAbridgedCommits: input.AcceptsAbridgedCommits, AcceptsReceipts: s.ClientVersion > korvelv1.ClientVersion3, Gate: s.gate,
		AcceptsCompression: input.ClientVersion >= korvelv1.ClientVersion4,
	})
	g.sessions.AddSession(&s.Session)
	c.sessions[s.id] = s
	c.unusedTimer.Stop()
	return nil
}

// convertReadError is servicepb.ConvertError for a call that changes nothing.
func convertReadError(err error) *korvelv1.Error {
	converted := servicepb.ConvertError(err)
	if converted.Code == korvelv1.Error_OUTCOME_UNKNOWN {
		return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "%s", converted.Message)
	}
	return converted
}
