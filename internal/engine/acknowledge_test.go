package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// requireNextMessage fails unless the next event of d, apart from changes of members and devices, is a message with text.
func (h *harness) requireNextMessage(d *fixture.Device, text string) engine.Event {
	h.Helper()
	for {
		event, err := d.Receive(h.ctx)
		h.requireNoError(err)
		if event.Kind == engine.EventJoined || event.Kind == engine.EventMembersChanged || event.Device != nil {
			continue
		} else if event.Kind != engine.EventMessage || string(event.Plaintext) != text {
			h.Fatalf("received %s %q at sequence %d, expected the message %q", event.Kind, event.Plaintext, event.Sequence, text)
		}
		return event
	}
}

func TestRepeatedAcknowledgeAfterReopeningKeepsUnreadEvents(t *testing.T) {
	h := newHarness(t)
	sender, receiver := h.enrolUser(), h.enrolUser()
	group := h.createGroup(sender, receiver)
	joined := h.receiveEvent(receiver, engine.EventJoined)
	h.requireNoError(receiver.Acknowledge(joined))
	receiver = h.reopenDevice(receiver, receiver.Config.Store)
	h.requireSuccess(sender.Send(h.ctx, group, []byte("unread")))
	h.requireNoError(receiver.SyncGroup(h.ctx, group))

	h.requireNoError(receiver.Acknowledge(joined))
	h.requireNextMessage(receiver, "unread")
	h.requireNextMessage(h.reopenDevice(receiver, receiver.Config.Store), "unread")
}

func TestFirstAcknowledgeAfterReopeningDeletesTheEvent(t *testing.T) {
	h := newHarness(t)
	sender, receiver := h.enrolUser(), h.enrolUser()
	group := h.createGroup(sender, receiver)
	h.requireSuccess(sender.Send(h.ctx, group, []byte("handled")))
	h.requireSuccess(sender.Send(h.ctx, group, []byte("unread")))
	handled := h.requireNextMessage(receiver, "handled")
	receiver = h.reopenDevice(receiver, receiver.Config.Store)

	h.requireNoError(receiver.Acknowledge(handled))
	h.requireNextMessage(receiver, "unread")
	h.requireNextMessage(h.reopenDevice(receiver, receiver.Config.Store), "unread")
}
