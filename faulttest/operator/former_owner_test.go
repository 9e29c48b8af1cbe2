//go:build faulttest

package operator

import (
	"os"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P7. A trial restores an old backup without --clone, which fences production. The operator stops it, and runs the
// command that the status names. Production has all its data. In the control, the trial has written no backup.
func TestFaultRecoveryAfterAnUndeclaredTrialDiscardsProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrialBackup bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		backupDirectory := c.createBackup("backup")
		ama.sendMessages(group, "second", "third")
		ama.closeDevice()
		trial := c.createOtherSite()
		trial.restoreCluster(backupDirectory)
		trial.waitForBackup()
		trial.stopAllNodes()
		if !hasTrialBackup {
			directory := c.buildPath("config/archive/objects/backup/%016x", trial.waitForClusterID(1))
			harness.RequireSuccess(t, "delete the trial's backup", os.RemoveAll(directory))
		}
		c.waitForStatusText("until the operator runs korvel recover")
		if output, err := c.runOperator("recover"); strings.Contains(output, "Pass --keep-disks") != hasTrialBackup {
			t.Fatalf("recover printed %q and returned %v, expected a refusal: %t", output, err, hasTrialBackup)
		}
		c.recoverShards("--keep-disks")
		bob.openDevice().expectMessages(group, "first", "second", "third")
	})
}
