package groupservice

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// sendBuffer holds the protobuf messages of one send. Decoding into them reuses their memory. A
// request of another kind keeps its buffer, and one without a body reads as an empty message.
type sendBuffer struct {
	input    servicepb.DeviceRequest
	response korvelv1.Response
}

var sendBuffers = sync.Pool{New: func() any {
	b := &sendBuffer{}
	b.input.Caller, b.input.Request = &servicepb.Caller{}, &korvelv1.Request{Body: &korvelv1.Request_Send{Send: &korvelv1.SendRequest{}}}
	b.response.Body = &korvelv1.Response_Send{Send: &korvelv1.SendResponse{}}
	return b
}}

func (b *sendBuffer) decodeRequest(payload []byte) (group.ID, error) {
	caller, request, send := b.input.Caller, b.input.Request, b.input.Request.GetSend()
	*send = korvelv1.SendRequest{Message: send.Message[:0], GenerationId: send.GenerationId[:0]}
	*request = korvelv1.Request{GroupId: request.GroupId[:0], Body: request.Body}
	*caller = servicepb.Caller{DeviceKey: caller.DeviceKey[:0]}
	b.input = servicepb.DeviceRequest{Caller: caller, Request: request, LogReceipt: b.input.LogReceipt[:0]}
	if err := b.input.UnmarshalVT(payload); err != nil {
		return group.ID{}, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "request: %v", err)
	}
	if caller.User == "" {
		return group.ID{}, korvelv1.Errorf(korvelv1.Error_UNAUTHENTICATED, "request has no user")
	}
	return group.ParseID(request.GroupId)
}

func (reply replyFunc) sendSequence(sequence uint64) {
	buffer := sendBuffers.Get().(*sendBuffer)
	defer sendBuffers.Put(buffer)
	buffer.response.GetSend().Sequence = sequence
	reply.sendResponse(&buffer.response, nil)
}

// messageCall is a send on its way to the log.
type messageCall struct {
	*service
	ctx           context.Context
	id            group.ID
	user          string
	depositor     group.Depositor
	afterSequence uint64
	isDelayed     bool
	group.SenderAbilities
	// nextAttempt describes the attempt that follows a refusal. Its Duration is zero for a first attempt.
	nextAttempt    scheduler.Send
	depositVersion uint64
	deadline       traffic.Deadline
	command        []byte
	// plainCommand is command before any hint or wrap. It is nil without CanWrap.
	plainCommand []byte
	reply        replyFunc
}

// sendMessage usually proposes a message without reading the store or starting a goroutine.
func (s *service) sendMessage(ctx context.Context, id group.ID, buffer *sendBuffer, deadline traffic.Deadline, reply replyFunc) {
	caller, request := buffer.input.Caller, buffer.input.Request.GetSend()
	command, err := group.EncodeMessage(id, caller.User, caller.DeviceKey, request, s.config.readUnixMs())
	c := &messageCall{
		service: s, ctx: ctx, id: id, user: caller.User, afterSequence: request.AfterSequence,
		command: command, reply: reply,
		isDelayed: caller.IsDelayed, deadline: deadline,
		depositor: group.NewDepositor(caller.User, caller.DeviceKey),
	}
	c.CanDeposit, c.CanRepair = caller.HandlesDeposits, request.CanRepair
	c.CanUpdateKeys = canUpdateKeys(caller)
	if c.CanWrap = request.CanWrap && c.CanDeposit && c.CanRepair; c.CanWrap {
		c.plainCommand = slices.Clone(command)
	}
	c.nextAttempt = scheduler.Send{
		Device: c.depositor.GetDeviceDigest(), Duration: time.Duration(request.CommitPauseMs) * time.Millisecond,
		Waited: time.Duration(buffer.input.Request.WaitedMs) * time.Millisecond, CanWrap: c.CanWrap,
	}
	if buffer.input.Request.FollowsConflict { // The gateway takes no latency sample of such a wait.
		c.depositVersion = request.DepositVersion
	}
	sendBuffers.Put(buffer)
	if err != nil {
		reply.sendResponse(servicepb.NewErrorResponse(err), nil)
	} else if s.siblingTurns.hasQueue(c.getSenderKey()) {
		go c.screenInTurn()
	} else if screened := s.TryScreenInCache(command); screened != nil {
		c.command = screened
		c.proposeMessage()
	} else {
		go c.screenMessage()
	}
}

func (c *messageCall) getSenderKey() senderKey { return senderKey{c.id, c.user} }

