package engine_test

import (
	"errors"
	"math"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
)

func (h *harness) requireErrorIs(err, expected error) {
	h.Helper()
	if !errors.Is(err, expected) {
		h.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestDeviceWithAFullDiskRevokes(t *testing.T) {
	h := newHarness(t)
	disk := newCrashingStore(store.NewMemory(), math.MaxInt64)
	phone := h.enrolUser(withStore(disk))
	laptop, tablet, colleague := h.linkDevice(phone), h.linkDevice(phone), h.enrolUser()
	group := h.createGroup(phone, colleague)
	h.requireNoError(phone.Sync(h.ctx))

	disk.remainingWrites.Store(0)
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.waitUntil("the laptop is locked out", func() bool { return errors.Is(laptop.Err(), engine.ErrRevoked) })

	phone = h.reopenDevice(phone, disk)
	h.waitUntil("the phone has stopped", func() bool { return errors.Is(phone.Err(), engine.ErrStorage) })
	h.requireSuccess(phone.ListDevices(h.ctx))
	h.requireSuccess(phone.Revoke(h.ctx, tablet.ID()))
	h.waitUntil("the group is sealed", func() bool {
		status, err := phone.GetRevocation(h.ctx, tablet.ID())
		h.requireNoError(err)
		return status.Acknowledged && status.Sealed
	})

	phone = h.reopenDevice(phone, disk.Store)
	h.requireSuccess(phone.WatchRevocation(h.ctx, tablet.ID(), nil))
	h.requireDelivery(group, colleague, phone)
}

func TestRevokedDeviceReturnsNoPlaintextAndIsErased(t *testing.T) {
	h := newHarness(t)
	disk := store.NewMemory()
	phone, colleague := h.enrolUser(), h.enrolUser()
	laptop := h.linkDevice(phone, withStore(disk))
	group := h.createGroup(laptop, colleague)
	h.requireDelivery(group, colleague, phone)
	h.requireNoError(laptop.Sync(h.ctx))
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.waitUntil("the laptop has stopped", func() bool { return laptop.Err() != nil })
	h.requireErrorIs(getError(laptop.Receive(h.ctx)), engine.ErrRevoked)
	h.requireNoError(laptop.Close())

	// Open does not wait for the network, so its error comes from the store.
	h.requireErrorIs(getError(engine.Open(laptop.Config)), engine.ErrRevoked)
	h.requireNoError(laptop.Erase())
	h.requireNoError(disk.Scan("", func(key string, _ []byte) error { return errors.New("the store still has " + key) }))
	h.requireDelivery(group, colleague, h.linkDevice(phone, withStore(disk)))
}

// fullDiskStore refuses writes until it is erased.
type fullDiskStore struct{ *crashingStore }

func (s fullDiskStore) Erase() error {
	s.remainingWrites.Store(math.MaxInt64)
	return store.Erase(s.Store)
}

func TestLockoutIsStoredOnAFullDisk(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	for _, hasFailedWrite := range []bool{false, true} {
		disk := fullDiskStore{newCrashingStore(store.NewMemory(), math.MaxInt64)}
		laptop := h.linkDevice(phone, withStore(disk))
		group := h.createGroup(laptop, h.enrolUser())
		disk.remainingWrites.Store(0)
		if hasFailedWrite {
			h.requireErrorIs(getError(laptop.Send(h.ctx, group, []byte("text"))), engine.ErrStorage)
		}
		h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
		h.waitUntil("the laptop is locked out", func() bool {
			return errors.Is(getError(laptop.ListDevices(h.ctx)), engine.ErrRevoked)
		})
		_ = laptop.Close()
		h.requireErrorIs(getError(engine.Open(laptop.Config)), engine.ErrRevoked)
		h.requireErrorIs(getError(engine.BeginLink(h.ctx, laptop.Config)), engine.ErrRevoked)
	}
}
