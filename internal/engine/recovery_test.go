package engine_test

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRecoveredDeviceReadsFromItsFirstUsableJoin(t *testing.T) {
	h := newHarness(t)
	lost, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, lost)
	h.requireNoError(lost.Close())
	phone := h.startDevice(engine.Recover, lost.User(), func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	h.requireNoError(phone.Close())
	for _, text := range []string{"first", "second"} {
		h.requireSuccess(colleague.RemoveMembers(h.ctx, group, lost.User()))
		h.requireSuccess(colleague.AddMembers(h.ctx, group, lost.User()))
		h.requireSuccess(colleague.Send(h.ctx, group, []byte(text)))
	}

	phone = h.reopenDevice(phone, phone.Config.Store)
	for _, expected := range []string{"first", "second"} {
		if text := h.receiveEvent(phone, engine.EventMessage).Plaintext; string(text) != expected {
			t.Fatalf("received %q, expected %q", text, expected)
		}
	}
}

func TestRecoverWaitsForTheSeal(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	lost, colleague, p := h.enrolUser(), h.enrolUser(), h.startProxy()
	group := h.createGroup(colleague, lost)
	h.requireNoError(lost.Close())
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	unsealedReplyCount := 0
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		updates := slices.Clone(frame.AccountUpdates)
		for _, response := range frame.Responses {
			if updates = append(updates, response.GetAccount()); len(response.GetAccount().GetRevocations()) > 0 {
				unsealedReplyCount++
			}
		}
		for _, update := range updates {
			for _, status := range update.GetRevocations() {
				status.Sealed, status.Done = false, false
			}
		}
		if unsealedReplyCount >= 10 {
			cancel()
		}
	})
	config := h.BuildConfig(lost.User(), "phone")
	config.Store, config.Client = store.NewMemory(), p.client
	_, err := h.StartDevice(ctx, engine.Recover, config)
	h.requireErrorIs(err, context.Canceled)

	// Both Open and a repetition without a sign-in continue with the same device.
	opened := h.startDevice(openDevice, lost.User(), withStore(h.copyStore(config.Store)))
	h.requireNoError(opened.Close())
	phone := h.startDevice(engine.Recover, lost.User(), withStore(config.Store), func(config *engine.Config) { config.SignIn = nil })
	if phone.ID() != opened.ID() {
		t.Fatalf("Recover returned device %v, expected %v", phone.ID(), opened.ID())
	}
	h.requireDelivery(group, colleague, phone)
}

func TestRecoverAfterUnapprovedLink(t *testing.T) {
	h := newHarness(t)
	lost := h.enrolUser()
	config := h.BuildConfig(lost.User(), "phone")
	config.Store = store.NewMemory()
	link, err := engine.BeginLink(h.ctx, config)
	h.requireNoError(err)
	h.requireNoError(link.Close())

	phone := h.startDevice(engine.Recover, lost.User(), withStore(config.Store))
	h.requireSuccess(phone.WatchRevocation(h.ctx, lost.ID(), nil))
}

func TestRecoverCreatesNoAccount(t *testing.T) {
	h := newHarness(t)
	config := h.BuildConfig(rand.Text(), "phone")
	config.Store = store.NewMemory()
	if _, err := h.StartDevice(h.ctx, engine.Recover, config); !errors.Is(err, engine.ErrNotEnrolled) {
		t.Fatalf("Recover returned %v, expected %v", err, engine.ErrNotEnrolled)
	}
	h.startDevice(engine.Enrol, config.User, withStore(config.Store))
}