func (c *messageCall) screenInTurn() {
	if c.siblingTurns.awaitTurn(c.ctx, c.getSenderKey(), c.nextAttempt) {
		c.screenMessage()
	} else {
		c.reply.sendResponse(servicepb.NewErrorResponse(korvelv1.Errorf(korvelv1.Error_UNAVAILABLE,
			"another device of user %q has the turn to send", c.user)), nil)
	}
}

// endWaits lets the requests proceed that have waited for this message. It does not block.
func (c *messageCall) endWaits() {
	c.siblingTurns.endTurn(c.getSenderKey(), c.nextAttempt.Device)
	if c.nextAttempt.Duration > 0 {
		go c.buildSenderCall().endPause(c.nextAttempt.Device)
	}
}

// screenMessage keeps a message that applied state refuses out of the Raft log (P8).
func (c *messageCall) screenMessage() {
	shard.GrowStack(0)
	var err error
	screening := group.Screening{Command: c.ScreenInCache(c.command, c.isSenderMember)}
	if screening.Command == nil {
		screening, err = c.screenAfterDeposit()
	}
	if screening.IsAhead { // A new leader may not have applied the seal before that epoch.
		if err := c.replica.ReadBarrier(c.ctx); err != nil {
			c.reply(nil, err)
			return
		}
		screening, err = c.screenInStore()
	}
	if korvelv1.GetErrorCode(err) == korvelv1.Error_REPAIR_REQUIRED && c.buildSenderCall().finishNeedlessRepair() {
		screening, err = c.screenInStore()
	}
	if err == nil && screening.EscrowUsers != nil {
		if err := c.deferDeposit(screening.EscrowUsers); err != nil {
			c.reply(nil, err)
			return
		}
	}
	if c.command = screening.Command; screening.Wrap != nil {
		go c.expediteRefreshes()
		err = c.wrapCommand(screening.Wrap)
	}
	if errors.Is(err, errCannotWrap) {
		c.screenAgain()
	} else {
		c.finishSearch(screening.CopySequence, err)
	}
}

// expediteRefreshes tells the stale leaves' accounts that the group has a sender. The next one repeats a failure.
func (c *messageCall) expediteRefreshes() {
	_, _ = c.buildSenderCall().waitAsSender(0, &korvelv1.AwaitUnsealRequest{})
}

// screenAgain follows a change of the group since the screening of a message that may be wrapped.
func (c *messageCall) screenAgain() {
	c.command = slices.Clone(c.plainCommand)
	c.screenMessage()
}

func (c *messageCall) screenInStore() (screening group.Screening, err error) {
	err = c.scanSnapshot(func(view *group.View) (err error) {
		screening, err = view.ScreenMessage(c.command, c.SenderAbilities)
		if screening.EscrowUsers != nil && c.CanDeposit {
			return group.NewEscrowRefusal(screening.EscrowUsers, c.recipients)
		}
		return err
	})
	return screening, err
}

// isSenderMember is false after an error, which the full screening then reports.
func (c *messageCall) isSenderMember() (isMember bool) {
	err := c.replica.View(func(reader shard.Reader) error {
		return group.ReadSnapshot(reader, func(view *group.View) error {
			isMember = view.HasLeaf(c.id, c.user)
			return nil
		})
	})
	return isMember && err == nil
}

func (c *messageCall) proposeMessage() {
	if err := c.replica.CheckDiskSpace(); err != nil {
		c.reply(nil, err)
		return
	}
	c.replica.ProposeAsync(c.ctx, c.command, func(untyped any, err error) {
		switch result, _ := untyped.(*group.Result); {
		case err != nil:
			c.reply(nil, err)
		case result.Err == nil:
			c.endWaits()
			c.reply.sendSequence(result.Sequence)
		case errors.Is(result.Err, group.ErrCursorTooOld):
			go c.searchForCopy()
		case c.CanWrap && isWrapRefusal(result.Err):
			go c.screenAgain()
		case errors.Is(result.Err, group.ErrDepositRequired):
			c.command = group.CopyWithoutHint(c.command)
			go c.screenMessage()
		default:
			go c.refuseMessage(result.Err)
		}
	})
}

// searchForCopy performs a long duplicate search outside the apply loop.
func (c *messageCall) searchForCopy() {
	var advanced []byte
	if c.useCache(func() { advanced = c.AdvanceCachedCursor(c.command) }) == nil && advanced != nil {
		c.command = advanced
		c.proposeMessage()
		return
	}
	var copySequence uint64
	command := c.command // The read may be repeated.
	err := c.scanSnapshot(func(view *group.View) (err error) {
		copySequence, c.command, err = view.AdvanceMessageCursor(command)
		return err
	})
	c.finishSearch(copySequence, err)
}

