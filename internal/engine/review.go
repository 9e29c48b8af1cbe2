package engine

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/protocol/undo"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// NewReviewClient returns a client for the reviews of the user's revoked devices.
func (d *Device) NewReviewClient() undo.ReviewClient {
	return undo.ReviewClient{
		CallGet: d.callGetReview, CallDecide: d.callDecideReview,
		UseSignIn: func(ctx context.Context, deviceKey []byte, use func(*korvelv1.SignIn) error) error {
			return d.useSignIn(ctx, korvelv1.SignIn_REVIEW, slices.Concat(deviceKey, d.session.PublicKey()), use)
		},
	}
}

// ReadReviewSummary returns the review of the status of id, or an open and incomplete one if that cannot be read.
func (d *Device) ReadReviewSummary(ctx context.Context, id ID) *korvelv1.Review {
	status, err := d.account.GetRevocation(ctx, id)
	if err != nil || status.Review == nil {
		return &korvelv1.Review{DeviceKey: id[:], IsOpen: true}
	}
	return status.Review
}

func (d *Device) callGetReview(ctx context.Context, request *korvelv1.GetReviewRequest) (*korvelv1.Review, error) {
	response, err := d.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetReview{GetReview: request}})
	if err == nil && response.GetReview() == nil {
		err = fmt.Errorf("%w: no Review", failure.ErrInvalidResponse)
	}
	return response.GetReview(), err
}

func (d *Device) callDecideReview(ctx context.Context, request *korvelv1.DecideReviewRequest) error {
	_, err := d.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: &korvelv1.Request_DecideReview{DecideReview: request}})
	if err == nil && len(request.RevokedKeys) > 0 {
		if d.account.Sync(ctx) != nil { // The revocations stand, and the refresh starts after a later sync.
			d.account.RequestSync()
		}
		d.account.TakeResponsibility()
	}
	return err
}
