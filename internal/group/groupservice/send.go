package groupservice

import (
	"context"
	"errors"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// sendMessage proposes a message without reading any state or starting a goroutine. Apply makes
// every decision, so a refusal is as linearizable as an acknowledgement.
func (s *service) sendMessage(ctx context.Context, id group.ID, user string, request *korvelv1.SendRequest, reply replyFunc) {
	command, err := group.EncodeMessage(id, user, request)
	if err != nil {
		reply(servicepb.NewErrorResponse(err), nil)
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
			reply(newSendResponse(result.Sequence), nil)
		case errors.Is(result.Err, group.ErrCursorTooOld):
			go s.searchAndProposeMessage(ctx, command, reply)
		default:
			reply(servicepb.NewErrorResponse(result.Err), nil)
		}
	})
}

// searchAndProposeMessage performs a long duplicate search outside the apply loop.
func (s *service) searchAndProposeMessage(ctx context.Context, command []byte, reply replyFunc) {
	var copySequence uint64
	err := s.scanWorkers.runTask(func() error {
		return s.readSnapshot(func(view *group.View) (err error) {
			copySequence, command, err = view.AdvanceMessageCursor(command)
			return err
		})
	})
	if err != nil || copySequence != 0 {
		reply(s.confirmRefusal(ctx, newSendResponse(copySequence), err))
		return
	}
	s.proposeMessage(ctx, command, reply)
}

func newSendResponse(sequence uint64) *korvelv1.Response {
	return &korvelv1.Response{Body: &korvelv1.Response_Send{Send: &korvelv1.SendResponse{Sequence: sequence}}}
}
