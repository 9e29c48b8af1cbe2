package engine_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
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
	h.waitUntil("no secret is kept", func() bool {
		h.requireNoError(phone.MaintainConsumedSecrets(h.ctx))
		return !phone.HasConsumedSecrets()
	})
	earlierSequence := withholdMessage()
	h.requireSuccess(laptop.UpdateLeaf(h.ctx, otherGroup))
	h.requireNoError(phone.SyncGroup(h.ctx, otherGroup))
	h.waitUntil("the secret is kept", phone.HasConsumedSecrets)
	for runCount := 1; runCount <= 1000; runCount++ {
		h.requireNoError(phone.MaintainConsumedSecrets(h.ctx))
		if !phone.HasConsumedSecrets() {
			t.Fatalf("maintenance run %d has deleted the secret, although record %d is unread", runCount, earlierSequence)
		}
	}

	withholdMessage()
	lastSequence.Store(earlierSequence)
	h.waitUntil("the secret is deleted", func() bool {
		h.requireNoError(phone.MaintainConsumedSecrets(h.ctx))
		return !phone.HasConsumedSecrets()
	})
}

// The proxy withholds the pushes of one group, as a gateway that holds a commit does. A thief repeats that commit's
// generation in another group, and the phone consumes it there. In the control, the thief takes an unused generation.
func TestConsumedSecretOutlastsAHeldCommit(t *testing.T) {
	runMaintenance := func(h *harness, phone *fixture.Device) { h.requireNoError(phone.MaintainConsumedSecrets(h.ctx)) }
	for name, test := range map[string]struct {
		generation    uint32
		deleteSecrets func(*harness, *fixture.Device)
	}{
		"maintenance":   {0, runMaintenance},
		"disconnection": {0, func(_ *harness, phone *fixture.Device) { phone.Disconnect(); phone.Connect() }},
		"control":       {1000, runMaintenance},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, colleague, p := h.enrolUser(), h.enrolUser(), h.startProxy()
			phone := h.linkDevice(laptop, p.configureDevice)
			heldGroup, otherGroup := h.createGroup(colleague, laptop, phone), h.createGroup(colleague, laptop, phone)
			h.requireNoError(phone.Sync(h.ctx))
			p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
				frame.GroupUpdates = slices.DeleteFunc(frame.GroupUpdates, func(update *korvelv1.GroupUpdate) bool {
					return engine.GroupID(update.GroupId) == heldGroup
				})
			})
			secrets := h.exportSecrets(laptop)
			h.requireSuccess(laptop.UpdateLeaf(h.ctx, heldGroup))
			thief := h.stealDevice(laptop, otherGroup)
			generation := virtualclient.Generation{EpochID: secrets.Keyring.Current().ID(), Number: test.generation}
			result := grouptest.Must(secrets.Keyring.Commit(generation, secrets.Groups[otherGroup].Group, mls.CommitOptions{}))
			thief.submitOuterCommit(result.Message, result.GroupInfo)
			h.requireNoError(phone.SyncGroup(h.ctx, otherGroup))

			test.deleteSecrets(h, phone)
			h.requireSuccess(colleague.Send(h.ctx, heldGroup, []byte("after the held commit")))
			p.setFrameEditor(nil)
			h.requireNoError(phone.SyncGroup(h.ctx, heldGroup))
			for kind := engine.EventKind(0); kind != engine.EventMessage; {
				event := grouptest.Must(phone.Receive(h.ctx))
				if kind = event.Kind; kind == engine.EventGap {
					t.Fatalf("the phone reports a gap from sequence %d, expected the message", event.Sequence)
				}
			}
			h.waitUntil("the secret is deleted", func() bool { runMaintenance(h, phone); return !phone.HasConsumedSecrets() })
		})
	}
}
