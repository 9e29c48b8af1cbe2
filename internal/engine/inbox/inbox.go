package inbox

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

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
)

// Above maxInboxBytes of events in memory, background work decrypts no further record.
const maxInboxBytes = 4 << 20

// eventOverheadBytes is the size of an event in memory, without its plaintext.
const eventOverheadBytes = 256

// Inbox queues the events that Receive has not returned. With a store, their content is only there.
type Inbox struct {
	writer          *persist.Writer
	lifecycle       Lifecycle
	handleEvent     func(Event)
	capacityChanged *concurrency.Signal
	changed         concurrency.Signal

	mutex     sync.Mutex
	entries   []queuedEntry
	lastIndex uint64
	// byteCount is the size of the events in memory.
	byteCount atomic.Int64
}

// Lifecycle tells whether the device has stopped.
type Lifecycle interface {
	// Err returns why the device has stopped, or nil.
	Err() error
	// Context ends when the device stops.
	Context() context.Context
}

// New returns an empty inbox. writer is nil without a store. handleEvent, unless nil, takes each event instead of the queue.
// capacityChanged is broadcast when HasCapacity changes.
func New(writer *persist.Writer, lifecycle Lifecycle, handleEvent func(Event), capacityChanged *concurrency.Signal) *Inbox {
	return &Inbox{writer: writer, lifecycle: lifecycle, handleEvent: handleEvent, capacityChanged: capacityChanged}
}

// HasCapacity reports whether background work may decrypt another record.
func (i *Inbox) HasCapacity() bool { return i.byteCount.Load() <= maxInboxBytes }

// countEvent adds the size of event to the inbox's for a sign of 1, and subtracts it for -1.
func (i *Inbox) countEvent(event *Event, sign int64) {
	change := sign * int64(len(event.Plaintext)+eventOverheadBytes)
	if total := i.byteCount.Add(change); total > maxInboxBytes != (total-change > maxInboxBytes) {
		i.capacityChanged.Broadcast()
	}
}

type queuedEntry struct {
	index uint64
	batch *persist.Batch
	event *Event
}

func formatKey(index uint64) string {
	return fmt.Sprintf("%s%016x", persist.InboxPrefix, index)
}

// Load lists the events of source, and returns the keys that are malformed.
func (i *Inbox) Load(source store.Store) (invalidKeys []string, err error) {
	err = store.ScanKeys(source, persist.InboxPrefix, func(key string) error {
		index, err := strconv.ParseUint(strings.TrimPrefix(key, persist.InboxPrefix), 16, 64)
		if err != nil || key != formatKey(index) {
			invalidKeys = append(invalidKeys, key)
		} else {
			i.entries, i.lastIndex = append(i.entries, queuedEntry{index: index}), max(i.lastIndex, index)
		}
		return nil
	})
	slices.SortFunc(i.entries, func(a, b queuedEntry) int { return cmp.Compare(a.index, b.index) })
	return invalidKeys, err
}

// Publish stores changes and events in one transaction, and hands the events to the application.
func (i *Inbox) Publish(changes []store.Change, events []Event) {
	if handle := i.handleEvent; handle != nil {
		for _, event := range events {
			handle(event)
		}
		events = nil
	}
	if len(changes)+len(events) == 0 {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	var batch *persist.Batch
	if i.writer != nil {
		for offset, event := range events {
			changes = append(changes, persist.EncodeChange(formatKey(i.lastIndex+1+uint64(offset)), encodeEvent(event)))
		}
		batch = i.writer.Enqueue(changes)
	}
	for offset := range events {
		i.lastIndex++
		entry := queuedEntry{index: i.lastIndex, batch: batch}
		if i.writer == nil {
			entry.event = &events[offset]
			i.countEvent(entry.event, 1)
		}
		i.entries = append(i.entries, entry)
		i.changed.Broadcast()
	}
}

// Receive waits for the next event. An event is returned only once it is durable together with the
// state that decrypted it, and is returned again after a restart until it is acknowledged. ctx
// ends only the wait on an empty inbox, so calls with a cancelled ctx drain the inbox.
func (i *Inbox) Receive(ctx context.Context) (Event, error) {
	for {
		changed := i.changed.GetChannel()
		entry, isFound := i.peek()
		if err := i.lifecycle.Err(); err != nil && (!isFound || !errors.Is(err, failure.ErrStorage)) {
			return Event{}, err
		}
		if isFound {
			event, err := i.readEvent(entry)
			if i.finishRead(entry, err == nil) {
				if entry.event != nil {
					i.countEvent(entry.event, -1)
				}
				return event, err
			}
			continue
		}
		select {
		case <-changed:
		case <-i.lifecycle.Context().Done():
		case <-ctx.Done():
			return Event{}, context.Cause(ctx)
		}
	}
}

func (i *Inbox) peek() (entry queuedEntry, isFound bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.entries) == 0 {
		return queuedEntry{}, false
	}
	return i.entries[0], true
}

