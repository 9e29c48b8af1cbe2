//go:build faulttest

package operator

import (
	"os"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldReplacementOfTheArchive follows docs/archive.md for a move to an empty archive, and for the loss of one.
func TestHeldReplacementOfTheArchive(t *testing.T) {
	for name, rebootedIDs := range map[string][]int{"restart": nil, "one reboot": {1}, "two reboots": {1, 2}, "power loss": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			s := c.prepareTheft("kofi")
			c.snapshotVolumes("snapshot")
			s.revokeLaptop()
			s.colleague.closeDevice()
			c.signalNodes(syscall.SIGKILL, c.listNodes()...)
			harness.RequireSuccess(t, "delete the archive", os.RemoveAll(c.buildPath("config/archive/objects")))
			harness.RequireSuccess(t, "create an empty archive", os.Mkdir(c.buildPath("config/archive/objects"), 0o700))
			c.deleteRuntimeDirectories(rebootedIDs...)
			c.startNodes(c.listNodes()...)
			if _, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
				t.Log("the cluster needs a resume")
				c.recoverShards("--new-archive")
			}
			c.waitUntilHealthy()
			c.bootSnapshot("snapshot")
			c.waitUntilHealthyOrFenced()
			c.recoverShards()
			s.laptop.expectLockout(s.colleague.openDevice(), s.group)
		})
	}
}
