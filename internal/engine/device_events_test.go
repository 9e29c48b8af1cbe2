package engine_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// receiveGroupEvent skips device events, which have no order among those of groups.
func (h *harness) receiveGroupEvent(d *fixture.Device) (engine.Event, error) {
	for {
		if event, err := d.Receive(h.ctx); event.Device == nil {
			return event, err
		}
	}
}

// drainEvents syncs d, and acknowledges and returns its events of the given kinds.
func (h *harness) drainEvents(d *fixture.Device, kinds ...engine.EventKind) (events []engine.Event) {
	h.Helper()
	h.requireNoError(d.Sync(h.ctx))
	cancelled, cancel := context.WithCancel(h.ctx)
	cancel()
	for {
		event, err := d.Receive(cancelled)
		if err != nil {
			h.requireErrorIs(err, context.Canceled)
			return events
		}
		h.requireNoError(d.Acknowledge(event))
		if slices.Contains(kinds, event.Kind) {
			events = append(events, event)
		}
	}
}

func describeDeviceEvent(kind engine.EventKind, subject, actor *fixture.Device) string {
	change := engine.DeviceChange{ID: subject.ID(), Name: subject.Config.Name}
	if actor != nil {
		change.Actor = actor.ID()
	}
	return fmt.Sprint(kind, change)
}

func (h *harness) requireDeviceEvents(d *fixture.Device, expected ...string) {
	h.Helper()
	var actual []string
	for _, event := range h.drainEvents(d, engine.EventDeviceLinked, engine.EventDeviceRevoked) {
		actual = append(actual, fmt.Sprint(event.Kind, *event.Device))
	}
	if !slices.Equal(actual, expected) {
		h.Fatalf("the device events are %q, expected %q", actual, expected)
	}
}

func TestEverySiblingGetsEachDeviceEventOnce(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser(withStore(store.NewMemory()))
	laptop := h.linkDevice(phone)
	if event := h.receiveEvent(phone, engine.EventDeviceLinked); event.Device.ID != laptop.ID() || event.Time.IsZero() {
		t.Fatalf("the event is %+v, expected the laptop's link with its time", event)
	}
	phone = h.reopenDevice(phone, phone.Config.Store)
	h.requireDeviceEvents(phone, describeDeviceEvent(engine.EventDeviceLinked, laptop, phone)) // It was not acknowledged.
	h.requireDeviceEvents(laptop)

	tablet := h.linkDevice(laptop)
	h.requireSuccess(tablet.Revoke(h.ctx, laptop.ID()))
	revocation := describeDeviceEvent(engine.EventDeviceRevoked, laptop, tablet)
	h.requireDeviceEvents(phone, describeDeviceEvent(engine.EventDeviceLinked, tablet, laptop), revocation)
	h.requireDeviceEvents(tablet, revocation)
	h.requireDeviceEvents(h.reopenDevice(phone, phone.Config.Store))
}

func TestThiefHidesNoLinkFromAnOfflineSibling(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop := h.enrolUser()
	phone, group := h.linkDevice(laptop, withStore(store.NewMemory())), h.createGroup(laptop, h.enrolUser())
	h.requireNoError(phone.Close())
	temporary := h.linkDevice(laptop)
	implant := h.linkDevice(temporary)
	h.requireSuccess(temporary.Revoke(h.ctx, temporary.ID()))
	h.requireSuccess(laptop.WatchRevocation(h.ctx, temporary.ID(), nil))
	h.requireNoError(implant.Close())
	h.stealDevice(laptop, group).expireAccountLog()
	h.requireDeviceEvents(h.reopenDevice(phone, phone.Config.Store), describeDeviceEvent(engine.EventDeviceLinked, temporary, laptop),
		describeDeviceEvent(engine.EventDeviceLinked, implant, temporary), describeDeviceEvent(engine.EventDeviceRevoked, temporary, nil))
}

func TestServiceHidesNoInnerLeaf(t *testing.T) {
	h := newHarness(t)
	laptop, gateway := h.enrolUser(), h.startProxy()
	phone := h.linkDevice(laptop, gateway.configureDevice)
	gateway.setExchangeEditor(func(_ *korvelv1.Request, response *korvelv1.Response) {
		if list := response.GetDevices(); list != nil {
			list.Devices = list.Devices[:2]
		}
	})
	hidden := h.linkDevice(laptop)
	if event := h.receiveEvent(phone, engine.EventDeviceLinked); event.Device.ID != hidden.ID() {
		t.Fatalf("the event names %+v, expected the hidden device", event.Device)
	}
	h.requireDeviceEvents(phone)
}
