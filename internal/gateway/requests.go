package gateway

import (
	"bytes"
	"hash/maphash"
	"math"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var errDeviceInactive = korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "the session's device is not an active device of its user: enrol or link it, then authenticate again")

// forwardedCall is a device request on its way to a shard's leader. The peer transport batches the
// calls to each node, and each is answered separately.
type forwardedCall struct {
	session *session
	kind    *requestKind
	id      uint64
	shardID shard.ID
	permit  permit
	encoded []byte
	finish  func(responseBytes int)
	window  *window
	// isServed means that the shard replied with something other than an error.
	isServed  bool
	groupMask uint64 // see window.releaseSlot

	arrivalTime, dispatchTime time.Duration
}

// submitRead forwards r once its connection has capacity for the response.
func (s *session) submitRead(r request) {
	if finish := s.connection.reads.tryStart(); finish != nil {
		s.forwardRead(r, finish)
		return
	}
	copied, _ := parseRequest(bytes.Clone(r.encoded)) // releases the frame
	s.connection.reads.enqueueRead(len(r.encoded)+queuedReadOverheadBytes, func(finish func(int)) { s.forwardRead(copied, finish) })
}

func (s *session) forwardRead(r request, finish func(responseBytes int)) {
	if refusal := s.forwardRequest(r, finish); refusal != nil {
		s.connection.outbox.sendError(r.id, refusal)
		finish(0)
	}
}

// forwardRequest calls finish, unless it is nil or r is refused, after the response is queued.
func (s *session) forwardRequest(r request, finish func(responseBytes int)) *korvelv1.Error {
	g := s.connection.gateway
	shardID, refusal := s.locateShard(r)
	if refusal != nil {
		return refusal
	}
	permit := g.admission.newPermit(s, len(r.encoded))
	w := g.shardWindows[shardID].selectWindow(r.kind)
	if r.kind.hasPriority {
		permit.priority = &s.priorityUsage
	}
	hasPriority := r.kind.hasPriority && s.priorityUsage.Load() < fairShareBytes || r.kind.name != "send" && s.isRefreshing()
	switch {
	case hasPriority:
	case r.kind.waitsInShard:
		permit.shard = &g.admission.longPolls
	case r.kind.destination == destinationGroup:
		permit.shard, permit.group = &w.usage, g.admission.getGroupUsage(r.groupID)
	default:
		permit.shard = &w.usage
	}
	if refusal := g.acquirePermit(permit, hasPriority); refusal != nil {
		return refusal
	}
	// Copying the request releases its frame. The caller is appended once it is authenticated.
	encoded := appendMessageField(make([]byte, 0, len(r.encoded)+len(s.user)+64), fieldDeviceRequest, r.encoded, nil)
	call := &forwardedCall{session: s, kind: r.kind, id: r.id, shardID: shardID, permit: permit, encoded: encoded, finish: finish, arrivalTime: readClock()}
	if call.groupMask = math.MaxUint64; r.kind.name == "commit" {
		call.groupMask = 1 << (maphash.Bytes(g.admission.seed, r.groupID) % 64)
	}
	if hasPriority || r.kind.waitsInShard {
		call.dispatch(nil, call.arrivalTime) // its latency says nothing about congestion
	} else {
		w.submitCall(call)
	}
	return nil
}

// dispatch sends c, which holds a slot of w unless w is nil, once its session is servable.
func (c *forwardedCall) dispatch(w *window, now time.Duration) {
	c.window, c.dispatchTime = w, now
	if s := c.session; s.isOpen.Load() && s.isServable(now) {
		c.start(nil)
	} else {
		s.callWhenServable(c.start)
	}
}

func (s *session) locateShard(r request) (shard.ID, *korvelv1.Error) {
	layout := s.connection.gateway.layout
	switch r.kind.destination {
	case destinationGroup:
		return servicepb.LocateGroup(layout, r.groupID), checkGroupID(r.groupID)
	case destinationClaimedAccount:
		var claim korvelv1.ClaimKeyPackageRequest
		refusal := decodeBody(r, &claim)
		return servicepb.LocateAccount(layout, claim.User), refusal
	default:
		return s.lease.id, nil
	}
}

func checkGroupID(id []byte) *korvelv1.Error {
	if len(id) != korvelv1.GroupIDBytes {
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "group_id has %d bytes, expected %d", len(id), korvelv1.GroupIDBytes)
	}
	return nil
}

func (c *forwardedCall) start(refusal *korvelv1.Error) {
	s := c.session
	if refusal == nil && !s.isActive.Load() && !c.kind.allowsInactive {
		refusal = errDeviceInactive
	}
	if refusal != nil {
		c.fail(refusal)
		return
	}
	payload := appendMessageField(c.encoded, fieldCaller, encodeMessage(s.buildCaller()), nil)
	c.encoded = nil
	// The gateway's context keeps the permit until the shard answers, even if the client disconnects.
	g := s.connection.gateway
	if c.kind.isChunked {
		g.callChunked(c.shardID, servicepb.MethodChunkedRequest, payload, c.handleReply)
	} else {
		g.router.CallAsync(g.ctx, c.shardID, servicepb.MethodDeviceRequest, payload, c.handleReply)
	}
}

func (c *forwardedCall) handleReply(response []byte, err error) {
	c.isServed = err == nil && !findEncodedField(response, fieldResponseError).isBytes
	if c.kind.hasPriority {
		c.session.observeResponse(response)
	}
	switch s := c.session; {
	case err != nil:
		c.fail(servicepb.ConvertError(err))
	case len(response) > requestOverheadBytes && s.connection.outbox.exceedsBacklog(2*responseBacklogBytes):
		c.withholdResponse(s.connection.gateway.shedRequest("output", errSlowReader.Error()))
	case c.kind.outlivesSession:
		c.respond(response)
	default:
		// P6: a request that waited in its shard may have read records from after a revocation.
		s.callWhenServable(func(refusal *korvelv1.Error) {
			if refusal != nil {
				c.withholdResponse(refusal)
			} else {
				c.respond(response)
			}
		})
	}
}

func (c *forwardedCall) withholdResponse(cause *korvelv1.Error) {
	c.fail(&korvelv1.Error{Code: korvelv1.Error_OUTCOME_UNKNOWN, Message: "the response was withheld: " + cause.Message, RetryAfterMs: cause.RetryAfterMs})
}

func (c *forwardedCall) fail(refusal *korvelv1.Error) {
	c.session.connection.gateway.metrics.failedRequests.WithLabelValues(refusal.Code.String()).Inc()
	c.refuse(refusal)
}

func (c *forwardedCall) refuse(refusal *korvelv1.Error) {
	c.respond(encodeMessage(servicepb.NewErrorResponse(refusal)))
}

func (c *forwardedCall) respond(response []byte) {
	connection := c.session.connection
	now := readClock()
	if c.window != nil {
		c.window.releaseSlot(c.dispatchTime, now, c.isServed, c.groupMask)
	}
	connection.gateway.metrics.requestDurations[c.kind].Observe((now - c.arrivalTime).Seconds())
	connection.outbox.sendResponse(c.id, response)
	if c.permit.release(); c.finish != nil {
		c.finish(len(response))
	}
}
