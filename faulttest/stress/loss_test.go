//go:build faulttest

package stress

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/stolen"
	kv "korvel.example/korvel/proto/korvel/v1"
)

// After a thief's malformed commit, a device that regains its state by resync sends without repairing the
// group. Every offline member loses each message until one of them connects.
func TestFaultOfflineMembersLoseMessagesAfterMalformedCommit(t *testing.T) {
	for _, who := range []string{"online_sibling", "offline_sibling", "recovered_device", "evicted_user", "control_colleague"} {
		t.Run(who, func(t *testing.T) {
			e := newEnv(t, time.Minute, localcluster.Options{})
			laptop, bob, carol := e.enrol("alice"), e.enrol("bob"), e.enrol("carol")
			phone, spare := e.link(laptop, "phone"), e.link(carol, "spare")
			id := e.group(bob, laptop, phone, carol)
			e.send(bob, id, "hello")
			if who == "evicted_user" {
				carol.Disconnect()
				e.revokeUntilSealed(spare)
				e.send(bob, id, "evicts carol")
			}
			e.ok(laptop.Sync(e.ctx))
			e.ok(phone.Sync(e.ctx))
			bob.Disconnect()
			carol.Disconnect()
			spare.Disconnect()
			if who != "online_sibling" {
				phone.Disconnect()
			}
			thief := e.steal(laptop)
			e.ok(laptop.Close())
			if outcome, err := thief.Perform(e.ctx, stolen.ActionMalformedCommit); err != nil || outcome.AcceptedCount != 1 {
				t.Fatal(outcome, err)
			}
			sender := phone
			switch who {
			case "recovered_device":
				sender = e.start(de.Recover, laptop.User(), "new-phone")
			case "evicted_user", "control_colleague":
				sender = carol
				e.revokeUntilSealed(laptop)
			default:
				phone.Connect()
				e.ok2(phone.Revoke(e.ctx, laptop.ID()))
			}
			if sender.Connect(); sender != carol {
				e.ok2(e.awaitStatus(e.ctx, laptop.User(), laptop.ID(), isDone))
			}
			time.Sleep(2 * time.Second)
			e.send(sender, id, "first")
			e.send(sender, id, "second")
			bob.Connect()
			e.ok(bob.Sync(e.ctx))
			e.send(sender, id, "last")
			e.expectTexts(bob, id, "first", "second", "last")
		})
	}
}

// Evicted, removed and added again: the messages of the eviction are neither delivered nor reported as a gap.
func TestFaultEvictedPeriodVanishesWithoutAGap(t *testing.T) {
	e := newEnv(t, time.Minute, localcluster.Options{})
	bob, laptop := e.enrol("bob"), e.enrol("alice")
	phone, tablet := e.link(laptop, "phone"), e.link(laptop, "tablet")
	id := e.group(bob, laptop, phone, tablet)
	phone.Disconnect()
	tablet.Disconnect()
	e.revokeUntilSealed(laptop)
	position := e.send(bob, id, "while evicted")
	e.ok2(bob.RemoveMembers(e.ctx, id, laptop.User()))
	phone.Connect()
	e.ok(phone.Sync(e.ctx))
	e.ok2(bob.AddMembers(e.ctx, id, laptop.User()))
	e.send(bob, id, "last")
	tablet.Connect()
	for _, d := range []*dev{phone, tablet} {
		e.expectTexts(d, id, "last")
		if !slices.ContainsFunc(d.listEvents(id), func(event de.Event) bool {
			return event.Kind == de.EventGap && event.Sequence <= position.Sequence && position.Sequence <= event.LastSequence
		}) && d.count(id, "while evicted") == 0 {
			t.Errorf("%s has neither message %d nor a gap:%s", d.config.Name, position.Sequence, d.describe(id))
		}
	}
}

// SendWithKey reports success for a message that a restore has lost, if the backup has the sender as evicted.
func TestFaultSendWithKeyConfirmsALostMessage(t *testing.T) {
	e := newEnv(t, 2*time.Minute, localcluster.Options{})
	bob, laptop := e.enrol("bob"), e.enrol("alice")
	phone := e.link(laptop, "phone")
	id := e.group(bob, laptop, phone)
	phone.Disconnect()
	e.revokeUntilSealed(laptop)
	e.send(bob, id, "evicts alice")
	rollBack := e.backUp()
	phone.Connect()
	lost, err := phone.SendWithKey(e.ctx, id, []byte("invoice"), "key")
	e.ok(err)
	phone.Disconnect()
	rollBack()
	phone.Connect()
	if repeated, err := phone.SendWithKey(e.ctx, id, []byte("invoice"), "key"); err == nil && repeated == lost {
		t.Errorf("the repeated call succeeded with the lost position %+v and sent nothing", lost)
	}
}

// One authentication at a node whose clock is ahead makes a device delete state for good. The test adds the
// offset to AuthenticateResponse.unix_ms, which is all that a device sees of a node's clock.
func TestFaultNodeClockJumpDeletesDeviceState(t *testing.T) {
	var offset atomic.Int64
	withJump := func(e *env) option {
		return e.withFrames(func(frame *kv.ServerFrame) {
			for _, response := range frame.Responses {
				if reply := response.GetAuthenticate(); reply != nil {
					reply.UnixMs += offset.Load()
				}
			}
		})
	}
	reconnect := func(e *env, d *dev, days int64) {
		d.Disconnect()
		offset.Store(days * 24 * 3600 * 1000)
		d.Connect()
		e.ok(d.Sync(e.ctx))
	}
	e := newEnv(t, 3*time.Minute, localcluster.Options{})
	alice, bob := e.enrol("alice", withJump(e)), e.enrol("bob")
	id := e.group(bob, alice)
	first, err := alice.SendWithKey(e.ctx, id, []byte("invoice"), "key")
	e.ok(err)
	reconnect(e, alice, 8)
	e.ok2(alice.SendWithKey(e.ctx, id, []byte("other"), "other key"))
	time.Sleep(time.Second)
	reconnect(e, alice, 0)
	if second, err := alice.SendWithKey(e.ctx, id, []byte("invoice"), "key"); err != nil || second != first {
		t.Errorf("a key that is seconds old logged its message at %+v and at %+v (%v)", first, second, err)
	}
}
