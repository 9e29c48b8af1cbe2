//go:build faulttest

package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// runRequiredOperator runs an operator's command that must succeed, and returns its output.
func (c *cluster) runRequiredOperator(arguments ...string) string {
	c.t.Helper()
	output, err := c.runOperator(time.Minute, arguments...)
	harness.RequireSuccess(c.t, fmt.Sprint(arguments), err)
	return output
}

func (c *cluster) waitForLeaders() {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for a leader of each shard", retryCall(time.Minute, func() error {
		status := c.getStatus()
		if len(status.Shards) == 0 || slices.ContainsFunc(status.Shards, func(s shardStatus) bool { return s.Leader == 0 }) {
			return fmt.Errorf("status: %v", status)
		}
		return nil
	}))
}

// detachDisks stops a node and moves its directories to name, so that it can start as an empty machine.
func (c *cluster) detachDisks(id int, name string) {
	c.stopNode(id, syscall.SIGKILL)
	for _, kind := range []string{"disk", "ledger"} {
		harness.RequireSuccess(c.t, "move a directory", os.Rename(c.buildPath("%s-%d", kind, id), c.buildPath("%s-%s", kind, name)))
	}
	harness.RequireSuccess(c.t, "delete the runtime directory", os.RemoveAll(c.buildPath("runtime/%d", id)))
}

func (a *application) revokeUntilDone(id device.ID) {
	a.t.Helper()
	_, err := a.Revoke(a.createContext(), id)
	harness.RequireSuccess(a.t, "Revoke", err)
	_, err = a.WatchRevocation(a.createContext(), id, nil)
	harness.RequireSuccess(a.t, "WatchRevocation", err)
}

// recoveryScenario loses the two nodes that stored a revocation, and recovers the shards from the third.
type recoveryScenario struct {
	*cluster
	alice, phone, laptop *application
	laptopID             device.ID
	group                device.GroupID
	// leaderID leads the account shard, formerID gives up its replica, and laggingID misses the revocation.
	leaderID, formerID, laggingID int
}

// startRecoveryScenario leaves Kofi out of the group unless isMember is set.
func startRecoveryScenario(t *testing.T, isMember bool) *recoveryScenario {
	t.Parallel()
	s := &recoveryScenario{cluster: startCluster(t, clusterOptions{})}
	s.alice, s.phone = s.enrolUser("alice"), s.enrolUser("kofi")
	s.laptop = s.phone.linkDevice("laptop")
	s.laptopID, s.group = s.laptop.ID(), s.alice.createGroup()
	if isMember {
		s.addKofi()
	}
	s.laptop.closeDevice()
	s.alice.closeDevice()
	s.leaderID = s.waitForPreferredLeader("account-0")
	s.formerID, s.laggingID = s.leaderID%3+1, (s.leaderID+1)%3+1
	return s
}

func (s *recoveryScenario) addKofi() {
	_, err := s.alice.AddMembers(s.alice.createContext(), s.group, "kofi")
	harness.RequireSuccess(s.t, "add Kofi", err)
	harness.RequireSuccess(s.t, "sync the laptop", s.laptop.SyncGroup(s.laptop.createContext(), s.group))
}

func (s *recoveryScenario) revokeAndLoseNodes(lostIDs ...int) {
	s.phone.revokeUntilDone(s.laptopID)
	s.phone.closeDevice()
	for _, id := range lostIDs {
		s.detachDisks(id, fmt.Sprint("lost-", id))
	}
	s.startNode(s.laggingID)
	time.Sleep(3 * time.Second)
	s.t.Log(s.runRequiredOperator("recover"))
}

func (s *recoveryScenario) verifyLockout() {
	s.laptop.openDevice()
	if err := s.laptop.Sync(s.laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
		s.alice.openDevice()
		if len(s.laptop.ListGroups()) == 0 {
			s.addKofi()
		}
		s.alice.sendMessages(s.group, "after the recovery", 1, 0)
		time.Sleep(3 * time.Second)
		s.t.Errorf("the revoked laptop's Sync returned %v, expected ErrRevoked. It decrypted %q", err, s.laptop.listMessages(s.group))
	}
}

