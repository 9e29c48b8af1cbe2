package engine_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// evictUser evicts the user of laptop and phone.
func (h *harness) evictUser(group engine.GroupID, colleague, laptop, phone *fixture.Device) {
	phone.Disconnect()
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))
	h.waitUntil("the user is evicted", func() bool {
		h.requireSuccess(colleague.Send(h.ctx, group, nil))
		members, err := colleague.ListMembers(group)
		return err == nil && !slices.Contains(members, phone.User())
	})
}

func TestDepositsAreRequestedTogetherAndABadOneIsAGap(t *testing.T) {
	tier.SkipIfShort(t)
	const epochCount = 6
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	var depositCount, depositCountAtFirstEvent, messageCount, gapCount atomic.Int32
	phone := h.linkDevice(laptop, p.configureDevice, func(config *engine.Config) {
		config.HandleEvent = func(event engine.Event) {
			switch {
			case event.Kind == engine.EventGap:
				gapCount.Add(1)
			case len(event.Plaintext) > 0:
				messageCount.Add(1)
			default:
				return
			}
			depositCountAtFirstEvent.CompareAndSwap(0, depositCount.Load())
		}
	})
	group := h.createGroup(colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	for index := range epochCount {
		h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
		h.requireSuccess(colleague.Send(h.ctx, group, fmt.Append(nil, index)))
	}

	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			// Of two corrupted deposits, at least one is for an epoch with a counted message.
			if deposit := response.GetEscrow(); deposit != nil && depositCount.Add(1) <= 2 {
				deposit.MessageKeys[0] ^= 1
			}
		}
	})
	phone.Connect()
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	if messageCount.Load() < epochCount-2 || messageCount.Load() == epochCount || gapCount.Load() != 2 {
		t.Errorf("got %d messages and %d gaps, expected a gap for each of 2 corrupted deposits",
			messageCount.Load(), gapCount.Load())
	}
	if count := depositCountAtFirstEvent.Load(); count != epochCount+1 {
		t.Errorf("%d deposits had arrived at the first event, expected all %d", count, epochCount+1)
	}
}

func TestDeviceLinkedDuringAnEvictionReadsTheLaterMessages(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	// Neither sibling has reached the rejoin of this group yet.
	delayRejoin := func(config *engine.Config) { config.Hooks.DisableRefresh = true }
	phone := h.linkDevice(laptop, delayRejoin)
	group := h.createGroup(colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	phone.Connect()
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	replacement := h.linkDevice(phone, delayRejoin)
	h.requireSuccess(colleague.Send(h.ctx, group, []byte("text")))
	h.requireTexts(replacement, group, "text")
}

func TestSeveralEvictedUsersReadEveryEpoch(t *testing.T) {
	tier.SkipIfShort(t)
	const evictedCount = 4
	h := newHarness(t)
	sender := h.enrolUser()
	var laptops, phones []*fixture.Device
	for index := range evictedCount {
		laptops = append(laptops, h.enrolUser())
		phones = append(phones, h.linkDevice(laptops[index]))
	}
	group := h.createGroup(sender, phones...)
	for index, laptop := range laptops {
		phones[index].Disconnect()
		h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))
	}
	h.waitUntil("all users are evicted", func() bool {
		h.requireSuccess(sender.Send(h.ctx, group, nil))
		members, err := sender.ListMembers(group)
		return err == nil && len(members) == 1
	})
	var expected []string
	for range 5 {
		h.requireSuccess(sender.UpdateLeaf(h.ctx, group))
		for _, text := range []string{"first", "second"} {
			h.requireSuccess(sender.Send(h.ctx, group, []byte(text)))
			expected = append(expected, text)
		}
	}
	for _, phone := range phones {
		phone.Connect()
		h.requireTexts(phone, group, expected...)
		phone.Disconnect()
	}
}
