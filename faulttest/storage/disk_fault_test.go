//go:build faulttest

package storage

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// injectSystemCallFault attaches strace to a node. action is the part of strace's inject option after the calls.
func (c *cluster) injectSystemCallFault(id int, calls, action string, arguments ...string) (detach func()) {
	return harness.InjectSystemCallFault(c.t, c.nodes[id].command.Process.Pid, calls, action, arguments...)
}

func (a *application) createGroups(count int) (groups []device.GroupID) {
	for range count {
		groups = append(groups, a.createGroup())
	}
	return groups
}

// TestFaultStalledDiskBlocksRebuild checks O3 and O6. The syncs of node 3 never return, and its process keeps
// running. The operator adds a node and drains node 3. In the control, node 3 is paused instead.
func TestFaultStalledDiskBlocksRebuild(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"stalled disk": func(c *cluster) { c.injectSystemCallFault(3, "fsync,fdatasync,sync_file_range", "delay_enter=1000s") },
		"control":      func(c *cluster) { c.signalNode(3, syscall.SIGSTOP) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{accountShards: 8, groupShards: 16, storageKeys: "log_retention_bytes = 16777216"})
			sender := c.enrolUser("alice")
			sender.closeDevice()
			sender.addresses = sender.addresses[:2]
			sender.openDevice()
			groups := sender.createGroups(96)
			injectFault(c)
			// More than 8 times log_retention_bytes, so that node 3 needs snapshots.
			for range 8 {
				for _, group := range groups {
					sender.sendMessages(group, "message", 1, 250_000)
				}
			}
			time.Sleep(3 * time.Second)
			c.startNode(c.addNode())
			time.Sleep(3 * time.Second)
			start := time.Now()
			_, err := c.runOperator(2*time.Minute, "membership", "drain", "3")
			t.Logf("the drain ended after %v", time.Since(start).Round(time.Second))
			if err != nil {
				for _, id := range []int{1, 2, 4} {
					stacks := c.readOperationsPage(id, "/debug/pprof/goroutine?debug=2")
					t.Logf("node %d has %d snapshot transfers, of which %d wait for a reply", id, strings.Count(stacks, ").sendSnapshot("), strings.Count(stacks, ").sendChunk("))
				}
				t.Errorf("drain: %v; status: %v", err, c.getStatus())
			}
		})
	}
}

// TestFaultStateWriteErrorHangsLedShards checks O1 and O3. One node of three can still append to its log, but cannot
// create a file for its state. It must exit or give up its leaderships, so that messages and revocations continue.
// In the control, the same fault hits a node that does not lead the group shard.
func TestFaultStateWriteErrorHangsLedShards(t *testing.T) {
	exhaustInodes := func(c *cluster, id int) {
		for index := 0; index < 1000 && os.WriteFile(c.buildPath("disk-%d/data/filler-%d", id, index), nil, 0o600) == nil; index++ {
		}
	}
	refuseStateFiles := func(c *cluster, id int) { runProgram(c.t, "chattr", "+i", c.buildPath("disk-%d/data/state", id)) }
	for name, test := range map[string]struct {
		injectFault  func(c *cluster, id int)
		storageKeys  string
		ledShard     string
		messageCount int
	}{
		"no free inode":    {exhaustInodes, "memtable_bytes = 4194304", "group-0", 100},
		"default settings": {refuseStateFiles, "", "group-0", 1400},
		"control":          {exhaustInodes, "memtable_bytes = 4194304", "placement-0", 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, clusterOptions{storageKeys: test.storageKeys})
			for id := range c.nodes {
				c.mountDisk(id, "size=8g,nr_inodes=500")
			}
			c.startNodes()
			phone := c.enrolUser("alice")
			laptop, group := phone.linkDevice("laptop"), phone.createGroup()
			laptopID := laptop.ID()
			laptop.closeDevice()
			c.waitForPreferredLeader("group-0")
			victim := c.waitForPreferredLeader(test.ledShard)
			test.injectFault(c, victim)
			for index := range test.messageCount {
				if _, err := phone.sendMessage(30*time.Second, group, "message", 250_000); err != nil {
					t.Errorf("message %d: %v", index, err)
					break
				}
			}
			ctx := harness.CreateContext(t, time.Minute)
			_, err := phone.Revoke(ctx, laptopID)
			harness.RequireSuccess(t, "revoke the laptop", err)
			if status, err := phone.WatchRevocation(ctx, laptopID, nil); err != nil {
				t.Errorf("the revocation is not done after 60 s: {%v}: %v", status, err)
			}
			status := c.getStatus()
			t.Logf("node %d: running=%v, %d failed flushes in its log; group-0 is led by node %d; %v", victim, c.nodes[victim].isRunning(),
				strings.Count(c.readLog(victim), "a flush or compaction failed"), status.findShard("group-0").Leader, status)
		})
	}
}

// TestFaultDiskStallAfterElectionStopsShard checks O1 and O3. The preferred leader of an idle shard restarts, and takes
// its leadership back 2 s later. Its first sync from then on stores its vote, and its second the first entry of its term.
// The other two replicas must serve whichever sync stalls. strace counts calls for each thread, so an attempt
// hits the second sync only if one thread makes both.
func TestFaultDiskStallAfterElectionStopsShard(t *testing.T) {
	for name, firstStalledSync := range map[string]int{"second sync": 2, "control": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			sender := c.enrolUser("alice")
			group, victim := sender.createGroup(), c.waitForPreferredLeader("group-0")
			for attempt := 1; attempt <= 15 && !t.Failed(); attempt++ {
				c.stopNode(victim, syscall.SIGTERM)
				time.Sleep(2 * time.Second) // The ledger's last tick is written.
				c.startNode(victim)
				time.Sleep(time.Second)
				detach := c.injectSystemCallFault(victim, "fdatasync", fmt.Sprintf("delay_enter=1000s:when=%d+", firstStalledSync))
				time.Sleep(3 * time.Second)
				if _, err := sender.sendMessage(time.Minute, group, "message", 0); err != nil {
					t.Errorf("attempt %d: Send with a timeout of 60 s: %v; status: %v", attempt, err, c.getStatus())
				}
				detach()
				harness.RequireSuccess(t, "wait for the cluster", c.waitUntilHealthy(callTimeout))
			}
		})
	}
}
