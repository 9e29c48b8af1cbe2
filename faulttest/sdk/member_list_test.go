//go:build faulttest

package sdk

import (
	"slices"
	"testing"
	"time"
)

func TestFaultListMembersOmitsRejoinedUser(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		laptop, group := phone.linkDevice("laptop"), ama.createGroup("kofi")
		phone.callGroup("sync_group", group)
		phone.stopProcess()
		if _, err := c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", laptop.User, laptop.Name); err != nil {
			t.Fatalf("korvel admin revoke: %v", err)
		}
		ama.sendMessage(group, "while evicted")
		ama.stopProcess()
		if hasTrigger {
			phone.openDevice()
			phone.syncDevice()
		}
		ama.ReadDelay = 20 * time.Millisecond
		ama.openDevice()
		members := ama.callGroup("members", group).Users
		if ama.sendMessage(group, "next"); !hasTrigger {
			phone.openDevice()
		}
		phone.expectMessages(group, "while evicted", "next")
		if !slices.Contains(members, "kofi") {
			t.Errorf("ListMembers returned %v, although kofi read every message: %q", members, phone.listMessages(group))
		}
	})
}
