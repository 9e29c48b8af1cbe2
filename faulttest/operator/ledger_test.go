//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"slices"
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

		// Both followers lose their data volumes.
		c.signalNodes(syscall.SIGKILL, followers...)
		for _, id := range followers {
			harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(id)))
		}
		c.startNodes(1, 2, 3)
		time.Sleep(2 * time.Second)
		t.Log(c.recoverShards())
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
