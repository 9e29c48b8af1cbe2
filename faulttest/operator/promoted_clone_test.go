//go:build faulttest

package operator

import (
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// Production is restored from a backup of a clone, with a choice that korvel recover offers for it. Users must then be
// able to recover their accounts and to enrol. In the control, the backup is of an ordinary restore.
func TestFaultProductionFromABackupOfACloneRefusesItsOwnCredentials(t *testing.T) {
	for _, option := range []string{"--new-archive", "--revoke-all-devices"} {
		t.Run(option, func(t *testing.T) {
			runWithControl(t, func(t *testing.T, isOfClone bool) {
				c := startCluster(t, clusterOptions{shardCount: 1})
				s := c.prepareTheft("kofi")
				s.colleague.closeDevice()
				s.phone.closeDevice()
				backupDirectory := c.createBackup("backup")
				c.site, c.isClone = "trial", isOfClone
				c.restoreCluster(backupDirectory)
				c.waitUntilHealthy()
				backupDirectory = c.createBackup("trial-backup")
				c.site, c.isClone = "standby", false
				t.Log(c.restoreCluster(backupDirectory, option))
				c.waitUntilHealthy()
				if err := c.installApplication("ama", "phone").startDevice(device.Enrol); err != nil {
					t.Errorf("the enrolment of a new user returned %v", err)
				}
				if option == "--new-archive" {
					_, err := s.phone.openDevice().Send(s.phone.createContext(), s.group, []byte("after the restore"))
					harness.RequireSuccess(t, "send", err)
				}
			})
		})
	}
}
