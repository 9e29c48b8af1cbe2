//go:build faulttest

package operator

import (
	"errors"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// restartWithArchive restarts one node, with the archive in directory instead of formerDirectory.
func (c *cluster) restartWithArchive(id int, formerDirectory, directory string) {
	c.signalNodes(syscall.SIGTERM, id)
	harness.RequireSuccess(c.t, "create an archive", os.MkdirAll(c.buildPath("%s/objects", directory), 0o700))
	c.replaceConfigText(id, regexp.QuoteMeta(c.buildPath("%s", formerDirectory)), c.buildPath("%s", directory))
	c.startNodes(id)
}

func (c *cluster) findLeader(shardName string) int {
	for _, status := range c.listShards() {
		if status.Name == shardName {
			return status.Leader
		}
	}
	return 0
}

// restartLeadersUntil restarts each other leader of a shard, until node id has won an election or has lost eight.
func (c *cluster) restartLeadersUntil(id int, shardName string) {
	for range 8 {
		var leader int
		harness.RequireSuccess(c.t, "find the leader", retryCall(callTimeout, func() error {
			if leader = c.findLeader(shardName); leader == 0 {
				return errors.New("no node leads")
			}
			return nil
		}))
		if leader == id {
			return
		}
		c.signalNodes(syscall.SIGKILL, leader)
		time.Sleep(2 * time.Second)
		c.startNodes(leader)
		time.Sleep(time.Second)
	}
	c.t.Log("node", id, "has won no election")
}

// P9. One node has another archive, as after a typing error in the prefix, and leads. A revocation is acknowledged, and
// all machines are lost.
func TestFaultNodeWithAnotherArchiveAcknowledgesARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOtherArchive bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.phone.closeDevice()
		s.colleague.closeDevice()
		c.waitForBackup()
		leader, directory := c.findLeader("account-0"), "config/archive"
		if hasOtherArchive {
			directory = "other-archive"
		}
		c.restartWithArchive(leader, "config/archive", directory)
		c.restartLeadersUntil(leader, "account-0")
		c.requireAdmin("revoke", "kofi", "laptop")
		c.replaceConfigText(leader, regexp.QuoteMeta(c.buildPath("%s", directory)), c.buildPath("config/archive"))
		c.startOnNewMachines("standby")
		t.Log(c.recoverShards())
		if _, err := s.laptop.openDevice().ListDevices(s.laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("ListDevices of the revoked device returned %v, expected ErrRevoked", err)
		}
	})
}
