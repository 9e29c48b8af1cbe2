//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// All machines are lost twice. One part of the second cluster's only snapshot of a shard is damaged. The first cluster's
// backup and the ledger are intact. In the control, the second cluster has no backup of that shard at all.
func TestFaultDamagedFirstSnapshotPreventsARecovery(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasDamagedPart bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.waitForBackup()
		c.startOnNewMachines("second")
		c.recoverShards()
		s.revokeLaptop()
		c.waitForBackup()
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		directory := c.buildPath("config/archive/objects/backup/%016x/account-0", c.waitForClusterID(1))
		parts, _ := filepath.Glob(directory + "/snapshots/*/*")
		if hasDamagedPart {
			harness.RequireSuccess(t, "truncate a part", os.Truncate(parts[0], 20))
		} else {
			harness.RequireSuccess(t, "delete the backup", os.RemoveAll(directory))
		}
		c.startOnNewMachines("third")
		if hasDamagedPart {
			if output, err := c.runOperator("recover"); !strings.Contains(fmt.Sprint(output, err), "delete it to recover an earlier state") {
				t.Fatalf("recover printed %q with error %v, expected the advice to delete the part", output, err)
			}
			harness.RequireSuccess(t, "delete the part", os.Remove(parts[0]))
		}
		if output := c.recoverShards(); !strings.Contains(output, "account-0 ends at") {
			t.Errorf("recover printed %q, expected a warning about account-0", output)
		}
		s.laptop.expectLockout(s.colleague, s.group)
	})
}
