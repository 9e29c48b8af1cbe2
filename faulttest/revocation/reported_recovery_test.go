//go:build faulttest

package revocation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultRecoveryAfterAReportLosesLaterMessages covers C3 and P7. The user's only device is revoked and sealed before the
// recovery. The link between the account's leader and the group's is then cut, and a colleague sends 1 s after Recover has returned.
// The application closes the device when Recover returns. "uncut" has no fault.
func TestFaultRecoveryAfterAReportLosesLaterMessages(t *testing.T) {
	for _, mode := range []string{"closed", "uncut"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, `eviction_delay = "2s"`, "--account-shards", "1", "--group-shards", "1")
			var isCut [nodeCount][nodeCount]atomic.Bool
			c.addLinkProxies(&isCut)
			ama, phone := c.enrolUser("ama", "phone"), c.enrolUser("kofi", "phone")
			group := ama.createGroup("kofi")
			phone.syncAndClose(group)
			ama.syncAndClose(group)
			c.revokeAsAdministrator(phone)
			time.Sleep(5 * time.Second) // The service proposes the eviction.
			leaders := c.waitForPreferredLeaders()
			accountNode, groupNode := leaders["account-0"], leaders["group-0"]
			ama.transport.Addresses = c.addresses[3-accountNode-groupNode:][:1]
			setCut := func(value bool) {
				isCut[accountNode][groupNode].Store(value)
				isCut[groupNode][accountNode].Store(value)
			}
			setCut(mode == "closed")
			tablet := c.createApplication("kofi", "tablet")
			tablet.transport.Addresses = c.addresses[accountNode:][:1]
			start := time.Now()
			harness.RequireSuccess(t, "Recover", tablet.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
				config.ShowRecoveryCode = func(code string) {
					_, err := c.admin.ApproveRecovery(c.createAdminContext(), &korvelv1.ApproveAccountRecoveryRequest{User: "kofi", RecoveryCode: code})
					harness.ExpectSuccess(t, "approve", err)
				}
				return device.Recover(ctx, config)
			}))
			t.Logf("Recover took %s", time.Since(start))
			tablet.closeDevice()
			time.Sleep(time.Second)
			ama.openDevice()
			ama.sendMessage(group, "1 s after Recover")
			t.Logf("Send returned at %s", time.Since(start))
			setCut(false)
			time.Sleep(8 * time.Second)
			ama.sendMessage(group, "8 s after the cut")
			tablet.openDevice()
			time.Sleep(3 * time.Second)
			ama.sendMessage(group, "last")
			harness.RequireSuccess(t, "wait", tablet.waitForMessage(group, "last"))
			if !tablet.hasMessage(group, "1 s after Recover") || !tablet.hasMessage(group, "8 s after the cut") {
				t.Errorf("a message is missing: %s; ama has %s", tablet.describeEvents(group), ama.describeEvents(group))
			}
		})
	}
}
