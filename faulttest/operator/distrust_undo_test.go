//go:build faulttest

package operator

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/service/group/grouptest"
)

// A user whom the thief has added forges her own leaf, and the distrust removes and reinstates her. The review must
// still list her, and the undo must remove her. In the control she keeps her genuine leaf.
func TestFaultDistrustHidesAnAddedUserFromTheUndo(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, clusterOptions{nodeCount: 1, shardCount: 1, replicationFactor: 1})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.laptop.closeDevice()
		if hasTrigger {
			harness.RequireSuccess(t, "forge a leaf", c.startForger(c.readIssuerKey(), "mallory-phone").replaceLeaf(s.group))
		}
		s.revokeLaptop()
		c.distrustKeys("0 unverifiable")
		harness.RequireSuccess(t, "rejoin", mallory.openDevice().Sync(mallory.createContext()))
		s.colleague.expectMessage(s.group, mallory.sendMessages(s.group, "before the undo")[0])

		if review := c.requireAdmin("review", "kofi", "laptop"); !strings.Contains(review, "undoable") {
			t.Errorf("the review lists no undoable addition:\n%s", review)
		}
		output := c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since)
		texts := s.colleague.sendMessages(s.group, "after the undo")
		if members := grouptest.Must(s.colleague.ListMembers(s.group)); slices.Contains(members, "mallory") {
			mallory.expectMessages(s.group, texts...)
			t.Errorf("mallory reads after undo --all, which printed:\n%s", output)
		}
	})
}
