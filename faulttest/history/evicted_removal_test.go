//go:build faulttest

package history

import (
	"slices"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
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
