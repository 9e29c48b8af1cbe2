package group

import (
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// EventBuffer converts results to events, reusing the memory of earlier ones.
type EventBuffer struct {
	// Events is valid until Reset.
	Events []*servicepb.GroupEvent
	slots  []*eventSlot
}

type eventSlot struct {
	event   servicepb.GroupEvent
	record  korvelv1.Record
	records [1]*korvelv1.Record
}

// AddResult adds an event if the command appended records.
func (b *EventBuffer) AddResult(result *Result) {
	if result.message == nil && (result.Effects == nil || len(result.Records) == 0) {
		return
	}
	if len(b.Events) == len(b.slots) {
		b.slots = append(b.slots, &eventSlot{})
	}
	slot := b.slots[len(b.Events)]
	b.Events, slot.event.GroupId = append(b.Events, &slot.event), result.GroupID[:]
	if result.message == nil {
		result.fillEvent(&slot.event)
		return
	}
	stored, _ := parseRecord(result.message) // Apply has parsed it.
	slot.records[0], slot.event.Records = stored.fillRecord(&slot.record, result.Sequence), slot.records[:]
}

func (e *Effects) fillEvent(event *servicepb.GroupEvent) {
	first := e.Records[0]
	event.Records, event.AddedUsers, event.RemovedUsers = e.Records, e.AddedUsers, e.RemovedUsers
	event.AbridgementPlan = e.AbridgementPlan
	if first.Kind != korvelv1.Record_COMMIT || len(e.AddedUsers)+len(e.RemovedUsers) > 0 {
		return
	}
	event.IsDeferrable = len(e.Records) == 1
	for _, report := range e.Reports {
		event.RefreshedUsers = append(event.RefreshedUsers, report.User)
		if report.ClosedAttempt != nil && report.User != first.User { // The user's leaf was replaced.
			event.IsDeferrable = false
		}
	}
}

// Reset empties the buffer and releases the commands that its events refer to.
func (b *EventBuffer) Reset() {
	for _, slot := range b.slots[:len(b.Events)] {
		*slot = eventSlot{}
	}
	b.Events = b.Events[:0]
}
