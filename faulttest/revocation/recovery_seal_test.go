//go:build faulttest

package revocation

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultRecoveredDeviceLosesMessagesUntilTheSeal covers C3 and P7. The link between the account's leader and the group's
// is cut. A colleague sends 1 s after Recover has returned. The control has no cut.
func TestFaultRecoveredDeviceLosesMessagesUntilTheSeal(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		t.Parallel()
		c := startCluster(t, "", "--account-shards", "1", "--group-shards", "1")
		var isCut [nodeCount][nodeCount]atomic.Bool
		c.addLinkProxies(&isCut)
		ama, phone := c.enrolUser("ama", "phone"), c.enrolUser("kofi", "phone")
		group := ama.createGroup("kofi")
		phone.syncAndClose(group)
		ama.syncAndClose(group)
		time.Sleep(3 * time.Second)
		leaders := c.waitForPreferredLeaders()
		accountNode, groupNode := leaders["account-0"], leaders["group-0"]
		ama.transport.Addresses = c.addresses[3-accountNode-groupNode:][:1]
		ama.openDevice()
		setCut := func(value bool) {
			isCut[accountNode][groupNode].Store(value)
			isCut[groupNode][accountNode].Store(value)
		}

		setCut(hasTrigger)
		replacement := c.createApplication("kofi", "replacement")
		replacement.transport.Addresses = c.addresses[accountNode:][:1]
		harness.RequireSuccess(t, "Recover", replacement.startDevice(device.Recover))
		time.Sleep(time.Second)
		ama.sendMessage(group, "1 s after Recover")
		status, err := c.getRevocation(phone)
		t.Logf("afterwards sealed=%t, error %v", status.GetSealed(), err)
		setCut(false)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(phone, callTimeout))
		ama.sendMessage(group, "after done")
		replacement.expectMessages(group, "1 s after Recover", "after done")
	})
}
