package device

import (
	"context"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GetReview returns who has access through the revoked device id: the devices that it approved and the users whom it
// added, both to any depth. Unlike the review in a status, it has all additions. It waits until id is locked out, and
// needs every group shard.
func (d *Device) GetReview(ctx context.Context, id ID) (*korvelv1.Review, error) {
	return d.engine.NewReviewClient().GetReview(ctx, id[:])
}

// DecideReview revokes the devices revoked, removes the users of removed from their groups, and keeps the other entries
// of review, which the user has seen. It refuses to revoke this device or the reporter. It calls Config.SignIn once.
// The returned review is still open if it has entries that review lacked, such as the additions of a device that this
// call has revoked. After an error the earlier steps may have taken effect. The call can be repeated.
func (d *Device) DecideReview(
	ctx context.Context, review *korvelv1.Review, revoked []ID, removed []*korvelv1.MembershipChange,
) (*korvelv1.Review, error) {
	var keys [][]byte
	for _, id := range revoked {
		keys = append(keys, id[:])
	}
	return d.engine.NewReviewClient().DecideReview(ctx, review, keys, removed)
}
