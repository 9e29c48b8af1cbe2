package cluster

import (
	"strings"
	"sync"
	"testing"
)

func TestNodeThatMissedARestoreStops(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	requireNoError(t, c.startNode(4).WaitReady(t.Context()))
	source, _ := c.createBackup()
	for range 2 { // The second cluster is also a successor of the first restored one.
		for id := range c.machines {
			c.killNode(id)
		}
		for _, id := range firstNodes {
			requireNoError(t, c.restoreNode(id, source))
		}
		c.startInitialMembers()
		late := c.startNode(4)
		waitUntil(t, "the failure of node 4", func() (bool, any) { return len(late.Failed()) > 0, nil })
		c.killNode(4)
		config := c.buildConfig(4)
		config.ListenAddress, config.Services = "127.0.0.1:0", newLedgerServices(&sync.Map{})
		var startErr error
		c.machines[4].node, startErr = Start(config)
		for _, err := range []error{<-late.Failed(), startErr} {
			if err == nil || !strings.Contains(err.Error(), "a restore has replaced") {
				t.Fatalf("node 4 failed with %v, expected an error that names the restore", err)
			}
		}
		requireNoError(t, c.machines[4].disk.RemoveAll(config.DataDirectory))
		requireNoError(t, c.startNode(4).WaitReady(t.Context()))
		c.waitUntilHealthy()
	}
}

func TestRestoredClusterAtAFormerAddressStopsNoNode(t *testing.T) {
	t.Parallel()
	node := startTestCluster(t, 1).machines[1].node
	if node.stopUnlessMoved("retired.example:7001", 1); len(node.Failed()) > 0 {
		t.Fatal(<-node.Failed())
	}
	requireNoError(t, node.checkSuccessor())
}
