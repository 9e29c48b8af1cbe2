package engine_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The proxy withholds the records of one group beyond lastSequence, which the other group never reaches.
func TestConsumedSecretsStayExactlyUntilEarlierRecordsAreRead(t *testing.T) {
	h := newHarness(t)
	laptop, colleague, p := h.enrolUser(), h.enrolUser(), h.startProxy()
	phone := h.linkDevice(laptop, p.configureDevice)
	slowGroup, otherGroup := h.createGroup(colleague, laptop), h.createGroup(colleague, laptop)
	sendMessage := func() uint64 { return grouptest.Must(colleague.Send(h.ctx, slowGroup, []byte("text"))).Sequence }
	for range 10 {
		sendMessage()
	}
	h.requireNoError(phone.SyncGroup(h.ctx, otherGroup))
	h.requireNoError(phone.SyncGroup(h.ctx, slowGroup))
	var lastSequence atomic.Uint64
	_, head := phone.GetBacklogSequences(slowGroup)
	lastSequence.Store(head)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		isWithheld := func(record *korvelv1.Record) bool { return record.Sequence > lastSequence.Load() }
		for _, update := range frame.GroupUpdates {
			for _, record := range update.Records {
				update.HeadSequence = max(update.HeadSequence, record.Sequence)
			}
			update.Records = slices.DeleteFunc(update.Records, isWithheld)
		}
		for _, response := range frame.Responses {
			if fetch := response.GetFetch(); fetch != nil {
				fetch.Records, fetch.HeadSequence = slices.DeleteFunc(fetch.Records, isWithheld), min(fetch.HeadSequence, lastSequence.Load())
			}
		}
	})
	withholdMessage := func() uint64 {
		sequence := sendMessage()
		h.waitUntil("the phone knows the head", func() bool { _, head := phone.GetBacklogSequences(slowGroup); return head == sequence })
		return sequence
	}
	h.waitUntil("no secret is kept", func() bool { phone.MaintainConsumedSecrets(); return !phone.HasConsumedSecrets() })
	earlierSequence := withholdMessage()
	h.requireSuccess(laptop.UpdateLeaf(h.ctx, otherGroup))
	h.requireNoError(phone.SyncGroup(h.ctx, otherGroup))
	h.waitUntil("the secret is kept", phone.HasConsumedSecrets)
	for runCount := 1; runCount <= 1000; runCount++ {
		phone.MaintainConsumedSecrets()
		if !phone.HasConsumedSecrets() {
			t.Fatalf("maintenance run %d has deleted the secret, although record %d is unread", runCount, earlierSequence)
		}
	}

	withholdMessage()
	lastSequence.Store(earlierSequence)
	h.waitUntil("the secret is deleted", func() bool { phone.MaintainConsumedSecrets(); return !phone.HasConsumedSecrets() })
}
