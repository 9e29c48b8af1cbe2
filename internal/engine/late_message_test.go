package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// lateSender is a member whose message is logged after commits that follow its encryption.
type lateSender struct {
	*harness
	network faultyNetwork
	device  *fixture.Device
}

func newLateSender(h *harness) *lateSender {
	s := &lateSender{harness: h}
	s.device = h.enrolUser(h.withNetwork(&s.network))
	return s
}

// sendAround encrypts a message before it calls change, and submits it afterwards.
func (s *lateSender) sendAround(group engine.GroupID, change func()) {
	s.network.setDown(true)
	sends := startSends(s.ctx, s.device, group, 1)
	s.waitForEncryptions(s.device, group, 0)
	change()
	s.network.setDown(false)
	s.requireNoError(sends.Wait())
}

func TestNewMemberReadsAMessageEncryptedBeforeItsAdd(t *testing.T) {
	h := newHarness(t)
	sender, committer, joiner := newLateSender(h), h.enrolUser(), h.enrolUser()
	group := h.createGroup(committer, sender.device)
	sender.sendAround(group, func() { h.requireSuccess(committer.AddMembers(h.ctx, group, joiner.User())) })
	h.requireMessageCount(joiner, group, 1)
	h.requireMessageCount(committer, group, 1)
}

func TestLinkedDeviceReadsAMessageOfAnEarlierEpoch(t *testing.T) {
	h := newHarness(t)
	sender, phone := newLateSender(h), h.enrolUser()
	group := h.createGroup(phone, sender.device)
	var tablet *fixture.Device
	sender.sendAround(group, func() {
		h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
		h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
		tablet = h.linkDevice(phone)
		tablet = h.reopenDevice(tablet, tablet.Config.Store)
	})
	h.requireMessageCount(tablet, group, 1)
	h.requireMessageCount(phone, group, 1)
}

func TestStoreFromBeforeItApprovedALinkReadsEverything(t *testing.T) {
	for _, committer := range []string{"approver", "linked device", "restored device"} {
		t.Run(committer, func(t *testing.T) {
			h := newHarness(t)
			phone, member := h.enrolUser(), h.enrolUser()
			group := h.createGroup(phone, member)
			h.requireNoError(phone.Sync(h.ctx))
			backup := h.copyStore(phone.Config.Store)
			tablet := h.linkDevice(phone)
			if committer == "restored device" {
				phone = h.reopenDevice(phone, backup)
			}
			if committer == "linked device" {
				h.requireSuccess(tablet.UpdateLeaf(h.ctx, group))
			} else {
				h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
			}
			h.requireNoError(member.SyncGroup(h.ctx, group))
			h.sendNumberedMessages(member, group, 20)
			h.requireMessageCount(tablet, group, 20)
			if committer != "restored device" {
				phone = h.reopenDevice(phone, backup)
			}
			h.requireMessageCount(phone, group, 20)
			h.requireDelivery(group, phone, tablet, member)
		})
	}
}

func TestLinkThatCannotCarryPastEpochsLosesNoMessage(t *testing.T) {
	h := newHarness(t)
	sender := newLateSender(h)
	phone := h.enrolUser(func(config *engine.Config) { config.Hooks.MaxTransferBytes = 1 })
	group := h.createGroup(phone, sender.device)
	var tablet *fixture.Device
	sender.sendAround(group, func() {
		h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
		tablet = h.linkDevice(phone)
	})
	h.requireMessageCount(tablet, group, 1)
	secrets, err := tablet.ExportSecrets()
	h.requireNoError(err)
	if encoded := secrets.Groups[group].Group.MarshalPastEpochs(0); len(encoded) > 0 {
		t.Errorf("the transfer had %d bytes of past epochs, expected none", len(encoded))
	}
}
