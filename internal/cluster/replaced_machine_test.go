package cluster

import (
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/shard"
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
