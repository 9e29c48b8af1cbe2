//go:build faulttest

package operator

import (
	"os"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// interruptArchive makes each operation on the archive fail until the result is called.
func (c *cluster) interruptArchive() (resume func()) {
	archive := c.buildPath("config/archive")
	harness.RequireSuccess(c.t, "hide the archive", os.Rename(archive, archive+"-hidden"))
	return func() { harness.RequireSuccess(c.t, "return the archive", os.Rename(archive+"-hidden", archive)) }
}

// P9. A device revokes itself during an outage of the archive. It cannot watch the status, so the reply must wait.
func TestFaultSelfRevocationSucceedsWithoutTheArchive(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOutage bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.colleague.closeDevice()
		s.phone.closeDevice()
		storePath := c.buildPath("%s.db", s.laptop)
		copiedStore := harness.ReadFile(t, storePath)
		time.Sleep(3 * time.Second)
		c.snapshotVolumes("snapshot")
		resumeArchive := func() {}
		if hasOutage {
			resumeArchive = c.interruptArchive()
		}
		s.laptop.openDevice()
		if _, err := s.laptop.Revoke(harness.CreateContext(t, 15*time.Second), s.laptop.ID()); err != nil && hasOutage {
			return
		}
		s.laptop.closeDevice()
		harness.WriteFile(t, storePath, copiedStore)
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		resumeArchive()
		c.bootSnapshot("snapshot")
		c.expectLockoutAfterRollback(s)
	})
}

// A thief revokes the stolen device, which holds no recovery. The help desk then reports it during an outage of the
// archive, and all machines are lost. If the command has succeeded, the report's hold must survive.
func TestFaultReportOfASelfRevokedDeviceSucceedsWithoutTheArchive(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOutage bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		laptop := c.enrolUser("kofi", "laptop")
		_, err := laptop.Revoke(laptop.createContext(), laptop.ID())
		harness.RequireSuccess(t, "revoke the own device", err)
		laptop.closeDevice()
		c.requireAdmin("status", "kofi", "laptop", "--watch")
		c.waitForBackup()
		resumeArchive := func() {}
		if hasOutage {
			resumeArchive = c.interruptArchive()
			if _, err := c.runAdmin("revoke", "kofi", "laptop", "--timeout", "3s"); err != nil {
				return
			}
		} else {
			c.requireAdmin("revoke", "kofi", "laptop")
			c.waitForBackup()
		}
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		resumeArchive()
		c.startOnNewMachines("standby")
		c.recoverShards()
		c.expectRecoveryHold("kofi")
	})
}
