//go:build faulttest

package connectors

import (
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// H10: an added user removes the owner by undoing a device of their own, and the list says that nothing is left to do.
func TestFaultAccompliceRemovesOwnerUnlisted(t *testing.T) {
	runWithControl(t, func(t *testing.T, removesByUndo bool) {
		c := startCluster(t, clusterOptions{})
		phone, mallory := c.enrolUser("kofi", "phone"), c.enrolUser("mallory", "first")
		laptop, second := phone.linkDevice("laptop"), mallory.linkDevice("second")
		group := phone.createGroup()
		harness.RequireSuccess(t, "SyncGroup", laptop.SyncGroup(laptop.createContext(), group))
		laptop.addMember(group, mallory)
		removeOwner := func() {
			_, err := mallory.RemoveMembers(mallory.createContext(), group, "kofi")
			harness.RequireSuccess(t, "RemoveMembers", err)
		}
		removeOwner()
		mallory.addMember(group, phone)
		if removesByUndo {
			_, err := second.Revoke(second.createContext(), mallory.ID())
			harness.RequireSuccess(t, "Revoke", err)
			_, err = second.UndoAllMembershipChanges(second.createContext(), mallory.ID(), time.Now().Add(-time.Hour))
			harness.RequireSuccess(t, "UndoAllMembershipChanges", err)
		} else {
			removeOwner()
		}
		c.requireAdmin("revoke", "kofi", "laptop")
		list := c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
		if !waitUntil(10*time.Second, func() bool { return canSend(phone, group) }) {
			t.Errorf("Kofi has lost the group, and the help desk's undo printed:\n%s", list)
		}
	})
}

func canSend(sender *application, group device.GroupID) bool {
	_, err := sender.Send(sender.createContext(), group, []byte("probe"))
	return err == nil
}
