//go:build faulttest

package connectors

import (
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

func TestFaultUndoneUserReadsEarlierMembership(t *testing.T) {
	runWithControl(t, func(t *testing.T, isAddedTwice bool) {
		c := startCluster(t, clusterOptions{})
		ama, phone, mallory := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone"), c.enrolUser("mallory", "laptop")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup(laptop)
		mallory.Disconnect()
		_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
		harness.RequireSuccess(t, "AddMembers", err)
		ama.sendMessage(group, "confidential")
		if isAddedTwice {
			_, err = laptop.RemoveMembers(laptop.createContext(), group, "mallory")
			harness.RequireSuccess(t, "RemoveMembers", err)
			_, err = laptop.AddMembers(laptop.createContext(), group, "mallory")
			harness.RequireSuccess(t, "AddMembers", err)
		}
		c.requireAdmin("revoke", "kofi", "laptop", "--watch")
		t.Log(c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", "1h"))
		if mallory.Connect(); mallory.waitForMessage(10*time.Second, "confidential") {
			t.Error("a user who first connected after the undo decrypted the group's message")
		}
	})
}
