//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// theft is a user with two devices, and a group with one other member.
type theft struct {
	phone, laptop, colleague *application
	group                    device.GroupID
}

func (c *cluster) prepareTheft(user string) theft {
	s := theft{phone: c.enrolUser(user, "phone"), colleague: c.enrolUser("colleague-of-"+user, "desktop")}
	s.laptop = s.phone.linkDevice("laptop")
	s.group = s.colleague.createGroup(user)
	s.colleague.sendMessages(s.group, "first")
	s.laptop.expectMessage(s.group, "first")
	s.phone.expectMessage(s.group, "first")
	s.laptop.closeDevice()
	return s
}

// revokeLaptop returns when the revocation is done, with the phone offline.
func (s theft) revokeLaptop() {
	harness.RequireSuccess(s.phone.t, "revoke the laptop", s.phone.revokeDevice(s.laptop.ID()))
	s.phone.closeDevice()
}

// The standby machines have been used for a trial restore. The real restore is given the intact
// ledger directories of all three primary nodes, and ignores them (P9, O15, O16).
func TestFaultLedgersOfATrialRestoreHideARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrialRestore bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		if hasTrialRestore {
			// Both sites use the same addresses, so the primary nodes and the devices are stopped meanwhile.
			backupDirectory := c.createBackup("trial-backup")
			c.requireOperator("backup", "ledger", c.buildPath("ledger-copy"))
			s.phone.closeDevice()
			s.colleague.closeDevice()
			c.site = "standby"
			c.restoreCluster(backupDirectory, "--ledger", c.buildPath("ledger-copy"), "--trust-ledger", "--trial")
			c.waitUntilHealthy()
			c.requireAdmin("users")
			c.stopAllNodes()
			c.site = "primary"
			c.startNodes(1, 2, 3)
			c.waitUntilHealthy()
			s.phone.openDevice()
			s.colleague.openDevice()
		}
		backupDirectory := c.createBackup("backup")
		s.revokeLaptop()
		c.loseArchive()
		arguments := append([]string{"backup", "resume"}, c.buildLedgerOptions()...)
		c.site = "standby"
		c.restoreNodes(backupDirectory, 1, 2, 3)
		output, err := c.runOperator(arguments...)
		t.Log(output)
		if err != nil && hasTrialRestore {
			return // A refusal is correct too.
		}
		harness.RequireSuccess(t, "resume", err)
		s.laptop.expectLockout(s.colleague, s.group)
	})
}

// The cluster has moved to standby machines by a restore, and moves back by another. The ledgers that remained on
// the primary machines are older than the backup, yet resume accepts them as a complete majority (P9, O14).
func TestFaultLedgersOlderThanTheBackupCountAsAMajority(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsOldLedgers bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		backupDirectory, ledgerOptions := c.createBackup("first-backup"), c.buildLedgerOptions()
		c.site = "standby"
		c.restoreCluster(backupDirectory, ledgerOptions...)
		s.laptop.openDevice().expectMessage(s.group, s.colleague.sendMessages(s.group, "second")[0])
		s.laptop.closeDevice()

		backupDirectory, ledgerOptions = c.createBackup("second-backup"), c.buildLedgerOptions()
		s.revokeLaptop()
		c.loseArchive()
		if c.site = "primary"; !keepsOldLedgers {
			for _, id := range c.listNodes() {
				harness.RequireSuccess(t, "delete a ledger directory", os.RemoveAll(c.getLedgerDirectory(id)))
			}
		}
		c.restoreNodes(backupDirectory, 1, 2, 3)
		if _, err := c.runOperator("backup", "resume"); err != nil { // The refusal asks for the current ledgers.
			c.requireOperator(append([]string{"backup", "resume"}, ledgerOptions...)...)
		}
		s.laptop.expectLockout(s.colleague, s.group)
	})
}

func (c *cluster) buildLedgerOptions() (options []string) {
	for _, id := range c.listNodes() {
		options = append(options, "--ledger", c.getLedgerDirectory(id))
	}
	return options
}

