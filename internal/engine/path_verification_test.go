package engine_test

import (
	"bytes"
	"errors"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// syncAndReport returns once the service knows which of the group's commits sibling has verified.
func (h *harness) syncAndReport(sibling *fixture.Device, group engine.GroupID) {
	h.requireNoError(sibling.SyncGroup(h.ctx, group))
	h.waitUntil("the verified epochs are reported", func() bool { return !sibling.HasUnreportedEpoch(group) })
}

func (h *harness) revokeUntilDone(reporter, stolen *fixture.Device) {
	h.requireSuccess(reporter.Revoke(h.ctx, stolen.ID()))
	h.requireSuccess(reporter.WatchRevocation(h.ctx, stolen.ID(), nil))
}

func (h *harness) findLeafKey(observer *fixture.Device, group engine.GroupID, member *fixture.Device) []byte {
	_, leaf, err := h.copyDevice(observer, group).Groups[group].Group.Tree().FindLeaf([]byte(member.User()))
	h.requireNoError(err)
	return leaf.EncryptionKey
}

func TestVerifiedCommitsNeedARepairOnlyForTheirWelcomes(t *testing.T) {
	h := newHarness(t)
	laptop, sender, silent, joiner := h.enrolUser(), h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(sender, phone, silent)
	silent.Disconnect()
	joiner.Disconnect()
	h.requireSuccess(laptop.UpdateLeaf(h.ctx, group))
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	phone = h.reopenDevice(phone, phone.Config.Store)
	h.requireSuccess(sender.ReplaceMembers(h.ctx, group, phone.User()))
	h.requireNoError(errors.Join(laptop.SyncGroup(h.ctx, group), laptop.ResyncGroup(h.ctx, group)))
	h.requireSuccess(laptop.AddMembers(h.ctx, group, joiner.User()))
	h.syncAndReport(phone, group)
	silentKey, joinerKey := h.findLeafKey(sender, group, silent), h.findLeafKey(sender, group, joiner)
	h.revokeUntilDone(phone, laptop)
	h.requireOfflineDelivery(group, sender, silent, joiner)
	isKept, isReplaced := bytes.Equal(h.findLeafKey(sender, group, silent), silentKey), !bytes.Equal(h.findLeafKey(sender, group, joiner), joinerKey)
	if !isKept || !isReplaced {
		t.Fatalf("the earlier member's leaf is kept: %t, and the joiner's is replaced: %t, expected both", isKept, isReplaced)
	}
}

func TestVerifiedCommitsDoNotExemptAWrongPathBetweenThem(t *testing.T) {
	for _, name := range []string{"sibling follows it", "sibling resyncs after it", "sibling is linked after it"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, sender, offline := h.enrolUser(), h.enrolUser(), h.enrolUser()
			phone := h.linkDevice(laptop)
			group := h.createGroup(sender, phone, offline)
			offline.Disconnect()
			h.requireSuccess(laptop.UpdateLeaf(h.ctx, group))
			h.syncAndReport(phone, group)
			h.copyDevice(laptop, group).submitWrongPathSecret(offline)
			verifier := phone
			h.requireNoError(phone.SyncGroup(h.ctx, group))
			switch name {
			case "sibling resyncs after it":
				h.requireNoError(phone.ResyncGroup(h.ctx, group))
			case "sibling is linked after it":
				verifier = h.linkDevice(phone)
				h.requireNoError(verifier.SyncGroup(h.ctx, group))
			}
			h.requireSuccess(laptop.UpdateLeaf(h.ctx, group))
			h.syncAndReport(verifier, group)
			h.revokeUntilDone(phone, laptop)
			h.requireOfflineDelivery(group, sender, offline)
		})
	}
}
