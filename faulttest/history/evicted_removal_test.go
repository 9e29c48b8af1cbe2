//go:build faulttest

package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// docs/sdk.md: an application shows an evicted user as a reader until the rejoin or removal, so it needs an event for
// the latter. In the control, the user has a leaf.
func TestFaultRemovalOfAnEvictedUserHasNoEvent(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, isEvicted bool) {
		alice, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		id := bob.createGroup(alice, carol)
		if isEvicted {
			prepareEviction(alice)
			bob.sendMessage(id, "alice can read this")
			harness.RequireSuccess(t, "wait for MemberEvicted", bob.waitForEvent(matchChange("alice", device.MemberEvicted)))
		}
		carol.syncGroup(id)
		_, err := carol.instance.Load().RemoveMembers(c.createContext(), id, "alice")
		harness.RequireSuccess(t, "RemoveMembers", err)
		carol.sendMessage(id, "after the removal")
		harness.RequireSuccess(t, "wait for the message", bob.waitForEvent(matchMessage("after the removal")))
		if events := bob.listEvents(); !slices.ContainsFunc(events, matchChange("alice", device.MemberRemoved)) {
			t.Errorf("no event reports the removal of alice:%s", formatEvents(events))
		}
	})
}

// A deactivation ends an eviction without a commit that names the user. In the control, the user has a leaf.
func TestFaultDeactivationOfAnEvictedUserHasNoEvent(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, isEvicted bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		if isEvicted {
			prepareEviction(alice)
			bob.sendMessage(id, "alice can read this")
			harness.RequireSuccess(t, "wait for MemberEvicted", bob.waitForEvent(matchChange("alice", device.MemberEvicted)))
		}
		earlierCount := len(bob.listEvents())
		_, err := retryAdmin(c, korvelgrpc.AdminClient.DeactivateAccount, &korvelv1.DeactivateAccountRequest{User: "alice"})
		harness.RequireSuccess(t, "DeactivateAccount", err)
		harness.RequireSuccess(t, "wait until ListMembers omits alice", retryCall(time.Minute, func() error {
			bob.sendMessage(id, "commits the removal")
			members, err := bob.instance.Load().ListMembers(id)
			if slices.Contains(members, "alice") {
				return fmt.Errorf("the members are %q", members)
			}
			return err
		}))
		carol := c.enrolUser("carol") // The event follows the next commit.
		bob.addMember(id, carol.user)
		harness.RequireSuccess(t, "wait for MemberAdded", bob.waitForEvent(matchChange("carol", device.MemberAdded)))
		harness.ExpectSuccess(t, "wait for the event", retryCall(20*time.Second, func() error {
			if events := bob.listEvents()[earlierCount:]; !slices.ContainsFunc(events, matchChange("alice", device.MemberRemovedByService)) {
				return fmt.Errorf("no event reports the deactivation of alice:%s", formatEvents(events))
			}
			return nil
		}))
	})
}
