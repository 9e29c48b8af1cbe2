//go:build faulttest

package history

import (
	"errors"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// O17. Further runs start just before the first lifts its fences, or 2 s before in the control. No process is paused.
func TestFaultResumeStartsAsAnotherFinishes(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		bob.sendMessage(id, "lost")
		loadBackup := func(n *node) error {
			return c.runCommand("recover", "--backup", backup, "--config", n.getPath("operator.toml"), "--data-directory", n.getPath("data"))
		}
		harness.RequireSuccess(t, "restore", errors.Join(applyToNodes(c.nodes, (*node).killProcess), applyToNodes(c.nodes[:c.dataNodeCount], loadBackup), applyToNodes(c.nodes, (*node).startProcess)))
		end := time.Now().Add(3 * time.Second).Truncate(5 * time.Second).Add(10 * time.Second)
		offsets := []int64{4900, 2000, 2040, 2080}
		if hasTrigger {
			offsets = []int64{4900, 65, 50, 35}
		}
		var runs sync.WaitGroup
		for _, offset := range offsets {
			runs.Go(func() {
				time.Sleep(time.Until(end.Add(-time.Duration(offset) * time.Millisecond)))
				start := time.Now()
				output, err := exec.CommandContext(t.Context(), c.binary, "recover", "--config", c.nodes[0].getPath("operator.toml")).CombinedOutput()
				t.Logf("run at -%d ms took %v: %v\n%s", offset, time.Since(start), err, output)
				if strings.Contains(string(output), "yet to store its ledger") { // A run may fail because another has taken over.
					t.Error("recover has advanced a serving shard")
				}
			})
		}
		runs.Wait()
		t.Logf("a last run, in case all have failed: %v", c.runOperator("recover"))
		bob.sendMessage(id, "after")
		harness.RequireSuccess(t, "wait", alice.waitForEvent(matchMessage("after")))
		count := 0
		for _, event := range alice.listEvents() {
			if event.Kind == device.EventRestored {
				count++
			}
		}
		if count != 1 {
			t.Errorf("%d EventRestored, expected 1:%s", count, formatEvents(alice.listEvents()))
		}
	})
}
