//go:build faulttest

package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// C9, D1. The reply to a Send is lost, bob reads the message and removes the sender, and a restore follows.
// In the control the sender stays a member.
func TestFaultSendAcrossARestoreDeniesADeliveredMessage(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		// The callback blocks the call after its first transmission, so no retry precedes the restore.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		alice.handleAttempt.Store(new(func(observed transport.Attempt) {
			if observed.Request.GetSend() != nil {
				<-ctx.Done()
			}
		}))
		result, phone := make(chan error, 1), alice.instance.Load()
		phone.linkGeneration.Add(1)
		go func() { _, err := phone.Send(t.Context(), id, []byte("order 17")); result <- err }()
		harness.RequireSuccess(t, "wait for the message", bob.waitForEvent(matchMessage("order 17")))
		if hasTrigger {
			bob.removeMember(id, alice.user)
		}
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		bob.sendMessage(id, "rebuilt")
		cancel()
		if err := <-result; !errors.Is(err, device.ErrOutcomeUnknown) {
			t.Errorf("Send of a delivered message returned %v, expected ErrOutcomeUnknown", err)
		}
	})
}

// C9, D1. As above, for a removal that the ledger keeps and for SendWithKey. In the control no restore follows, so
// the retry gets the position of the first transmission.
func TestFaultCallAcrossARestoreDeniesItsEffect(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		id := bob.createGroup(alice, carol)
		// It reserves generations, so that the commit is the first request of RemoveMembers.
		_, err := carol.instance.Load().UpdateLeaf(c.createContext(), id)
		harness.RequireSuccess(t, "UpdateLeaf", err)
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startCall := func(caller *client, call func(*instance) (device.Position, error)) <-chan error {
			caller.handleAttempt.Store(new(func(observed transport.Attempt) {
				if observed.Request.GetSend() != nil || observed.Request.GetCommit() != nil {
					<-ctx.Done()
				}
			}))
			result, phone := make(chan error, 1), caller.instance.Load()
			phone.linkGeneration.Add(1)
			go func() { _, err := call(phone); result <- err }()
			return result
		}
		sendWithKey := func(phone *instance) (device.Position, error) {
			return phone.SendWithKey(t.Context(), id, []byte("order 17"), "key")
		}
		sent := startCall(alice, sendWithKey)
		harness.RequireSuccess(t, "wait for the message", bob.waitForEvent(matchMessage("order 17")))
		removed := startCall(carol, func(phone *instance) (device.Position, error) {
			return phone.RemoveMembers(t.Context(), id, alice.user)
		})
		harness.RequireSuccess(t, "wait for the removal", bob.waitForEvent(matchChange(alice.user, device.MemberRemoved)))
		bob.removeMember(id, carol.user)
		var expected error
		if hasTrigger {
			harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
			bob.sendMessage(id, "rebuilt")
			expected = device.ErrOutcomeUnknown
		}
		cancel()
		if err := <-removed; err != nil && !errors.Is(err, expected) {
			t.Errorf("RemoveMembers that has removed the user returned %v, expected %v", err, expected)
		}
		if err := <-sent; !errors.Is(err, expected) {
			t.Errorf("SendWithKey of a delivered message returned %v, expected %v", err, expected)
		}
		if _, err := sendWithKey(alice.instance.Load()); !errors.Is(err, expected) {
			t.Errorf("the repeated SendWithKey returned %v, expected %v", err, expected)
		}
	})
}

// C6, C9. Without a restore, the refusal of a removed sender is final, so an outbox stops repeating the call.
func TestFaultRefusalOfARemovedSenderIsFinal(t *testing.T) {
	c := startCluster(t, defaultCluster)
	alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
	id := bob.createGroup(alice)
	alice.sendMessage(id, "first")
	alice.isUplinkStalled.Store(true)
	_, err := alice.instance.Load().SendWithKey(harness.CreateContext(t, time.Second), id, []byte("order 17"), "key")
	t.Log("the first call returned", err)
	bob.removeMember(id, alice.user)
	alice.isUplinkStalled.Store(false)
	_, err = alice.instance.Load().SendWithKey(c.createContext(), id, []byte("order 17"), "key")
	if !errors.Is(err, device.ErrNotMember) || errors.Is(err, device.ErrOutcomeUnknown) {
		t.Errorf("the repeated SendWithKey returned %v, expected only ErrNotMember", err)
	}
}

// C9, D1. A restore has lost a delivered message, and its sender is removed while SendWithKey transmits a new copy.
// Every repetition returns ErrOutcomeUnknown. In the control the removal precedes the first repetition.
func TestFaultRepeatedSendWithKeyForgetsALostCopy(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		sendWithKey := func() error {
			_, err := alice.instance.Load().SendWithKey(c.createContext(), id, []byte("order 17"), "key")
			return err
		}
		harness.RequireSuccess(t, "SendWithKey", sendWithKey())
		harness.RequireSuccess(t, "wait for the message", bob.waitForEvent(matchMessage("order 17")))
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		bob.sendMessage(id, "rebuilt")
		harness.RequireSuccess(t, "wait for the message", alice.waitForEvent(matchMessage("rebuilt")))
		alice.sendMessage(id, "current")
		var removal sync.WaitGroup
		if hasTrigger {
			var hasStalled atomic.Bool
			alice.handleAttempt.Store(new(func(observed transport.Attempt) {
				if observed.Request.GetFetch().GetMaxBytes() == 1 && hasStalled.CompareAndSwap(false, true) {
					alice.isUplinkStalled.Store(true)
					removal.Go(func() {
						time.Sleep(200 * time.Millisecond)
						bob.removeMember(id, alice.user)
						alice.isUplinkStalled.Store(false)
					})
				}
			}))
		} else {
			bob.removeMember(id, alice.user)
			harness.RequireSuccess(t, "wait for EventRemoved", alice.waitForEvent(matchKind(device.EventRemoved)))
		}
		for repetition := range 3 {
			if err := sendWithKey(); !errors.Is(err, device.ErrOutcomeUnknown) {
				t.Errorf("repetition %d returned %v, expected ErrOutcomeUnknown", repetition+1, err)
			}
			removal.Wait()
		}
	})
}
