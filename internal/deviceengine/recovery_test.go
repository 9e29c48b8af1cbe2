package deviceengine_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/deviceengine"
)

func TestRecoveredDeviceReadsFromItsFirstUsableJoin(t *testing.T) {
	h := newHarness(t)
	lost, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, lost)
	h.requireNoError(lost.Close())
	phone := h.startDevice(deviceengine.Recover, lost.User(), func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
	h.requireNoError(phone.Close())
	for _, text := range []string{"first", "second"} {
		h.requireSuccess(colleague.RemoveMembers(h.ctx, group, lost.User()))
		h.requireSuccess(colleague.AddMembers(h.ctx, group, lost.User()))
		h.requireSuccess(colleague.Send(h.ctx, group, []byte(text)))
	}

	phone = h.reopenDevice(phone, phone.Config.Store)
	for _, expected := range []string{"first", "second"} {
		if text := h.receiveEvent(phone, deviceengine.EventMessage).Plaintext; string(text) != expected {
			t.Fatalf("received %q, expected %q", text, expected)
		}
	}
}

func TestRecoverAfterUnapprovedLink(t *testing.T) {
	h := newHarness(t)
	lost := h.enrolUser()
	config := h.BuildConfig(lost.User(), "phone")
	config.Store = store.NewMemory()
	link, err := deviceengine.BeginLink(h.ctx, config)
	h.requireNoError(err)
	h.requireNoError(link.Close())

	phone := h.startDevice(deviceengine.Recover, lost.User(), withStore(config.Store))
	h.requireSuccess(phone.WatchRevocation(h.ctx, lost.ID(), nil))
}

func TestRecoverCreatesNoAccount(t *testing.T) {
	h := newHarness(t)
	config := h.BuildConfig(rand.Text(), "phone")
	config.Store = store.NewMemory()
	if _, err := h.StartDevice(h.ctx, deviceengine.Recover, config); !errors.Is(err, deviceengine.ErrNotEnrolled) {
		t.Fatalf("Recover returned %v, expected %v", err, deviceengine.ErrNotEnrolled)
	}
	h.startDevice(deviceengine.Enrol, config.User, withStore(config.Store))
}
