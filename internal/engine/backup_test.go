package engine_test

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

func TestStoreFromBeforeItsOwnInnerCommitsReadsEverything(t *testing.T) {
	tier.SkipIfShort(t)
	for name, makeInnerCommits := range map[string]func(h *harness, phone, tablet, laptop *fixture.Device){
		"Remove":   func(h *harness, phone, _, laptop *fixture.Device) { h.revokeDevice(phone, laptop) },
		"rotation": func(h *harness, phone, _, _ *fixture.Device) { h.requireNoError(phone.StartDerivationEpoch(h.ctx)) },
		"several": func(h *harness, phone, tablet, laptop *fixture.Device) {
			h.revokeDevice(phone, laptop)
			h.revokeDevice(tablet, h.linkDevice(phone))
			h.requireNoError(phone.StartDerivationEpoch(h.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			phone, member := h.enrolUser(), h.enrolUser()
			groups := []engine.GroupID{h.createGroup(phone, member)}
			tablet, laptop := h.linkDevice(phone), h.linkDevice(phone)
			h.requireNoError(phone.Sync(h.ctx))
			backup := h.copyStore(phone.Config.Store)
			makeInnerCommits(h, phone, tablet, laptop)
			groups = append(groups, h.createGroup(member, phone), h.createGroup(phone, member))
			for _, group := range groups {
				h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
				h.requireSuccess(tablet.UpdateLeaf(h.ctx, group))
				h.requireNoError(member.SyncGroup(h.ctx, group))
				h.requireDelivery(group, member, tablet)
			}
			h.requireNoError(tablet.Sync(h.ctx))
			tablet = h.reopenDevice(tablet, tablet.Config.Store)

			phone = h.reopenDevice(phone, backup)
			for _, group := range groups {
				h.sendNumberedMessages(member, group, 6)
			}
			h.requireNoError(phone.Sync(h.ctx))
			if texts := h.readMessages(phone, groups[0]); len(texts) != 7*len(groups) {
				t.Errorf("the restored device read %d messages, expected %d", len(texts), 7*len(groups))
			}
			h.requireDelivery(groups[0], phone, tablet, member)
		})
	}
}

func TestNoEpochIsKeptForARevokedDevicesBackup(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	requireReplacedLeafCount := func(expected int) {
		h.requireNoError(phone.Sync(h.ctx))
		var stored storepb.Account
		encoded, err := phone.Config.Store.Get("account")
		h.requireNoError(errors.Join(err, stored.UnmarshalVT(encoded)))
		stored.ReplacedLeaves = slices.DeleteFunc(stored.ReplacedLeaves, func(replaced *storepb.ReplacedLeaf) bool {
			return engine.ID(replaced.DeviceKey) == phone.ID()
		})
		if len(stored.ReplacedLeaves) != expected {
			t.Fatalf("the phone keeps epochs for %d of its siblings' leaves, expected %d", len(stored.ReplacedLeaves), expected)
		}
	}
	for range 12 {
		h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	}
	requireReplacedLeafCount(8)
	h.revokeDevice(phone, laptop)
	requireReplacedLeafCount(0)
}
