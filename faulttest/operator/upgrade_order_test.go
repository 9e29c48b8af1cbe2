//go:build faulttest

package operator

import (
	"os"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldUpgradeInUnusualStates checks P9. Release 0.3.0 has acknowledged a revocation after a backup and a snapshot.
func TestHeldUpgradeInUnusualStates(t *testing.T) {
	for name, scenario := range map[string]func(c *cluster){
		"restored but not started": func(c *cluster) {
			for _, id := range c.listNodes() {
				c.requireCommand(c.buildLoadArguments(c.buildPath("backup"), id)...)
			}
			c.startUpgradedNodes()
		},
		"fenced": func(c *cluster) {
			c.restoreNodes(c.buildPath("backup"), c.listNodes()...)
			c.waitForStatusText("fenced")
			c.startUpgradedNodes()
		},
		"rebooted without the archive": func(c *cluster) {
			c.prepareUpgrade()
			c.deleteRuntimeDirectories(c.listNodes()...)
			resumeArchive := c.interruptArchive()
			c.startNodes(c.listNodes()...)
			time.Sleep(3 * time.Second)
			resumeArchive()
		},
		"later rollback to an earlier snapshot": func(c *cluster) {
			c.upgradeNodes()
			c.bootSnapshot("snapshot")
		},
		"first start on an old snapshot": func(c *cluster) {
			c.snapshotVolumes("right")
			c.prepareUpgrade()
			c.bootSnapshot("snapshot")
			c.waitUntilHealthy()
			c.enrolUser("yaw", "phone").closeDevice()
			c.bootSnapshot("right")
		},
		"rollback twice": func(c *cluster) {
			c.upgradeNodes()
			c.bootSnapshot("snapshot")
			c.waitUntilHealthyOrFenced()
			c.requireOperator("recover")
			c.bootSnapshot("snapshot")
		},
		"rollback with empty ledgers": func(c *cluster) {
			c.upgradeNodes()
			for _, id := range c.listNodes() {
				harness.RequireSuccess(c.t, "delete a ledger", os.RemoveAll(c.buildPath("snapshot/data-%d-ledger", id)))
			}
			c.bootSnapshot("snapshot")
		},
		"two old disks": func(c *cluster) {
			c.upgradeNodes()
			c.stopAllNodes()
			copyDirectory(c.t, c.buildPath("snapshot/data-1"), c.getDataDirectory(1))
			copyDirectory(c.t, c.buildPath("snapshot/data-2"), c.getDataDirectory(2))
			c.deleteRuntimeDirectories(c.listNodes()...)
			c.startNodes(c.listNodes()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, previous, group := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{})
			c.createBackup("backup")
			c.snapshotVolumes("snapshot")
			previous.requireDevice("kofi-phone", "revoke", "laptop")
			c.stopAllNodes()
			scenario(c)
			if _, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
				if _, err := c.runOperator("recover"); err != nil {
					t.Log("recover needs --new-archive:", err)
					c.requireOperator("recover", "--new-archive")
				}
			}
			c.waitUntilHealthy()
			if output, err := previous.runDevice("kofi-laptop", "send", group, "stolen"); err == nil || !strings.Contains(output, "revoked") {
				t.Errorf("send of the revoked laptop printed %q and returned %v", output, err)
			}
			previous.requireDevice("ama-phone", "--timeout", "30s", "send", group, "afterwards")
			c.expectConversation(group)
		})
	}
}
