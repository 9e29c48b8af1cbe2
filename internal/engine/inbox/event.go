package inbox

import (
	"crypto/sha256"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/storepb"
)

// DeviceChange is the subject of a device event.
type DeviceChange struct {
	ID   credential.DeviceID
	Name string
	// Actor has approved or reported the device. It is zero if no other device has.
	Actor credential.DeviceID
}

// NewDeviceChange takes the public keys of the device and of the actor, which may be empty.
func NewDeviceChange(key []byte, name string, actorKey []byte) *DeviceChange {
	change := &DeviceChange{Name: name}
	copy(change.ID[:], key)
	copy(change.Actor[:], actorKey)
	return change
}

// EventKind says what an Event reports.
type EventKind uint8

const (
	// EventMessage is an application message of another member or of a sibling. A device does not
	// receive its own messages.
	EventMessage EventKind = iota + 1
	// EventGap reports that the records from Sequence to LastSequence cannot be read (P7). With a zero Group, it replaces
	// one event that was damaged in the store.
	EventGap
	// EventJoined reports that this device reads the group after Sequence.
	EventJoined
	// EventRemoved reports that the user's leaf was removed.
	EventRemoved
	// EventMalformedCommit reports a commit of Sender that this device cannot process. The
	// device recovers by itself.
	EventMalformedCommit
	// EventMembersChanged reports a commit of Sender that added, removed or replaced leaves.
	EventMembersChanged
	// EventRestored reports that the service has lost the end of the group's log in a restore. The records
	// after LastSequence, which is zero if it is unknown, will reach no member that lacks them.
	EventRestored
	// EventDeviceLinked and EventDeviceRevoked report a change of the user's other devices. They have no Group.
	EventDeviceLinked
	EventDeviceRevoked
	// EventSafetyNumberChanged reports that the leaf of Sender has another safety number from Epoch on.
	EventSafetyNumberChanged
)

var eventKindNames = map[EventKind]string{
	EventMessage: "message", EventGap: "gap", EventJoined: "joined", EventRemoved: "removed", EventMalformedCommit: "malformed_commit",
	EventMembersChanged: "members_changed", EventRestored: "restored",
	EventDeviceLinked: "device_linked", EventDeviceRevoked: "device_revoked", EventSafetyNumberChanged: "safety_number_changed",
}

// String returns the kind's name in snake case.
func (k EventKind) String() string { return eventKindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k EventKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// Event is an item for the application. The events of a group are in log order.
type Event struct {
	Kind  EventKind
	Group api.GroupID
	// Sequence is the position in the group's log, and Epoch the epoch in which the record was sent.
	Sequence, Epoch uint64
	// LastSequence is the inclusive end of an EventGap.
	LastSequence uint64
	Sender       string
	Plaintext    []byte
	// Changes belongs to an EventMembersChanged, and must not be modified.
	Changes []MemberChange
	// Time is when the service accepted the message or commit that caused the event, or zero.
	Time time.Time
	// Device is set in an EventDeviceLinked or EventDeviceRevoked.
	Device *DeviceChange

	inboxIndex  uint64
	inboxDigest [sha256.Size]byte
}

func encodeEvent(event Event) *storepb.Event {
	stored := &storepb.Event{
		Kind: uint32(event.Kind), GroupId: event.Group[:], Sequence: event.Sequence, LastSequence: event.LastSequence,
		Epoch: event.Epoch, Sender: event.Sender, Plaintext: event.Plaintext,
	}
	if !event.Time.IsZero() {
		stored.UnixMs = event.Time.UnixMilli()
	}
	if change := event.Device; change != nil {
		stored.Device = &storepb.DeviceChange{Key: change.ID[:], Name: change.Name, ActorKey: change.Actor[:]}
	}
	for _, change := range event.Changes {
		stored.Changes = append(stored.Changes, &storepb.MemberChange{User: change.User, Kind: uint32(change.Kind)})
	}
	return stored
}

func decodeEvent(stored *storepb.Event) Event {
	event := Event{
		Kind: EventKind(stored.Kind), Sequence: stored.Sequence, LastSequence: stored.LastSequence, Epoch: stored.Epoch,
		Sender: stored.Sender, Plaintext: stored.Plaintext, Time: DecodeTime(stored.UnixMs),
	}
	copy(event.Group[:], stored.GroupId)
	if change := stored.Device; change != nil {
		event.Device = NewDeviceChange(change.Key, change.Name, change.ActorKey)
	}
	for _, change := range stored.Changes {
		event.Changes = append(event.Changes, MemberChange{User: change.User, Kind: MemberChangeKind(change.Kind)})
	}
	return event
}

// DecodeTime returns the zero Time for zero.
func DecodeTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}
