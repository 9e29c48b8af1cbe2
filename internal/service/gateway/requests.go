package gateway

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/tracing"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxUnmeteredResponseBytes lets acknowledgements and refusals pass a full link.
const maxUnmeteredResponseBytes = 512

// maxSmallReadBytes separates the responses that are mostly round trips from those that are mostly bytes.
const maxSmallReadBytes = 16 << 10

// maxUnmeteredSyncBytes covers the memberships of a reporter in 3,000 groups.
const maxUnmeteredSyncBytes = 256 << 10

var errDeviceInactive = korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "the session's device is not an active device of its user: enrol or link it, then authenticate again")

// forwardedCall is a device request on its way to a shard's leader. The peer transport batches the
// calls to each node, and each is answered separately.
type forwardedCall struct {
	session      *clientSession
	kind         *requestKind
	id           uint64
	shardID      shard.ID
	ticket       flowcontrol.Ticket
	class        traffic.Class
	span         *tracing.Span
	encoded      []byte
	finish       func(responseBytes int)
	requestBytes int
	// storedBytes is what the request adds to its session's byteMeter if it is served.
	storedBytes int
	// isServed means that the shard replied with something other than an error.
	isServed bool
	// awaitsDeposit marks a message whose latency depends on its sender's next request.
	awaitsDeposit bool
	// isRepeated means that the shard may have applied a transmission before the one that it has answered.
	isRepeated atomic.Bool
}

// submitRead forwards r once its connection has capacity for the response.
func (s *clientSession) submitRead(r request) {
	if finish := s.connection.reads.tryStart(); finish != nil {
		s.forwardRead(r, finish)
		return
	}
	copied, _ := parseRequest(bytes.Clone(r.encoded)) // releases the frame
	s.connection.reads.enqueueRead(len(r.encoded)+queuedReadOverheadBytes, func(finish func(int)) { s.forwardRead(copied, finish) })
}

func (s *clientSession) forwardRead(r request, finish func(responseBytes int)) {
	if s.serveFromCache(r, finish) {
		return
	}
	if refusal := s.forwardRequest(r, finish); refusal != nil {
		s.connection.outbox.sendError(r.id, refusal)
		finish(0)
	}
}

// forwardRequest calls finish, unless it is nil or r is refused, after the response is queued.
func (s *clientSession) forwardRequest(r request, finish func(responseBytes int)) *korvelv1.Error {
	g := s.connection.gateway
	shardID, refusal := s.locateShard(r)
	if refusal != nil {
		return refusal
	}
	if err := wirefield.CheckListElements(r.encoded, (*korvelv1.Request)(nil)); err != nil {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "the %s request: %v", r.kind.name, err)
	}
	wasOpen := s.IsOpen()
	flowKind := s.selectFlowKind(r)
	call := &forwardedCall{session: s, kind: r.kind, id: r.id, shardID: shardID, class: flowKind.GetPolicy().Class, finish: finish}
	call.requestBytes = len(r.encoded)
	call.awaitsDeposit = r.followsConflict && r.kind.name == "send" && findEncodedField(r.body, fieldSendDepositVersion).varint != 0
	refusal = g.admitRequest(&call.ticket, flowcontrol.Request{
		Kind: flowKind, Session: &s.usage, Shard: shardID, GroupID: r.groupID, ByteCount: len(r.encoded),
		Timeout: r.timeout, Waited: r.waited,
	})
	if refusal != nil {
		return refusal
	}
	// Any device can claim the priority of a first step, so only a pending revocation exempts from the quota.
	if r.kind.isStored && (flowKind != traffic.KindRevocation || !s.IsRefreshing() || !s.getMeter().takeFreeBytes(len(r.encoded))) {
		call.storedBytes = computeChargedBytes(r)
	}
	// Copying the request releases its frame. The caller is appended once it is authenticated.
	call.encoded = wirefield.AppendMessage(make([]byte, 0, len(r.encoded)+len(s.User)+96), fieldDeviceRequest, r.encoded, nil)
	call.span = startRequestTrace(r, call.class)
	if !wasOpen && flowKind != traffic.KindRevocation {
		s.CallWhenServable(call.submitPipelined)
	} else {
		call.ticket.Submit(call)
	}
	return nil
}

// submitPipelined follows the authentication, which tells the session's organization and whether it is refreshing. A
// sibling that changes its gateway pipelines all its unanswered refreshes.
func (c *forwardedCall) submitPipelined(refusal *korvelv1.Error) {
	switch {
	case refusal != nil:
		c.fail(refusal)
	case c.session.IsRefreshing() && c.kind.canBeRefreshStep():
		c.class = traffic.Revocation
		c.StartRequest()
	default:
		c.ticket.Submit(c)
	}
}

func (k *requestKind) canBeRefreshStep() bool {
	return k.flowKind != traffic.KindMessage && k.flowKind != traffic.KindLongPoll
}

