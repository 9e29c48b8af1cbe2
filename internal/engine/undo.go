package engine

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/protocol/undo"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// NewUndoClient returns a client for the membership changes that the revoked device id made from since on.
func (d *Device) NewUndoClient(id ID, since time.Time) undo.Client {
	return undo.Client{
		DeviceKey: id[:], Since: since,
		CallList: d.callListChanges, CallUndo: d.callUndoChanges, CallListMessages: d.callListMessages,
		UseSignIn: func(ctx context.Context, use func(*korvelv1.SignIn) error) error {
			return d.useSignIn(ctx, korvelv1.SignIn_UNDO, id[:], use)
		},
	}
}

func (d *Device) callListChanges(
	ctx context.Context, request *korvelv1.ListMembershipChangesRequest,
) (*korvelv1.ListMembershipChangesResponse, error) {
	body := &korvelv1.Request_ListMembershipChanges{ListMembershipChanges: request}
	response, err := d.session.CallWithPriority(ctx, &korvelv1.Request{Body: body})
	if err == nil && response.GetMembershipChanges() == nil {
		err = fmt.Errorf("%w: no ListMembershipChangesResponse", failure.ErrInvalidResponse)
	}
	return response.GetMembershipChanges(), err
}

func (d *Device) callUndoChanges(ctx context.Context, request *korvelv1.UndoMembershipChangesRequest) error {
	body := &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: request}
	_, err := d.session.CallWithPriority(ctx, &korvelv1.Request{Body: body})
	return err
}

func (d *Device) callListMessages(
	ctx context.Context, request *korvelv1.ListSentMessagesRequest,
) (*korvelv1.ListSentMessagesResponse, error) {
	response, err := d.session.CallWithPriority(ctx, &korvelv1.Request{
		Body: &korvelv1.Request_ListSentMessages{ListSentMessages: request},
	})
	if err == nil && response.GetSentMessages() == nil {
		err = fmt.Errorf("%w: no ListSentMessagesResponse", failure.ErrInvalidResponse)
	}
	return response.GetSentMessages(), err
}
