//go:build faulttest

package operator

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// Founder 1 is retired, the cluster is restored with other initial members, and a node is added afterwards.
func TestFaultNodeAddedAfterARestoreCannotJoin(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.startNodes(c.addNode())
	runMembership := func(arguments ...string) (string, error) {
		return c.runCommand(append([]string{"membership", "--config", c.getConfigPath(2)}, arguments...)...)
	}
	harness.RequireSuccess(t, "drain", retryCall(callTimeout, func() error {
		_, err := runMembership("drain", "1")
		return err
	}))
	backupDirectory := c.createBackup("backup")
	c.signalNodes(syscall.SIGTERM, 1)
	_, err := runMembership("remove", "1")
	harness.RequireSuccess(t, "remove the node right after its stop", err)
	c.requireCommand("cluster", "remove-node", c.buildPath("config"), "1")

	c.stopAllNodes()
	c.requireCommand("cluster", "set-initial-members", c.buildPath("config"), "2", "3", "4")
	c.restoreNodes(backupDirectory, 2, 3, 4)
	id := c.addNode()
	c.startNodes(id)
	harness.RequireSuccess(t, "wait for the new node", retryCall(callTimeout, func() error {
		if output, _ := runMembership("status"); !strings.Contains(output, c.computePeerAddress(id)) {
			return fmt.Errorf("the status lacks node %d: %s", id, output)
		}
		return nil
	}))
}
