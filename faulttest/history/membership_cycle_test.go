//go:build faulttest

package history

import (
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// cycleMembership adds and removes user cycleCount times.
func (c *client) cycleMembership(id device.GroupID, user string, cycleCount int) {
	for range cycleCount {
		c.addMember(id, user)
		c.removeMember(id, user)
	}
}

// H11, S7. Carol removes bob on purpose. The thief then adds and removes him 8 times (7 in the control), and empties the group.
func TestFaultMembershipCyclesHideAColleaguesRemoval(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		laptop := phone.linkDevice("laptop")
		id := carol.createGroup(phone, bob)
		laptop.syncGroup(id)
		since := time.Now()
		laptop.removeMember(id, bob.user)
		carol.syncGroup(id)
		carol.addMember(id, bob.user)
		carol.removeMember(id, bob.user)
		laptop.syncGroup(id)
		laptop.cycleMembership(id, bob.user, map[bool]int{true: 8, false: 7}[hasTrigger])
		laptop.removeMember(id, carol.user)
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		laptop.revokeAsAdministrator()
		laptop.undoAllChanges(id, since)
		carol.waitForRejoin(id)
		carol.sendMessage(id, "after the undo")
		bob.expectNoRejoin(id)
	})
}

// H11, H12. TestFaultUndoReinstatesAnUndoneUser with 8 cycles (7 in the control) of the laptop.
func TestFaultMembershipCyclesHideAnUndoneAddition(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
		laptop, tablet := phone.linkDevice("laptop"), phone.linkDevice("tablet")
		id := bob.createGroup(phone)
		laptop.syncGroup(id)
		tablet.syncGroup(id)
		since := time.Now()
		tablet.addMember(id, mallory.user)
		mallory.syncGroup(id)
		laptop.syncGroup(id)
		laptop.removeMember(id, mallory.user)
		laptop.cycleMembership(id, mallory.user, map[bool]int{true: 8, false: 7}[hasTrigger])
		laptop.removeMember(id, bob.user)
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		laptop.revokeAsAdministrator()
		tablet.revokeAsAdministrator()
		tablet.undoAllChanges(id, since)
		laptop.undoAllChanges(id, since)
		bob.waitForRejoin(id)
		bob.sendMessage(id, "after the undo")
		mallory.expectNoRejoin(id)
	})
}

// H10. Alice's laptop created the group. A thief of bob's laptop adds mallory, and bob undoes that (the help desk in the control).
func TestFaultListAdvisesAddingAnUndoneUser(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
		aliceLaptop, bobLaptop := alice.linkDevice("laptop"), bob.linkDevice("laptop")
		id := aliceLaptop.createGroup(bob)
		bobLaptop.syncGroup(id)
		since := time.Now()
		bobLaptop.addMember(id, mallory.user)
		if bobLaptop.revokeAsAdministrator(); hasTrigger {
			_, err := bob.instance.Load().UndoAllMembershipChanges(c.createContext(), bobLaptop.id, since)
			harness.RequireSuccess(t, "UndoAllMembershipChanges", err)
		} else {
			bobLaptop.undoAllChanges(id, since)
		}
		aliceLaptop.revokeAsAdministrator()
		page, err := retryAdmin(c, korvelgrpc.AdminClient.ListMembershipChanges, &korvelv1.ListMembershipChangesRequest{User: alice.user, DeviceKey: aliceLaptop.id[:]})
		harness.RequireSuccess(t, "ListMembershipChanges", err)
		for _, change := range page.Changes {
			if t.Log(change.Actor, change.Kind, change.User, change.State); change.User == mallory.user && change.State == korvelv1.MembershipChange_NEEDS_ADD {
				t.Error("the list says that a member must add mallory again")
			}
		}
	})
}
