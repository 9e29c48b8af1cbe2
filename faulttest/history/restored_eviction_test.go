//go:build faulttest

package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// P7, O17. Bob's uplink stalls for 1 s before the last commit of his rebuild. Carol, who has joined from his Welcome,
// makes one call meanwhile. In the control that is a Send.
func TestFaultCommitDuringTheRebuildEvictsARecoveredUser(t *testing.T) {
	for _, name := range []string{"update", "add", "control"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, defaultCluster)
			phone, bob, carol, eve := c.enrolUser("kofi"), c.enrolUser("bob"), c.enrolUser("carol"), c.enrolUser("eve")
			id := phone.createGroup(bob, carol)
			phone.stopInstance(false)
			backup, err := c.createBackup()
			harness.RequireSuccess(t, "backup create", err)
			tablet := c.recoverUser("kofi")
			tablet.waitForRejoin(id)
			carol.syncGroup(id)
			carol.stopInstance(false)
			watch := tablet.linkDevice("watch")
			tablet.stopInstance(false)
			watch.revokeAsAdministrator() // It voids kofi's KeyPackages.
			var hasStalled atomic.Bool
			stalled := make(chan struct{})
			bob.handleAttempt.Store(new(func(observed transport.Attempt) {
				if observed.Request.GetLeaseRepair().GetRebuiltSequence() != 0 && hasStalled.CompareAndSwap(false, true) {
					bob.isUplinkStalled.Store(true)
					time.AfterFunc(time.Second, func() { bob.isUplinkStalled.Store(false) })
					close(stalled)
				}
			}))
			harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
			var calls sync.WaitGroup
			calls.Go(func() { bob.sendMessage(id, "after the restore") })
			<-stalled
			carol.openDevice()
			carol.syncGroup(id)
			switch name {
			case "update":
				_, err = carol.instance.Load().UpdateLeaf(c.createContext(), id)
				harness.ExpectSuccess(t, "UpdateLeaf", err)
			case "add":
				carol.addMember(id, eve.user)
			default:
				carol.sendMessage(id, "from carol")
			}
			calls.Wait()
			tablet.openDevice()
			tablet.waitForRejoin(id)
			harness.ExpectSuccess(t, "wait for the message", tablet.waitForEvent(matchMessage("after the restore")))
			for _, event := range bob.listEvents() {
				if matchChange("kofi", device.MemberRemovedByService)(event) {
					t.Logf("%s has committed the eviction", event.Sender)
				}
			}
		})
	}
}

// P7, O17. Bob has applied a lost commit, and is offline until the service has proposed kofi's eviction. His first call is
// UpdateLeaf, and in the control Send.
func TestFaultLeafUpdateAfterARestoreEvictsARecoveredUser(t *testing.T) {
	runWithControl(t, clusterOptions{3, 0, 3, `eviction_delay = "5s"`}, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob := c.enrolUser("kofi"), c.enrolUser("bob")
		id := phone.createGroup(bob)
		phone.stopInstance(false)
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		tablet := c.recoverUser("kofi")
		tablet.waitForRejoin(id)
		bob.syncGroup(id)
		bob.stopInstance(false)
		tablet.stopInstance(false)
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		time.Sleep(9 * time.Second)
		bob.openDevice()
		if hasTrigger {
			_, err = bob.instance.Load().UpdateLeaf(c.createContext(), id)
			harness.RequireSuccess(t, "UpdateLeaf", err)
		}
		bob.sendMessage(id, "after the restore")
		tablet.openDevice()
		tablet.waitForRejoin(id)
		harness.ExpectSuccess(t, "wait for the message", tablet.waitForEvent(matchMessage("after the restore")))
	})
}

// P7. Kofi and ama have recovered since the backup, and the service has proposed to evict both. Bob's first call adds ama,
// so he ends the epoch with a commit that covers both proposals and precedes the rebuild. Carol joins after it.
func TestFaultEpochEndBeforeTheRebuildEvictsARecoveredUser(t *testing.T) {
	const maxSetupCount = 8
	for range maxSetupCount {
		if checkEpochEndBeforeTheRebuild(t) {
			return
		}
	}
	t.Fatalf("AddMembers returned ErrAlreadyMember in each of %d setups", maxSetupCount)
}

