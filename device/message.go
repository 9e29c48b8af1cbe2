package device

import (
	"context"

	"korvel.example/korvel/internal/engine"
)

// MaxPlaintextBytes bounds the plaintext of one message.
const MaxPlaintextBytes = engine.MaxPlaintextBytes

// Event is an item for the application. The events of a group are in log order. Its fields are:
//
//	Kind         EventKind
//	Group        GroupID
//	Sequence     uint64 // the position in the group's log
//	LastSequence uint64 // the inclusive end of an EventGap
//	Epoch        uint64 // the epoch in which the record was sent
//	Sender       string
//	Plaintext    []byte
//	Changes      []MemberChange // of an EventMembersChanged; must not be modified
//	Time         time.Time      // when the service accepted the message, commit or link, or zero
//	Device       *DeviceChange  // of an EventDeviceLinked or EventDeviceRevoked
type Event = engine.Event

// EventKind says what an Event reports. Its String and text encoding are its name in snake case.
type EventKind = engine.EventKind

// The values of EventKind.
const (
	// EventMessage is an application message of another member or of a sibling. A device receives
	// its own messages only with Config.DeliverOwnMessages.
	EventMessage = engine.EventMessage
	// EventGap reports that the records from Sequence to LastSequence cannot be read.
	EventGap = engine.EventGap
	// EventJoined reports that this device reads the group after Sequence. Sender, if known, added the user.
	EventJoined = engine.EventJoined
	// EventRemoved reports that the user's leaf was removed.
	EventRemoved = engine.EventRemoved
	// EventMalformedCommit reports a commit of Sender that this device cannot process. The
	// device recovers by itself.
	EventMalformedCommit = engine.EventMalformedCommit
	// EventRestored reports that the service has lost the end of the group's log in a restore. The records
	// after LastSequence, which is zero if it is unknown, will reach no member that lacks them.
	EventRestored = engine.EventRestored
	// EventMembersChanged reports a commit of Sender that added, removed or replaced leaves, or removed evicted users.
	EventMembersChanged = engine.EventMembersChanged
	// EventDeviceLinked reports that Device has entered the user's account. It has no Group.
	EventDeviceLinked = engine.EventDeviceLinked
	// EventDeviceRevoked reports that another of the user's devices, Device, is revoked. It has no Group.
	EventDeviceRevoked = engine.EventDeviceRevoked
	// EventSafetyNumberChanged reports that the user Sender, whose number this device has read with GetSafetyNumber, has
	// a leaf with another number in Group from Epoch on. Only the first such group reports it.
	EventSafetyNumberChanged = engine.EventSafetyNumberChanged
)

// DeviceChange is the subject of a device event. Its fields are:
//
//	ID    ID
//	Name  string // chosen by that device, and so perhaps by a thief
//	Actor ID     // the device that approved or reported it, or zero
type DeviceChange = engine.DeviceChange

// MemberChange is the effect of one commit on one user. Its fields are:
//
//	User string
//	Kind MemberChangeKind
type MemberChange = engine.MemberChange

// MemberChangeKind says how a membership changed. Its String and text encoding are in snake case.
type MemberChangeKind = engine.MemberChangeKind

// The values of MemberChangeKind.
const (
	// MemberAdded: Event.Sender added the user.
	MemberAdded = engine.MemberAdded
	// MemberJoinedExternally: the user had no leaf and entered without any member's consent. An honest
	// service allows that only after it has evicted the user, so applications should show it.
	MemberJoinedExternally = engine.MemberJoinedExternally
	// MemberRemoved: Event.Sender removed the user.
	MemberRemoved = engine.MemberRemoved
	// MemberRemovedByService: the user left, was evicted or was deactivated. Event.Sender only
	// committed the service's proposal. With no Sender, the service says that a user of MemberEvicted may no longer rejoin.
	MemberRemovedByService = engine.MemberRemovedByService
	// MemberReplaced: Event.Sender removed the user and added them again.
	MemberReplaced = engine.MemberReplaced
	// MemberResynced: the user replaced their leaf by external commit, which needs none of its keys.
	MemberResynced = engine.MemberResynced
	// MemberEvicted: according to the service, the user has no leaf but may rejoin. From now on this device
	// deposits the group's message keys for them, so applications should show them as a reader. No commit
	// causes it, and Event.Sender is empty.
	MemberEvicted = engine.MemberEvicted
)

// Send encrypts plaintext for the group and returns once the message is durable in its log.
func (d *Device) Send(ctx context.Context, id GroupID, plaintext []byte) (Position, error) {
	return d.engine.Send(ctx, id, plaintext)
}

// SendWithKey is Send with an idempotency key, and is safe to repeat, also after a restart. For 7 days,
// or the service's retention period if that is shorter, this device's calls with the same group and key
// log one message and return its Position. A call with another plaintext returns ErrInvalidArgument.
// key has 1 to 255 bytes, and should be random.
// If a restore has lost the message, it is sent again. If the user is no longer a member by then, the error is both
// ErrOutcomeUnknown and ErrNotMember.
func (d *Device) SendWithKey(ctx context.Context, id GroupID, plaintext []byte, key string) (Position, error) {
	return d.engine.SendWithKey(ctx, id, plaintext, key)
}

// Receive waits for the next event. An event is returned only once it is durable together with the
// state that decrypted it, and is returned again after a restart until it is acknowledged. ctx
// ends only the wait on an empty inbox, so calls with a cancelled ctx drain the inbox.
func (d *Device) Receive(ctx context.Context) (Event, error) {
	return d.engine.Receive(ctx)
}

// Acknowledge durably deletes events, which Receive returned, from the inbox. One call costs one
// disk synchronisation, whatever the number of events.
func (d *Device) Acknowledge(events ...Event) error {
	return d.engine.Acknowledge(events...)
}
