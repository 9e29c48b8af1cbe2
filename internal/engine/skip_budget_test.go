package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
)

func TestReceiverStopsFollowingTheGenerationJumpsOfOneUser(t *testing.T) {
	h := newHarness(t)
	laptop, colleague, other := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(phone, colleague, other)
	h.requireSuccess(phone.Send(h.ctx, group, nil))
	h.requireSuccess(other.Send(h.ctx, group, nil))
	phone.Disconnect()
	thief, honest := h.copyDevice(laptop, group), h.copyDevice(other, group)
	laptop.Disconnect()
	other.Disconnect()
	thief.skipGenerations(mls.MaxGenerationGap - 10)
	messages := thief.encryptMessages(4)
	for index, message := range messages {
		if index < len(messages)-1 {
			message[len(message)-1]++
		}
		h.requireNoError(thief.submitMessage(message))
	}
	honest.skipGenerations(mls.MaxGenerationGap)
	h.requireNoError(honest.submitMessage(honest.encryptMessages(1)[0]))
	phone.Connect()
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	h.requireSuccess(phone.Send(h.ctx, group, []byte("phone")))

	var rawSenders []string
	for event := (engine.Event{}); string(event.Plaintext) != "phone"; {
		var err error
		event, err = colleague.Receive(h.ctx)
		h.requireNoError(err)
		if string(event.Plaintext) == "raw" {
			rawSenders = append(rawSenders, event.Sender)
		}
	}
	if len(rawSenders) != 1 || rawSenders[0] != other.User() {
		t.Errorf("the colleague followed the jumps of %q, expected only that of %q", rawSenders, other.User())
	}
}

// A restart refills the sibling's bucket but not the colleague's, so the sibling cannot wait until its own is low.
func TestSiblingCommitsAfterOneUndecryptableJumpOfItsUser(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(phone, colleague)
	before, err := phone.Send(h.ctx, group, nil)
	h.requireNoError(err)
	thief := h.copyDevice(laptop, group)
	laptop.Disconnect()
	thief.skipGenerations(mls.MaxRetainedKeys / 2)
	message := thief.encryptMessages(1)[0]
	message[len(message)-1]++
	h.requireNoError(thief.submitMessage(message))
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	after, err := phone.Send(h.ctx, group, nil)
	h.requireNoError(err)
	if after.Epoch == before.Epoch {
		t.Errorf("the phone sent in epoch %d, expected a new epoch", after.Epoch)
	}
}
