package engine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
)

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
)

var eventKindNames = map[EventKind]string{
	EventMessage: "message", EventGap: "gap", EventJoined: "joined", EventRemoved: "removed", EventMalformedCommit: "malformed_commit",
	EventMembersChanged: "members_changed", EventRestored: "restored",
	EventDeviceLinked: "device_linked", EventDeviceRevoked: "device_revoked",
}

// String returns the kind's name in snake case.
func (k EventKind) String() string { return eventKindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k EventKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// Event is an item for the application. The events of a group are in log order.
type Event struct {
	Kind  EventKind
	Group GroupID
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

// DeviceChange is the subject of a device event.
type DeviceChange struct {
	ID   ID
	Name string
	// Actor has approved or reported the device. It is zero if no other device has.
	Actor ID
}

func newDeviceChange(key []byte, name string, actorKey []byte) *DeviceChange {
	change := &DeviceChange{Name: name}
	copy(change.ID[:], key)
	copy(change.Actor[:], actorKey)
	return change
}

// ObservationKind says what an Observation reports.
type ObservationKind uint8

const (
	// ObservedCommitAttempt precedes the submission of a new commit or Update proposal.
	ObservedCommitAttempt ObservationKind = iota + 1
	// ObservedCommit follows the application of any member's commit.
	ObservedCommit
	// ObservedJoin follows a join. Epoch is the epoch that was joined.
	ObservedJoin
	// ObservedGeneration reports that the device took an operation generation.
	ObservedGeneration
)

// Observation is one protocol step, for recording histories. Its slices must not be modified.
type Observation struct {
	Kind  ObservationKind
	Group GroupID
	// Epoch is the epoch in which Commit was sent. Sequence is zero in an attempt.
	Sequence, Epoch uint64
	Sender          string
	// Commit is the MLSMessage, and EpochAuthenticator belongs to the epoch that it starts.
	Commit, EpochAuthenticator []byte
	// Refresh reports that Commit raises the revocation count of this user's leaf.
	Refresh, External bool
	// IsAbridged reports that Commit lacks the path secrets of other members.
	IsAbridged bool

	// EpochID, OperationType and Generation are set with ObservedGeneration, and with an attempt that has a new leaf.
	EpochID       []byte
	OperationType uint8
	Generation    uint32
}

func (d *Device) observe(observation Observation) {
	if d.config.Observe != nil {
		d.config.Observe(observation)
	}
}

// Above maxInboxBytes of events in memory, background work decrypts no further record.
const maxInboxBytes = 4 << 20

// inbox queues the events that Receive has not returned. With a store, their content is only there.
type inbox struct {
	changed   signal
	mutex     sync.Mutex
	entries   []inboxEntry
	lastIndex uint64
	// byteCount is the size of the events in memory.
	byteCount atomic.Int64
}

func (i *inbox) hasCapacity() bool { return i.byteCount.Load() <= maxInboxBytes }

// countInboxEvent adds the size of event to the inbox's for a sign of 1, and subtracts it for -1.
func (d *Device) countInboxEvent(event *Event, sign int64) {
	change := sign * int64(len(event.Plaintext)+recordOverheadBytes)
	if total := d.inbox.byteCount.Add(change); total > maxInboxBytes != (total-change > maxInboxBytes) {
		d.capacityChanged.broadcast()
	}
}

type inboxEntry struct {
	index uint64
	batch *persist.Batch
	event *Event
}

func formatInboxKey(index uint64) string {
	return fmt.Sprintf("%s%016x", inboxPrefix, index)
}

func (i *inbox) load(source store.Store) (invalidKeys []string, err error) {
	err = store.ScanKeys(source, inboxPrefix, func(key string) error {
		index, err := strconv.ParseUint(strings.TrimPrefix(key, inboxPrefix), 16, 64)
		if err != nil || key != formatInboxKey(index) {
			invalidKeys = append(invalidKeys, key)
		} else {
			i.entries, i.lastIndex = append(i.entries, inboxEntry{index: index}), max(i.lastIndex, index)
		}
		return nil
	})
	slices.SortFunc(i.entries, func(a, b inboxEntry) int { return cmp.Compare(a.index, b.index) })
	return invalidKeys, err
}

// publish stores changes and events in one transaction, and hands the events to the application.
func (d *Device) publish(changes []store.Change, events []Event) {
	if handle := d.config.HandleEvent; handle != nil {
		for _, event := range events {
			handle(event)
		}
		events = nil
	}
	if len(changes)+len(events) == 0 {
		return
	}
	d.inbox.mutex.Lock()
	defer d.inbox.mutex.Unlock()
	var batch *persist.Batch
	if d.writer != nil {
		for offset, event := range events {
			changes = append(changes, encodeChange(formatInboxKey(d.inbox.lastIndex+1+uint64(offset)), encodeEvent(event)))
		}
		batch = d.writer.Enqueue(changes)
	}
	for offset := range events {
		d.inbox.lastIndex++
		entry := inboxEntry{index: d.inbox.lastIndex, batch: batch}
		if d.writer == nil {
			entry.event = &events[offset]
			d.countInboxEvent(entry.event, 1)
		}
		d.inbox.entries = append(d.inbox.entries, entry)
		d.inbox.changed.broadcast()
	}
}

// Receive waits for the next event. An event is returned only once it is durable together with the
// state that decrypted it, and is returned again after a restart until it is acknowledged. ctx
// ends only the wait on an empty inbox, so calls with a cancelled ctx drain the inbox.
func (d *Device) Receive(ctx context.Context) (Event, error) {
	for {
		changed := d.inbox.changed.getChannel()
		entry, isFound := d.inbox.peek()
		if err := d.Err(); err != nil && (!isFound || !errors.Is(err, ErrStorage)) {
			return Event{}, err
		}
		if isFound {
			event, err := d.readEvent(entry)
			if d.inbox.finishRead(entry, err == nil) {
				if entry.event != nil {
					d.countInboxEvent(entry.event, -1)
				}
				return event, err
			}
			continue
		}
		select {
		case <-changed:
		case <-d.ctx.Done():
		case <-ctx.Done():
			return Event{}, context.Cause(ctx)
		}
	}
}

func (i *inbox) peek() (entry inboxEntry, isFound bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.entries) == 0 {
		return inboxEntry{}, false
	}
	return i.entries[0], true
}

// finishRead removes entry if it was read. It returns false if a concurrent Receive took entry.
func (i *inbox) finishRead(entry inboxEntry, wasRead bool) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isFirst := len(i.entries) > 0 && i.entries[0].index == entry.index
	if isFirst && wasRead {
		i.entries[0] = inboxEntry{}
		i.entries = i.entries[1:]
	}
	return isFirst
}

