//go:build faulttest

package operator

import (
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// After the backup, Kofi's earlier devices make an inner commit. He then recovers the account and links a sibling (P7, B9, O17).
func TestFaultRestoreReplaysCommitsOfAReplacedInnerGroup(t *testing.T) {
	runWithControl(t, func(t *testing.T, commitsAfterBackup bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		s.phone.linkDevice("desktop").closeDevice()
		backupDirectory := c.createBackup("before")
		s.revokeLaptop()
		if !commitsAfterBackup {
			backupDirectory = c.createBackup("after")
		}
		tablet := c.installApplication("kofi", "tablet")
		harness.RequireSuccess(t, "recover", tablet.startDevice(device.Recover))
		s.colleague.expectMessage(s.group, tablet.sendMessages(s.group, "recovered")[0])
		sibling := tablet.linkDevice("new-phone")
		sibling.expectMessage(s.group, s.colleague.sendMessages(s.group, "linked")[0])
		sibling.closeDevice()

		c.restoreCluster(backupDirectory)
		s.colleague.expectMessage(s.group, tablet.sendMessages(s.group, "after restore 1")[0])
		tablet.expectMessage(s.group, s.colleague.sendMessages(s.group, "after restore 2")[0])
		tablet.closeDevice()
		sibling.openDevice().expectMessage(s.group, "after restore 2")
	})
}
