//go:build faulttest

package history

import (
	"context"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// P7. The reply to one Send is lost, and a restore follows. In the control all nodes only restart.
func TestFaultSendAcrossARestoreIsDeliveredTwice(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		alice.sendMessage(id, "first")
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		// The callback blocks the call after its first transmission, so no retry precedes the fault.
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
			harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		} else {
			harness.RequireSuccess(t, "restart", errors.Join(applyToNodes(c.nodes, (*node).killProcess, (*node).startProcess), c.waitUntilHealthy()))
		}
		cancel()
		if err := <-result; !hasTrigger || !errors.Is(err, device.ErrOutcomeUnknown) {
			harness.RequireSuccess(t, "Send", err)
		}
		alice.sendMessage(id, "last")
		harness.RequireSuccess(t, "wait for the last message", bob.waitForEvent(matchMessage("last")))
		if events := slices.DeleteFunc(bob.listEvents(), func(event device.Event) bool { return !matchMessage("order 17")(event) }); len(events) != 1 {
			t.Errorf("expected 1 message from one Send call, got %d:%s", len(events), formatEvents(events))
		}
	})
}
