//go:build faulttest

package history

import (
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// expectRemovalState checks the state that the list of c has for the removal of user.
func (c *client) expectRemovalState(since time.Time, user string, expected korvelv1.MembershipChange_State) {
	c.cluster.t.Helper()
	request := &korvelv1.ListMembershipChangesRequest{User: c.user, DeviceKey: c.id[:], SinceUnixMs: since.UnixMilli()}
	page, err := retryAdmin(c.cluster, korvelgrpc.AdminClient.ListMembershipChanges, request)
	harness.RequireSuccess(c.cluster.t, "ListMembershipChanges", err)
	for _, change := range page.Changes {
		if change.User == user && change.Kind == korvelv1.MembershipChange_REMOVED && change.State == expected {
			return
		}
	}
	c.cluster.t.Errorf("expected the state %v for the removal of %s, got %v", expected, user, page.Changes)
}

// H10. One stolen device removes bob, and another adds him again. In the control he then leaves.
func TestFaultUndoneReadditionHidesARemoval(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		laptop, tablet := phone.linkDevice("laptop"), phone.linkDevice("tablet")
		id := carol.createGroup(phone, bob)
		laptop.syncGroup(id)
		since, expected := time.Now(), korvelv1.MembershipChange_NEEDS_ADD
		laptop.removeMember(id, bob.user)
		tablet.syncGroup(id)
		tablet.addMember(id, bob.user)
		if bob.waitForRejoin(id); !hasTrigger {
			harness.RequireSuccess(t, "LeaveGroup", bob.instance.Load().LeaveGroup(c.createContext(), id))
			expected = korvelv1.MembershipChange_SUPERSEDED
		}
		laptop.revokeAsAdministrator()
		tablet.revokeAsAdministrator()
		laptop.expectRemovalState(since, bob.user, korvelv1.MembershipChange_SUPERSEDED)
		laptop.undoAllChanges(id, since)
		tablet.undoAllChanges(id, since)
		laptop.expectRemovalState(since, bob.user, expected)
	})
}

// P9. The thief removes bob, whom carol adds and removes again before the thief empties the group. The restore has no
// membership of bob left to end, so it does not log carol's removal. The control has no restore.
func TestFaultUndoReversesARemovalAfterALostReaddition(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		laptop := phone.linkDevice("laptop")
		id := carol.createGroup(phone, bob)
		laptop.syncGroup(id)
		directory, err := c.createBackup()
		harness.RequireSuccess(t, "create a backup", err)
		since := time.Now()
		laptop.removeMember(id, bob.user)
		carol.syncGroup(id)
		carol.addMember(id, bob.user)
		carol.removeMember(id, bob.user)
		laptop.removeMember(id, carol.user)
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		if laptop.revokeAsAdministrator(); hasTrigger {
			harness.RequireSuccess(t, "restore", c.restoreBackup(directory))
		}
		laptop.undoAllChanges(id, since)
		carol.waitForRejoin(id)
		carol.sendMessage(id, "after the undo")
		bob.expectNoRejoin(id)
	})
}
