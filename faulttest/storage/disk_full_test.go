//go:build faulttest

package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// smallDiskKeys scales the storage settings down to disks of 50 to 100 MiB. The reserve is 32 MiB.
const smallDiskKeys = `segment_age = "1s"
min_free_disk_bytes = 33554432
log_retention_bytes = 2097152
memtable_bytes = 2097152
block_cache_bytes = 16777216`

// TestFaultHistoryFillsADisk sends as many bytes as the smallest of three disks has, of which 32 MiB are its
// reserve. The node must be healthy before any record expires, and an offline reader must receive every message.
func TestFaultHistoryFillsADisk(t *testing.T) {
	t.Parallel()
	c := createCluster(t, clusterOptions{storageKeys: smallDiskKeys})
	c.mountDisk(3, "size=48m")
	c.startNodes()
	sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
	group := sender.createGroup(reader)
	reader.closeDevice()
	var texts []string
	for index := range 340 {
		texts = append(texts, sender.sendMessages(group, fmt.Sprint("message ", index), 1, 150_000)...)
		time.Sleep(130 * time.Millisecond)
	}
	if err := c.waitUntilHealthy(90 * time.Second); err != nil {
		t.Errorf("node 3 has %d KiB free: %v", c.getFreeBytes(3)>>10, err)
	}
	reader.openDevice()
	reader.expectMessages(time.Minute, group, texts)
}

// TestFaultAddedNodesGetNoReplicasWhileADiskIsLow adds three empty nodes to a cluster in which one disk is below its reserve.
func TestFaultAddedNodesGetNoReplicasWhileADiskIsLow(t *testing.T) {
	for name, fillerBytes := range map[string]int{"one disk below the reserve": 68 << 20, "control": 40 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, clusterOptions{storageKeys: smallDiskKeys, groupShards: 6})
			c.mountDisk(3, "size=96m")
			c.startNodes()
			harness.WriteFile(t, c.buildPath("disk-3/data/filler"), make([]byte, fillerBytes))
			time.Sleep(3 * time.Second)
			for range 3 {
				c.startNode(c.addNode())
			}
			if err := retryCall(40*time.Second, func() error {
				if status := c.getStatus(); len(status.Nodes) < 6 || status.Nodes[2].ReplicaCount == len(status.Shards) {
					return fmt.Errorf("nodes (ID, liveness, replicas, leaders): %v", status.Nodes)
				}
				return nil
			}); err != nil {
				t.Errorf("no replica has left node 3 after 40 s: %v", err)
			}
		})
	}
}

// TestFaultMessagesConsumeTheRevocationReserve checks O9 and B2. Nodes 1 and 2 have the smallest disks, and only
// ordinary messages fill them. A revocation must then still finish. It does in the control, which has three nodes.
func TestFaultMessagesConsumeTheRevocationReserve(t *testing.T) {
	for name, nodeCount := range map[string]int{"four nodes": 4, "control": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, clusterOptions{nodeCount: nodeCount, accountShards: 4, groupShards: 8, storageKeys: smallDiskKeys})
			c.mountDisk(1, "size=56m")
			c.mountDisk(2, "size=56m")
			c.startNodes()
			phone, sender := c.enrolUser("alice"), c.enrolUser("bob")
			laptop := phone.linkDevice("laptop")
			laptopID := laptop.ID()
			laptop.closeDevice()
			phone.createGroups(24)
			var senders sync.WaitGroup
			deadline := time.Now().Add(100 * time.Second)
			for _, group := range sender.createGroups(48) {
				senders.Go(func() {
					for ; time.Now().Before(deadline); time.Sleep(time.Second) {
						_, _ = sender.sendMessage(time.Second, group, "message", 50_000)
					}
				})
			}
			senders.Wait()
			t.Logf("nodes 1 and 2 have %d and %d KiB of their reserve of 32768 KiB", c.getFreeBytes(1)>>10, c.getFreeBytes(2)>>10)
			ctx := harness.CreateContext(t, time.Minute)
			if _, err := phone.Revoke(ctx, laptopID); err != nil {
				t.Errorf("Revoke: %v; status: %v", err, c.getStatus())
			} else if status, err := phone.WatchRevocation(ctx, laptopID, nil); err != nil {
				t.Errorf("the revocation is not done after 60 s: {%.200s}: %v; status: %v", status, err, c.getStatus())
			}
		})
	}
}
