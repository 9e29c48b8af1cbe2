package cluster

import (
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestReplacedMachineIsRefusedWhileItsReplacementRuns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.killNode(3)
	config := c.buildConfig(3)
	c.machines[3].disk, c.machines[3].runtimeDirectory = vfs.NewCrashableMem(), t.TempDir()
	c.startNode(3)
	c.waitUntilHealthy()
	c.killNode(3) // The replacement must still be the newer machine after a restart.
	c.startNode(3)
	c.waitUntilHealthy()

	var err error
	config.Services = newLedgerServices(&sync.Map{})
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	replaced, err := Start(config)
	requireNoError(t, err)
	defer func() { requireNoError(t, replaced.closeOnce()) }()
	for _, id := range []shard.NodeID{1, 2} {
		c.machines[id].node.Router().RegisterNodeHandler(shard.FirstNodeMethod, func(request shard.Request) { request.Reply(nil, nil) })
		_, err = replaced.Router().CallNode(t.Context(), id, shard.FirstNodeMethod, nil)
		if err == nil {
			t.Fatalf("node %d served the replaced machine", id)
		}
	}
	c.startWorkload().stopAndVerify()
}

func TestReplacedMachineIsRefusedBesideACopyOfItsDisk(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.killNode(3)
	config := c.buildConfig(3)
	config.DataFS, config.RuntimeDirectory, config.Services = c.copyDisk(3), t.TempDir(), newLedgerServices(&sync.Map{})
	var err error
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	replacement, err := Start(config)
	requireNoError(t, err)
	defer func() { requireNoError(t, replacement.closeOnce()) }()
	c.machines[1].node.Router().RegisterNodeHandler(shard.FirstNodeMethod, func(request shard.Request) { request.Reply(nil, nil) })
	waitUntil(t, "a call of the replacement", func() (bool, any) {
		_, err := replacement.Router().CallNode(t.Context(), 1, shard.FirstNodeMethod, nil)
		return err == nil, err
	})
	_, err = c.startNode(3).Router().CallNode(t.Context(), 1, shard.FirstNodeMethod, nil)
	if err == nil {
		t.Fatal("node 1 served the replaced machine")
	}
}