func (k *requestKind) isGroupWrite() bool {
	return k.destination == destinationGroup && k.flowKind != traffic.KindRead && k.flowKind != traffic.KindLongPoll
}

var (
	fieldCommitInvited      = wirefield.FindNumber(&korvelv1.CommitRequest{}, "invited")
	fieldSendDepositVersion = wirefield.FindNumber(&korvelv1.SendRequest{}, "deposit_version")
)

// selectFlowKind limits the priority of a session without a pending revocation to a few small requests.
// An invited commit may carry another user's refresh.
func (s *clientSession) selectFlowKind(r request) traffic.Kind {
	isInvited := r.kind.name == "commit" && findEncodedField(r.body, fieldCommitInvited).varint != 0
	isFirstStep := (r.kind.hasPriority || isInvited) &&
		len(r.encoded) <= mediumRequestBytes && s.usage.IsWithinFairShare(traffic.KindRevocation)
	if isFirstStep || r.kind.canBeRefreshStep() && s.IsRefreshing() {
		return traffic.KindRevocation
	} else if r.followsConflict && r.kind.destination == destinationGroup {
		return s.usage.SelectRepeatKind(r.kind.flowKind)
	}
	return r.kind.flowKind
}

// StartRequest implements flowcontrol.Handler. It sends c once its session is servable.
func (c *forwardedCall) StartRequest() {
	c.span.AddEvent("window entered")
	if s := c.session; s.IsReady() {
		c.start(nil)
	} else {
		s.CallWhenServable(c.start)
	}
}

// IsAbandoned implements flowcontrol.Handler.
func (c *forwardedCall) IsAbandoned() bool { return c.session.IsEnded() }

// ExpireRequest implements flowcontrol.Handler.
func (c *forwardedCall) ExpireRequest() {
	if cause := c.session.GetEndCause(); cause != nil {
		c.fail(cause)
		return
	}
	c.refuse(c.session.connection.gateway.shedRequest("queue", "the shard is offered more requests than it can serve"))
}

func (s *clientSession) locateShard(r request) (shard.ID, *korvelv1.Error) {
	layout := s.connection.gateway.layout
	switch r.kind.destination {
	case destinationGroup:
		return servicepb.LocateGroup(layout, r.groupID), checkGroupID(r.groupID)
	case destinationClaimedAccount:
		var claim korvelv1.ClaimKeyPackageRequest
		refusal := decodeBody(r, &claim)
		return servicepb.LocateAccount(layout, claim.User), refusal
	default:
		return s.GetAccountShard(), nil
	}
}

func checkGroupID(id []byte) *korvelv1.Error {
	if len(id) != korvelv1.GroupIDBytes {
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "group_id has %d bytes, expected %d",
			len(id), korvelv1.GroupIDBytes)
	}
	return nil
}

func (c *forwardedCall) start(refusal *korvelv1.Error) {
	s := c.session
	if refusal == nil && !s.IsActive() && !c.kind.allowsInactive {
		refusal = errDeviceInactive
	} else if refusal == nil && c.storedBytes > 0 {
		refusal = s.getMeter().checkQuota()
	}
	if refusal == nil && c.kind.isGroupWrite() {
		refusal = s.GetEndCause()
	}
	if refusal != nil {
		c.fail(refusal)
		return
	}
	caller := s.BuildCaller()
	caller.IsDelayed = c.ticket.GetAge() > traffic.StaleAge
	if c.kind.destination == destinationClaimedAccount {
		caller.Organization = s.GetOrganization()
	}
	payload := wirefield.AppendMessage(c.encoded, fieldCaller, wirefield.EncodeMessage(caller), nil)
	if c.kind.flowKind != traffic.KindMessage { // A message needs no worker.
		payload = wirefield.AppendVarint(payload, fieldOrganizationHash, uint64(servicepb.HashUser(s.GetOrganization())))
	}
	c.encoded = nil
	// The gateway's context keeps the ticket until the shard answers, even if the client disconnects.
	g := s.connection.gateway
	if receipt := cmp.Or(s.gate.FindUnchecked(c.shardID), g.receipts.GetLatest(c.shardID)); receipt != nil {
		payload = wirefield.AppendMessage(payload, fieldRequestReceipt, receipt.Encoded, nil)
	}
	c.span.AddEvent("forwarded")
	ctx := traffic.WithDeadline(traffic.WithClass(c.span.AddToContext(g.ctx), c.class), c.ticket.GetDeadline())
	ctx = shard.WithRepetitionFlag(ctx, &c.isRepeated)
	if c.kind.isChunked {
		g.callChunked(traffic.WithLargeReplies(ctx), c.shardID, servicepb.MethodChunkedRequest, payload, c.receiveReply)
	} else {
		g.router.CallAsync(ctx, c.shardID, servicepb.MethodDeviceRequest, payload, c.receiveReply)
	}
}

