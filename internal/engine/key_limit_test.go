package engine_test

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

// startSends starts count concurrent sends of different texts.
func startSends(ctx context.Context, sender *fixture.Device, group engine.GroupID, count int) *errgroup.Group {
	sends := &errgroup.Group{}
	for range count {
		sends.Go(func() error { return getError(sender.Send(ctx, group, []byte(rand.Text()))) })
	}
	return sends
}

// countEncryptions returns the generation of the application ratchet of the leaf of d.
func (h *harness) countEncryptions(d *fixture.Device, group engine.GroupID) uint32 {
	secrets, err := d.ExportSecrets()
	h.requireNoError(err)
	member := secrets.Groups[group].Group.ExportSecrets()
	for _, ratchet := range member.SecretTree.Ratchets {
		if ratchet.Leaf == member.OwnIndex && !ratchet.Handshake {
			return ratchet.Generation
		}
	}
	return 0
}

// waitForEncryptions waits until d has encrypted more than previousCount messages and has stopped.
func (h *harness) waitForEncryptions(d *fixture.Device, group engine.GroupID, previousCount uint32) {
	h.waitUntil("the sender stops encrypting", func() bool {
		count := h.countEncryptions(d, group)
		time.Sleep(100 * time.Millisecond)
		return count > previousCount && count == h.countEncryptions(d, group)
	})
}

func (h *harness) getEpoch(d *fixture.Device, group engine.GroupID) uint64 {
	state, err := d.GetGroup(group)
	h.requireNoError(err)
	return state.Epoch
}

func TestSendsThatWaitOutAnOutageAreAllRead(t *testing.T) {
	tier.SkipIfShort(t)
	const sendCount = 2000
	h, network := newHarness(t), &faultyNetwork{}
	sender, receiver := h.enrolUser(h.withNetwork(network)), h.enrolUser()
	group := h.createGroup(sender, receiver)
	network.setDown(true)
	sends := startSends(h.ctx, sender, group, sendCount)
	h.waitForEncryptions(sender, group, 0)
	network.setDown(false)
	h.requireNoError(sends.Wait())
	h.requireMessageCount(receiver, group, sendCount)
	if epoch := h.getEpoch(receiver, group); epoch != 1 {
		t.Errorf("the group is in epoch %d, expected no commit after the Add", epoch)
	}
}

func TestMessagesAfterAbandonedSendsAreRead(t *testing.T) {
	tier.SkipIfShort(t)
	for name, isRestarted := range map[string]bool{"same process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			h, network := newHarness(t), &faultyNetwork{}
			sender, receiver := h.enrolUser(h.withNetwork(network)), h.enrolUser()
			group := h.createGroup(sender, receiver)
			network.setDown(true)
			// Rounds of 500 continue up to 17,000 sends, unless the sender stops using keys before.
			for count := uint32(0); count < 17000 && h.countEncryptions(sender, group) == count; count += 500 {
				ctx, cancel := context.WithCancel(h.ctx)
				sends := startSends(ctx, sender, group, 500)
				h.waitForEncryptions(sender, group, count)
				cancel()
				if err := sends.Wait(); !errors.Is(err, context.Canceled) {
					t.Fatalf("Send returned %v, expected %v", err, context.Canceled)
				}
			}
			if isRestarted {
				sender = h.reopenDevice(sender, sender.Config.Store)
			}
			network.setDown(false)
			h.requireNoError(startSends(h.ctx, sender, group, 20).Wait())
			h.requireMessageCount(receiver, group, 20)
			if epoch := h.getEpoch(receiver, group); epoch > 2 {
				t.Errorf("the group is in epoch %d, expected at most one commit after the Add", epoch)
			}
		})
	}
}

func TestSiblingsThatWaitOutAnOutageReadEachOther(t *testing.T) {
	tier.SkipIfShort(t)
	const sendCount = 1100
	h, network := newHarness(t), &faultyNetwork{}
	phone, receiver := h.enrolUser(h.withNetwork(network)), h.enrolUser()
	tablet := h.linkDevice(phone, h.withNetwork(network))
	group := h.createGroup(phone, receiver)
	h.requireNoError(tablet.SyncGroup(h.ctx, group))
	network.setDown(true)
	phoneSends, tabletSends := startSends(h.ctx, phone, group, sendCount), startSends(h.ctx, tablet, group, sendCount)
	h.waitForEncryptions(phone, group, 0)
	h.waitForEncryptions(tablet, group, 0)
	network.setDown(false)
	h.requireNoError(errors.Join(phoneSends.Wait(), tabletSends.Wait()))
	h.requireMessageCount(receiver, group, 2*sendCount)
	h.requireMessageCount(phone, group, sendCount)
	h.requireMessageCount(tablet, group, sendCount)
}
