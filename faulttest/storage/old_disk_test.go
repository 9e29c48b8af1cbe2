//go:build faulttest

package storage

import (
	"os"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultDiskFromBeforeARestoreNeverHeals checks O4. The data directory of node 3 is rolled back to a copy that
// precedes a restore of the cluster. In the control, the copy follows the restore.
func TestFaultDiskFromBeforeARestoreNeverHeals(t *testing.T) {
	for name, copyName := range map[string]string{"copy from before the restore": "before", "control": "after"} {
		t.Run(name, func(t *testing.T) {
			rollBackOneDisk(t, copyName, false)
		})
	}
}

// TestFaultDiskFromBeforeARestoreNeedsTheOperatorAfterAReboot checks O4.
func TestFaultDiskFromBeforeARestoreNeedsTheOperatorAfterAReboot(t *testing.T) {
	for name, copyName := range map[string]string{"copy from before the restore": "before", "control": "after"} {
		t.Run(name, func(t *testing.T) { rollBackOneDisk(t, copyName, true) })
	}
}

func rollBackOneDisk(t *testing.T, copyName string, isRebooted bool) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	stopNodesAndCopyDisk := func(name string) {
		for id := range c.nodes {
			c.stopNode(id, syscall.SIGTERM)
		}
		runProgram(t, "cp", "-a", c.buildPath("disk-3/data"), c.buildPath("%s", name))
	}
	sender := c.enrolUser("alice")
	group := sender.createGroup()
	_, err := c.runOperator(callTimeout, "backup", "create", c.buildPath("backup"))
	harness.RequireSuccess(t, "create a backup", err)
	stopNodesAndCopyDisk("before")
	for id := range c.nodes {
		_, err := c.runCommand(callTimeout, "recover", "--backup", c.buildPath("backup"), "--config", c.buildPath("config/node-%d/node.toml", id))
		harness.RequireSuccess(t, "restore", err)
		c.startNode(id)
	}
	harness.RequireSuccess(t, "resume", retryCall(callTimeout, func() error {
		_, err := c.runOperator(callTimeout, "recover")
		return err
	}))
	stopNodesAndCopyDisk("after")
	c.startNodes()
	sender.sendMessages(group, "message", 10, 0)

	c.stopNode(3, syscall.SIGKILL)
	harness.RequireSuccess(t, "delete the data", os.RemoveAll(c.buildPath("disk-3/data")))
	harness.RequireSuccess(t, "install the copy", os.Rename(c.buildPath("%s", copyName), c.buildPath("disk-3/data")))
	if isRebooted {
		harness.RequireSuccess(t, "reboot", os.RemoveAll(c.buildPath("runtime/3")))
	}
	logOffset := len(c.readLog(3))
	c.startNode(3)
	if err := c.waitUntilHealthy(time.Minute); err != nil {
		leaderlessCount := 0
		for range 10 {
			if c.getStatus().findShard("group-0").Leader == 0 {
				leaderlessCount++
			}
		}
		t.Errorf("after 60 s: %v\n%d of 10 status calls report no leader; node 3 logged:\n%s", err, leaderlessCount, c.readLog(3)[logOffset:])
	}
	sender.sendMessages(group, "last", 1, 0)
}