// The surviving replica is a former leader with uncommitted commands. Unsafe recovery applies them, and they
// take the ledger indexes of an acknowledged revocation, which resume then skips (P9, O16).
func TestFaultUnsafeRecoverySkipsARevocationOfTheLedger(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasUncommittedCommands bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		time.Sleep(4 * time.Second) // Leaderships move to their preferred nodes.
		shards := c.listShards()
		leader := shards[slices.IndexFunc(shards, func(s shardStatus) bool { return s.Name == "account-0" })].Leader
		followers := slices.DeleteFunc(c.listNodes(), func(id int) bool { return id == leader })
		var others []*application
		for index := range 10 {
			other := c.installApplication(fmt.Sprint("other-", index), "phone")
			other.transport.Addresses = c.addresses[leader-1 : leader]
			harness.RequireSuccess(t, "enrol", other.startDevice(device.Enrol))
			others = append(others, other)
		}
		time.Sleep(2 * time.Second)

		c.signalNodes(syscall.SIGKILL, followers...)
		var calls sync.WaitGroup
		for _, other := range others {
			calls.Go(func() {
				if hasUncommittedCommands {
					_, _ = other.Revoke(harness.CreateContext(t, time.Second), other.ID()) // It times out without a quorum.
				}
				other.closeDevice()
			})
		}
		calls.Wait()
		c.signalNodes(syscall.SIGKILL, leader)
		c.startNodes(followers...)
		s.revokeLaptop()

		// Both followers lose their data volumes. All three ledger directories are intact.
		c.signalNodes(syscall.SIGKILL, followers...)
		for _, id := range followers {
			harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(id)))
		}
		c.startNodes(1, 2, 3)
		time.Sleep(2 * time.Second)
		c.requireOperator("membership", "recover-unsafely", "placement-0", "account-0", "group-0", "--accept-data-loss")
		output, err := c.runOperator("backup", "resume")
		t.Log(output)
		if hasUncommittedCommands && strings.Contains(output, "No shard was opened") {
			return // A refusal is correct too.
		}
		harness.RequireSuccess(t, "resume", err)
		s.laptop.expectLockout(s.colleague, s.group)
	})
}

// The replacement machines are installed as docs/deployment.md describes, which starts an empty cluster. Its ledgers
// stay through the restore and count as a complete majority, so --revoke-all-devices revokes nothing (P9, O14).
func TestFaultLedgersOfAnEmptyClusterCountAsAMajority(t *testing.T) {
	runWithControl(t, func(t *testing.T, startsBeforeRestore bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		s.revokeLaptop()
		s.colleague.closeDevice()
		c.signalNodes(syscall.SIGKILL, 1, 2, 3)
		c.loseArchive()
		if c.site = "replacement"; startsBeforeRestore {
			c.startNodes(1, 2, 3)
			c.waitUntilHealthy()
			time.Sleep(time.Second)
		}
		t.Log(c.restoreCluster(backupDirectory, "--revoke-all-devices"))
		colleague := c.installApplication(s.colleague.User(), "recovered")
		harness.RequireSuccess(t, "recover", colleague.startDevice(device.Recover))
		s.laptop.expectLockout(colleague, s.group)
	})
}

// The directory has a copy with higher positions, here from a staging cluster. The command copies
// nothing and reports that the copy is current (O16).
func TestFaultLedgerCopyIsReportedCurrentWithoutARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOtherCopy bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		copyDirectory := c.buildPath("ledger-copy")
		if hasOtherCopy {
			staging := startCluster(t, clusterOptions{shardCount: 1})
			for index := range 20 {
				staging.enrolUser(fmt.Sprint("staging-", index), "phone").closeDevice()
			}
			staging.requireOperator("backup", "ledger", copyDirectory)
			staging.stopAllNodes()
		}
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		s.revokeLaptop()
		output, err := c.runOperator("backup", "ledger", copyDirectory)
		if t.Log(output); err != nil && hasOtherCopy {
			return // A refusal is correct.
		}
		c.loseArchive()
		c.site = "replacement"
		c.restoreCluster(backupDirectory, "--ledger", copyDirectory, "--trust-ledger")
		s.laptop.expectLockout(s.colleague, s.group)
	})
}
