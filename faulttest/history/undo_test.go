//go:build faulttest

package history

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func (c *client) undoAllChanges(id device.GroupID, since time.Time) {
	c.cluster.t.Helper()
	request := &korvelv1.UndoMembershipChangesRequest{User: c.user, DeviceKey: c.id[:], GroupIds: [][]byte{id[:]}, All: true, SinceUnixMs: since.UnixMilli()}
	_, err := retryAdmin(c.cluster, korvelgrpc.AdminClient.UndoMembershipChanges, request)
	harness.RequireSuccess(c.cluster.t, "UndoMembershipChanges", err)
}

func (c *client) waitForRejoin(id device.GroupID) {
	c.cluster.t.Helper()
	err := retryCall(time.Minute, func() error { return c.instance.Load().SyncGroup(c.cluster.createContext(), id) })
	harness.RequireSuccess(c.cluster.t, "rejoin", err)
}

// expectNoRejoin asks the group, so the result does not depend on the account's index.
func (c *client) expectNoRejoin(id device.GroupID) {
	c.cluster.t.Helper()
	err := c.instance.Load().ResyncGroup(c.cluster.createContext(), id)
	if !errors.Is(err, device.ErrNotMember) {
		c.cluster.t.Errorf("the external commit of %s returned %v, expected ErrNotMember", c, err)
	}
}

// D7. An undo reinstates a user whose own leave was acknowledged before the thief removed them.
func TestFaultUndoReversesAColleaguesLeave(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob := c.enrolUser("alice"), c.enrolUser("bob")
		laptop := phone.linkDevice("laptop")
		var id device.GroupID
		var since time.Time
		for attempt := 1; ; attempt++ {
			id = phone.createGroup(bob)
			laptop.syncGroup(id)
			phone.stopInstance(false)
			laptop.stopInstance(false)
			harness.RequireSuccess(t, "LeaveGroup", bob.instance.Load().LeaveGroup(c.createContext(), id))
			since = time.Now()
			laptop.openDevice()
			if !hasTrigger {
				laptop.sendMessage(id, "commits the leave")
				break
			}
			_, err := laptop.instance.Load().RemoveMembers(c.createContext(), id, bob.user)
			if !errors.Is(err, device.ErrNotMember) || attempt == 20 {
				harness.RequireSuccess(t, "RemoveMembers", err)
				break
			}
			// The laptop's background commit of the leave, which has a random delay, came first. So this group lacks the trigger.
			phone.openDevice()
		}
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		laptop.revokeAsAdministrator()
		laptop.undoAllChanges(id, since)
		phone.openDevice()
		phone.waitForRejoin(id)
		phone.sendMessage(id, "after the undo")
		bob.expectNoRejoin(id)
	})
}

// O1, H12, P9. The restore repeats the thief's whole change log entry, which names a user whose addition it has lost.
// The undo then reinstates a user who has no member row, and every replica panics in Apply.
func TestFaultUndoAfterARestoreCrashesEveryReplica(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		laptop := phone.linkDevice("laptop")
		id := phone.createGroup(bob)
		if !hasTrigger {
			bob.addMember(id, carol.user)
		}
		directory, err := c.createBackup()
		harness.RequireSuccess(t, "create a backup", err)
		if hasTrigger {
			bob.addMember(id, carol.user)
		}
		laptop.syncGroup(id)
		since := time.Now()
		_, err = laptop.instance.Load().RemoveMembers(c.createContext(), id, bob.user, carol.user)
		harness.RequireSuccess(t, "RemoveMembers", err)
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		laptop.revokeAsAdministrator()
		harness.RequireSuccess(t, "restore", c.restoreBackup(directory))

		request := &korvelv1.UndoMembershipChangesRequest{User: laptop.user, DeviceKey: laptop.id[:], GroupIds: [][]byte{id[:]}, All: true, SinceUnixMs: since.UnixMilli()}
		_, err = callAdmin(c, korvelgrpc.AdminClient.UndoMembershipChanges, request)
		harness.ExpectSuccess(t, "UndoMembershipChanges", err)
		for range 2 {
			_ = applyToNodes(c.nodes, (*node).killProcess) // The logs show the exits.
			harness.RequireSuccess(t, "restart", applyToNodes(c.nodes, (*node).startProcess))
		}
		harness.ExpectSuccess(t, "health after two restarts", retryCall(time.Minute, func() error { return c.runOperator("membership", "status") }))
		_ = applyToNodes(c.nodes, (*node).killProcess)
		for index, n := range c.nodes {
			if count := bytes.Count(harness.ReadFile(t, n.getPath("node.log")), []byte("\npanic: ")); count > 0 {
				t.Errorf("node %d has panicked %d times", index+1, count)
			}
		}
	})
}

