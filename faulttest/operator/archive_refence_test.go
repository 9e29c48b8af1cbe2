//go:build faulttest

package operator

import (
	"testing"
	"time"
)

// O14, O17. The volumes are rolled back with their ledgers, and a plain resume succeeds with the intact archive. No
// ledger entry is lost, so the receipt of a later commit must not fence the cluster again.
func TestFaultReceiptFencesAClusterThatResumedFromTheArchive(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasLaterCommit bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		time.Sleep(2 * time.Second)
		c.snapshotVolumes("snapshot")
		c.enrolUser("yaw", "phone").closeDevice()
		for count := 0; hasLaterCommit && count < 3; count++ {
			time.Sleep(1500 * time.Millisecond)
			ama.updateLeaf(group)
		}
		ama.closeDevice()
		time.Sleep(3 * time.Second) // The archive is current.
		c.bootSnapshot("snapshot")
		c.waitUntilHealthyOrFenced()
		c.requireOperator("recover")
		c.waitUntilHealthy()
		ama.openDevice()
		if fence := c.findFencedShard(); fence != "" {
			_, err := c.runOperator("recover")
			t.Errorf("the cluster is fenced again: %s\nanother resume returns: %v", fence, err)
		}
	})
}
