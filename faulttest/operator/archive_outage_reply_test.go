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
