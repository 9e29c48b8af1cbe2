//go:build faulttest

package operator

import (
	"strings"
	"syscall"
	"testing"
)

func TestDeviceOfTheFirstReleaseIsRefusedUntilItsUpgrade(t *testing.T) {
	c, previous, group := startPreviousRelease(t, clusterOptions{})
	previous.requireDevice("ama-phone", "send", group, "unread")
	c.upgradeNodes()
	if _, err := previous.runDevice("kofi-phone", "sync"); err == nil || !strings.Contains(err.Error(), "upgrade this application") {
		t.Errorf("sync returned %v, expected a refusal of the client's version", err)
	}
	c.expectConversation(group, "first", "unread")
}

// An operator starts this release on one node, while the others still run 0.3.0.
func TestFaultMistakenStartConvertsANode(t *testing.T) {
	c, previous, group := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{})
	c.signalNodes(syscall.SIGTERM, 1)
	upgraded := *c
	upgraded.prepareUpgrade()
	_, err := upgraded.runCommand("node", "--config", c.getConfigPath(1), "--data-directory", c.getDataDirectory(1),
		"--runtime-directory", t.TempDir())
	if err == nil || !strings.Contains(err.Error(), "still runs an earlier release") {
		t.Errorf("the node returned %v, expected a refusal that names another node", err)
	}
	c.installOldConfig()
	c.startNodes(1)
	c.waitUntilHealthy()
	previous.requireDevice("ama-phone", "send", group, "on 0.3.0")
}
