package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A heartbeat is one write in a batch. The ping that it replaces also costs two reads and several thread wake-ups.
// See journal/heartbeats.md.
const (
	// The ping delay doubles with each heartbeat. With each write of pushes it loses one part in pingDelayDecayDivisor
	// and pingDelayDecayStep. It therefore settles at a few times the usual gap between pushes.
	minPingDelay, initialPingDelay = 1250 * time.Millisecond, 2500 * time.Millisecond
	pingDelayDecayDivisor          = 32
	// pingDelayDecayStep makes up for the heartbeats that only heartbeatMargin causes.
	pingDelayDecayStep = heartbeatMargin * 2 / 5
	// maxActivePingDelay bounds the delay for activeDuration after a push, unless the client is in the background.
	maxActivePingDelay = 9 * time.Second
	activeDuration     = time.Minute
	// A heartbeat is due heartbeatMargin before the ping. That covers one controlInterval and the network's jitter.
	heartbeatMargin = 250 * time.Millisecond
)

var (
	fieldIsBackground = wirefield.FindNumber(&korvelv1.ClientFrame{}, "is_background")
	fieldPingDelay    = wirefield.FindNumber(&korvelv1.ServerFrame{}, "ping_delay_ms")
)

// heartbeat is the schedule of one connection. Its outbox's mutex guards it.
type heartbeat struct {
	// slot is nil unless the client has asked for heartbeats.
	slot         *heartbeatSlot
	pingDelay    time.Duration
	pushTime     time.Duration
	isBackground bool
	// hasPushes reports that pushes were queued since the last frame.
	hasPushes bool
}

// stampFrame adds the ping delay to frame, which is about to be written. If frame is nil, so is the result unless a
// heartbeat is due.
func (h *heartbeat) stampFrame(frame []byte, now time.Duration) []byte {
	if h.slot == nil {
		return frame
	}
	isDue := h.slot.isDue(now)
	if frame == nil && !isDue {
		return nil
	}
	if h.hasPushes {
		h.pingDelay = max(h.pingDelay-h.pingDelay/pingDelayDecayDivisor-pingDelayDecayStep, minPingDelay)
		h.pushTime, h.hasPushes = now, false
	} else if isDue {
		h.pingDelay *= 2
	}
	switch {
	case h.isBackground:
		h.pingDelay = korvelv1.MaxPingDelay
	case now-h.pushTime < activeDuration:
		h.pingDelay = min(h.pingDelay, maxActivePingDelay)
	default:
		h.pingDelay = min(h.pingDelay, korvelv1.MaxPingDelay)
	}
	h.slot.dueTime.Store(int64(now + h.pingDelay.Truncate(time.Millisecond) - heartbeatMargin)) // as announced
	frame = growFrame(frame, len(frame)+maxFieldHeaderBytes)
	return wirefield.AppendVarint(frame, fieldPingDelay, uint64(h.pingDelay.Milliseconds()))
}

// setBackground handles ClientFrame.is_background.
func (o *outbox) setBackground(isBackground bool) {
	o.pushes.SetBackground(isBackground)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	h := &o.heartbeat
	if o.isClosed {
		return
	}
	switch {
	case h.slot == nil:
		h.slot, h.pingDelay = o.connection.gateway.heartbeats.addSlot(o), initialPingDelay
		h.slot.dueTime.Store(int64(readClock() + initialPingDelay - heartbeatMargin))
	case h.isBackground && !isBackground: // The client is sent its batched pushes and a shorter delay.
		h.pingDelay = minPingDelay
		h.slot.dueTime.Store(0)
		o.startWriter()
	}
	h.isBackground = isBackground
}

// markDue makes the next flushIfDue start a writer.
func (o *outbox) markDue(now time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isWriting {
		o.flushTime = now
	}
}

type heartbeatSlot struct {
	dueTime atomic.Int64
	outbox  atomic.Pointer[outbox] // nil while the slot is free
}

func (s *heartbeatSlot) isDue(now time.Duration) bool { return s.dueTime.Load() <= int64(now) }

const slotsPerPage = 256

// heartbeatTable holds the times of all heartbeats contiguously. Every write moves one, so scanning them costs
// less than keeping them sorted. Its mutex is taken last.
type heartbeatTable struct {
	mutex     sync.Mutex
	pages     []*[slotsPerPage]heartbeatSlot
	freeSlots []*heartbeatSlot
}

func (t *heartbeatTable) addSlot(o *outbox) *heartbeatSlot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.freeSlots) == 0 {
		page := new([slotsPerPage]heartbeatSlot)
		t.pages = append(t.pages, page)
		for index := range page {
			t.freeSlots = append(t.freeSlots, &page[index])
		}
	}
	slot := t.freeSlots[len(t.freeSlots)-1]
	t.freeSlots = t.freeSlots[:len(t.freeSlots)-1]
	slot.outbox.Store(o)
	return slot
}

// releaseSlot accepts nil.
func (t *heartbeatTable) releaseSlot(slot *heartbeatSlot) {
	if slot == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot.outbox.Store(nil)
	t.freeSlots = append(t.freeSlots, slot)
}

func (t *heartbeatTable) run(ctx context.Context) {
	// Waking with the flusher's tick saves a wake-up.
	for shard.SleepContext(ctx, controlInterval-readClock()%controlInterval) {
		now := readClock()
		outboxes := t.listDueOutboxes(now)
		for _, o := range outboxes {
			o.markDue(now)
		}
		if len(outboxes) > 0 {
			go flushOutboxes(outboxes, now)
		}
	}
}

func (t *heartbeatTable) listDueOutboxes(now time.Duration) (outboxes []*outbox) {
	t.mutex.Lock()
	pages := t.pages
	t.mutex.Unlock()
	for _, page := range pages {
		for index := range page {
			if slot := &page[index]; slot.isDue(now) {
				if o := slot.outbox.Load(); o != nil {
					outboxes = append(outboxes, o)
				}
			}
		}
	}
	return outboxes
}
