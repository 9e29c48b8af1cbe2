//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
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

// One node's ledger volume is full, and another node is lost. A spare node must restore the ledger's majority (O3, B2).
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
			for index := 0; index < 1000 && len(c.findLogLines("the ledger directory has failed")) == 0; index++ {
				a := c.installApplication(fmt.Sprint("user-", index), "phone")
				_ = a.startDevice(device.Enrol)
				a.closeDevice()
			}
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

// A restore on nine nodes moves a shard from nodes 1 to 3, which keep its earlier ledgers. Its three new nodes are then lost, and
// resume takes the earlier ledgers as complete (P9, O14, O15). In the control, the shards move by drains after the restore.
func TestFaultLedgersFromBeforeARestoreHideARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, restoreMovesShards bool) {
		c := startCluster(t, clusterOptions{shardCount: 4})
		var thefts []theft
		for index := range 10 {
			thefts = append(thefts, c.prepareTheft(fmt.Sprint("user-", index)))
		}
		backupDirectory := c.createBackup("backup")
		added := []int{c.addNode(), c.addNode(), c.addNode(), c.addNode(), c.addNode(), c.addNode()}
		c.stopAllNodes()
		if restoreMovesShards {
			c.setInitialMembers(c.listNodes()...)
			c.restoreCluster(backupDirectory)
		} else {
			c.restoreNodes(backupDirectory, 1, 2, 3)
			c.requireOperator("backup", "resume")
			c.startNodes(added...)
			time.Sleep(3 * time.Second)
			for _, id := range []string{"1", "2", "3"} {
				c.requireOperator("membership", "drain", id)
			}
		}
		c.waitUntilHealthy()
		shards := c.listShards()
		index := slices.IndexFunc(shards, func(s shardStatus) bool { return strings.HasPrefix(s.Name, "account") && slices.Min(s.Replicas) > 3 })
		if index < 0 {
			t.Fatalf("the precondition does not hold: no account shard has left nodes 1 to 3: %v", shards)
		}
		t.Log("the nodes of this shard will be lost:", shards[index])
		survivors := slices.DeleteFunc(c.listNodes(), func(id int) bool { return slices.Contains(shards[index].Replicas, id) })
		for _, s := range thefts {
			s.revokeLaptop()
		}
		for _, s := range thefts {
			s.colleague.closeDevice()
		}
		c.signalNodes(syscall.SIGKILL, shards[index].Replicas...)
		c.loseArchive()
		c.setInitialMembers(survivors...)
		c.restoreNodes(backupDirectory, survivors...)
		output, err := c.runOperator("backup", "resume")
		t.Log(output)
		if err != nil {
			t.Log(c.requireOperator("backup", "resume", "--revoke-all-devices"))
		}
		for _, s := range thefts {
			s.laptop.openDevice()
			if _, err := s.laptop.Send(harness.CreateContext(t, 10*time.Second), s.group, []byte("from the thief")); err == nil {
				t.Errorf("Send of the revoked device %s succeeded, expected ErrRevoked:\n%s", s.laptop, c.requireAdmin("devices", s.laptop.User()))
			}
		}
		for _, s := range thefts {
			s.phone.openDevice()
		}
		time.Sleep(3 * time.Second)
		t.Logf("the first fenced shard after the phones have connected is %q", c.findFencedShard())
	})
}

// Node 3 moves to a new machine by a copy of its volumes, so its replicas keep their IDs. A revocation reaches nodes 1
// and 3, which are then lost. The former machine's ledger must not count (P9, O15). In the control, the new machine starts empty.
func TestFaultLedgerOfACopiedMachineHidesARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, copiesVolumes bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		c.signalNodes(syscall.SIGTERM, 3)
		harness.RequireSuccess(t, "boot another machine", os.RemoveAll(c.buildPath("primary/runtime-3")))
		for _, volume := range []string{c.getDataDirectory(3), c.getLedgerDirectory(3)} {
			harness.RequireSuccess(t, "keep the former volume", os.Rename(volume, volume+"-former"))
			if copiesVolumes {
				copyDirectory(t, volume+"-former", volume)
			}
		}
		c.startNodes(3)
		c.waitUntilHealthy()
		time.Sleep(2 * time.Second)
		s.colleague.closeDevice()
		c.signalNodes(syscall.SIGTERM, 2)
		s.revokeLaptop()
		c.signalNodes(syscall.SIGKILL, 1, 3)
		for _, id := range []int{1, 3} {
			harness.RequireSuccess(t, "lose a machine", errors.Join(os.RemoveAll(c.getDataDirectory(id)), os.RemoveAll(c.getLedgerDirectory(id))))
		}
		c.loseArchive()
		harness.RequireSuccess(t, "use the former machine", os.Rename(c.getLedgerDirectory(3)+"-former", c.getLedgerDirectory(3)))
		c.restoreNodes(backupDirectory, 1, 2, 3)
		c.expectRefusalOrLockout(s)
	})
}

// Node 3's ledger moves to another volume while node 2 is down, so node 2 cannot exclude the former directory (P9, O15).
// In the control, node 2 stops after the move.
func TestFaultLedgerMovedBesideADownNodeHidesARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, isNodeDown bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		backupDirectory, directory := c.createBackup("backup"), c.getLedgerDirectory(3)
		s.colleague.closeDevice()
		if isNodeDown {
			c.signalNodes(syscall.SIGTERM, 2)
		}
		c.signalNodes(syscall.SIGTERM, 3)
		copyDirectory(t, directory, directory+"-former")
		c.startNodes(3)
		if !isNodeDown {
			c.waitUntilHealthy()
			harness.RequireSuccess(t, "wait for node 2's record", retryCall(callTimeout, func() error {
				return checkFormerCopyIsExcluded(t, c.getLedgerDirectory(2), directory+"-former")
			}))
			c.signalNodes(syscall.SIGTERM, 2)
		}
		s.revokeLaptop()
		c.signalNodes(syscall.SIGKILL, 1, 3)
		harness.RequireSuccess(t, "lose a ledger", os.RemoveAll(c.getLedgerDirectory(1)))
		copyDirectory(t, directory+"-former", directory)
		c.restoreNodes(backupDirectory, 1, 2, 3)
		c.expectRefusalOrLockout(s)
	})
}

// checkFormerCopyIsExcluded reads the heads of the first account shard.
func checkFormerCopyIsExcluded(t *testing.T, currentDirectory, formerDirectory string) error {
	var heads []*ledgerpb.Head
	for _, directory := range []string{currentDirectory, formerDirectory} {
		store, err := ledger.OpenStoreForReading(vfs.Default, directory)
		if err != nil {
			return err
		}
		copies := ledger.FindCopies(t.Context(), shard.NewID(shard.KindAccount, 0), []ledger.Source{store})
		heads = append(heads, copies.GetNewestHead())
		harness.RequireSuccess(t, "close a ledger", store.Close())
	}
	positions, formerPosition := heads[0].GetVoterPositions(), heads[1].GetPosition()
	if len(positions) == 0 || slices.Min(positions) <= formerPosition {
		return fmt.Errorf("the voters' positions are %v, expected more than %d", positions, formerPosition)
	}
	return nil
}

func (c *cluster) expectRefusalOrLockout(s theft) {
	output, err := c.runOperator("backup", "resume")
	if err != nil && strings.Contains(output, "the ledger may be incomplete") {
		return
	}
	harness.RequireSuccess(c.t, "resume", err)
	s.laptop.expectLockout(s.colleague.openDevice(), s.group)
}
