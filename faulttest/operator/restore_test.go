//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// Two restores on empty machines within one hour get the same incarnation, so sequences are used twice
// and a device drops new messages with no gap (O17, P7).
func TestFaultSecondRestoreOnNewMachinesReusesSequences(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesNewMachinesTwice bool) {
		c := startCluster(t, clusterOptions{})
		ama, bob, cat := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone"), c.enrolUser("cat", "phone")
		group := ama.createGroup("bob", "cat")
		cat.expectMessages(group, ama.sendMessages(group, "first")...)
		cat.closeDevice()
		backupDirectory := c.createBackup("backup")
		c.site = "second"
		t.Log(c.restoreCluster(backupDirectory))
		for index := range 5 {
			bob.expectMessage(group, ama.sendMessages(group, fmt.Sprint("lost ", index))[0])
		}
		if usesNewMachinesTwice {
			c.loseArchive()
			c.site = "third"
		}
		t.Log(c.restoreCluster(backupDirectory, "--new-archive"))
		cat.openDevice()
		for index := range 8 {
			cat.sendMessages(group, fmt.Sprint("new ", index))
		}
		bob.expectMessage(group, "new 0")
		_, err := bob.Send(bob.createContext(), group, []byte("reply"))
		harness.ExpectSuccess(t, "bob sends", err)
	})
}

// The operator restores an older backup by mistake, and then the newest one, in which cat is a member. The first
// rebuild has recorded cat's old removal again with a later sequence, so resume removes cat (O11, O15).
func TestFaultOlderRestoreRemovesAMemberOfTheNewerBackup(t *testing.T) {
	runWithControl(t, func(t *testing.T, restoresOlderFirst bool) {
		c := startCluster(t, clusterOptions{})
		ama, cat := c.enrolUser("ama", "phone"), c.enrolUser("cat", "phone")
		group := ama.createGroup("cat")
		olderBackup := c.createBackup("older")
		ama.removeMembers(group, "cat")
		ama.addMembers(group, "cat")
		cat.expectMessages(group, ama.sendMessages(group, "first")...)
		newerBackup := c.createBackup("newer")
		if restoresOlderFirst {
			c.restoreCluster(olderBackup)
			ama.sendMessages(group, "lost")
		}
		c.restoreCluster(newerBackup)
		ama.sendMessages(group, "second")
		cat.sendMessages(group, "third")
	})
}

// Resume repeats a removal, but the leaf stays until a message causes the rebuild. Until then the SDK reports the
// removed user as a member and refuses to add them (O15, O17).
func TestFaultRemovedUserIsAlreadyMemberAfterARestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasRevocation bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		s.phone.removeMembers(s.group, s.colleague.User())
		if hasRevocation { // The refresh after the restore is a resync, which starts no rebuild.
			harness.RequireSuccess(t, "revoke the laptop", s.phone.revokeDevice(s.laptop.ID()))
		}
		c.restoreCluster(backupDirectory)
		s.phone.expectEvent(s.group, device.EventRestored)
		time.Sleep(20 * time.Second)
		harness.RequireSuccess(t, "sync", s.phone.SyncGroup(s.phone.createContext(), s.group))
		if users, _ := s.phone.ListMembers(s.group); len(users) != 1 {
			t.Errorf("ListMembers returned %v, expected only kofi", users)
		}
		_, err := s.phone.AddMembers(s.phone.createContext(), s.group, s.colleague.User())
		harness.ExpectSuccess(t, "add the removed user", err)
		s.colleague.sendMessages(s.group, "second")
	})
}

// The device keeps a status that the first restore reopened. After the second restore the service reports that
// revocation as done, and WatchRevocation discards the answer as older (O17, C17).
func TestFaultWatchRevocationHangsAfterASecondRestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, restoresTwice bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		tablet := s.phone.linkDevice("tablet")
		olderBackup := c.createBackup("older")
		harness.RequireSuccess(t, "revoke the laptop", s.phone.revokeDevice(s.laptop.ID()))
		harness.RequireSuccess(t, "revoke the tablet", s.phone.revokeDevice(tablet.ID()))
		newerBackup := c.createBackup("newer")
		if restoresTwice {
			c.restoreCluster(olderBackup)
			s.phone.sendMessages(s.group, "lost")
			time.Sleep(3 * time.Second)
		}
		c.restoreCluster(newerBackup)
		s.phone.sendMessages(s.group, "second")
		if status, err := s.phone.WatchRevocation(s.phone.createContext(), s.laptop.ID(), nil); err != nil {
			current, _ := s.phone.GetRevocation(s.phone.createContext(), s.laptop.ID())
			t.Errorf("WatchRevocation returned done=%t, %v; GetRevocation returns done=%t", status.GetDone(), err, current.GetDone())
		}
	})
}

// Nodes 4 and 5 are down during the restore and start later with their old data. They serve the shards of which
// they are a majority as a second cluster, which membership status does not show (P5, P6, P9).
func TestFaultNodesThatMissedTheRestoreServeARevokedDevice(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsOldData bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		lateNodes := []int{c.addNode(), c.addNode()}
		c.startNodes(lateNodes...)
		s := c.prepareTheft("kofi")
		for _, id := range []string{"1", "2"} { // Nodes 3 to 5 then store every shard.
			harness.RequireSuccess(t, "drain a node", retryCall(callTimeout, func() error {
				_, err := c.runOperator("membership", "drain", id)
				return err
			}))
		}
		backupDirectory := c.createBackup("backup")
		s.colleague.closeDevice()
		c.stopAllNodes()
		c.restoreNodes(backupDirectory, 1, 2, 3)
		c.recoverShards()
		s.revokeLaptop()
		if !keepsOldData {
			for _, id := range lateNodes {
				harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(id)))
			}
		}
		c.startNodes(lateNodes...)
		time.Sleep(8 * time.Second)
		t.Log(c.runCommand("membership", "status", "--config", c.getConfigPath(1)))
		for _, a := range []*application{s.laptop, s.colleague} {
			a.transport.PreferredAddress = c.addresses[3]
		}
		s.laptop.expectLockout(s.colleague.openDevice(), s.group)
	})
}

