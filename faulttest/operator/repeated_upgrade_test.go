//go:build faulttest

package operator

import (
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The operator keeps secrets/ offline, and fetches a copy from before the upgrade to renew the certificates. That
// command asks for "cluster upgrade", which must not replace the root key and the storage key that the nodes' files have.
func TestFaultSecondUpgradeReplacesTheStorageKey(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOldSecrets bool) {
		c, _, group := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{shardCount: 1})
		c.upgradeNodes()
		backupDirectory := c.createBackup("backup")
		if hasOldSecrets {
			copyDirectory(t, c.buildPath("old-config/secrets"), c.buildPath("config/secrets"))
		}
		t.Log(c.runCommand("cluster", "renew-certificates", c.buildPath("config")))
		t.Log(c.runCommand("cluster", "upgrade", c.buildPath("config")))
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			_, err := c.runCommand(c.buildLoadArguments(backupDirectory, id)...)
			harness.RequireSuccess(t, "restore a backup from before the second upgrade", err)
		}
		c.startNodes(c.listNodes()...)
		c.requireOperator("recover")
		c.expectConversation(group)
	})
}

// The operator repeats the upgrade to correct its options. It must apply them or fail.
func TestFaultRepeatedUpgradeIgnoresItsOptions(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRepeated bool) {
		c, _, _ := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{shardCount: 1})
		c.stopAllNodes()
		c.prepareUpgrade()
		if !isRepeated {
			c.installOldConfig()
		}
		output, err := c.runCommand("cluster", "upgrade", c.buildPath("config"), "--required-acr", "second-factor", "--archive", "/mnt/corrected")
		for _, value := range []string{"second-factor", "/mnt/corrected"} {
			if err == nil && !strings.Contains(string(harness.ReadFile(t, c.getConfigPath(1))), value) {
				t.Errorf("node.toml lacks %q, but the command succeeded and printed %q", value, output)
			}
		}
	})
}
