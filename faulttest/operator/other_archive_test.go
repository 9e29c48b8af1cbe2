//go:build faulttest

package operator

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P7. One node has another archive for a while, as after a typing error in the prefix. The operator then corrects it.
func TestFaultNodeWithAnotherArchiveLosesSegments(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOtherArchive bool) {
		c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: shortSegmentAge})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		leader, directory := c.findLeader("group-0"), "config/archive"
		if hasOtherArchive {
			directory = "other-archive"
		}
		c.restartWithArchive(leader, "config/archive", directory)
		c.restartLeadersUntil(leader, "group-0")
		ama.sendIntoSegment(group, "second", directory)
		c.restartWithArchive(leader, directory, "config/archive")
		c.waitUntilHealthy()
		c.signalNodes(syscall.SIGTERM, leader) // It has cached the segment.
		bob.openDevice().expectMessages(group, "first", "second")
	})
}

// P7. A directory backup is loaded on nodes with the wrong archive. The operator corrects it, as korvel recover advises.
func TestFaultRestoreWithAnotherArchiveLosesSegments(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOtherArchive bool) {
		c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: shortSegmentAge})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		ama.sendIntoSegment(group, "second", "config/archive")
		backupDirectory := c.createBackup("backup")
		c.stopAllNodes()
		c.site = "standby"
		setArchive := func(former, next string) {
			harness.RequireSuccess(t, "create an archive", os.MkdirAll(c.buildPath("%s/objects", next), 0o700))
			for _, id := range c.listNodes() {
				c.replaceConfigText(id, regexp.QuoteMeta(c.buildPath("%s", former)), c.buildPath("%s", next))
			}
		}
		if hasOtherArchive {
			setArchive("config/archive", "other-archive")
		}
		c.restoreNodes(backupDirectory, c.listNodes()...)
		if hasOtherArchive {
			if output, _ := c.runOperator("recover"); !strings.Contains(output, "If the nodes have the wrong [archive], correct it") {
				t.Fatalf("recover printed %q, expected a refusal", output)
			}
			c.stopAllNodes()
			setArchive("other-archive", "config/archive")
			c.startNodes(c.listNodes()...)
		}
		c.recoverShards()
		c.waitUntilHealthy()
		bob.openDevice().expectMessages(group, "first", "second")
	})
}
