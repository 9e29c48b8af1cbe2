//go:build faulttest

package operator

import (
	"errors"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// A trial restore has production's node.toml, and so its archive. It is declared with --clone, and production is stopped
// meanwhile. A tester recovers an account in the trial, which must have no effect on production.
func TestFaultDeclaredTrialChangesProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrial bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.colleague.closeDevice()
		s.phone.closeDevice()
		backupDirectory := c.createBackup("backup")
		if hasTrial {
			c.site, c.isClone = "standby", true
			c.restoreCluster(backupDirectory, "--revoke-all-devices")
			c.waitUntilHealthy()
		}
		c.stopAllNodes()
		c.site = "primary"
		c.deleteRuntimeDirectories(c.listNodes()...)
		c.startNodes(c.listNodes()...)
		if output, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
			t.Errorf("production is fenced:\n%s", output)
		}
		s.phone.openDevice()
		if _, err := s.phone.ListDevices(harness.CreateContext(t, callTimeout/4)); errors.Is(err, device.ErrRevoked) {
			t.Error("the trial has revoked a device of production")
		}
	})
}

// P9. All machines are lost twice. Each restore has only the first backup and the archive.
func TestHeldRestoresOnNewMachinesReplayTheArchive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	thefts := []theft{c.prepareTheft("kofi"), c.prepareTheft("esi"), c.prepareTheft("yaw")}
	backupDirectory := c.createBackup("backup")
	for index, s := range thefts {
		s.revokeLaptop()
		c.site = strings.Repeat("new", index+1)
		t.Log(c.restoreCluster(backupDirectory))
		c.waitUntilHealthy()
	}
	for _, s := range thefts {
		s.laptop.expectLockout(s.colleague, s.group)
		s.phone.openDevice().expectMessage(s.group, "sent after the revocation")
	}
}
