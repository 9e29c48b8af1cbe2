//go:build faulttest

package operator

import (
	"errors"
	"os"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultRightVolumesAreRefusedAfterEmptyVolumes checks O4. In the control, the machines reboot before the last start.
func TestFaultRightVolumesAreRefusedAfterEmptyVolumes(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsRuntime bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		c.stopAllNodes()
		var volumes []string
		rebootMachines := func() {
			for _, id := range c.listNodes() {
				harness.RequireSuccess(t, "reboot", os.RemoveAll(c.buildPath("primary/runtime-%d", id)))
			}
		}
		for _, id := range c.listNodes() {
			volumes = append(volumes, c.getDataDirectory(id), c.getLedgerDirectory(id))
		}
		for _, volume := range volumes {
			harness.RequireSuccess(t, "unmount", os.Rename(volume, volume+"-unmounted"))
		}
		rebootMachines()
		c.startNodes(c.listNodes()...)
		harness.RequireSuccess(t, "wait for the refusal", retryCall(3*callTimeout, func() error {
			if len(c.findLogLines("the archive has a history")) == 0 {
				return errors.New("no node reports the archive's history")
			}
			return nil
		}))
		c.stopAllNodes()
		for _, volume := range volumes {
			harness.RequireSuccess(t, "mount", errors.Join(os.RemoveAll(volume), os.Rename(volume+"-unmounted", volume)))
		}
		if !keepsRuntime {
			rebootMachines()
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		s.colleague.expectMessage(s.group, s.phone.sendMessages(s.group, "from the phone")[0])
		s.phone.expectMessage(s.group, s.colleague.sendMessages(s.group, "from the colleague")[0])
	})
}
