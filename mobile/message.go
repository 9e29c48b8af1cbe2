package mobile

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/device"
)

// The values of Event.Kind.
const (
	EventMessage         = "message"
	EventGap             = "gap"
	EventJoined          = "joined"
	EventRemoved         = "removed"
	EventMalformedCommit = "malformed_commit"
	EventRestored        = "restored"
	EventMembersChanged  = "members_changed"
)

// Event is a device.Event.
type Event struct {
	Kind, GroupID, Sender         string
	Sequence, LastSequence, Epoch int64
	// UnixMillis is when the service accepted the record, or zero.
	UnixMillis int64
	Plaintext  []byte

	source  device.Event
	session *session
}

// MemberChange is a device.MemberChange. Kind is in snake case, such as "added" or "removed".
type MemberChange struct{ User, Kind string }

// CountChanges returns the number of changes of an EventMembersChanged.
func (e *Event) CountChanges() int { return len(e.source.Changes) }

// GetChange returns the change at index.
func (e *Event) GetChange(index int) (*MemberChange, error) {
	return convertItem(e.source.Changes, index, func(change device.MemberChange) *MemberChange {
		return &MemberChange{User: change.User, Kind: change.Kind.String()}
	})
}

// Send returns the message's sequence in the group's log. With an idempotencyKey it is device.Device.SendWithKey,
// and is safe to repeat after any error.
func (d *Device) Send(cancellation *Cancellation, groupID string, plaintext []byte, idempotencyKey string) (int64, error) {
	plaintext = slices.Clone(plaintext) // gobind frees the argument when the call returns.
	position, err := callGroup(d, cancellation, groupID,
		func(ctx context.Context, s *session, id device.GroupID) (device.Position, error) {
			if idempotencyKey == "" {
				return s.device.Send(ctx, id, plaintext)
			}
			return s.device.SendWithKey(ctx, id, plaintext, idempotencyKey)
		})
	return int64(position.Sequence), err
}

// Receive waits for the next event. With a cancelled cancellation it drains the inbox, then fails.
func (d *Device) Receive(cancellation *Cancellation) (*Event, error) {
	return callDevice(d, cancellation, func(ctx context.Context, s *session) (*Event, error) {
		source, err := s.device.Receive(ctx)
		if err != nil {
			return nil, err
		}
		event := &Event{
			Kind: source.Kind.String(), GroupID: source.Group.String(), Sender: source.Sender,
			Sequence: int64(source.Sequence), LastSequence: int64(source.LastSequence), Epoch: int64(source.Epoch),
			Plaintext: source.Plaintext, source: source, session: s,
		}
		if !source.Time.IsZero() {
			event.UnixMillis = source.Time.UnixMilli()
		}
		return event, nil
	})
}

// Acknowledge durably deletes event from the inbox. It fails with ErrorBackground if the device has been
// in the background since Receive returned event, which is then received again.
func (d *Device) Acknowledge(event *Event) error {
	return d.runCommand(nil, func(_ context.Context, s *session) error {
		if event == nil || event.session == nil {
			return newArgumentError("event is not a result of Receive")
		}
		// A reopened device can give the inbox index of event to another event.
		if event.session != s {
			return fmt.Errorf("event is from an earlier period in the foreground: %w", errBackground)
		}
		return s.device.Acknowledge(event.source)
	})
}

// Sync returns once the inbox holds every event up to the service's head.
func (d *Device) Sync(cancellation *Cancellation) error {
	return d.runCommand(cancellation, func(ctx context.Context, s *session) error { return s.device.Sync(ctx) })
}
