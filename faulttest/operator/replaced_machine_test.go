//go:build faulttest

package operator

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// The replacement starts on a copy of the replaced machine's volume, so both have one join_version (O1, P7).
func TestFaultReplacedMachineWithACopiedVolumeIsNotRefused(t *testing.T) {
	runWithControl(t, func(t *testing.T, copiesVolume bool) {
		c := startCluster(t, clusterOptions{})
		replacement := c.addNode()
		c.signalNodes(syscall.SIGKILL, 3)
		if copiesVolume {
			copyDirectory(t, c.getDataDirectory(3), c.getDataDirectory(replacement))
		}
		c.replaceConfigText(replacement, `node_id = \d+`, "node_id = 3")
		c.startNodes(replacement)
		c.checkDeliveryBesideReplacedMachine(3, replacement, true)
	})
}

// Two replacements start on one snapshot of node 3's volume, so they have one move_count too (O1, P7).
func TestFaultTwoMachinesFromOneSnapshotStopShards(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	refused, accepted := c.addNode(), c.addNode()
	c.signalNodes(syscall.SIGKILL, 3)
	for _, id := range []int{refused, accepted} {
		copyDirectory(t, c.getDataDirectory(3), c.getDataDirectory(id))
		c.replaceConfigText(id, `node_id = \d+`, "node_id = 3")
	}
	c.startNodes(accepted)
	c.checkDeliveryBesideReplacedMachine(refused, accepted, true)
	if len(c.findLogLines("has been replaced")) == 0 {
		t.Error("no node has refused one of the two machines")
	}
}

func (c *cluster) checkDeliveryBesideReplacedMachine(original, replacement int, bootsAgain bool) {
	t := c.t
	c.waitUntilHealthy()
	sender, receiver := c.installApplication("ama", "phone"), c.installApplication("bob", "phone")
	sender.transport.Addresses, receiver.transport.Addresses = c.addresses[:2], c.addresses[replacement-1:replacement]
	harness.RequireSuccess(t, "enrol", sender.startDevice(device.Enrol))
	harness.RequireSuccess(t, "enrol", receiver.startDevice(device.Enrol))
	var groups []device.GroupID
	for range 6 {
		groups = append(groups, sender.createGroup("bob"))
	}
	if bootsAgain {
		c.startNodes(original)
	}
	for round := 0; round < 8 && !t.Failed(); round++ {
		if round >= 2 {
			id := []int{replacement, 1, 2}[round%3]
			c.signalNodes(syscall.SIGTERM, id)
			c.startNodes(id)
		}
		time.Sleep(4 * time.Second)
		startTime, text := time.Now(), fmt.Sprint("round ", round)
		groups = append(groups, sender.createGroup("bob"))
		for _, group := range groups {
			if !t.Failed() {
				receiver.expectMessage(group, sender.sendMessages(group, text)[0])
			}
		}
		_, err := c.runOperator("membership", "status")
		t.Logf("round %d took %v; %d refusals are logged; membership status returned %v", round, time.Since(startTime), len(c.findLogLines("has been replaced")), err)
	}
}

func (c *cluster) replaceConfigText(id int, pattern, replacement string) {
	c.t.Helper()
	text, expression := harness.ReadFile(c.t, c.getConfigPath(id)), regexp.MustCompile(pattern)
	if !expression.Match(text) {
		c.t.Fatalf("pattern %q does not match:\n%s", pattern, text)
	}
	harness.WriteFile(c.t, c.getConfigPath(id), expression.ReplaceAll(text, []byte(replacement)))
}
