//go:build faulttest

package storage

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultPowerLossAfterTheRemovalOfAVoter reboots all nodes after the shards have removed node 3's replicas.
// In "rebuild", as in TestHeldAudit, that node has an empty disk and has yet to receive its snapshots.
func TestFaultPowerLossAfterTheRemovalOfAVoter(t *testing.T) {
	for name, removeVoter := range map[string]func(*cluster){
		"rebuild": func(c *cluster) {
			c.mountDisk(3, "size=128m") // It counts as full, so the node refuses snapshots.
			harness.RequireSuccess(c.t, "empty the ledger directory", os.RemoveAll(c.buildPath("ledger-3")))
			c.rebootNodes(3)
		},
		"replacement": func(c *cluster) {
			c.startNode(c.addNode())
			harness.RequireSuccess(c.t, "drain the node", retryCall(callTimeout, func() error {
				_, err := c.runOperator(callTimeout, "membership", "drain", "3")
				return err
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
			group := sender.createGroup(reader)
			c.stopNode(3, syscall.SIGKILL)
			removeVoter(c)
			harness.RequireSuccess(t, "wait for the removal", retryCall(callTimeout, func() error {
				status := c.getStatus()
				if len(status.Shards) == 0 || slices.ContainsFunc(status.Shards, func(s shardStatus) bool {
					return s.Leader == 0 || slices.Contains(s.Replicas, 3)
				}) {
					return fmt.Errorf("status: %v", status)
				}
				return nil
			}))
			texts := sender.sendMessages(group, "before", 3, 0)
			c.rebootNodes(1, 2, len(c.nodes))
			_, err := sender.UpdateLeaf(harness.CreateContext(t, callTimeout), group)
			if err != nil {
				t.Fatalf("the commit after the power loss failed: %v; status: %v", err, c.getStatus())
			}
			reader.expectMessages(callTimeout, group, append(texts, sender.sendMessages(group, "after", 3, 0)...))
		})
	}
}

// rebootNodes stops all of ids before it starts any, without its runtime directory.
func (c *cluster) rebootNodes(ids ...int) {
	for _, id := range ids {
		c.stopNode(id, syscall.SIGKILL)
		harness.RequireSuccess(c.t, "delete the runtime directory", os.RemoveAll(c.buildPath("runtime/%d", id)))
	}
	for _, id := range ids {
		c.startNode(id)
	}
}
