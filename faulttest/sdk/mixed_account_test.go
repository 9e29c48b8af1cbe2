//go:build faulttest

package sdk

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P3, P4, P7: the devices of one account are of 0.3.0 and of the current release, and so are the other members. Each release
// links the other, and refreshes the leaf after a device of the other has committed with no sibling online and is revoked.
func TestFaultAccountWithDevicesOfTwoReleases(t *testing.T) {
	for _, reporter := range []string{"sibling", "help_desk"} {
		t.Run(reporter, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			thirdRelease := *c
			thirdRelease.binary = os.Getenv("KORVEL_THIRD_RELEASE_BINARY")
			selectRelease := func(storeName string) *cluster {
				if strings.Contains(storeName, "-old") {
					return &thirdRelease
				}
				return c
			}
			runCommand := func(storeName string, arguments ...string) string {
				t.Helper()
				return selectRelease(storeName).requireDeviceCommand(storeName, arguments...)
			}
			for _, storeName := range []string{"kofi-old_laptop", "ama-new", "esi-old", "abena-new", "yaw-old", "first-new", "second-new"} {
				user, name, _ := strings.Cut(storeName, "-")
				runCommand(storeName, "enrol", user, name)
			}
			group := runCommand("ama-new", "create", "kofi", "esi", "abena", "yaw", "first", "second")
			approver := "kofi-old_laptop"
			for _, name := range []string{"new_phone", "old_phone", "new_tablet", "old_tablet"} {
				selectRelease("kofi-"+name).linkByCommand("kofi", name, func(code string) { runCommand(approver, "approve", code) })
				approver = "kofi-" + name
			}

			var senders, texts []string
			sendMessages := func(phase string, storeNames ...string) {
				for _, storeName := range storeNames {
					senders, texts = append(senders, storeName), append(texts, storeName+" "+phase)
					runCommand(storeName, "send", group, storeName+" "+phase)
				}
			}
			revokeAfterCommit := func(stolenName, removedUser, survivor string) {
				if reporter == "sibling" { // With a short backlog it refreshes by an ordinary commit, and otherwise by a resync.
					runCommand(survivor, "sync")
				}
				runCommand("kofi-"+stolenName, "sync")
				runCommand("kofi-"+stolenName, "remove", group, removedUser)
				if reporter == "help_desk" {
					_, err := c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", "kofi", stolenName)
					harness.RequireSuccess(t, "revoke "+stolenName, err)
				}
				runCommand(survivor, "revoke", stolenName)
				if _, err := selectRelease("kofi-"+stolenName).runDeviceCommand("kofi-"+stolenName, "sync"); err == nil || !strings.Contains(err.Error(), "revoked") {
					t.Errorf("sync of %s returned %v, expected an error for a revoked device", stolenName, err)
				}
			}
			sendMessages("before the thefts", "ama-new", "esi-old")
			revokeAfterCommit("old_laptop", "first", "kofi-new_phone")
			sendMessages("after the first theft", "ama-new", "esi-old", "kofi-new_phone")
			revokeAfterCommit("new_phone", "second", "kofi-old_phone")
			sendMessages("after the second theft", "esi-old", "ama-new", "kofi-old_phone")

			// The tablets, abena and yaw have been offline since before the first message.
			for _, storeName := range []string{"kofi-old_tablet", "kofi-new_tablet", "kofi-old_phone", "abena-new", "yaw-old", "ama-new", "esi-old"} {
				var expected, actual []string
				for index, text := range texts {
					if senders[index] != storeName {
						expected = append(expected, text)
					}
				}
				output := runCommand(storeName, "receive", "--json")
				for line := range strings.Lines(output) {
					var printed struct{ Kind, Text string }
					harness.RequireSuccess(t, "parse an event", json.Unmarshal([]byte(line), &printed))
					if printed.Kind == "message" {
						actual = append(actual, printed.Text)
					}
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("%s: messages are %q, expected %q; events:\n%s", storeName, actual, expected, output)
				}
			}
		})
	}
}
