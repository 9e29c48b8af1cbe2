package device

import (
	"context"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Link is a new device that waits for a sibling's approval. Wait and Close must not overlap.
type Link struct{ engine *engine.Link }

// BeginLink registers this device with the account of config.User, to be approved by a sibling.
func BeginLink(ctx context.Context, config Config) (*Link, error) {
	engine, err := startEngine(ctx, config, engine.BeginLink)
	if err != nil {
		return nil, err
	}
	return &Link{engine}, nil
}

// Code returns the text, also suitable for a QR code, to pass to ApproveLink on a sibling. It is a
// fingerprint of this device's key and is not secret.
func (l *Link) Code() string { return l.engine.Code() }

// Wait returns the Device once a sibling has approved it and its groups are imported. On an error
// the Link is closed; if the approval had arrived, Open resumes the device.
func (l *Link) Wait(ctx context.Context) (*Device, error) { return wrapDevice(l.engine.Wait(ctx)) }

// Close abandons the link. It does nothing after Wait has returned the Device.
func (l *Link) Close() error { return l.engine.Close() }

// ApproveLink adds the device that shows code, and transfers the state of every group to it.
// It ignores case, spaces and hyphens in code.
func (d *Device) ApproveLink(ctx context.Context, code string) (ID, error) {
	return d.engine.ApproveLink(ctx, code)
}

// ApproveRecovery lets the device that shows code recover the account within an hour. It needs a sign-in.
// The recovery revokes this device too; ApproveLink adds a device without that.
func (d *Device) ApproveRecovery(ctx context.Context, code string) error {
	return d.engine.ApproveRecovery(ctx, code)
}

// ListDevices returns the user's linking, active and revoked devices. ApprovedBy and ApprovedUnixMs say which device
// let each into the account, and when.
func (d *Device) ListDevices(ctx context.Context) ([]*korvelv1.Device, error) {
	return d.engine.ListDevices(ctx)
}

// Revoke revokes one of the user's devices, which needs a sign-in unless it is this one. It returns
// once the revocation is recorded. The refresh runs in the background: see WatchRevocation.
// A device that revokes itself cannot read its status, so the stages and group counts of that result are unset.
// That call succeeds only once no restore can reverse the revocation. After ErrOutcomeUnknown, repeat it before Erase.
// Revoke, ListDevices and GetRevocation work even after the device has stopped with ErrStorage.
func (d *Device) Revoke(ctx context.Context, id ID) (*korvelv1.RevocationStatus, error) {
	return d.engine.Revoke(ctx, id)
}

// RequestErasure signs in, and has the revoked device id delete its store, with its unread messages, when it next
// connects. That cannot be undone, so ask the user to confirm. Erasure in the result of ListDevices has the outcome.
// After a recovery that nobody approved, only the help desk can erase the earlier devices.
func (d *Device) RequestErasure(ctx context.Context, id ID) error {
	return d.engine.RequestErasure(ctx, id)
}

// GetRevocation returns the service's status of the revocation of id. Only this status has the pending
// groups and MembershipChangeCount, which is nil while a group shard is unavailable. It also has the Review.
func (d *Device) GetRevocation(ctx context.Context, id ID) (*korvelv1.RevocationStatus, error) {
	return d.engine.GetRevocation(ctx, id)
}

// WatchRevocation waits until id is revoked and the service reports that as done. It passes
// each status, without the pending groups, to report, which may be nil. The result has the Review.
// While that is open, others may still read through the revoked device: see DecideReview.
// Until the status is Acknowledged a restore can lose the revocation, and the error is then ErrRevocationLost.
func (d *Device) WatchRevocation(
	ctx context.Context, id ID, report func(*korvelv1.RevocationStatus),
) (*korvelv1.RevocationStatus, error) {
	status, err := d.engine.WatchRevocation(ctx, id, report)
	if err == nil {
		status.Review = d.engine.ReadReviewSummary(ctx, id)
	}
	return status, err
}