// finishRead removes entry if it was read. It returns false if a concurrent Receive took entry.
func (i *Inbox) finishRead(entry queuedEntry, wasRead bool) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isFirst := len(i.entries) > 0 && i.entries[0].index == entry.index
	if isFirst && wasRead {
		i.entries[0] = queuedEntry{}
		i.entries = i.entries[1:]
	}
	return isFirst
}

func (i *Inbox) readEvent(entry queuedEntry) (Event, error) {
	if entry.event != nil {
		return *entry.event, nil
	}
	if err := entry.batch.Wait(context.Background()); err != nil {
		return Event{}, err
	}
	value, err := i.readValue(entry.index)
	if err != nil {
		return Event{}, err
	} else if value == nil {
		return Event{}, fmt.Errorf("%w: inbox entry %d is missing", failure.ErrStorage, entry.index)
	}
	var stored storepb.Event
	if err := stored.UnmarshalVT(value); err != nil {
		return Event{}, fmt.Errorf("%w: decoding inbox entry %d: %w", failure.ErrStorage, entry.index, err)
	}
	event := decodeEvent(&stored)
	event.inboxIndex, event.inboxDigest = entry.index, sha256.Sum256(value)
	return event, nil
}

// readValue returns nil for a deleted entry, and a gap in an unknown group for a damaged one (P7).
func (i *Inbox) readValue(index uint64) ([]byte, error) {
	value, err := i.writer.Find(formatKey(index))
	if errors.Is(err, store.ErrCorrupt) {
		return encodeEvent(Event{Kind: EventGap}).MarshalVT()
	}
	return value, err
}

// Acknowledge durably deletes events, which Receive returned, from the inbox. One call costs one
// disk synchronisation, whatever the number of events.
func (i *Inbox) Acknowledge(events ...Event) error {
	if err := i.lifecycle.Err(); errors.Is(err, failure.ErrClosed) {
		return err
	}
	if i.writer == nil {
		return nil
	}
	var indexes []uint64
	for _, event := range events {
		isStored, err := i.isEventStored(event)
		if err != nil {
			return err
		} else if isStored {
			indexes = append(indexes, event.inboxIndex)
		}
	}
	changes := make([]store.Change, len(indexes))
	for offset, index := range indexes {
		i.removeEntry(index)
		changes[offset].Key = formatKey(index)
	}
	return i.writer.Enqueue(changes).Wait(context.Background())
}

// isEventStored reports whether the entry at event.inboxIndex is still event. Open reuses the indexes of deleted entries.
func (i *Inbox) isEventStored(event Event) (bool, error) {
	value, err := i.readValue(event.inboxIndex)
	return value != nil && sha256.Sum256(value) == event.inboxDigest, err
}

// removeEntry keeps Receive from returning an event that it has returned before the store was reopened.
func (i *Inbox) removeEntry(index uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	compareIndex := func(entry queuedEntry, index uint64) int { return cmp.Compare(entry.index, index) }
	if offset, isFound := slices.BinarySearchFunc(i.entries, index, compareIndex); isFound {
		copy(i.entries[1:], i.entries[:offset])
		i.entries = i.entries[1:]
	}
}
