//go:build faulttest

package operator

import (
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P9. All production nodes start on the volumes of an earlier clone. In the control, they start on a snapshot of their own.
func TestFaultVolumesOfACloneServeAtProductionsAddresses(t *testing.T) {
	runWithControl(t, func(t *testing.T, isOfClone bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.waitForBackup()
		c.snapshotVolumes("trial")
		if isOfClone {
			clone := c.createOtherSite()
			clone.startNodes(clone.listNodes()...)
			clone.recoverShards("--clone")
			clone.stopAllNodes()
			copyDirectory(t, clone.buildPath("%s", clone.site), c.buildPath("trial"))
		}
		s.revokeLaptop()
		s.colleague.closeDevice()
		c.bootSnapshot("trial")
		time.Sleep(10 * time.Second)
		if _, err := s.laptop.openDevice().Send(harness.CreateContext(t, callTimeout/2), s.group, []byte("stolen")); err == nil {
			status, _ := c.runOperator("membership", "status")
			t.Errorf("Send of the revoked device succeeded; the status is:\n%s", status)
		}
	})
}
