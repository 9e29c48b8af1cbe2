package mobile

import (
	"context"
	"encoding/hex"
	"strings"
	"time"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// MembershipChange is a change that a revoked device caused. Kind and State are the lower-case names
// of the values in korvelv1.MembershipChange, such as "added" and "undoable".
type MembershipChange struct {
	GroupID, User, Actor, Kind, State string
	UnixMillis                        int64
}

// MembershipChangeList is a list of changes, oldest first.
type MembershipChangeList struct{ items []*korvelv1.MembershipChange }

// Size returns the number of items.
func (l *MembershipChangeList) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *MembershipChangeList) Get(index int) (*MembershipChange, error) {
	return convertItem(l.items, index, func(item *korvelv1.MembershipChange) *MembershipChange {
		return &MembershipChange{
			GroupID: hex.EncodeToString(item.GroupId), User: item.User, Actor: item.Actor, UnixMillis: item.UnixMs,
			Kind: strings.ToLower(item.Kind.String()), State: strings.ToLower(item.State.String()),
		}
	})
}

// ListMembershipChanges returns the changes of the revoked device deviceID from sinceUnixMillis on. Zero selects all.
func (d *Device) ListMembershipChanges(
	cancellation *Cancellation, deviceID string, sinceUnixMillis int64,
) (*MembershipChangeList, error) {
	return d.requestChanges(cancellation, deviceID, sinceUnixMillis, (*device.Device).ListMembershipChanges)
}

// UndoAllMembershipChanges undoes the result of ListMembershipChanges, and returns the new list.
func (d *Device) UndoAllMembershipChanges(
	cancellation *Cancellation, deviceID string, sinceUnixMillis int64,
) (*MembershipChangeList, error) {
	return d.requestChanges(cancellation, deviceID, sinceUnixMillis, (*device.Device).UndoAllMembershipChanges)
}

func (d *Device) requestChanges(
	cancellation *Cancellation, deviceID string, sinceUnixMillis int64,
	request func(*device.Device, context.Context, device.ID, time.Time) ([]*korvelv1.MembershipChange, error),
) (*MembershipChangeList, error) {
	return callSibling(d, cancellation, deviceID,
		func(ctx context.Context, s *session, id device.ID) (*MembershipChangeList, error) {
			items, err := request(s.device, ctx, id, convertUnixMillis(sinceUnixMillis))
			return &MembershipChangeList{items}, err
		})
}

func convertUnixMillis(unixMillis int64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMillis)
}
