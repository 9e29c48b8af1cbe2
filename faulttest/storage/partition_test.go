//go:build faulttest

package storage

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// runWithCutLinks runs test once for each cut. Every client reaches every node, and every shard keeps a leader with
// a quorum. The control cuts more: it separates node 2 from both other nodes.
func runWithCutLinks(t *testing.T, test func(t *testing.T, c *cluster, cutLinks func())) {
	for name, pairs := range map[string][][2]int{
		"between nodes 1 and 2": {{1, 2}, {2, 1}},
		"from node 2 to node 1": {{2, 1}},
		"control":               {{2, 1}, {2, 3}, {1, 2}, {3, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{accountShards: 3, groupShards: 6})
			test(t, c, func() {
				time.Sleep(5 * time.Second) // Leaders reach their preferred nodes.
				t.Cleanup(c.blockDials(pairs...))
				time.Sleep(5 * time.Second)
			})
			for _, status := range c.getStatus().Shards {
				if status.Leader == 0 {
					t.Errorf("the precondition does not hold: %s has no leader", status.Name)
				}
			}
		})
	}
}

// TestFaultOneCutLinkStallsRevocations checks B5 and P3.
func TestFaultOneCutLinkStallsRevocations(t *testing.T) {
	runWithCutLinks(t, func(t *testing.T, c *cluster, cutLinks func()) {
		laptopIDs := map[*application]device.ID{}
		for index := range 9 {
			phone := c.enrolUser(fmt.Sprint("user", index))
			laptop := phone.linkDevice("laptop")
			laptopIDs[phone] = laptop.ID()
			phone.createGroups(12)
			laptop.closeDevice()
		}
		cutLinks()
		var calls sync.WaitGroup
		for phone, laptopID := range laptopIDs {
			calls.Go(func() {
				if _, err := phone.Revoke(harness.CreateContext(t, time.Minute), laptopID); err != nil {
					t.Errorf("%s: Revoke: %v", phone.User(), err)
					return
				}
				status, err := phone.WatchRevocation(harness.CreateContext(t, time.Minute), laptopID, nil)
				if err == nil {
					return
				}
				staleCount := 0
				for _, group := range phone.ListGroups() {
					if state, _ := phone.GetGroup(group); state.Epoch == 0 {
						staleCount++
					}
				}
				t.Errorf("%s: 60 s after Revoke, %d of 12 groups are pending, %d are unsealed and %d have no refresh commit",
					phone.User(), status.GetPendingCount(), status.GetUnsealedCount(), staleCount)
			})
		}
		calls.Wait()
	})
}

// TestFaultOneCutLinkBlocksGroupCreation checks O1 and C9.
func TestFaultOneCutLinkBlocksGroupCreation(t *testing.T) {
	runWithCutLinks(t, func(t *testing.T, c *cluster, cutLinks func()) {
		var phones []*application
		for index := range 9 {
			phones = append(phones, c.enrolUser(fmt.Sprint("user", index)))
		}
		cutLinks()
		var calls sync.WaitGroup
		for _, phone := range phones {
			calls.Go(func() {
				for range 12 {
					if _, err := phone.CreateGroup(harness.CreateContext(t, time.Minute)); err != nil {
						t.Errorf("%s: CreateGroup with a timeout of 60 s: %v", phone.User(), err)
						return
					}
				}
			})
		}
		calls.Wait()
	})
}

// TestFaultOneCutLinkStopsDelivery checks P7 and W6. The sender uses node 3, which reaches both other nodes.
func TestFaultOneCutLinkStopsDelivery(t *testing.T) {
	runWithCutLinks(t, func(t *testing.T, c *cluster, cutLinks func()) {
		sender := c.enrolUser("sender")
		sender.closeDevice()
		sender.addresses = sender.addresses[2:]
		sender.openDevice()
		var readers []*application
		for index := range 9 {
			readers = append(readers, c.enrolUser(fmt.Sprint("user", index)))
		}
		var groups []device.GroupID
		for range 12 {
			groups = append(groups, sender.createGroup(readers...))
		}
		cutLinks()
		for _, group := range groups {
			sender.sendMessages(group, "message", 1, 0)
		}
		deadline := time.Now().Add(time.Minute)
		for _, reader := range readers {
			if err := retryCall(time.Until(deadline), func() error {
				receivedCount := 0
				for _, group := range groups {
					receivedCount += len(reader.listMessages(group))
				}
				if receivedCount < len(groups) {
					return fmt.Errorf("received %d of %d messages", receivedCount, len(groups))
				}
				return nil
			}); err != nil {
				t.Errorf("%s, online for 60 s: %v", reader.User(), err)
			}
		}
	})
}

// TestFaultStatusIsHealthyDuringOneWayCut checks O2. Node 2 receives but cannot answer, so every shard depends on both
// other nodes. "membership status", which gates a rolling restart, must not exit with 0. The control reverses the cut.
func TestFaultStatusIsHealthyDuringOneWayCut(t *testing.T) {
	for name, pairs := range map[string][][2]int{"out of node 2": {{2, 1}, {2, 3}}, "control": {{1, 2}, {3, 2}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{clusterKeys: `dead_node_timeout = "10s"`})
			sender := c.enrolUser("alice")
			group := sender.createGroup()
			t.Cleanup(c.blockDials(pairs...))
			time.Sleep(20 * time.Second)
			sender.sendMessages(group, "message", 1000, 0)
			output, err := c.runOperator(callTimeout, "membership", "status")
			if err != nil {
				return
			}
			c.stopNode(1, syscall.SIGTERM)
			_, err = sender.sendMessage(15*time.Second, group, "last", 0)
			t.Errorf("membership status exited with 0:\n%s\nWith node 1 then stopped, Send returned: %v", output, err)
		})
	}
}
