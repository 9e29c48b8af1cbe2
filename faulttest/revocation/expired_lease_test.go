//go:build faulttest

package revocation

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultMessageOfExpiredGatewayPassesLockout covers S3.
func TestFaultMessageOfExpiredGatewayPassesLockout(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"4s": 4 * time.Second, "4.5s": 4500 * time.Millisecond, "5s": 5 * time.Second, "control": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "", "--replication-factor", "1")
			ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
			laptop := phone.linkDevice("laptop")
			group, accountIndex, _ := ama.createGroupOnOtherLeader("kofi")
			for _, a := range []*application{ama, phone, laptop} {
				a.syncAndClose(group)
			}
			var isAccountCut, isGatewayCut atomic.Bool
			laptop.transport.Addresses = []string{c.startGateway(&isGatewayCut)}
			c.addPeerProxies(accountIndex, &isAccountCut)
			c.killNode(accountIndex)
			c.startNode(accountIndex)
			c.waitUntilHealthy()
			time.Sleep(6 * time.Second)
			laptop.openDevice()
			laptop.sendMessage(group, "earlier")
			isGatewayCut.Store(true)
			go func() { _, _ = laptop.Send(laptop.createContext(), group, []byte("in flight")) }()
			time.Sleep(delay)
			isAccountCut.Store(true)
			_, err := c.admin.RevokeDevice(c.createAdminContext(), &korvelv1.RevokeDeviceRequest{User: "kofi", DeviceKey: laptop.id[:]})
			harness.RequireSuccess(t, "revoke", err)
			err = c.waitForStatus(laptop, time.Second, (*korvelv1.RevocationStatus).GetAcknowledged)
			isGatewayCut.Store(false)
			time.Sleep(time.Second)
			isAccountCut.Store(false)
			ama.openDevice()
			harness.RequireSuccess(t, "sync", ama.SyncGroup(ama.createContext(), group))
			time.Sleep(time.Second)
			t.Log(err, ama.describeEvents(group))
			if err == nil && ama.hasMessage(group, "in flight") {
				t.Error("the revoked device's message was logged after the acknowledgement")
			}
		})
	}
}
