//go:build faulttest

package operator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

const shortSegmentAge = "[storage]\nsegment_age = \"1s\""

func (c *cluster) listSegmentObjects(archiveDirectory string) []string {
	paths, _ := filepath.Glob(c.buildPath("%s/objects/segments/*/group-*/*/[^.]*", archiveDirectory))
	return paths
}

// sendIntoSegment returns once a segment in archiveDirectory has replaced the rows of text. It needs shortSegmentAge.
func (a *application) sendIntoSegment(group device.GroupID, text, archiveDirectory string) {
	a.t.Helper()
	a.sendMessages(group, text)
	time.Sleep(6 * time.Second)
	a.t.Log("segments:", len(a.cluster.listSegmentObjects(archiveDirectory)))
}

// P7, P9. The archive is lost with its segments, and the operator accepts that with --new-archive. A member who has been
// offline must report a gap and continue. The control's records are still in the nodes' state.
func TestFaultLostArchiveBlocksAReturningDevice(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasSegment bool) {
		options := clusterOptions{shardCount: 1}
		if hasSegment {
			options.extraConfig = shortSegmentAge
		}
		c := startCluster(t, options)
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		ama.sendIntoSegment(group, "second", "config/archive")
		c.loseArchive()
		c.deleteRuntimeDirectories(c.listNodes()...)
		c.startNodes(c.listNodes()...)
		c.waitForStatusText("fenced")
		c.recoverShards("--new-archive")
		c.waitUntilHealthy()
		bob.openDevice().expectMessage(group, ama.sendMessages(group, "after the recovery")[0])
		bob.sendMessages(group, "reply")
	})
}

// P7. The archive of a serving cluster loses its segments, and no node has them cached.
func TestHeldAcceptedSegmentLossIsAGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: shortSegmentAge})
	ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
	group := ama.createGroup("bob")
	bob.expectMessage(group, ama.sendMessages(group, "first")[0])
	bob.closeDevice()
	ama.sendIntoSegment(group, "second", "config/archive")
	c.stopAllNodes()
	harness.RequireSuccess(t, "delete the segments", os.RemoveAll(c.buildPath("config/archive/objects/segments")))
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
	c.requireOperator("recover", "--accept-lost-segments")
	bob.openDevice().expectEvent(group, device.EventGap)
	bob.sendMessages(group, "reply")
	bob.expectMessage(group, ama.sendMessages(group, "third")[0])
}
