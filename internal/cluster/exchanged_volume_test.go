package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

func (c *testCluster) killAllNodes() {
	for id := range c.machines {
		c.killNode(id)
	}
}

// The runtime directories are kept, so they describe the logs of the cluster on the empty volumes.
func TestRightVolumesServeAfterAStartOnEmptyOnes(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.killAllNodes()
	volumes := map[shard.NodeID]*vfs.MemFS{}
	for _, id := range firstNodes {
		volumes[id], c.machines[id].disk = c.machines[id].disk, vfs.NewCrashableMem()
	}
	objects := c.archive.Objects.Swap(&objectstore.Memory{})
	c.startInitialMembers()
	c.killAllNodes()
	c.archive.Objects.Store(objects)
	for id, volume := range volumes {
		c.machines[id].disk = volume
	}
	c.startInitialMembers()
	c.requireServedSegments(1, 2, 3)
}

func TestDiskFromBeforeARestoreIsRebuilt(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	source, _ := c.createBackup()
	c.killAllNodes()
	oldDisk := c.copyDisk(3)
	for _, id := range firstNodes {
		requireNoError(t, c.restoreNode(id, source))
	}
	c.startInitialMembers()
	c.killNode(3)
	c.machines[3].disk = oldDisk
	c.startNode(3)
	c.waitUntilHealthy()
	c.requireSegments(3)
	if paths := c.listFiles(3, "replaced-*"); len(paths) != 1 {
		t.Errorf("the directories of replaced data are %v, expected one", paths)
	}
}

func TestDiskFromBeforeARestoreIsRebuiltAfterAReboot(t *testing.T) {
	c := startClusterWithLedgerDirectories(t)
	source, _ := c.createBackup()
	c.killAllNodes()
	oldDisk := c.copyDisk(3)
	for _, id := range firstNodes {
		requireNoError(t, c.restoreNode(id, source))
	}
	c.startInitialMembers()
	c.cutPower(3)
	c.machines[3].disk = oldDisk
	c.startNode(3)
	if paths := c.listFiles(3, "replaced-*"); len(paths) != 1 {
		t.Fatalf("the directories of replaced data are %v, expected one", paths)
	}
	c.waitUntilHealthy()
}
