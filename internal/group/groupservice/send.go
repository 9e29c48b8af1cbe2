package groupservice

import (
	"context"
	"errors"
	"sync"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/servicepb"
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
	b.input = servicepb.DeviceRequest{Caller: caller, Request: request}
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

// sendMessage proposes a message without reading any state or starting a goroutine. Apply makes
// every decision, so a refusal is as linearizable as an acknowledgement.
func (s *service) sendMessage(ctx context.Context, id group.ID, buffer *sendBuffer, reply replyFunc) {
	command, err := group.EncodeMessage(id, buffer.input.Caller.User, buffer.input.Request.GetSend())
	sendBuffers.Put(buffer)
	if err != nil {
		reply.sendResponse(servicepb.NewErrorResponse(err), nil)
		return
	}
	s.proposeMessage(ctx, command, reply)
}

func (s *service) proposeMessage(ctx context.Context, command []byte, reply replyFunc) {
	s.replica.ProposeAsync(ctx, command, func(untyped any, err error) {
		switch result, _ := untyped.(*group.Result); {
		case err != nil:
			reply(nil, err)
		case result.Err == nil:
			reply.sendSequence(result.Sequence)
		case errors.Is(result.Err, group.ErrCursorTooOld):
			go s.searchAndProposeMessage(ctx, command, reply)
		default:
			reply.sendResponse(servicepb.NewErrorResponse(result.Err), nil)
		}
	})
}

// searchAndProposeMessage performs a long duplicate search outside the apply loop.
func (s *service) searchAndProposeMessage(ctx context.Context, command []byte, reply replyFunc) {
	var advanced []byte
	if s.useCache(func() { advanced = s.AdvanceCachedCursor(command) }) == nil && advanced != nil {
		s.proposeMessage(ctx, advanced, reply)
		return
	}
	var copySequence uint64
	err := s.scanWorkers.runTask(func() error {
		return s.readSnapshot(func(view *group.View) (err error) {
			copySequence, command, err = view.AdvanceMessageCursor(command)
			return err
		})
	})
	switch {
	case err != nil:
		reply.sendResponse(s.confirmRefusal(ctx, nil, err))
	case copySequence != 0:
		reply.sendSequence(copySequence)
	default:
		s.proposeMessage(ctx, command, reply)
	}
}