// receiveReply holds the ticket while a large response waits for the node's link, so that a full link
// slows the reads that fill it.
func (c *forwardedCall) receiveReply(response []byte, err error) {
	c.span.AddEvent("reply received")
	isGranted := len(response) <= maxUnmeteredResponseBytes ||
		c.class == traffic.Revocation && (len(response) <= maxUnmeteredSyncBytes || c.session.IsRefreshing())
	if !isGranted {
		isGranted = c.session.requestResponseWrite(c.kind.flowKind == traffic.KindRead, response, func() { c.handleReply(response, err) })
	}
	if isGranted {
		c.handleReply(response, err)
	}
}

// requestResponseWrite is traffic.Link.RequestWrite for a response to s. The reply to a write passes the downloads,
// because a whole group may wait for the device that it gives a turn (journal/fault-test.md). The downloads of a device
// that is not sending are bulk data.
func (s *clientSession) requestResponseWrite(isRead bool, response []byte, grant func()) bool {
	queue := traffic.QueueCatchUp
	if !isRead || len(response) <= maxSmallReadBytes {
		queue = traffic.QueueResponse
	} else if int64(readClock()) < s.bulkPriorityExpiry.Load() {
		queue = traffic.QueueDownload
	}
	return s.connection.gateway.link.RequestFlowWrite(queue, s.getShare(), &traffic.Flow{}, len(response), grant)
}

func (c *forwardedCall) handleReply(response []byte, err error) {
	c.isServed = err == nil && !findEncodedField(response, fieldResponseError).isBytes
	c.session.connection.gateway.receipts.RecordReceipt(c.shardID, wirefield.FindBytes(response, fieldResponseReceipt))
	if err == nil && c.storedBytes > 0 {
		c.chargeBytes(response)
	}
	if c.kind.hasPriority {
		c.session.observeResponse(response)
	}
	if err == nil && !c.isServed && c.isRepeated.Load() {
		var decoded korvelv1.Response
		if decoded.UnmarshalVT(response) == nil && servicepb.QualifyRepeatedResponse(&decoded) {
			response = wirefield.EncodeMessage(&decoded)
		}
	}
	switch s := c.session; {
	case err != nil:
		c.fail(servicepb.ConvertError(err))
	case len(response) > traffic.RequestOverheadBytes && s.connection.outbox.exceedsBacklog(2*responseBacklogBytes):
		c.withholdResponse(s.connection.gateway.shedRequest("output", errSlowReader.Error()))
	case c.kind.outlivesSession && !hasMissedRecords(response):
		c.respond(response)
	default:
		// P6: a request that waited in its shard may have read records from after a revocation.
		s.CallWhenServable(func(refusal *korvelv1.Error) {
			if refusal != nil {
				c.withholdResponse(refusal)
			} else {
				c.respond(response)
			}
		})
	}
}

var fieldErrorMissed = wirefield.FindNumber(&korvelv1.Error{}, "missed")

var (
	fieldResponseCommit = wirefield.FindNumber(&korvelv1.Response{}, "commit")
	fieldCommitConflict = wirefield.FindNumber(&korvelv1.CommitResponse{}, "conflict")
)

// isConflict reports a reply that has waited for a turn in its group. Its latency would close the whole shard's window.
func isConflict(response []byte) bool {
	return findEncodedField(findEncodedField(response, fieldResponseCommit).bytes, fieldCommitConflict).isBytes
}

func hasMissedRecords(response []byte) bool {
	return findEncodedField(findEncodedField(response, fieldResponseError).bytes, fieldErrorMissed).isBytes
}

func (c *forwardedCall) withholdResponse(cause *korvelv1.Error) {
	c.fail(&korvelv1.Error{Code: korvelv1.Error_OUTCOME_UNKNOWN, Message: "the response was withheld: " + cause.Message, RetryAfterMs: cause.RetryAfterMs})
}

func (c *forwardedCall) fail(refusal *korvelv1.Error) {
	c.session.connection.gateway.metrics.failedRequests.WithLabelValues(refusal.Code.String()).Inc()
	c.refuse(refusal)
}

func (c *forwardedCall) refuse(refusal *korvelv1.Error) {
	c.respond(wirefield.EncodeMessage(servicepb.NewErrorResponse(refusal)))
}

func (c *forwardedCall) respond(response []byte) {
	connection := c.session.connection
	connection.gateway.metrics.requestDurations[c.kind].Observe(c.ticket.GetAge().Seconds())
	connection.gateway.metrics.responseBytes[c.kind].Add(float64(len(response)))
	connection.gateway.hub.CountBytes(c.kind.selectCause(c.class), len(response))
	isPaced := findEncodedField(response, fieldResponseError).isBytes && !c.session.IsRefreshing()
	if !isPaced || !connection.gateway.refusals.holdRefusal(connection, heldRefusal{c.id, response, c.requestBytes}) {
		connection.outbox.sendResponseInClass(c.class, c.id, response)
	}
	c.ticket.Release(c.isServed && !c.awaitsDeposit && !isConflict(response))
	c.span.End(!c.isServed)
	if c.finish != nil {
		c.finish(len(response))
	}
}
