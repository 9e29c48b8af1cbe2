package binding

import (
	"encoding/hex"
	"fmt"
	"strings"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The enumerations. The generator reads their values from package device and from the protocol.
type (
	EventKind             string
	MemberChangeKind      string
	DeviceState           string
	ErasureState          string
	PendingReason         string
	MembershipChangeKind  string
	MembershipChangeState string
)

func convertEnumeration[T ~string](value fmt.Stringer) T { return T(strings.ToLower(value.String())) }

// ConvertList returns the result of convert for each of items.
func ConvertList[S, T any](items []S, convert func(S) T) []T {
	results := make([]T, len(items))
	for index, item := range items {
		results[index] = convert(item)
	}
	return results
}

// Position locates an accepted record in its group's log.
type Position struct {
	Sequence, Epoch uint64
}

// GroupSummary describes a group for a list of conversations.
type GroupSummary struct {
	GroupID         string
	Sequence, Epoch uint64
	// Without evicted users.
	MemberCount int64
	// Up to five members, possibly the own user.
	SomeMembers []string
	// The device has yet to join, so the members are outdated or unset.
	NeedsResync bool
}

func convertSummary(source device.GroupSummary) *GroupSummary {
	return &GroupSummary{source.ID.String(), source.Sequence, source.Epoch, int64(source.MemberCount), source.SomeMembers, source.NeedsResync}
}

// Event is an item of the inbox. The events of a group are in log order.
type Event struct {
	Kind            EventKind
	GroupID, Sender string
	Sequence, Epoch uint64
	// The inclusive end of a gap.
	LastSequence uint64
	// When the service accepted the record, or zero.
	UnixMs    int64
	Plaintext []byte
	Changes   []*MemberChange
	// Null except in a device event, which has no group.
	Device *DeviceChange
	Token  string
}

// DeviceChange is the subject of a device event.
type DeviceChange struct {
	DeviceID, Name string
	// The ID of the device that approved or reported it, or empty.
	Actor string
}

// MemberChange is the effect of one commit on one user.
type MemberChange struct {
	User string
	Kind MemberChangeKind
}

func convertEvent(source device.Event) *Event {
	event := &Event{
		Kind: convertEnumeration[EventKind](source.Kind), GroupID: source.Group.String(), Sender: source.Sender,
		Sequence: source.Sequence, Epoch: source.Epoch, LastSequence: source.LastSequence,
		Plaintext: source.Plaintext, Token: issueEventToken(source),
		Changes: ConvertList(source.Changes, func(change device.MemberChange) *MemberChange {
			return &MemberChange{change.User, convertEnumeration[MemberChangeKind](change.Kind)}
		}),
	}
	if change := source.Device; change != nil {
		event.GroupID, event.Device = "", &DeviceChange{DeviceID: change.ID.String(), Name: change.Name}
		if change.Actor != (device.ID{}) {
			event.Device.Actor = change.Actor.String()
		}
	}
	if !source.Time.IsZero() {
		event.UnixMs = source.Time.UnixMilli()
	}
	return event
}

// SafetyNumber identifies the keys of one user.
type SafetyNumber struct {
	// Eight blocks of five digits.
	Digits string
	// The groups in which the user's leaf has another number.
	MismatchedGroupIDs []string
}

// DeviceInfo describes one of the user's devices.
type DeviceInfo struct {
	DeviceID, Name string
	State          DeviceState
	Connected      bool
	// The ID of the device that let this one into the account, or empty.
	ApprovedBy                                    string
	CreatedUnixMs, ApprovedUnixMs, LastSeenUnixMs int64
	// Orders the revoked devices by their revocation.
	RevocationCount uint64
	// Null unless its erasure was requested.
	Erasure *Erasure
}

// Erasure is the request that a revoked device delete its store.
type Erasure struct {
	State ErasureState
	// The ID of the requesting device, or empty for the help desk.
	RequestedBy                      string
	RequestedUnixMs, ConfirmedUnixMs int64
}

func convertErasure(source *korvelv1.Erasure) *Erasure {
	if source == nil {
		return nil
	}
	return &Erasure{
		convertEnumeration[ErasureState](source.State), hex.EncodeToString(source.RequestedBy), source.RequestedUnixMs, source.ConfirmedUnixMs,
	}
}

func convertDevice(source *korvelv1.Device) *DeviceInfo {
	return &DeviceInfo{
		DeviceID: hex.EncodeToString(source.Key), Name: source.Name, State: convertEnumeration[DeviceState](source.State),
		Connected: source.Connected, ApprovedBy: hex.EncodeToString(source.ApprovedBy), CreatedUnixMs: source.CreatedUnixMs,
		ApprovedUnixMs: source.ApprovedUnixMs, LastSeenUnixMs: source.LastSeenUnixMs, RevocationCount: source.RevocationCount,
		Erasure: convertErasure(source.Erasure),
	}
}

// RevocationStatus is the progress of a revocation.
type RevocationStatus struct {
	// No group accepts a message that the revoked device could decrypt.
	Sealed bool
	// The device is locked out, and every group is sealed.
	Enforced bool
	// It is enforced, and no restore can reverse that.
	Acknowledged bool
	Done         bool
	// A number of groups.
	RefreshedCount, EvictedCount, PendingCount, UnsealedCount int64
	Pending                                                   []*PendingGroup
	// The revoked device's adds, removals and leaves, or -1 if this status has not counted them.
	MembershipChangeCount int64
	// Has at most 100 additions. Null if this status has not read it.
	Review *Review
}

// PendingGroup is a group in which a revocation is not done.
type PendingGroup struct {
	GroupID string
	Reason  PendingReason
	Sealed  bool
}

func convertStatus(source *korvelv1.RevocationStatus) *RevocationStatus {
	if source == nil {
		return nil
	}
	status := &RevocationStatus{
		Sealed: source.Sealed, Enforced: source.Enforced, Acknowledged: source.Acknowledged, Done: source.Done,
		RefreshedCount: int64(source.RefreshedCount), EvictedCount: int64(source.EvictedCount),
		PendingCount: int64(source.PendingCount), UnsealedCount: int64(source.UnsealedCount),
		MembershipChangeCount: -1, Review: convertReview(source.Review),
		Pending: ConvertList(source.Pending, func(group *korvelv1.PendingGroup) *PendingGroup {
			return &PendingGroup{hex.EncodeToString(group.GroupId), convertEnumeration[PendingReason](group.Reason), group.Sealed}
		}),
	}
	if source.MembershipChangeCount != nil {
		status.MembershipChangeCount = int64(*source.MembershipChangeCount)
	}
	return status
}

// Review lists who has access through a revoked device.
type Review struct {
	// The user has yet to decide on the entries.
	Open bool
	// Every shard has answered.
	Complete bool
	// An added user has added another whom only the help desk can remove.
	NeedsAdministrator bool
	// The devices that the revoked one approved, to any depth. Revoked ones are included.
	Devices []*DeviceInfo
	// The present members whom those devices added, to any depth.
	Additions []*MembershipChange
	Token     string
}

func convertReview(source *korvelv1.Review) *Review {
	if source == nil {
		return nil
	}
	return &Review{
		Open: source.IsOpen, Complete: source.IsComplete, NeedsAdministrator: source.NeedsAdministrator,
		Devices: ConvertList(source.Devices, convertDevice), Additions: ConvertList(source.Additions, convertChange),
		Token: encodeToken(source),
	}
}

// MembershipChange is an add, a removal or a leave that a revoked device caused.
type MembershipChange struct {
	GroupID, User string
	// The added user who made the change. Empty if the device made it.
	Actor  string
	Kind   MembershipChangeKind
	State  MembershipChangeState
	UnixMs int64
	Token  string
}

func convertChange(source *korvelv1.MembershipChange) *MembershipChange {
	return &MembershipChange{
		GroupID: hex.EncodeToString(source.GroupId), User: source.User, Actor: source.Actor, UnixMs: source.UnixMs,
		Kind: convertEnumeration[MembershipChangeKind](source.Kind), State: convertEnumeration[MembershipChangeState](source.State),
		Token: encodeToken(source),
	}
}

// SentMessage locates a message that a revoked device sent. Its fields are those of the message's event.
type SentMessage struct {
	GroupID         string
	Sequence, Epoch uint64
	UnixMs          int64
}

func convertSentMessage(source *korvelv1.SentMessage) *SentMessage {
	return &SentMessage{hex.EncodeToString(source.GroupId), source.Sequence, source.Epoch, source.UnixMs}
}
