package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var errLinkPending = errors.New("device: the link request can still be approved")

// CheckUnfinishedLink classifies a store for which Open returns ErrNotEnrolled. It returns ErrAlreadyEnrolled if the
// store's link, enrolment or recovery was accepted, errLinkPending if a sibling can still approve the link, ErrNotEnrolled
// if the account does not list the store's key, and otherwise the service's error, such as ErrRevoked.
func CheckUnfinishedLink(ctx context.Context, config Config) error {
	stored, err := account.ReadStored(config.Store)
	if err != nil || len(stored.GetJoinRequest())+len(stored.GetPendingTransition()) == 0 {
		return cmp.Or(err, failure.ErrNotEnrolled)
	}
	config.User, config.Name = stored.User, stored.DeviceName
	d, err := connectUnenrolled(ctx, config, false)
	if err != nil {
		return err
	}
	err = d.checkAccountListing(ctx)
	return errors.Join(err, d.Close())
}

// checkAccountListing reads the link request first, because a request can become an active device, but not the reverse.
func (d *Device) checkAccountListing(ctx context.Context) error {
	_, err := d.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}})
	if failure.HasCode(err, korvelv1.Error_NOT_FOUND) {
		return fmt.Errorf("%w: revoke device %s, or wait up to an hour for its expiry", errLinkPending, d.ID())
	} else if err != nil && !failure.HasCode(err, korvelv1.Error_EXPIRED) {
		return err
	}
	// Only an active device may read the inner group.
	_, err = d.session.Call(ctx, &korvelv1.Request{
		Body: &korvelv1.Request_GetInnerGroup{GetInnerGroup: &korvelv1.GetInnerGroupRequest{}},
	})
	if err == nil {
		return fmt.Errorf("%w: device %s is active; repeat the interrupted command or revoke the device", failure.ErrAlreadyEnrolled, d.ID())
	} else if failure.HasCode(err, korvelv1.Error_PERMISSION_DENIED) {
		return failure.ErrNotEnrolled
	}
	return err
}
