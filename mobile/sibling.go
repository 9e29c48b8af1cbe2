package mobile

import (
	"context"
	"encoding/hex"
	"strings"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// DeviceInfo describes one of the user's devices. State is "linking", "active" or "revoked".
type DeviceInfo struct {
	DeviceID, Name, State                                  string
	CreatedUnixMillis, LastSeenUnixMillis, RevocationCount int64
	Connected                                              bool
}

// DeviceList is the result of ListDevices.
type DeviceList struct{ items []*korvelv1.Device }

// Size returns the number of items.
func (l *DeviceList) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *DeviceList) Get(index int) (*DeviceInfo, error) {
	return convertItem(l.items, index, func(item *korvelv1.Device) *DeviceInfo {
		return &DeviceInfo{
			DeviceID: hex.EncodeToString(item.Key), Name: item.Name, State: strings.ToLower(item.State.String()),
			CreatedUnixMillis: item.CreatedUnixMs, LastSeenUnixMillis: item.LastSeenUnixMs,
			RevocationCount: int64(item.RevocationCount), Connected: item.Connected,
		}
	})
}

// RevocationStatus is the progress of a revocation. The counts are of groups.
type RevocationStatus struct {
	Sealed, Done                               bool
	RefreshedCount, EvictedCount, PendingCount int
}

// GetUser returns the ID of the device's account.
func (d *Device) GetUser() (string, error) {
	return callDevice(d, nil, func(_ context.Context, s *session) (string, error) { return s.device.User(), nil })
}

// GetDeviceID returns the ID of this device.
func (d *Device) GetDeviceID() (string, error) {
	return callDevice(d, nil, func(_ context.Context, s *session) (string, error) { return s.device.ID().String(), nil })
}

// ApproveLink adds the device that shows code, and returns its ID.
func (d *Device) ApproveLink(cancellation *Cancellation, code string) (string, error) {
	return callDevice(d, cancellation, func(ctx context.Context, s *session) (string, error) {
		id, err := s.device.ApproveLink(ctx, code)
		return id.String(), err
	})
}

// ApproveRecovery lets the device that shows code recover the account, which revokes this device.
func (d *Device) ApproveRecovery(cancellation *Cancellation, code string) error {
	return d.runCommand(cancellation, func(ctx context.Context, s *session) error {
		return s.device.ApproveRecovery(ctx, code)
	})
}

// ListDevices returns the user's linking, active and revoked devices.
func (d *Device) ListDevices(cancellation *Cancellation) (*DeviceList, error) {
	return callDevice(d, cancellation, func(ctx context.Context, s *session) (*DeviceList, error) {
		items, err := s.device.ListDevices(ctx)
		return &DeviceList{items}, err
	})
}

// Revoke signs in and returns once the revocation of deviceID is recorded. Stay in the foreground until
// WaitForRevocation returns.
func (d *Device) Revoke(cancellation *Cancellation, deviceID string) (*RevocationStatus, error) {
	return d.requestStatus(cancellation, deviceID, (*device.Device).Revoke)
}

// GetRevocation returns the current status of the revocation of deviceID.
func (d *Device) GetRevocation(cancellation *Cancellation, deviceID string) (*RevocationStatus, error) {
	return d.requestStatus(cancellation, deviceID, (*device.Device).GetRevocation)
}

// WaitForRevocation returns once the revocation of deviceID is done.
func (d *Device) WaitForRevocation(cancellation *Cancellation, deviceID string) (*RevocationStatus, error) {
	return callSibling(d, cancellation, deviceID,
		func(ctx context.Context, s *session, id device.ID) (*RevocationStatus, error) {
			return convertStatus(s.device.WatchRevocation(ctx, id, nil))
		})
}

func (d *Device) requestStatus(
	cancellation *Cancellation, deviceID string,
	request func(*device.Device, context.Context, device.ID) (*korvelv1.RevocationStatus, error),
) (*RevocationStatus, error) {
	return callSibling(d, cancellation, deviceID,
		func(ctx context.Context, s *session, id device.ID) (*RevocationStatus, error) {
			return convertStatus(request(s.device, ctx, id))
		})
}

func convertStatus(status *korvelv1.RevocationStatus, err error) (*RevocationStatus, error) {
	if err != nil {
		return nil, err
	}
	return &RevocationStatus{
		Sealed: status.Sealed, Done: status.Done, RefreshedCount: int(status.RefreshedCount),
		EvictedCount: int(status.EvictedCount), PendingCount: int(status.PendingCount),
	}, nil
}

func callSibling[T any](
	d *Device, cancellation *Cancellation, deviceID string, run func(context.Context, *session, device.ID) (T, error),
) (T, error) {
	return callDevice(d, cancellation, func(ctx context.Context, s *session) (result T, err error) {
		key, err := hex.DecodeString(deviceID)
		if err != nil || len(key) != len(device.ID{}) {
			return result, newArgumentError("deviceID is %q, expected %d hexadecimal digits", deviceID, 2*len(device.ID{}))
		}
		return run(ctx, s, device.ID(key))
	})
}
