//go:build faulttest

package operator

import (
	"errors"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// P9. The archive of a running leader is exchanged for a copy, as in a failover of one machine's mount.
func TestFaultLeaderAcknowledgesInACopyOfTheArchive(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasCopy bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		phone := c.enrolUser("kofi", "phone") // Its receipt, or a group's seal, would reveal the revocation.
		laptop := phone.linkDevice("laptop")
		phone.closeDevice()
		laptop.closeDevice()
		c.stopAllNodes()
		archive := c.buildPath("config/archive")
		for _, id := range c.listNodes() {
			harness.RequireSuccess(t, "link the archive", os.Symlink(archive, c.buildPath("archive-%d", id)))
			c.replaceConfigText(id, regexp.QuoteMeta(archive), c.buildPath("archive-%d", id))
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		time.Sleep(4 * time.Second)
		link := c.buildPath("archive-%d", c.findLeader("account-0"))
		if hasCopy {
			// cp fails if a temporary file disappears, and still copies the objects.
			runShell(t, "cp -a %[1]s %[1]s-copy || true; ln -sfn %[1]s-copy %[2]s", archive, link)
		}
		time.Sleep(3 * time.Second)
		c.requireAdmin("revoke", "kofi", "laptop", "--timeout", "40s")
		if hasCopy {
			c.waitForStatusText("all data nodes need the same archive")
		} else {
			c.waitUntilHealthy()
		}
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		runShell(t, "ln -sfn %s %s", archive, link)
		c.startOnNewMachines("standby")
		c.recoverShards()
		if _, err := laptop.openDevice().ListDevices(laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("ListDevices of the revoked device returned %v, expected ErrRevoked", err)
		}
	})
}
