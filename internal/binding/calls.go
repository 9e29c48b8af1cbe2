package binding

import (
	"context"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GetUser returns the ID of the device's account.
func (d *Device) GetUser() (string, error) { return d.device.User(), nil }

// GetDeviceID returns the ID of this device.
func (d *Device) GetDeviceID() (string, error) { return d.device.ID().String(), nil }

// Sync returns once the inbox holds every event up to the service's head. A connected device stays current without it.
func (d *Device) Sync(ctx context.Context) error { return d.device.Sync(ctx) }

// SyncAccount reads the list of groups, and waits for the upload of KeyPackages. Call it after a revocation is done.
func (d *Device) SyncAccount(ctx context.Context) error { return d.device.SyncAccount(ctx) }

// SetHidden says whether the application is out of view. Messages then arrive in batches, up to 10 s late.
func (d *Device) SetHidden(isHidden bool) error {
	d.client.SetBackground(isHidden)
	return nil
}

// CreateGroup creates a group whose only member is the user, and returns its ID.
func (d *Device) CreateGroup(ctx context.Context) (string, error) {
	id, err := d.device.CreateGroup(ctx)
	return id.String(), err
}

// ListGroups returns the IDs of the user's groups.
func (d *Device) ListGroups() ([]string, error) {
	return ConvertList(d.device.ListGroups(), device.GroupID.String), nil
}

// ListGroupSummaries describes each of the user's groups, from local state.
func (d *Device) ListGroupSummaries() ([]*GroupSummary, error) {
	summaries, err := d.device.ListGroupSummaries()
	return ConvertList(summaries, convertSummary), err
}

// ListMembers returns the users who read the group's next message.
func (d *Device) ListMembers(groupID string) ([]string, error) {
	return callGroup(groupID, d.device.ListMembers)
}

// GetSafetyNumber returns the number of the user with that exact ID, to compare with the one on that user's own device.
// From this call on, each change gives the event "safety_number_changed", whose sender is that user.
func (d *Device) GetSafetyNumber(ctx context.Context, user string) (*SafetyNumber, error) {
	number, err := d.device.GetSafetyNumber(ctx, user)
	return &SafetyNumber{number.Digits, ConvertList(number.MismatchedGroups, device.GroupID.String)}, err
}

// AddMembers adds users in one commit.
func (d *Device) AddMembers(ctx context.Context, groupID string, users []string) (*Position, error) {
	return appendRecord(groupID, func(id device.GroupID) (device.Position, error) {
		return d.device.AddMembers(ctx, id, users...)
	})
}

// RemoveMembers removes users in one commit.
func (d *Device) RemoveMembers(ctx context.Context, groupID string, users []string) (*Position, error) {
	return appendRecord(groupID, func(id device.GroupID) (device.Position, error) {
		return d.device.RemoveMembers(ctx, id, users...)
	})
}

// LeaveGroup makes the service propose the user's removal. The event "removed" follows.
func (d *Device) LeaveGroup(ctx context.Context, groupID string) error {
	_, err := callGroup(groupID, func(id device.GroupID) (any, error) { return nil, d.device.LeaveGroup(ctx, id) })
	return err
}

// Send returns once the message is durable in the group's log.
func (d *Device) Send(ctx context.Context, groupID string, plaintext []byte) (*Position, error) {
	return appendRecord(groupID, func(id device.GroupID) (device.Position, error) {
		return d.device.Send(ctx, id, plaintext)
	})
}

// SendWithKey sends with a random idempotency key. For 7 days, calls with one group and key log one message, so it is
// safe to repeat after any error or a restart.
func (d *Device) SendWithKey(ctx context.Context, groupID string, plaintext []byte, key string) (*Position, error) {
	return appendRecord(groupID, func(id device.GroupID) (device.Position, error) {
		return d.device.SendWithKey(ctx, id, plaintext, key)
	})
}

// Receive waits for the next event. The device returns it again after each start until it is acknowledged.
func (d *Device) Receive(ctx context.Context) (*Event, error) {
	event, err := d.device.Receive(ctx)
	if err != nil {
		return nil, err
	}
	return convertEvent(event), nil
}

// Acknowledge durably deletes events from the inbox. Repeating it has no effect.
func (d *Device) Acknowledge(events []*Event) error {
	return redeemEventTokens(events, d.device.Acknowledge)
}

// ApproveLink adds the device that shows code, and returns its ID.
func (d *Device) ApproveLink(ctx context.Context, code string) (string, error) {
	id, err := d.device.ApproveLink(ctx, code)
	return id.String(), err
}

// ApproveRecovery signs in and lets the device that shows code recover the account, which revokes this device too.
func (d *Device) ApproveRecovery(ctx context.Context, code string) error {
	return d.device.ApproveRecovery(ctx, code)
}

// ListDevices returns the user's linking, active and revoked devices.
func (d *Device) ListDevices(ctx context.Context) ([]*DeviceInfo, error) {
	devices, err := d.device.ListDevices(ctx)
	return ConvertList(devices, convertDevice), err
}

// Revoke signs in and returns once the revocation of the device is recorded. Keep this device running until that is done.
func (d *Device) Revoke(ctx context.Context, deviceID string) (*RevocationStatus, error) {
	status, err := callSibling(ctx, deviceID, d.device.Revoke)
	return convertStatus(status), err
}

// RequestErasure signs in, and has the revoked device delete its store, with its unread messages, when it next
// connects. That cannot be undone, so ask the user to confirm. The list of devices has the outcome.
func (d *Device) RequestErasure(ctx context.Context, deviceID string) error {
	_, err := callSibling(ctx, deviceID, func(ctx context.Context, id device.ID) (any, error) {
		return nil, d.device.RequestErasure(ctx, id)
	})
	return err
}

// GetRevocation returns the current status of the device's revocation, with its pending groups and its review.
func (d *Device) GetRevocation(ctx context.Context, deviceID string) (*RevocationStatus, error) {
	status, err := callSibling(ctx, deviceID, d.device.GetRevocation)
	return convertStatus(status), err
}

// WatchRevocation passes each status to onProgress, which may be null, and returns once the revocation is done.
// While the review of the result is open, others may still read through the revoked device.
func (d *Device) WatchRevocation(
	ctx context.Context, deviceID string, onProgress func(*RevocationStatus),
) (*RevocationStatus, error) {
	status, err := callSibling(ctx, deviceID, func(ctx context.Context, id device.ID) (*korvelv1.RevocationStatus, error) {
		return d.device.WatchRevocation(ctx, id, func(status *korvelv1.RevocationStatus) {
			if onProgress != nil {
				onProgress(convertStatus(status))
			}
		})
	})
	return convertStatus(status), err
}

// GetReview returns all devices and users that have access through the revoked device.
func (d *Device) GetReview(ctx context.Context, deviceID string) (*Review, error) {
	review, err := callSibling(ctx, deviceID, d.device.GetReview)
	return convertReview(review), err
}

// DecideReview signs in, revokes the selected devices, removes the selected additions, and keeps the other entries of
// review. Show the returned review and repeat the call while that is open.
func (d *Device) DecideReview(
	ctx context.Context, review *Review, revokedDeviceIDs []string, removedAdditions []*MembershipChange,
) (*Review, error) {
	seen := &korvelv1.Review{}
	if err := decodeToken(review.Token, seen); err != nil {
		return nil, err
	}
	revoked, err := parseList(revokedDeviceIDs, parseDeviceID)
	if err != nil {
		return nil, err
	}
	removed, err := parseList(removedAdditions, parseChange)
	if err != nil {
		return nil, err
	}
	next, err := d.device.DecideReview(ctx, seen, revoked, removed)
	return convertReview(next), err
}

// ListMembershipChanges returns, oldest first, the changes that the revoked device caused from sinceUnixMs on.
// Zero selects all.
func (d *Device) ListMembershipChanges(ctx context.Context, deviceID string, sinceUnixMs int64) ([]*MembershipChange, error) {
	changes, err := callSiblingSince(ctx, deviceID, sinceUnixMs, d.device.ListMembershipChanges)
	return ConvertList(changes, convertChange), err
}

// UndoMembershipChanges signs in, undoes the selected elements of the list for deviceID and sinceUnixMs, and returns
// the new list.
func (d *Device) UndoMembershipChanges(
	ctx context.Context, deviceID string, sinceUnixMs int64, selectedChanges []*MembershipChange,
) ([]*MembershipChange, error) {
	selected, err := parseList(selectedChanges, parseChange)
	if err != nil {
		return nil, err
	}
	changes, err := callSibling(ctx, deviceID, func(ctx context.Context, id device.ID) ([]*korvelv1.MembershipChange, error) {
		return d.device.UndoMembershipChanges(ctx, id, convertUnixMs(sinceUnixMs), selected...)
	})
	return ConvertList(changes, convertChange), err
}

// UndoAllMembershipChanges signs in, undoes the whole list for deviceID and sinceUnixMs, and returns the new list.
func (d *Device) UndoAllMembershipChanges(ctx context.Context, deviceID string, sinceUnixMs int64) ([]*MembershipChange, error) {
	changes, err := callSiblingSince(ctx, deviceID, sinceUnixMs, d.device.UndoAllMembershipChanges)
	return ConvertList(changes, convertChange), err
}

// ListSentMessages returns, oldest first, the messages that the revoked device sent from sinceUnixMs on. Zero selects all.
func (d *Device) ListSentMessages(ctx context.Context, deviceID string, sinceUnixMs int64) ([]*SentMessage, error) {
	messages, err := callSiblingSince(ctx, deviceID, sinceUnixMs, d.device.ListSentMessages)
	return ConvertList(messages, convertSentMessage), err
}
