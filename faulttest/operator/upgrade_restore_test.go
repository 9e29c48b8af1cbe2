//go:build faulttest

package operator

import (
	"strings"
	"testing"
	"time"
)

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

// B5, P7: a phone of release 0.1.0 passes a restore that has lost several epochs, and is then upgraded.
func TestFaultDeviceOfTheFirstReleasePassesARestore(t *testing.T) {
	t.Parallel()
	t.Run("before the rebuild", func(t *testing.T) { passRestoreWithFirstRelease(t, passedRestore{}) })
	t.Run("after the rebuild", func(t *testing.T) { passRestoreWithFirstRelease(t, passedRestore{isRebuilt: true}) })
}

// The phone also passes a proposal of the service. After its upgrade, a colleague commits first.
func TestFaultDeviceOfTheFirstReleasePassesARestoreAndAProposal(t *testing.T) {
	passRestoreWithFirstRelease(t, passedRestore{hasProposal: true, hasLaterCommit: true})
}

// The same, but no colleague commits.
func TestFaultLoneDeviceOfTheFirstReleasePassesARestoreAndAProposal(t *testing.T) {
	passRestoreWithFirstRelease(t, passedRestore{hasProposal: true})
}

type passedRestore struct{ isRebuilt, hasProposal, hasLaterCommit bool }

func passRestoreWithFirstRelease(t *testing.T, scenario passedRestore) {
	c, previous, group := startPreviousRelease(t, clusterOptions{})
	c.upgradeNodes()
	upgraded := commandLine{c, c.binary}
	upgraded.requireDevice("yaw-phone", "enrol", "yaw", "phone")
	backupDirectory := c.createBackup("backup")
	for range 4 {
		upgraded.requireDevice("ama-phone", "add", group, "yaw")
		upgraded.requireDevice("ama-phone", "remove", group, "yaw")
	}
	previous.requireDevice("kofi-phone", "sync")
	c.restoreCluster(backupDirectory)
	if scenario.hasProposal {
		c.requireAdmin("deactivate", "bob", "--yes")
		for deadline := time.Now().Add(time.Minute); !strings.Contains(c.requireAdmin("audit", "bob", "--json"), "EVICTION_PROPOSED"); {
			if time.Now().After(deadline) {
				t.Fatal("the audit log of bob has no EVICTION_PROPOSED")
			}
		}
	}
	if scenario.isRebuilt {
		upgraded.requireDevice("ama-phone", "--timeout", "30s", "send", group, "after the restore")
	}
	output, err := previous.runDevice("kofi-phone", "receive")
	t.Logf("receive of 0.1.0 returned %v and printed %q", err, output)
	if scenario.hasLaterCommit {
		upgraded.requireDevice("ama-phone", "--timeout", "30s", "send", group, "after the restore")
	}

	upgraded.requireDevice("kofi-phone", "--timeout", "60s", "revoke", "laptop")
	upgraded.requireDevice("ama-phone", "--timeout", "30s", "send", group, "after the upgrade")
	if output := upgraded.requireDevice("kofi-phone", "receive"); !strings.Contains(output, "after the upgrade") {
		t.Errorf("receive printed %q, expected the new message", output)
	}
}
