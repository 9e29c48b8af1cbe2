//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// goBackToRelease follows docs/restore.md, "Going back to 0.2.0", with the directories in "copy".
func (c *cluster) goBackToRelease(binary string) {
	t := c.t
	c.stopAllNodes()
	c.binary = binary
	resumeArguments := []string{"backup", "resume", "--all-shards"}
	for _, id := range c.listNodes() {
		copyDirectory(t, c.buildPath("copy/data-%d", id), c.getDataDirectory(id))
		harness.RequireSuccess(t, "empty a ledger directory", os.RemoveAll(c.getLedgerDirectory(id)))
		harness.RequireSuccess(t, "empty a runtime directory", os.RemoveAll(c.buildPath("primary/runtime-%d", id)))
		resumeArguments = append(resumeArguments, "--ledger", c.buildPath("copy/data-%d-ledger", id))
	}
	c.startNodes(c.listNodes()...)
	harness.RequireSuccess(t, "wait for the fence", retryCall(callTimeout, func() error {
		if output, _ := c.runOperator("membership", "status"); !strings.Contains(output, "fenced") {
			return fmt.Errorf("no shard is fenced:\n%s", output)
		}
		return nil
	}))
	c.requireOperator(resumeArguments...)
}

// The operator goes back after a device has read a message that the copy lacks (P7).
func TestFaultGoingBackToPreviousRelease(t *testing.T) {
	c, previous, group := startRelease(t, "KORVEL_SECOND_RELEASE_BINARY", clusterOptions{})
	c.stopAllNodes()
	copyDirectory(t, c.buildPath("primary"), c.buildPath("copy"))
	c.upgradeNodes()
	previous.requireDevice("ama-phone", "send", group, "on 0.3.0")
	previous.requireDevice("kofi-phone", "receive")
	c.goBackToRelease(previous.binary)
	previous.requireDevice("bob-phone", "send", group, "after going back")
	if output, err := previous.runDevice("kofi-phone", "receive"); !strings.Contains(output, "after going back") {
		t.Errorf("receive printed %q and returned %v, expected the new message", output, err)
	}
	c.upgradeNodes()
	c.expectConversation(group)
}

// startClusterThatWentBack returns nodes of release 0.2.0 whose phones were upgraded before the nodes went back.
func startClusterThatWentBack(t *testing.T) (*cluster, commandLine, string) {
	c, devices, group := startRelease(t, "KORVEL_SECOND_RELEASE_BINARY", clusterOptions{})
	previousBinary := c.binary
	c.stopAllNodes()
	copyDirectory(t, c.buildPath("primary"), c.buildPath("copy"))
	c.upgradeNodes()
	devices.binary = c.binary
	for _, storeName := range []string{"ama-phone", "bob-phone", "kofi-phone"} {
		devices.requireDevice(storeName, "receive")
	}
	c.goBackToRelease(previousBinary)
	return c, devices, group
}

// Upgraded devices cannot go back with the nodes, because their stores have a newer format (P7, B2).
func TestFaultUpgradedDevicesAfterGoingBack(t *testing.T) {
	_, devices, group := startClusterThatWentBack(t)
	expectDelivery := func(group, storeName, text string) {
		devices.requireDevice("ama-phone", "send", group, text)
		if output, err := devices.runDevice(storeName, "receive"); !strings.Contains(output, text) {
			t.Errorf("%s lacks the acknowledged message %q; receive returned %v and printed:\n%s", storeName, text, err, output)
		}
	}
	expectDelivery(group, "bob-phone", "after going back")
	expectDelivery(devices.requireDevice("ama-phone", "create", "kofi"), "kofi-phone", "in a new group")
	devices.requireDevice("kofi-phone", "revoke", "laptop")
	expectDelivery(group, "kofi-phone", "after a revocation")
}

// returnFromEviction evicts kofi on nodes that went back. It returns what his upgraded phone prints from its return
// until a later message.
func returnFromEviction(t *testing.T) string {
	c, devices, group := startClusterThatWentBack(t)
	devices.requireDevice("ama-phone", "send", group, "after going back")
	devices.requireDevice("kofi-phone", "receive")
	c.requireAdmin("revoke", "kofi", "laptop")
	devices.requireDevice("ama-phone", "--timeout", "60s", "send", group, "during the eviction")
	output := devices.requireDevice("kofi-phone", "receive")
	devices.requireDevice("ama-phone", "send", group, "after the return")
	return output + devices.requireDevice("kofi-phone", "receive")
}

// B2: the phone reads on, and P7: it reports what it has missed.
func TestFaultUpgradedDeviceRejoinsAfterGoingBack(t *testing.T) {
	output := returnFromEviction(t)
	if !strings.Contains(output, "after the return") || !strings.Contains(output, "gap") && !strings.Contains(output, "during the eviction") {
		t.Errorf("receive printed %q, expected the later message, and the earlier one or a gap", output)
	}
}

// P7: nodes of 0.2.0 serve no commit history, by which the phone would authenticate the epochs of the eviction.
func TestFaultEvictionAfterGoingBackIsAGap(t *testing.T) {
	if output := returnFromEviction(t); !strings.Contains(output, "during the eviction") {
		t.Errorf("kofi-phone lacks the message of the eviction; receive printed %q", output)
	}
}

// Release 0.3.0 has restored a backup, and a device has followed that, before the operator goes back (P7, O17).
func TestFaultGoingBackAfterARestoreLowersSequences(t *testing.T) {
	c, devices, group := startRelease(t, "KORVEL_SECOND_RELEASE_BINARY", clusterOptions{})
	c.stopAllNodes()
	copyDirectory(t, c.buildPath("primary"), c.buildPath("copy"))
	c.upgradeNodes()
	c.restoreCluster(c.createBackup("backup"))
	devices.requireDevice("ama-phone", "send", group, "on 0.3.0")
	devices.requireDevice("kofi-phone", "receive")
	c.goBackToRelease(devices.binary)
	devices.requireDevice("bob-phone", "send", group, "after going back")
	if output, err := devices.runDevice("kofi-phone", "receive"); !strings.Contains(output, "after going back") {
		t.Errorf("kofi-phone lacks the acknowledged message; receive returned %v and printed %q", err, output)
	}
}
