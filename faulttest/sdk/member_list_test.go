//go:build faulttest

package sdk

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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

func TestFaultRemovedEventNamesWrongSender(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, yaw := c.enrolDevice("ama", "desktop"), c.enrolDevice("yaw", "phone")
		updaters := []*deviceProcess{c.enrolDevice("kofi", "phone"), c.enrolDevice("esi", "phone"), c.enrolDevice("abena", "phone")}
		for index := range updaters {
			c.enrolDevice(fmt.Sprint("guest", index), "phone")
		}
		group := ama.createGroup("kofi", "esi", "abena")
		var isStopped atomic.Bool
		var workers sync.WaitGroup
		for index, p := range updaters {
			workers.Go(func() {
				for count := 0; hasTrigger && !isStopped.Load() && count < 5000; count++ {
					p.sendRequest(request{Operation: []string{"add", "remove"}[count%2], Group: group, Users: []string{fmt.Sprint("guest", index)}})
				}
			})
		}
		for range 20 {
			ama.callGroup("add", group, "yaw")
			yaw.callGroup("sync_group", group)
			ama.callGroup("remove", group, "yaw")
		}
		isStopped.Store(true)
		workers.Wait()
		time.Sleep(time.Second)
		if wrong := slices.DeleteFunc(yaw.listEvents(group), func(e event) bool { return e.Kind != "removed" || e.Sender == "ama" || e.Sender == "" }); len(wrong) > 0 {
			t.Errorf("only ama removed yaw, but %d of his 20 EventRemoved name another Sender: %v", len(wrong), wrong)
		}
	})
}
