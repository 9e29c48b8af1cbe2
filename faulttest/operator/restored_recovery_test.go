//go:build faulttest

package operator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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

// P7, O17: the colleague restarts after it has read the RESTORE record, and then updates its leaf, which must not commit
// kofi's eviction before the rebuild.
func TestFaultRestartBeforeTheRebuildEvictsARecoveredUser(t *testing.T) {
	c := startCluster(t, clusterOptions{extraConfig: "[service]\neviction_delay = \"5s\""})
	s := c.prepareTheft("kofi")
	s.phone.closeDevice()
	backupDirectory := c.createBackup("before")
	s.colleague.closeDevice()
	tablet := c.installApplication("kofi", "tablet")
	harness.RequireSuccess(t, "recover", tablet.startDevice(device.Recover))
	tablet.closeDevice()
	c.restoreCluster(backupDirectory)
	s.colleague.openDevice().expectEvent(s.group, device.EventRestored)
	s.colleague.closeDevice()
	harness.RequireSuccess(t, "wait for the proposal of the eviction", retryCall(2*callTimeout, func() error {
		// The revocation is done if the colleague was slow to close, and has rebuilt the group.
		output, _ := c.runAdmin("status", "kofi")
		if !strings.Contains(output, "eviction proposed") && !strings.Contains(output, " done ") {
			return fmt.Errorf("admin status printed %q", output)
		}
		return nil
	}))
	s.colleague.openDevice().updateLeaf(s.group)
	s.colleague.sendMessages(s.group, "after the restore")
	tablet.openDevice().expectMessage(s.group, "after the restore")
}

// P7, O17: a revocation has voided the KeyPackages of kofi, who is offline, so the rebuild evicts a leaf whose escrow key
// precedes his recovery. In the control the backup follows the recovery.
func TestFaultRebuildEvictsARecoveredUserWithoutKeyPackage(t *testing.T) {
	runWithControl(t, func(t *testing.T, recoversAfterBackup bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		s.phone.closeDevice()
		backupDirectory := c.createBackup("before")
		tablet := c.installApplication("kofi", "tablet")
		harness.RequireSuccess(t, "recover", tablet.startDevice(device.Recover))
		s.colleague.expectMessage(s.group, tablet.sendMessages(s.group, "recovered")[0])
		tablet.linkDevice("watch").closeDevice()
		tablet.closeDevice()
		if !recoversAfterBackup {
			backupDirectory = c.createBackup("after")
		}
		c.requireAdmin("revoke", "kofi", "watch")
		c.restoreCluster(backupDirectory)
		s.colleague.sendMessages(s.group, "after the restore")
		tablet.openDevice().expectCondition(10*time.Second, s.group, "the message after the restore", func() bool {
			return slices.Contains(tablet.listMessages(s.group), "after the restore")
		})
	})
}
