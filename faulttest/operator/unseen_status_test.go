//go:build faulttest

package operator

import (
	"errors"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// The phone is offline while the laptop and then the tablet are revoked, so it gets both events but only the last status.
// A restore loses both, and the help desk repeats only the tablet's. The phone must stop
// (docs/restore.md#when-the-archive-is-lost). In the control, the phone also connects between the two revocations.
func TestFaultSiblingMissesALostRevocationWithoutItsStatus(t *testing.T) {
	runWithControl(t, func(t *testing.T, missesStatus bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		tablet, desktop := s.phone.linkDevice("tablet"), s.phone.linkDevice("desktop")
		tablet.closeDevice()
		harness.RequireSuccess(t, "sync", s.phone.Sync(s.phone.createContext()))
		syncPhone := func() {
			s.phone.Connect()
			harness.RequireSuccess(t, "sync", s.phone.Sync(s.phone.createContext()))
			s.phone.Disconnect()
		}
		s.phone.Disconnect()
		backupDirectory := c.createBackup("backup")
		harness.RequireSuccess(t, "revoke the laptop", desktop.revokeDevice(s.laptop.ID()))
		if !missesStatus {
			syncPhone()
		}
		harness.RequireSuccess(t, "revoke the tablet", desktop.revokeDevice(tablet.ID()))
		syncPhone()
		desktop.closeDevice()
		s.colleague.closeDevice()
		c.loseArchive()
		c.site = "standby"
		c.restoreCluster(backupDirectory, "--new-archive")
		c.waitUntilHealthy()
		c.requireAdmin("revoke", "kofi", "tablet")
		s.phone.Connect()
		if err := s.phone.Sync(s.phone.createContext()); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("Sync returned %v, expected ErrRevoked; the phone's EventDeviceRevoked name %q\n%s",
				err, s.phone.listRevokedNames(), c.requireAdmin("devices", "kofi"))
		}
	})
}
