//go:build faulttest

package operator

import (
	"os"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The archive returns to a state from before a recovery, while the recovered cluster has all its data. The control's
// archive returns to a state from after it.
func TestFaultArchiveFromBeforeARecoveryFencesTheCluster(t *testing.T) {
	runWithControl(t, func(t *testing.T, precedesRecovery bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.waitForBackup()
		copyArchive := func() { copyDirectory(t, c.buildPath("config/archive/objects"), c.buildPath("old-objects")) }
		c.stopAllNodes()
		copyArchive()
		c.startOnNewMachines("standby")
		c.recoverShards()
		c.waitUntilHealthy()
		if c.stopAllNodes(); !precedesRecovery {
			copyArchive()
		}
		c.startNodes(c.listNodes()...)
		s.revokeLaptop()
		harness.RequireSuccess(t, "move the archive aside", os.Rename(c.buildPath("config/archive/objects"), c.buildPath("new-objects")))
		harness.RequireSuccess(t, "roll the archive back", os.Rename(c.buildPath("old-objects"), c.buildPath("config/archive/objects")))
		time.Sleep(5 * time.Second)
		if output, _ := c.runOperator("membership", "status"); strings.Contains(output, "belongs to another cluster") {
			t.Errorf("the only cluster counts as replaced:\n%s", output)
			s.colleague.closeDevice()
			c.startOnNewMachines("emptied") // docs/runbooks.md says to empty such nodes.
			t.Log(c.recoverShards())
		}
		if _, err := s.laptop.openDevice().ListDevices(s.laptop.createContext()); err == nil {
			t.Error("ListDevices of the revoked device succeeded")
		}
	})
}
