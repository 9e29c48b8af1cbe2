//go:build faulttest

package operator

import (
	"fmt"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// Kofi recovers the account after the backup, and is offline when the colleague sends after the restore (P7, O17).
func TestFaultRestoreCostsARecoveredUserNewMessages(t *testing.T) {
	runWithControl(t, func(t *testing.T, recoversAfterBackup bool) {
		c := startCluster(t, clusterOptions{extraConfig: "[service]\neviction_delay = \"5s\""})
		s := c.prepareTheft("kofi")
		s.phone.closeDevice()
		c.enrolUser("dan", "phone").closeDevice()
		s.colleague.addMembers(s.group, "dan")
		backupDirectory := c.createBackup("before")
		tablet := c.installApplication("kofi", "tablet")
		harness.RequireSuccess(t, "recover", tablet.startDevice(device.Recover))
		s.colleague.expectMessage(s.group, tablet.sendMessages(s.group, "recovered")[0])
		harness.RequireSuccess(t, "sync", tablet.Sync(tablet.createContext()))
		tablet.closeDevice()
		if !recoversAfterBackup {
			backupDirectory = c.createBackup("after")
		}
		s.colleague.removeMembers(s.group, "dan")
		s.colleague.closeDevice()
		c.restoreCluster(backupDirectory)
		if recoversAfterBackup {
			harness.RequireSuccess(t, "wait for the proposal of the eviction", retryCall(2*callTimeout, func() error {
				if output, _ := c.runAdmin("status", "kofi"); !strings.Contains(output, "eviction proposed") {
					return fmt.Errorf("admin status printed %q", output)
				}
				return nil
			}))
		}
		s.colleague.openDevice().sendMessages(s.group, "after restore 1", "after restore 2")
		tablet.openDevice().expectMessage(s.group, "after restore 2")
	})
}
