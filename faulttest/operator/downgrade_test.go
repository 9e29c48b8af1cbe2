//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The operator follows docs/restore.md, "Going back to 0.2.0", after a device has read a message that the copy lacks (P7).
func TestFaultGoingBackToPreviousRelease(t *testing.T) {
	c, previous, group := startRelease(t, "KORVEL_SECOND_RELEASE_BINARY", clusterOptions{})
	c.stopAllNodes()
	copyDirectory(t, c.buildPath("primary"), c.buildPath("copy"))
	c.upgradeNodes()
	previous.requireDevice("ama-phone", "send", group, "on 0.3.0")
	previous.requireDevice("kofi-phone", "receive")
	c.stopAllNodes()
	c.binary = previous.binary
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
	previous.requireDevice("bob-phone", "send", group, "after going back")
	if output, err := previous.runDevice("kofi-phone", "receive"); !strings.Contains(output, "after going back") {
		t.Errorf("receive printed %q and returned %v, expected the new message", output, err)
	}
	c.upgradeNodes()
	c.expectConversation(group)
}
