package engine

import (
	"context"

	"korvel.example/korvel/internal/engine/refresh"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Revoke revokes one of the user's devices, which needs a sign-in unless it is this one. It returns
// once the revocation is recorded. The refresh runs in the background: see WatchRevocation.
func (d *Device) Revoke(ctx context.Context, id ID) (*korvelv1.RevocationStatus, error) {
	if id == d.ID() {
		return d.account.RevokeSelf(ctx)
	}
	d.refresher.HandleEvent(refresh.ReportStarted{})
	defer d.refresher.HandleEvent(refresh.ReportEnded{})
	d.groups.PrefetchHeads()
	err := d.useSignIn(ctx, korvelv1.SignIn_REVOKE, id[:], func(signIn *korvelv1.SignIn) error {
		return d.account.SubmitRevocation(ctx, &korvelv1.RevokeRequest{SignIn: signIn, DeviceKey: id[:]}, d.groups.PreloadStates)
	})
	if err != nil {
		return nil, err
	}
	d.account.TakeResponsibility()
	return d.account.FindRevocation(ctx, id)
}

// ListDevices returns the user's linking, active and revoked devices.
func (d *Device) ListDevices(ctx context.Context) ([]*korvelv1.Device, error) {
	return d.account.ListDevices(ctx)
}

// GetRevocation returns the service's status of the revocation of id, with the pending groups and
// the count of the device's membership changes.
func (d *Device) GetRevocation(ctx context.Context, id ID) (*korvelv1.RevocationStatus, error) {
	return d.account.GetRevocation(ctx, id)
}

// WatchRevocation waits until the revocation of id is done, as account.Account.WatchRevocation describes.
func (d *Device) WatchRevocation(
	ctx context.Context, id ID, report func(*korvelv1.RevocationStatus),
) (*korvelv1.RevocationStatus, error) {
	return d.account.WatchRevocation(ctx, id, report)
}
