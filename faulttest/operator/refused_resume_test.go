//go:build faulttest

package operator

import (
	"strings"
	"testing"
)

// A script repeats a resume that is refused, as "After a failure, run it again" allows. The operator later abandons those
// machines, and restores the same backup on others. The control has no refused run (O17, P7).
func TestFaultRefusedResumesRaiseTheIncarnationAboveTheClock(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRepeated bool) {
		c := startCluster(t, clusterOptions{})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		backupDirectory := c.createBackup("backup")
		restoreOnSite := func(site string, refusalCount int) {
			ama.closeDevice()
			bob.closeDevice()
			c.loseArchive()
			c.site = site
			c.restoreNodes(backupDirectory, 1, 2, 3)
			for range refusalCount {
				if output, _ := c.runOperator("recover"); !strings.Contains(output, "No shard was opened") {
					t.Fatalf("resume printed %q, expected a refusal", output)
				}
			}
			output := c.requireOperator("recover", "--new-archive")
			t.Log(strings.SplitN(output[strings.Index(output, "Starting"):], "\n", 2)[0])
			bob.openDevice()
			ama.openDevice()
			if fence := c.findFencedShard(); fence != "" {
				t.Errorf("after the resume, membership status prints %q", fence)
				t.Log(c.requireOperator("recover", "--new-archive"))
			}
			bob.expectMessage(group, ama.sendMessages(group, "on site "+site)[0])
		}
		refusalCount := 0
		if isRepeated {
			refusalCount = 30
		}
		restoreOnSite("second", refusalCount)
		restoreOnSite("third", 0)
	})
}