// The operator restores and resumes the backup of a staging cluster, notices, and restores the right one.
// The staging cluster's entries have entered the ledgers, and resume replays them (O12, O15).
func TestFaultBackupOfAnotherClusterCorruptsTheLedgers(t *testing.T) {
	runWithControl(t, func(t *testing.T, restoresWrongBackupFirst bool) {
		staging := startCluster(t, clusterOptions{shardCount: 1})
		for index := range 20 {
			staging.enrolUser(fmt.Sprint("staging-", index), "phone").closeDevice()
		}
		staging.enrolUser("kofi", "staging-phone").closeDevice()
		wrongBackup := staging.createBackup("backup")
		staging.stopAllNodes()

		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		rightBackup := c.createBackup("backup")
		s.revokeLaptop()
		if restoresWrongBackupFirst {
			c.stopAllNodes()
			if _, err := c.runCommand(c.buildLoadArguments(wrongBackup, 1)...); err == nil {
				c.restoreNodes(wrongBackup, 1, 2, 3)
				output, _ := c.runOperator("recover")
				t.Log(output)
				time.Sleep(5 * time.Second)
				harness.ExpectSuccess(t, "the state of an online device", s.colleague.Err())
			}
		}
		s.colleague.closeDevice()
		t.Log(c.restoreCluster(rightBackup))
		if users := c.requireAdmin("users"); strings.Contains(users, "staging-") {
			t.Errorf("the cluster has %d accounts of the staging cluster", strings.Count(users, "staging-"))
		}
		if err := s.phone.openDevice().Sync(s.phone.createContext()); err != nil {
			t.Errorf("Sync of the phone returned %v; korvel admin devices prints:\n%s", err, c.requireAdmin("devices", "kofi"))
		}
	})
}

// A second create starts while the first is running, and rewrites the files after the first has reported success (O11).
func TestFaultOverlappingCreateDamagesACompleteBackup(t *testing.T) {
	runWithControl(t, func(t *testing.T, isOverlapping bool) {
		c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: "[storage]\nsnapshot_bytes_per_second = 2000000"})
		ama := c.enrolUser("ama", "phone")
		group := ama.createGroup()
		for range 40 {
			ama.sendMessages(group, strings.Repeat("x", 200_000))
		}
		arguments := []string{"backup", "create", c.buildPath("backup"), "--config", c.getConfigPath(1)}
		first, second := c.buildCommand(t.Context(), arguments...), c.buildCommand(t.Context(), arguments...)
		harness.RequireSuccess(t, "start the first create", first.Start())
		if isOverlapping {
			time.Sleep(2 * time.Second)
			harness.RequireSuccess(t, "start the second create", second.Start())
		}
		harness.RequireSuccess(t, "the first create", first.Wait())
		if !isOverlapping {
			harness.RequireSuccess(t, "start the second create", second.Start())
			time.Sleep(time.Second)
		}
		_ = second.Process.Signal(syscall.SIGINT)
		_ = second.Wait()
		c.requireCommand("backup", "verify", c.buildPath("backup"))
	})
}

// The operator restores node 1 and copies its data directory to another initial member. That node accepts
// it, and starts the shards that the copy lacks as empty voters (O10, O12, P1).
func TestFaultRestoredDirectoryOfAnotherNodeIsAccepted(t *testing.T) {
	runWithControl(t, func(t *testing.T, isCopied bool) {
		c := startCluster(t, clusterOptions{nodeCount: 5, shardCount: 5})
		var applications []*application
		var groups []device.GroupID
		for index := range 50 {
			a := c.enrolUser(fmt.Sprint("user-", index), "phone")
			applications, groups = append(applications, a), append(groups, a.createGroup())
		}
		backupDirectory := c.createBackup("backup")
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			c.requireCommand(c.buildLoadArguments(backupDirectory, id)...)
		}
		if isCopied {
			harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(5)))
			harness.RequireSuccess(t, "copy a data directory", os.CopyFS(c.getDataDirectory(5), os.DirFS(c.getDataDirectory(1))))
		}
		c.startNodes(c.listNodes()...)
		time.Sleep(8 * time.Second) // Leaderships move to their preferred nodes.
		if log, _ := os.ReadFile(c.buildPath("node-5.log")); strings.Contains(string(log), "restored for another node") {
			c.signalNodes(syscall.SIGKILL, 5) // The operator follows the advice of the refusal.
			c.restoreNodes(backupDirectory, 5)
		}
		c.recoverShards()
		var failures []error
		for index, a := range applications {
			if _, err := a.Send(harness.CreateContext(t, 10*time.Second), groups[index], []byte("text")); err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 {
			_, err := c.runOperator("membership", "status")
			t.Errorf("%d of %d sends failed, and the error of membership status is %v; the first: %v", len(failures), len(groups), err, failures[0])
		}
	})
}
