//go:build faulttest

package operator

import (
	"strings"
	"testing"
)

// TestFaultRestoreHidesRemovalsOfALostAddition covers H10: the list has the changes of added users.
func TestFaultRestoreHidesRemovalsOfALostAddition(t *testing.T) {
	runWithControl(t, func(t *testing.T, isAdditionLost bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		since, backupDirectory := formatTheftTime(), c.createBackup("before-addition")
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.laptop.closeDevice()
		if !isAdditionLost {
			backupDirectory = c.createBackup("after-addition")
		}
		mallory.removeMembers(s.group, s.colleague.User())
		s.revokeLaptop()
		c.restoreCluster(backupDirectory)
		if output := c.requireAdmin("changes", "kofi", "laptop", "--since", since); !strings.Contains(output, "needs add") {
			t.Errorf("the list lacks the colleague's removal:\n%s", output)
		}
	})
}
