//go:build faulttest

package storage

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultInterruptedFirstStart reboots all nodes of a new cluster just after the first has stored the topology.
func TestFaultInterruptedFirstStart(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Millisecond, 20 * time.Millisecond} {
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			c := createCluster(t, clusterOptions{})
			for id := range c.nodes {
				c.startNode(id)
			}
			for deadline := time.Now().Add(2 * callTimeout); ; time.Sleep(time.Millisecond) {
				_, err := os.Stat(c.buildPath("disk-1/data/topology.json"))
				if err == nil || time.Now().After(deadline) {
					harness.RequireSuccess(t, "wait for the topology", err)
					break
				}
			}
			time.Sleep(delay)
			for id := range c.nodes {
				c.signalNode(id, syscall.SIGKILL)
			}
			c.rebootNodes(1, 2, 3)
			harness.RequireSuccess(t, "wait for the cluster", c.waitUntilHealthy(2*callTimeout))
			sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
			group := sender.createGroup(reader)
			reader.expectMessages(callTimeout, group, sender.sendMessages(group, "after", 3, 0))
		})
	}
}
