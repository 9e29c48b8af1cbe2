//go:build faulttest

package storage

import (
	"os"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultRebootBesideADownNodeStopsShards shows the availability that I8 costs. In the control, only the process restarts.
func TestFaultRebootBesideADownNodeStopsShards(t *testing.T) {
	for name, isReboot := range map[string]bool{"reboot": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
			group := sender.createGroup(reader)
			c.stopNode(3, syscall.SIGKILL)
			texts := sender.sendMessages(group, "before", 3, 0)
			c.stopNode(2, syscall.SIGKILL)
			if isReboot {
				harness.RequireSuccess(t, "reboot", os.RemoveAll(c.buildPath("runtime/2")))
			}
			c.startNode(2)
			_, err := sender.UpdateLeaf(harness.CreateContext(t, 45*time.Second), group)
			c.startNode(3)
			harness.RequireSuccess(t, "wait for the third node", c.waitUntilHealthy(time.Minute))
			reader.expectMessages(time.Minute, group, append(texts, sender.sendMessages(group, "after", 3, 0)...))
			if err != nil && !t.Failed() {
				t.Errorf("two intact nodes of three served nothing for 45 s: %v", err)
			}
		})
	}
}
