//go:build faulttest

package history

import (
	"context"
	"errors"
	"testing"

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
