//go:build faulttest

package storage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// runWhileSegmentsAreLost lets a returning device call runOperation while the archive lacks the segments. After the objects
// are copied back, the device must receive every message. If isWelcomeLost is set, it has yet to join.
func runWhileSegmentsAreLost(t *testing.T, isWelcomeLost bool, runOperation func(reader *application, group device.GroupID, laptopID device.ID)) {
	t.Parallel()
	c := startCluster(t, clusterOptions{storageKeys: `segment_age = "2s"`})
	sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
	laptop := reader.linkDevice("laptop")
	laptopID := laptop.ID()
	laptop.closeDevice()
	group := sender.createGroup()
	if isWelcomeLost {
		reader.closeDevice()
	}
	_, err := sender.AddMembers(sender.createContext(), group, "bob")
	harness.RequireSuccess(t, "add bob", err)
	if !isWelcomeLost {
		harness.RequireSuccess(t, "sync", reader.Sync(reader.createContext()))
		reader.closeDevice()
	}
	var texts []string
	for round := range 8 {
		texts = append(texts, sender.sendMessages(group, fmt.Sprint("round ", round), 3, 100)...)
		_, err = sender.UpdateLeaf(sender.createContext(), group)
		harness.RequireSuccess(t, "update", err)
	}
	time.Sleep(10 * time.Second)
	for id := range c.nodes {
		c.stopNode(id, syscall.SIGTERM)
	}
	harness.RequireSuccess(t, "move the segments", os.Rename(c.buildPath(segmentDirectory), c.buildPath("saved")))
	for id := range c.nodes {
		c.startNode(id)
	}
	texts = append(texts, sender.sendMessages(group, "while lost", 3, 100)...)
	reader.openDevice()
	runOperation(reader, group, laptopID)
	texts = append(texts, sender.sendMessages(group, "after the operation", 3, 100)...)
	time.Sleep(5 * time.Second)
	runProgram(t, "cp", "-aT", c.buildPath("saved"), c.buildPath(segmentDirectory))
	harness.RequireSuccess(t, "wait for the repair", c.waitUntilHealthy(callTimeout))
	reader.expectMessages(time.Minute, group, texts)
}

// TestHeldSegmentLostInTheArchive checks O7.
func TestHeldSegmentLostInTheArchive(t *testing.T) {
	for _, isWelcomeLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isWelcomeLost=", isWelcomeLost), func(t *testing.T) {
			runWhileSegmentsAreLost(t, isWelcomeLost, func(reader *application, group device.GroupID, _ device.ID) {
				_ = reader.Sync(harness.CreateContext(t, 5*time.Second))
				_, _ = reader.UpdateLeaf(harness.CreateContext(t, 5*time.Second), group)
			})
		})
	}
}

// TestFaultLostWelcomeSegmentBlocksRefresh checks P3.
func TestFaultLostWelcomeSegmentBlocksRefresh(t *testing.T) {
	for name, isWelcomeLost := range map[string]bool{"Welcome in the segment": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			runWhileSegmentsAreLost(t, isWelcomeLost, func(phone *application, _ device.GroupID, laptopID device.ID) {
				_, err := phone.Revoke(phone.createContext(), laptopID)
				harness.RequireSuccess(t, "Revoke", err)
				if status, err := phone.WatchRevocation(harness.CreateContext(t, time.Minute), laptopID, nil); err != nil {
					t.Errorf("60 s after Revoke, %d groups are pending: %v", status.GetPendingCount(), err)
				}
			})
		})
	}
}

// TestHeldRetention checks D13. Records expire after 15 s while nodes are killed. A reader that is offline for
// 10 s at a time must receive every message, and a group whose records have all expired must still work.
func TestHeldRetention(t *testing.T) {
	c := startCluster(t, clusterOptions{groupShards: 2, storageKeys: `segment_age = "1s"`, serviceKeys: `retention = "15s"`})
	sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
	idleGroup, texts := sender.createGroup(reader), map[device.GroupID][]string{}
	var groups []device.GroupID
	for round := range 10 {
		reader.closeDevice()
		groups = append(groups, sender.createGroup())
		_, err := sender.AddMembers(sender.createContext(), groups[round], "bob")
		harness.RequireSuccess(t, "add bob", err)
		c.stopNode(1+round%3, syscall.SIGKILL)
		c.startNode(1 + round%3)
		for index, deadline := 0, time.Now().Add(10*time.Second); time.Now().Before(deadline); index++ {
			group := groups[rand.IntN(len(groups))]
			texts[group] = append(texts[group], sender.sendMessages(group, fmt.Sprint(round, "-", index), 1, 100)...)
			if index%2 == 0 {
				_, err = sender.UpdateLeaf(sender.createContext(), group)
				harness.RequireSuccess(t, "update", err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		reader.openDevice()
		harness.RequireSuccess(t, "sync", reader.Sync(reader.createContext()))
	}
	texts[idleGroup] = sender.sendMessages(idleGroup, "after expiry", 2, 0)
	messageCount := 0
	for group, expected := range texts {
		reader.expectMessages(callTimeout, group, expected)
		messageCount += len(expected)
	}
	t.Logf("%d messages", messageCount)
}