func (d *Device) readEvent(entry inboxEntry) (Event, error) {
	if entry.event != nil {
		return *entry.event, nil
	}
	if err := entry.batch.Wait(context.Background()); err != nil {
		return Event{}, err
	}
	value, err := d.readInboxValue(entry.index)
	if err != nil {
		return Event{}, err
	} else if value == nil {
		return Event{}, fmt.Errorf("%w: inbox entry %d is missing", ErrStorage, entry.index)
	}
	var stored storepb.Event
	if err := stored.UnmarshalVT(value); err != nil {
		return Event{}, fmt.Errorf("%w: decoding inbox entry %d: %w", ErrStorage, entry.index, err)
	}
	event := decodeEvent(&stored)
	event.inboxIndex, event.inboxDigest = entry.index, sha256.Sum256(value)
	return event, nil
}

// readInboxValue returns nil for a deleted entry, and a gap in an unknown group for a damaged one (P7).
func (d *Device) readInboxValue(index uint64) ([]byte, error) {
	value, err := d.writer.Find(formatInboxKey(index))
	if errors.Is(err, store.ErrCorrupt) {
		return encodeEvent(Event{Kind: EventGap}).MarshalVT()
	}
	return value, err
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
		Sender: stored.Sender, Plaintext: stored.Plaintext, Time: decodeTime(stored.UnixMs),
	}
	copy(event.Group[:], stored.GroupId)
	if change := stored.Device; change != nil {
		event.Device = newDeviceChange(change.Key, change.Name, change.ActorKey)
	}
	for _, change := range stored.Changes {
		event.Changes = append(event.Changes, MemberChange{change.User, MemberChangeKind(change.Kind)})
	}
	return event
}

// decodeTime returns the zero Time for zero.
func decodeTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

// Acknowledge durably deletes events, which Receive returned, from the inbox. One call costs one
// disk synchronisation, whatever the number of events.
func (d *Device) Acknowledge(events ...Event) error {
	if err := d.Err(); errors.Is(err, ErrClosed) {
		return err
	}
	if d.writer == nil {
		return nil
	}
	var indexes []uint64
	for _, event := range events {
		isStored, err := d.isEventStored(event)
		if err != nil {
			return err
		} else if isStored {
			indexes = append(indexes, event.inboxIndex)
		}
	}
	changes := make([]store.Change, len(indexes))
	for offset, index := range indexes {
		d.inbox.removeEntry(index)
		changes[offset].Key = formatInboxKey(index)
	}
	return d.writer.Enqueue(changes).Wait(context.Background())
}

// isEventStored reports whether the entry at event.inboxIndex is still event. Open reuses the indexes of deleted entries.
func (d *Device) isEventStored(event Event) (bool, error) {
	value, err := d.readInboxValue(event.inboxIndex)
	return value != nil && sha256.Sum256(value) == event.inboxDigest, err
}

// removeEntry keeps Receive from returning an event that it has returned before the store was reopened.
func (i *inbox) removeEntry(index uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	compareIndex := func(entry inboxEntry, index uint64) int { return cmp.Compare(entry.index, index) }
	if offset, isFound := slices.BinarySearchFunc(i.entries, index, compareIndex); isFound {
		copy(i.entries[1:], i.entries[:offset])
		i.entries = i.entries[1:]
	}
}
