//go:build faulttest

package storage

import (
	"errors"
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

// TestFaultFullNodeNeverExpiresSegments fills the smallest of three disks with ordinary messages, and waits until
// they have all expired. The node must delete its segments and become healthy, as it does in the control.
func TestFaultFullNodeNeverExpiresSegments(t *testing.T) {
	for name, messageCount := range map[string]int{"below half the reserve": 300, "control": 120} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, clusterOptions{storageKeys: smallDiskKeys, serviceKeys: `retention = "50s"`})
			c.mountDisk(3, "size=48m")
			c.startNodes()
			sender := c.enrolUser("alice")
			group := sender.createGroup()
			for range messageCount {
				sender.sendMessages(group, "message", 1, 150_000)
				time.Sleep(130 * time.Millisecond)
			}
			sender.closeDevice() // Its first self-update, 60 to 135 s after createGroup, would add an unexpired record.
			describeDisks := func() string {
				return fmt.Sprintf("nodes 1 to 3 have %d, %d and %d segments; node 3 has %d KiB free",
					len(c.listSegments(1)), len(c.listSegments(2)), len(c.listSegments(3)), c.getFreeBytes(3)>>10)
			}
			t.Log("after the last message:", describeDisks())
			harness.RequireSuccess(t, "wait for expiry on node 1", retryCall(90*time.Second, func() error {
				if len(c.listSegments(1)) > 0 {
					return errors.New(describeDisks())
				}
				return nil
			}))
			if err := c.waitUntilHealthy(90 * time.Second); err != nil {
				t.Errorf("90 s after every record expired, %s; %v", describeDisks(), err)
			}
		})
	}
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
