//go:build faulttest

package storage

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// replaceMachine stops node id and starts an empty machine with the same node ID at another address.
func (c *cluster) replaceMachine(id int) {
	c.stopNode(id, syscall.SIGKILL)
	replacement := c.addNode()
	c.editConfig(replacement, fmt.Sprint("node_id = ", replacement), fmt.Sprint("node_id = ", id))
	c.startNode(replacement)
	harness.RequireSuccess(c.t, "rebuild the node", c.waitUntilHealthy(time.Minute))
}

// TestHeldTwoMachinesWithOneNodeID runs a replaced machine beside its replacement, under load and while nodes are killed.
func TestHeldTwoMachinesWithOneNodeID(t *testing.T) {
	c := startCluster(t, clusterOptions{accountShards: 2, groupShards: 3, storageKeys: `segment_age = "2s"`})
	w := c.startWorkload(10 * time.Minute)
	c.replaceMachine(3)
	checker := newLockoutChecker(c)
	for round := range harness.ReadIntegerVariable("ROUND_COUNT", 10) {
		checker.runRound(fmt.Sprint("user", round), func() {
			c.startNode(3)
			id := 1 + rand.IntN(len(c.nodes))
			time.Sleep(rand.N(3 * time.Second))
			c.stopNode(id, syscall.SIGKILL)
			time.Sleep(rand.N(2 * time.Second))
			c.startNode(id)
			time.Sleep(5 * time.Second)
		})
		c.stopNode(3, syscall.SIGKILL)
		harness.RequireSuccess(t, "heal without the replaced machine", c.waitUntilHealthy(90*time.Second))
	}
	checker.logCounts()
	w.verifyResults()
}

// TestFaultReplacedMachineStopsShards checks O1, O2 and O18. A replaced machine boots again, and its replacement is then
// restarted up to 12 times. Nodes 1 and 2, which the sender uses, stay intact and connected. It depends on a race, and fails
// in about two runs of five.
func TestFaultReplacedMachineStopsShards(t *testing.T) {
	for name, bootsAgain := range map[string]bool{"replaced machine boots": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{accountShards: 3, groupShards: 6})
			sender := c.enrolUser("alice")
			sender.restrictToNodes(1, 2)
			var groups []device.GroupID
			for range 18 {
				groups = append(groups, sender.createGroup())
			}
			sendToAllGroups := func(timeout time.Duration) (failures []error) {
				results := make(chan error)
				for _, group := range groups {
					go func() { _, err := sender.sendMessage(timeout, group, "message", 0); results <- err }()
				}
				for range groups {
					if err := <-results; err != nil {
						failures = append(failures, err)
					}
				}
				return failures
			}
			c.replaceMachine(3)
			if bootsAgain {
				c.startNode(3)
			}
			for restartCount := 1; restartCount <= 12; restartCount++ {
				time.Sleep(time.Second)
				c.stopNode(4, syscall.SIGTERM)
				c.startNode(4)
				sendToAllGroups(time.Second)
				time.Sleep(5 * time.Second)
				if failures := sendToAllGroups(time.Minute); len(failures) > 0 {
					t.Fatalf("after restart %d, Send failed for 60 s in %d of %d groups: %v\n%v", restartCount, len(failures), len(groups), failures[0], c.getStatus())
				}
				if bootsAgain {
					c.stopNode(3, syscall.SIGTERM)
					harness.RequireSuccess(t, "heal without the replaced machine", c.waitUntilHealthy(time.Minute))
					c.startNode(3)
				}
			}
		})
	}
}
