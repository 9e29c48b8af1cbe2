//go:build faulttest

package operator

import (
	"fmt"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// C5, C9. One command on an active device's store uses the profile of an unrelated cluster, which has its own keys.
// That cluster was once restored from its own backup, except in the control.
func TestFaultProfileOfARestoredClusterLocksOutADevice(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRestored bool) {
		production, staging := startCluster(t, clusterOptions{}), startCluster(t, clusterOptions{})
		if isRestored {
			staging.restoreCluster(staging.createBackup("backup"))
		}
		l := commandLine{production, production.binary}
		l.requireDevice("phone", "enrol", "kofi", "phone")
		l.requireDevice("desktop", "enrol", "ama", "desktop")
		group := strings.TrimSpace(l.requireDevice("desktop", "create", "kofi"))
		l.requireDevice("desktop", "send", group, "unread message")
		harness.RequireSuccess(t, "wait for the account's index", retryCall(callTimeout, func() error {
			if output := l.requireDevice("phone", "groups"); !strings.Contains(output, group) {
				return fmt.Errorf("groups printed %q, expected group %s", output, group)
			}
			return nil
		}))
		l.requireDevice("phone", "sync")
		refusal, _ := l.runDevice("phone", "--profile", staging.buildPath("profile.json"), "list")
		if output, err := l.runDevice("phone", "receive"); !strings.Contains(output, "unread message") {
			t.Errorf("receive with the right profile returned %v and printed %q, expected the unread message", err, output)
		}
		if !strings.Contains(refusal, "another deployment") {
			t.Errorf("list with the wrong profile printed %q, expected the cause", refusal)
		}
	})
}
