//go:build faulttest

package storage

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultSuccessiveOutagesDeleteSegments checks B3, P1, P7 and D13. The three nodes of a shard are down one at a time,
// each for longer than dead_node_timeout, and return with intact disks. At the low rate, a copy of the history would take
// longer than the outages.
// For the default timeout, set DEAD_NODE_TIMEOUT_SECONDS=60 and PASS_COUNT=2.
func TestFaultSuccessiveOutagesDeleteSegments(t *testing.T) {
	for name, bytesPerSecond := range map[string]int{"slow copy": 64 << 10, "control": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{
				nodeCount:   4,
				clusterKeys: fmt.Sprintf(`dead_node_timeout = "%ds"`, harness.ReadIntegerVariable("DEAD_NODE_TIMEOUT_SECONDS", 5)),
				storageKeys: `segment_age = "1s"`,
			})
			sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
			group := sender.createGroup(reader)
			reader.closeDevice()
			var texts []string
			for round := range 20 {
				texts = append(texts, sender.sendMessages(group, fmt.Sprint("round ", round), 20, 200_000)...)
				_, err := sender.UpdateLeaf(sender.createContext(), group)
				harness.RequireSuccess(t, "update", err)
				time.Sleep(500 * time.Millisecond)
			}
			time.Sleep(6 * time.Second)
			for id := range c.nodes {
				c.editConfig(id, "[storage]\n", fmt.Sprintf("[storage]\nsnapshot_bytes_per_second = %d\n", bytesPerSecond))
				c.stopNode(id, syscall.SIGTERM)
				c.startNode(id)
				harness.RequireSuccess(t, "restart with the rate", c.waitUntilHealthy(callTimeout))
			}
			for _, id := range slices.Repeat(c.getStatus().findShard("group-0").Replicas, harness.ReadIntegerVariable("PASS_COUNT", 1)) {
				c.stopNode(id, syscall.SIGKILL)
				start := time.Now()
				_ = retryCall(90*time.Second, func() error {
					if status := c.getStatus().findShard("group-0"); status.Leader == 0 || slices.Contains(status.Replicas, id) {
						return fmt.Errorf("status: %+v", status)
					}
					return nil
				})
				downtime := time.Since(start).Round(time.Second)
				c.startNode(id)
				time.Sleep(15 * time.Second)
				t.Logf("node %d was down for %v", id, downtime)
			}
			for id := range c.nodes {
				c.editConfig(id, fmt.Sprintf("snapshot_bytes_per_second = %d\n", bytesPerSecond), "")
				c.stopNode(id, syscall.SIGTERM)
				c.startNode(id)
				time.Sleep(2 * time.Second)
			}
			if err := c.waitUntilHealthy(30 * time.Second); err != nil {
				t.Errorf("after 30 s at the default rate: %v", err)
			}
			reader.openDevice()
			reader.expectMessages(callTimeout, group, texts)
		})
	}
}
