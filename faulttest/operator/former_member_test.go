//go:build faulttest

package operator

import (
	"testing"

	"korvel.example/korvel/device"
)

// P9, O17. A member sends after the backup and is then removed. The restore loses that message.
func TestFaultRemovedSenderMissesTheRestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRemoved bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		s.phone.sendMessages(s.group, "lost")
		if isRemoved {
			s.colleague.removeMembers(s.group, "kofi")
			s.phone.expectEvent(s.group, device.EventRemoved)
		}
		c.restoreCluster(backupDirectory)
		s.phone.expectEvent(s.group, device.EventRestored)
	})
}
