//go:build faulttest

package operator

import "testing"

// All ledgers are intact (O14).
func TestFaultResumeRefusesIntactLedgersAfterARestoreByPreviousRelease(t *testing.T) {
	runWithControl(t, func(t *testing.T, restoresBeforeUpgrade bool) {
		c, previous, group := startRelease(t, "KORVEL_SECOND_RELEASE_BINARY", clusterOptions{})
		older := c.createBackup("older")
		previous.requireDevice("kofi-phone", "revoke", "laptop")
		newer := c.createBackup("newer")
		if restoresBeforeUpgrade {
			c.restoreCluster(newer)
			c.upgradeNodes()
		} else {
			c.upgradeNodes()
			c.restoreCluster(newer)
		}
		c.restoreCluster(older)
		c.restoreCluster(newer)
		c.expectConversation(group)
	})
}