// checkEpochEndBeforeTheRebuild checks nothing if bob's background rebuild, which has a random delay, precedes his call.
func checkEpochEndBeforeTheRebuild(t *testing.T) (hasTrigger bool) {
	c := startCluster(t, clusterOptions{3, 0, 3, `eviction_delay = "1s"`})
	phone, ama, bob, carol := c.enrolUser("kofi"), c.enrolUser("ama"), c.enrolUser("bob"), c.enrolUser("carol")
	id := bob.createGroup(phone, ama)
	bob.syncGroup(id)
	for _, member := range []*client{phone, ama, bob} {
		member.stopInstance(false)
	}
	backup, err := c.createBackup()
	harness.RequireSuccess(t, "backup create", err)
	tablet := c.recoverUser("kofi")
	for _, recovered := range []*client{tablet, c.recoverUser("ama")} {
		recovered.waitForRejoin(id)
		recovered.waitForArchivedKeyPackage()
		recovered.stopInstance(false)
	}
	bob.openDevice()
	bob.syncGroup(id)
	bob.stopInstance(false)
	harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
	time.Sleep(5 * time.Second)
	bob.openDevice()
	_, err = bob.instance.Load().AddMembers(c.createContext(), id, ama.user)
	if errors.Is(err, device.ErrAlreadyMember) {
		return false
	}
	harness.RequireSuccess(t, "AddMembers", err)
	bob.sendMessage(id, "from bob")
	bob.addMember(id, carol.user)
	carol.syncGroup(id)
	carol.sendMessage(id, "from carol")
	tablet.openDevice()
	tablet.waitForRejoin(id)
	for _, text := range []string{"from bob", "from carol"} {
		harness.ExpectSuccess(t, "wait for the message "+text, tablet.waitForEvent(matchMessage(text)))
	}
	return true
}

// waitForArchivedKeyPackage returns once a restore would keep the user's last-resort KeyPackage. The reply to an upload
// does not wait for the archive, but that to a later link request does.
func (c *client) waitForArchivedKeyPackage() {
	t := c.cluster.t
	harness.RequireSuccess(t, "Sync", c.instance.Load().Sync(c.cluster.createContext()))
	err := c.cluster.installClient(c.user, "unlinked", "link").startInstance(func(ctx context.Context, config device.Config) (*device.Device, error) {
		link, err := device.BeginLink(ctx, config)
		if err != nil {
			return nil, err
		}
		link.Close()
		return nil, device.ErrClosed
	})
	if !errors.Is(err, device.ErrClosed) {
		t.Fatalf("BeginLink: %v", err)
	}
}

// recoverUser returns the new device of user.
func (c *cluster) recoverUser(user string) *client {
	tablet := c.installClient(user, "tablet", "recover")
	harness.RequireSuccess(c.t, "Recover", tablet.startInstance((&workload{cluster: c}).recoverWithApproval))
	return tablet
}

// P7, O17. Kofi is evicted in the backup, recovers and rejoins after it, and is offline when bob sends after the restore.
// In the control the backup follows the recovery.
func TestFaultRestoreOfAnEvictionCostsARecoveredUserNewMessages(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob := c.enrolUser("kofi"), c.enrolUser("bob")
		id := bob.createGroup(phone)
		phone.revokeAsAdministrator()
		bob.sendMessage(id, "commits the eviction")
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		tablet := c.recoverUser("kofi")
		tablet.waitForRejoin(id)
		bob.sendMessage(id, "after the recovery")
		harness.RequireSuccess(t, "wait for the message", tablet.waitForEvent(matchMessage("after the recovery")))
		harness.RequireSuccess(t, "Sync", tablet.instance.Load().Sync(c.createContext()))
		tablet.stopInstance(false)
		if !hasTrigger {
			backup, err = c.createBackup()
			harness.RequireSuccess(t, "backup create", err)
		}
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		time.Sleep(3 * time.Second)
		bob.sendMessage(id, "after the restore")
		members, _ := bob.instance.Load().ListMembers(id)
		t.Logf("ListMembers: %q, bob's events:%s", members, formatEvents(bob.listEvents()))
		tablet.openDevice()
		tablet.waitForRejoin(id)
		bob.sendMessage(id, "after the return")
		harness.RequireSuccess(t, "wait for the last message", tablet.waitForEvent(matchMessage("after the return")))
		harness.ExpectSuccess(t, "wait for the message after the restore", tablet.waitForEvent(matchMessage("after the restore")))
	})
}