// P9, H10. The restore repeats the log entry of the thief's removals but not that of its addition. The undo takes the
// thief's accomplice, a former member, for a victim and lets that user rejoin.
func TestFaultUndoAfterARestoreReadmitsARemovedUser(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
		laptop := phone.linkDevice("laptop")
		id := phone.createGroup(bob, mallory)
		bob.removeMember(id, mallory.user)
		directory, err := c.createBackup()
		harness.RequireSuccess(t, "create a backup", err)
		laptop.syncGroup(id)
		since := time.Now()
		laptop.addMember(id, mallory.user)
		_, err = laptop.instance.Load().RemoveMembers(c.createContext(), id, bob.user, mallory.user)
		harness.RequireSuccess(t, "RemoveMembers", err)
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		laptop.revokeAsAdministrator()
		if hasTrigger {
			harness.RequireSuccess(t, "restore", c.restoreBackup(directory))
		}
		laptop.undoAllChanges(id, since)
		bob.waitForRejoin(id)
		bob.sendMessage(id, "after the undo")
		mallory.expectNoRejoin(id)
	})
}

// H12, B2. The thief's accomplice empties the group and leaves. After the help desk's "undo --all" has brought the
// colleagues back, the group still counts as emptied, so the accomplice undoes the own leave.
func TestFaultAccompliceRejoinsAfterTheUndo(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
		laptop, spare := phone.linkDevice("laptop"), mallory.linkDevice("spare")
		id := phone.createGroup(bob)
		laptop.syncGroup(id)
		since := time.Now()
		laptop.addMember(id, mallory.user)
		spare.syncGroup(id)
		_, err := spare.instance.Load().RemoveMembers(c.createContext(), id, phone.user, bob.user)
		harness.RequireSuccess(t, "RemoveMembers", err)
		if hasTrigger {
			harness.RequireSuccess(t, "LeaveGroup", spare.instance.Load().LeaveGroup(c.createContext(), id))
		}
		laptop.revokeAsAdministrator()
		laptop.undoAllChanges(id, since)
		phone.waitForRejoin(id)
		bob.waitForRejoin(id)
		bob.sendMessage(id, "the group is back")
		harness.RequireSuccess(t, "read after the undo", phone.waitForEvent(matchMessage("the group is back")))

		_, err = mallory.instance.Load().Revoke(c.createContext(), spare.id)
		harness.RequireSuccess(t, "Revoke", err)
		_, err = mallory.instance.Load().UndoAllMembershipChanges(c.createContext(), spare.id, since)
		t.Logf("the accomplice's undo: %v", err)
		bob.sendMessage(id, "secret")
		mallory.expectNoRejoin(id)
	})
}

// D1. The undo has ended the membership, and only the leaf remains.
func TestFaultUndoneUserIsAlreadyAMember(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		laptop := phone.linkDevice("laptop")
		id := bob.createGroup(laptop)
		phone.stopInstance(false)
		since := time.Now()
		laptop.addMember(id, carol.user)
		laptop.revokeAsAdministrator()
		phone.openDevice()
		bob.sendMessage(id, "refreshed")
		for _, member := range []*client{phone, bob, carol} {
			member.stopInstance(false)
		}
		laptop.undoAllChanges(id, since)
		bob.openDevice()
		if !hasTrigger {
			bob.sendMessage(id, "commits the removal")
		}
		bob.addMember(id, carol.user)
	})
}

// O17, P7. The restore dates every entry of the account's index anew, also that of a removal which the device has applied.
func TestFaultRestoreGivesAFormerMemberAGap(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := alice.createGroup(bob)
		alice.removeMember(id, bob.user)
		harness.RequireSuccess(t, "read the removal", bob.waitForEvent(matchKind(device.EventRemoved)))
		eventCount := len(bob.listEvents())
		directory, err := c.createBackup()
		harness.RequireSuccess(t, "create a backup", err)
		if hasTrigger {
			harness.RequireSuccess(t, "restore", c.restoreBackup(directory))
		}
		harness.RequireSuccess(t, "Sync", bob.instance.Load().Sync(c.createContext()))
		time.Sleep(2 * time.Second)
		if events := bob.listEvents()[eventCount:]; len(events) > 0 {
			t.Errorf("events after EventRemoved:%s", formatEvents(events))
		}
	})
}
