//go:build faulttest

package connectors

import (
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// C6, D2: a repeated command prints the position of its logged message, even after the user's removal.
func TestFaultRepeatedSendCommandFailsAfterRemoval(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	runDevice := func(arguments ...string) commandResult {
		return runKorvel(t, nil, append([]string{"device", "--json", "--profile", c.buildPath("profile.json"),
			"--key-file", c.buildPath("store.key"), "--store", c.buildPath("yaw.db")}, arguments...)...)
	}
	ama := c.enrolUser("ama", "desktop")
	runDevice("enrol", "yaw", "laptop")
	group := ama.createGroup()
	_, err := ama.AddMembers(ama.createContext(), group, "yaw")
	harness.RequireSuccess(t, "AddMembers", err)
	first := runDevice("send", group.String(), "hello", "--idempotency-key", "key")
	ama.requireMessage("hello")
	_, err = ama.RemoveMembers(ama.createContext(), group, "yaw")
	harness.RequireSuccess(t, "RemoveMembers", err)
	if repeated := runDevice("send", group.String(), "hello", "--idempotency-key", "key"); repeated != first {
		t.Errorf("the repeated command gave %s, expected %s", repeated, first)
	}
	if result := runDevice("send", group.String(), "hello", "--idempotency-key", "another key"); result.exitCode == 0 {
		t.Errorf("a new message after the removal gave %s, expected a failure", result)
	}
}
