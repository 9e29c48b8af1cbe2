package mobile

import (
	"context"

	"korvel.example/korvel/device"
)

// CreateGroup creates a group whose only member is the user, and returns its ID.
func (d *Device) CreateGroup(cancellation *Cancellation) (string, error) {
	return callDevice(d, cancellation, func(ctx context.Context, s *session) (string, error) {
		id, err := s.device.CreateGroup(ctx)
		return id.String(), err
	})
}

// ListGroups returns the IDs of the user's groups.
func (d *Device) ListGroups() (*StringList, error) {
	return callDevice(d, nil, func(_ context.Context, s *session) (*StringList, error) {
		list := &StringList{}
		for _, id := range s.device.ListGroups() {
			list.Add(id.String())
		}
		return list, nil
	})
}

// ListMembers returns the group's users.
func (d *Device) ListMembers(groupID string) (*StringList, error) {
	return callGroup(d, nil, groupID, func(_ context.Context, s *session, id device.GroupID) (*StringList, error) {
		users, err := s.device.ListMembers(id)
		return &StringList{users}, err
	})
}

// AddMembers adds users in one commit.
func (d *Device) AddMembers(cancellation *Cancellation, groupID string, users *StringList) error {
	return d.changeMembers(cancellation, groupID, users, (*device.Device).AddMembers)
}

// RemoveMembers removes users in one commit.
func (d *Device) RemoveMembers(cancellation *Cancellation, groupID string, users *StringList) error {
	return d.changeMembers(cancellation, groupID, users, (*device.Device).RemoveMembers)
}

// LeaveGroup makes the service propose the user's removal. EventRemoved follows.
func (d *Device) LeaveGroup(cancellation *Cancellation, groupID string) error {
	_, err := callGroup(d, cancellation, groupID, func(ctx context.Context, s *session, id device.GroupID) (any, error) {
		return nil, s.device.LeaveGroup(ctx, id)
	})
	return err
}

func (d *Device) changeMembers(
	cancellation *Cancellation, groupID string, users *StringList,
	change func(*device.Device, context.Context, device.GroupID, ...string) (device.Position, error),
) error {
	if users == nil {
		return addErrorCode(newArgumentError("users is nil"))
	}
	_, err := callGroup(d, cancellation, groupID, func(ctx context.Context, s *session, id device.GroupID) (any, error) {
		return change(s.device, ctx, id, users.items...)
	})
	return err
}

func callGroup[T any](
	d *Device, cancellation *Cancellation, groupID string,
	run func(context.Context, *session, device.GroupID) (T, error),
) (T, error) {
	return callDevice(d, cancellation, func(ctx context.Context, s *session) (result T, err error) {
		id, err := device.ParseGroupID(groupID)
		if err != nil {
			return result, err
		}
		return run(ctx, s, id)
	})
}