// TestFaultOutdatedLedgerReadmitsRevokedDevice checks P9, O14 and O15. A machine that had
// stopped being a replica before the revocation must not undo it.
func TestFaultOutdatedLedgerReadmitsRevokedDevice(t *testing.T) {
	for name, hasTrigger := range map[string]bool{"fault": true, "control": false} {
		t.Run("replaced machine boots/"+name, func(t *testing.T) {
			s := startRecoveryScenario(t, true)
			s.detachDisks(s.formerID, "replaced")
			s.startNode(s.formerID)
			harness.RequireSuccess(t, "rebuild the node", s.waitUntilHealthy(time.Minute))
			time.Sleep(4 * time.Second)
			s.stopNode(s.laggingID, syscall.SIGKILL)
			s.revokeAndLoseNodes(s.leaderID, s.formerID)
			if hasTrigger {
				for _, kind := range []string{"disk", "ledger"} {
					harness.RequireSuccess(t, "move a directory", os.Rename(s.buildPath("%s-replaced", kind), s.buildPath("%s-%d", kind, s.formerID)))
				}
			}
			s.startNode(s.formerID)
			time.Sleep(3 * time.Second)
			s.verifyLockout()
		})
		t.Run("drain while a node is down/"+name, func(t *testing.T) {
			s := startRecoveryScenario(t, false)
			time.Sleep(2 * time.Second)
			if hasTrigger {
				s.stopNode(s.laggingID, syscall.SIGKILL)
				time.Sleep(4 * time.Second)
			}
			addedID := s.addNode()
			s.startNode(addedID)
			harness.RequireSuccess(t, "move the account shard", retryCall(40*time.Second, func() error {
				_, _ = s.runOperator(5*time.Second, "membership", "drain", fmt.Sprint(s.formerID))
				if status := s.getStatus().findShard("account-0"); status.Leader == 0 || slices.Contains(status.Replicas, s.formerID) {
					return fmt.Errorf("status: %+v", status)
				}
				return nil
			}))
			time.Sleep(2 * time.Second)
			s.stopNode(s.laggingID, syscall.SIGKILL)
			s.revokeAndLoseNodes(s.leaderID, addedID)
			s.verifyLockout()
		})
	}
}

// TestFaultRemovalIsAcknowledgedWithoutLedger checks O16, O15 and P9. The archive's volume stalls, Alice removes Bob, and the group's
// leader crashes. Later all nodes lose power and their data volumes. If the removal was acknowledged, a restore must keep it.
func TestFaultRemovalIsAcknowledgedWithoutLedger(t *testing.T) {
	for name, isStalled := range map[string]bool{"stalled archive": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, clusterOptions{})
			volumes := []*volume{c.createArchiveVolume()}
			c.startNodes()
			alice, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
			group := alice.createGroup(bob, carol)
			bob.closeDevice()
			carol.closeDevice()
			c.runRequiredOperator("backup", "create", c.buildPath("backup"))
			leaderID := c.waitForPreferredLeader("group-0")
			for _, v := range volumes {
				if isStalled {
					v.stallWrites()
				}
			}
			start := time.Now()
			crash := time.AfterFunc(time.Second, func() { c.signalNode(leaderID, syscall.SIGKILL) })
			position, err := alice.RemoveMembers(harness.CreateContext(t, 40*time.Second), group, "bob")
			crash.Stop()
			t.Logf("RemoveMembers returned %+v, %v after %v", position, err, time.Since(start))
			if err != nil && isStalled {
				return
			}
			harness.RequireSuccess(t, "RemoveMembers", err)
			alice.closeDevice()
			for id := range c.nodes {
				c.signalNode(id, syscall.SIGKILL)
			}
			for _, v := range volumes {
				v.cutPower(false)
				v.resumeWrites()
				v.restorePower()
			}
			for id := range c.nodes {
				c.stopNode(id, syscall.SIGKILL)
				harness.RequireSuccess(t, "delete the data", errors.Join(os.RemoveAll(c.buildPath("disk-%d", id)), os.RemoveAll(c.buildPath("runtime/%d", id))))
				_, err := c.runCommand(callTimeout, "recover", "--backup", c.buildPath("backup"), "--config", c.buildPath("config/node-%d/node.toml", id))
				harness.RequireSuccess(t, "restore", err)
			}
			for id := range c.nodes {
				c.startNode(id)
			}
			c.waitForLeaders()
			t.Log(c.runRequiredOperator("recover"))
			bob.openDevice()
			carol.openDevice()
			carol.sendMessages(group, "after the restore", 1, 0)
			harness.RequireSuccess(t, "sync Bob", bob.Sync(bob.createContext()))
			time.Sleep(2 * time.Second)
			if texts := bob.listMessages(group); len(texts) > 0 {
				t.Errorf("Bob, whose removal was acknowledged, decrypted %q", texts)
			}
		})
	}
}
