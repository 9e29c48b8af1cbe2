//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
)

func (c *cluster) computePeerAddress(id int) string {
	port, _ := strconv.Atoi(strings.Split(c.addresses[id-1], ":")[1])
	return fmt.Sprint("127.0.0.1:", port+1)
}

// Node 1 is replaced by a machine at another address. Its former machine then hosts a one-node trial restore, and the
// replacement restarts (O1, O18). In the control, the trial runs on a machine that was never a member.
func TestFaultTrialRestoreOnARetiredMachineStopsProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesRetiredMachine bool) {
		c := startCluster(t, clusterOptions{})
		replacement, trial := c.addNode(), c.addNode()
		trialAddress := c.computePeerAddress(trial)
		if usesRetiredMachine {
			trial, trialAddress = 1, c.computePeerAddress(1)
		}
		t.Cleanup(func() { c.signalNodes(syscall.SIGKILL, trial) })
		c.addresses = c.addresses[:replacement]
		ama := c.installApplication("ama", "phone")
		ama.transport.Addresses = c.addresses[1:]
		harness.RequireSuccess(t, "enrol", ama.startDevice(device.Enrol))
		group := ama.createGroup()

		c.signalNodes(syscall.SIGTERM, 1)
		c.replaceConfigText(replacement, `node_id = \d+`, "node_id = 1")
		c.startNodes(replacement)
		c.waitUntilHealthy()
		backupDirectory := c.createBackup("backup")

		c.replaceConfigText(trial, `(?s)\[\[cluster.initial_members.*`,
			fmt.Sprintf("replication_factor = 1\ninitial_members = [{ id = %d, address = %q }]\n", trial, trialAddress))
		c.site = "trial"
		c.restoreNodes(backupDirectory, trial)
		c.site = "primary"
		time.Sleep(3 * time.Second)
		ama.sendMessages(group, "during the trial")

		c.signalNodes(syscall.SIGTERM, replacement)
		time.Sleep(2 * time.Second)
		c.startNodes(replacement)
		time.Sleep(5 * time.Second)
		c.signalNodes(syscall.SIGKILL, trial)
		_, err := ama.Send(harness.CreateContext(t, 10*time.Second), group, []byte("after the restart"))
		if files, _ := filepath.Glob(c.buildPath("primary/data-*/superseded.json")); len(files) > 0 || err != nil {
			t.Errorf("%d production nodes have superseded.json, expected 0; Send returned %v\n%v", len(files), err, c.findLogLines("a restore has replaced"))
		}
	})
}

// One node's ledger volume is full, and another node is lost. A spare node must take its replicas (O3, B2).
func TestFaultOneFailedLedgerBlocksTheRebuildOfADeadNode(t *testing.T) {
	runWithControl(t, func(t *testing.T, isLedgerFull bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		spare := c.addNode()
		harness.WriteFile(t, c.buildPath("node-%d.log", spare), "")
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			c.replaceConfigText(id, `\[cluster\]`, "[cluster]\ndead_node_timeout = \"10s\"")
		}
		directory := c.getLedgerDirectory(1)
		copyDirectory(t, directory, directory+"-copy")
		harness.RequireSuccess(t, "mount", syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=16m"))
		defer func() { _ = syscall.Unmount(directory, syscall.MNT_DETACH) }()
		harness.RequireSuccess(t, "copy", os.CopyFS(directory, os.DirFS(directory+"-copy")))
		c.startNodes(1, 2, 3)
		c.waitUntilHealthy()
		if isLedgerFull {
			_ = os.WriteFile(directory+"/filler", make([]byte, 16<<20), 0o600)
			c.enrolUser("yaw", "phone").closeDevice()
		}
		_, err := c.runOperator("membership", "status")
		t.Log("before the loss of node 3, membership status returned", err)
		c.signalNodes(syscall.SIGKILL, 3)
		c.startNodes(spare)
		time.Sleep(20 * time.Second)
		if _, err := c.runAdmin("revoke", "kofi", "laptop", "--watch", "--timeout", "65s"); err != nil {
			status, _ := c.runOperator("membership", "status")
			_, sendError := s.colleague.Send(harness.CreateContext(t, 8*time.Second), s.group, []byte("second"))
			t.Errorf("the revocation is not done 75 s after dead_node_timeout: %v\nSend returned %v\n%s", err, sendError, status)
		}
	})
}

// A device that exits after the first step of a rebuild, its resync, must resume the rebuild (docs/restore.md#what-devices-do).
func TestFaultRestartCancelsTheRebuildAfterARestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, exitsAfterSync bool) {
		c := startCluster(t, clusterOptions{})
		ama := c.enrolUser("ama", "phone")
		var users []string
		for index := range 50 {
			users = append(users, fmt.Sprint("user-", index))
			c.enrolUser(users[index], "phone").closeDevice()
		}
		groups := []device.GroupID{ama.createGroup(users...), ama.createGroup(users...), ama.createGroup(users...)}
		backupDirectory := c.createBackup("backup")
		for _, group := range groups {
			ama.removeMembers(group, users[0])
		}
		ama.closeDevice()
		c.restoreCluster(backupDirectory)
		if exitsAfterSync {
			exiting := c.installApplication(users[1], "phone")
			exiting.openStoreAndClient()
			engine, err := engine.Open(engine.Config{
				Client: exiting.config.Client, Store: exiting.config.Store, Hooks: engine.Hooks{DisableRefresh: true},
			})
			harness.RequireSuccess(t, "open", err)
			harness.RequireSuccess(t, "Sync", engine.Sync(exiting.createContext()))
			for _, group := range groups {
				harness.RequireSuccess(t, "resync", engine.ResyncGroup(exiting.createContext(), group))
			}
			harness.RequireSuccess(t, "close", engine.Close())
			exiting.closeDevice()
		}
		member := c.installApplication(users[1], "phone").openDevice()
		harness.ExpectSuccess(t, "after 30 s online", retryCall(30*time.Second, func() error {
			for _, group := range groups {
				listed, err := member.ListMembers(group)
				if err != nil || len(listed) == 0 || slices.Contains(listed, users[0]) {
					return fmt.Errorf("ListMembers still has the removed user: %d users, expected 50; error %w", len(listed), err)
				}
			}
			return nil
		}))
	})
}

// setInitialMembers rewrites the configuration of every node.
func (c *cluster) setInitialMembers(ids ...int) {
	members := ""
	for _, id := range ids {
		members += fmt.Sprintf("[[cluster.initial_members]]\nid = %d\naddress = %q\n", id, c.computePeerAddress(id))
	}
	for _, id := range c.listNodes() {
		c.replaceConfigText(id, `(?s)\[\[cluster.initial_members.*`, members)
	}
}
