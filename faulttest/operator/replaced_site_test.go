//go:build faulttest

package operator

import (
	"errors"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// startReplacedSite restores a backup on other machines and revokes the laptop there. The processes of the replaced
// machines then start again, as under systemd when their storage returns. Both sites use the same addresses.
func startReplacedSite(t *testing.T, reboots bool) (c *cluster, s theft, backupDirectory string) {
	c = startCluster(t, clusterOptions{shardCount: 1})
	s = c.prepareTheft("kofi")
	s.colleague.closeDevice()
	s.phone.closeDevice()
	backupDirectory = c.createBackup("backup")
	c.site = "standby"
	c.restoreCluster(backupDirectory)
	c.requireAdmin("revoke", "kofi", "laptop")
	c.stopAllNodes()
	if c.site = "primary"; reboots {
		c.deleteRuntimeDirectories(c.listNodes()...)
	}
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthyOrFenced()
	return c, s, backupDirectory
}

// P9. The replaced machines have read in the archive that they have a successor. In the control they have rebooted.
func TestFaultReplacedMachinesServeAfterARestart(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsRuntimeDirectories bool) {
		_, s, _ := startReplacedSite(t, !keepsRuntimeDirectories)
		if _, err := s.laptop.openDevice().Send(harness.CreateContext(t, callTimeout/4), s.group, []byte("stolen")); err == nil {
			t.Error("Send of the revoked device succeeded")
		}
	})
}

// P9. The replaced machines have run for a moment, and no device has connected. The same backup is later restored again.
func TestFaultReplacedMachinesEraseTheirSuccessor(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsRuntimeDirectories bool) {
		c, s, backupDirectory := startReplacedSite(t, !keepsRuntimeDirectories)
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		c.site = "third"
		t.Log(c.restoreCluster(backupDirectory))
		if _, err := s.laptop.openDevice().Send(s.laptop.createContext(), s.group, []byte("stolen")); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("Send of the revoked device %s returned %v, expected ErrRevoked", s.laptop, err)
		}
	})
}
