package deviceengine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// CheckUnfinishedLink classifies a store for which Open returns ErrNotEnrolled. It returns ErrAlreadyEnrolled if a sibling
// has approved the store's link request, ErrNotEnrolled if there is no request or no approval, and otherwise the
// service's error, such as ErrRevoked.
func CheckUnfinishedLink(ctx context.Context, config Config) error {
	stored, err := readAccount(config.Store)
	if err != nil || len(stored.GetJoinRequest()) == 0 {
		return cmp.Or(err, ErrNotEnrolled)
	}
	config.User, config.Name = stored.User, stored.DeviceName
	d, err := connectUnenrolled(ctx, config, false)
	if err != nil {
		return err
	}
	// Only an active device may read the inner group.
	_, err = d.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetInnerGroup{GetInnerGroup: &korvelv1.GetInnerGroupRequest{}}})
	if err == nil {
		err = fmt.Errorf("%w: the link of device %s is approved; repeat the link or revoke the device", ErrAlreadyEnrolled, d.ID())
	} else if hasCode(err, korvelv1.Error_PERMISSION_DENIED) {
		err = ErrNotEnrolled
	}
	return errors.Join(err, d.Close())
}