// scanSnapshot takes a worker only once it has the snapshot. Waiting for one shard's Apply in a worker would
// delay the messages of all shards.
func (c *messageCall) scanSnapshot(read func(*group.View) error) error {
	shard.GrowStack(0)
	return c.readWithSegments(segmentReader{c.replica, c.scanWorkers}, func(view *group.View) error {
		return c.scanWorkers.runTaskBefore(c.deadline, func() error { return read(view) })
	})
}

func (c *messageCall) finishSearch(copySequence uint64, err error) {
	switch {
	case isEpochRefusal(err), korvelv1.GetErrorCode(err) == korvelv1.Error_DUPLICATE_GENERATION:
		c.refuseMessage(err)
	case err != nil:
		if code := korvelv1.GetErrorCode(err); code == korvelv1.Error_REPAIR_REQUIRED {
			c.endWaits()
		} else if code == korvelv1.Error_ESCROW_REQUIRED && c.nextAttempt.Duration > 0 {
			c.buildSenderCall().endPause(c.nextAttempt.Device)
			c.buildSenderCall().pauseCommits(c.nextAttempt)
		}
		c.reply.sendResponse(c.confirmRefusal(c.ctx, nil, err))
	case copySequence != 0:
		c.endWaits()
		c.reply.sendSequence(copySequence)
	default:
		c.proposeMessage()
	}
}

func isEpochRefusal(err error) bool {
	code := korvelv1.GetErrorCode(err)
	return code == korvelv1.Error_WRONG_EPOCH || code == korvelv1.Error_GROUP_SEALED
}

// isWrapRefusal reports a result of Apply that is not final, because a copy of the request may yet be wrapped.
func isWrapRefusal(err error) bool {
	return isEpochRefusal(err) || errors.Is(err, group.ErrWrapOutdated) || errors.Is(err, group.ErrDepositRequired)
}

func (c *messageCall) buildSenderCall() *call {
	return &call{service: c.service, ctx: c.ctx, id: c.id, caller: &servicepb.Caller{User: c.user}}
}

// refuseMessage replies with a final refusal, and with the records that spare the sender a fetch.
func (c *messageCall) refuseMessage(err error) {
	refusal, sender := servicepb.ConvertError(err), c.buildSenderCall()
	if refusal.Code == korvelv1.Error_GROUP_SEALED {
		c.endWaits()
		c.expediteRefreshes() // The siblings learn of the sender one round trip before its AwaitUnseal.
	} else if refusal.Code == korvelv1.Error_WRONG_EPOCH && c.nextAttempt.Duration > 0 {
		if !c.CanRepair || !sender.isRepairDue() { // The next attempt would be refused for that.
			sender.pauseCommits(c.nextAttempt)
		}
	} else if refusal.Code == korvelv1.Error_DUPLICATE_GENERATION && c.nextAttempt.Duration > 0 {
		c.siblingTurns.requestTurn(c.getSenderKey(), c.nextAttempt)
	}
	if refusal.Code == korvelv1.Error_WRONG_EPOCH && c.CanDeposit {
		refusal.EscrowRecipients = sender.findRequiredRecipients(c.depositor, c.CanWrap)
	}
	if isEpochRefusal(err) || refusal.Code == korvelv1.Error_DUPLICATE_GENERATION {
		refusal.Missed = c.readMissedRecords(sender, refusal.Code == korvelv1.Error_GROUP_SEALED)
	}
	c.reply.sendResponse(servicepb.NewErrorResponse(refusal), nil)
}

// readMissedRecords returns only the head if afterSequence is old, because the sender has probably been
// pushed the records since, or if AwaitUnseal will return them. After an error it returns nil.
func (c *messageCall) readMissedRecords(sender *call, isSealed bool) *korvelv1.FetchResponse {
	const maxRecentRecords = 4
	head, err := sender.fetchReplay(buildHeadRequest(c.afterSequence))
	if err != nil || isSealed || c.isDelayed || head.HeadSequence > c.afterSequence+maxRecentRecords {
		return head
	}
	missed, _ := sender.fetchReplay(&korvelv1.FetchRequest{AfterSequence: c.afterSequence, UseReplayLimit: true})
	return missed
}
