//go:build faulttest

package sdk

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
)

// C9, D2: a call whose response is lost succeeds once, whatever happens before its retransmission.
func TestHeldLostResponse(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"sibling_revokes", "sibling_links", "target_revokes", "removed", "removed_and_added", "commits", "restart", "quota"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "[quotas]", "memberships_per_day = 30")
			for _, operation := range []string{"create", "add", "remove", "replace", "update", "resync", "send", "approve", "revoke", "upload"} {
				checkLostResponse(c, operation, change)
			}
		})
	}
}

func checkLostResponse(c *cluster, operation, change string) {
	ama, phone, yaw := c.enrolDevice("ama"+operation, "desktop"), c.enrolDevice("kofi"+operation, "phone"), c.enrolDevice("yaw"+operation, "phone")
	tablet, laptop, watch, yawLaptop := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.linkDevice("watch"), yaw.linkDevice("laptop")
	group, linking := ama.createGroup(phone.User), c.createDevice(phone.User, "linking")
	linking.startProcess()
	for _, p := range []*deviceProcess{ama, phone, yaw, tablet, laptop, watch, yawLaptop, linking} {
		defer p.stopProcess()
	}
	if operation != "add" {
		ama.callGroup("add", group, yaw.User)
	}
	r := request{Operation: operation, Group: group, Users: []string{yaw.User}, Device: watch.id, Text: "once", PaddingBytes: largeWriteBytes}
	if operation == "approve" {
		r.Text = linking.requireCall(request{Operation: "begin_link"}).Text
	}
	phone.callGroup("update", group)
	phone.requireCall(request{Operation: "drop_after_large_write"})
	results := make(chan response, 1)
	go func() { results <- phone.sendRequest(r) }()
	if time.Sleep(500 * time.Millisecond); len(results) > 0 {
		c.t.Fatalf("%s: no response was lost", operation)
	}
	switch change {
	case "sibling_revokes":
		tablet.revokeDevice(laptop)
	case "sibling_links":
		tablet.linkDevice("desktop").stopProcess()
		tablet.callGroup("update", group)
	case "target_revokes":
		yaw.revokeDevice(yawLaptop)
	case "removed", "removed_and_added":
		if ama.callGroup("remove", group, phone.User); change != "removed" {
			ama.callGroup("add", group, phone.User)
		}
	case "commits":
		for range 5 {
			tablet.callGroup("update", group)
		}
	case "restart":
		for index := range nodeCount {
			c.killNode(index)
			c.startNode(index)
		}
	case "quota":
		for count := 0; count < 200 && tablet.sendRequest(request{Operation: "create"}).Error == ""; count++ {
		}
	}
	phone.requireCall(request{Operation: "reset_sockets"})
	result := <-results
	ama.sendMessage(group, "last")
	if !pollCondition(5*time.Second, func() bool { return phone.syncDevice().Text == tablet.syncDevice().Text }) {
		c.t.Errorf("%s: the siblings' digests differ", operation)
	}
	time.Sleep(200 * time.Millisecond)
	phone.mutex.Lock()
	hasGap := slices.ContainsFunc(phone.events, func(e event) bool { return e.Kind == "gap" })
	phone.mutex.Unlock()
	// ResyncGroup also reads the log, which may end with the removal.
	isSuccess := result.Error == "" || operation == "resync" && change == "removed" && result.ErrorName == "ErrNotMember"
	if !isSuccess || hasGap || len(ama.listMessages(group)) > 1 {
		c.t.Errorf("%s: error %q, gap %t; events of ama: %v", operation, result.Error, hasGap, ama.listEvents(group))
	}
}

// C6, L11: abandoned sends of two siblings are repeated in reverse order, and each is delivered once.
func TestHeldAbandonedSends(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
	tablet, group, expectedCount := phone.linkDevice("tablet"), phone.createGroup("ama"), 0
	for round := range 6 {
		sender, batchSize := []*deviceProcess{phone, tablet}[round%2], 300+round*30
		sendBatch := func(batch int, timeout time.Duration) {
			var senders sync.WaitGroup
			for index := range batchSize {
				key := fmt.Sprint(round, "/", batch, "/", index)
				senders.Go(func() {
					sender.sendRequest(request{Operation: "send", Group: group, Text: key, Key: key, Timeout: timeout})
				})
			}
			senders.Wait()
		}
		sender.sendMessage(group, fmt.Sprint(round))
		sender.requireCall(request{Operation: "reset_sockets"})
		sender.requireCall(request{Operation: "drop_responses"})
		time.Sleep(3 * time.Second)
		for batch := range 3 {
			sendBatch(batch, 900*time.Millisecond)
		}
		sender.requireCall(request{Operation: "reset_sockets"})
		for batch := range 3 {
			sendBatch(2-batch, callTimeout)
		}
		expectedCount += 1 + 3*batchSize
	}
	pollCondition(callTimeout, func() bool { return len(ama.listMessages(group)) >= expectedCount })
	time.Sleep(time.Second)
	if texts := slices.Sorted(slices.Values(ama.listMessages(group))); len(texts) != expectedCount || len(slices.Compact(texts)) != expectedCount {
		t.Errorf("received %d messages, expected %d distinct ones", len(texts), expectedCount)
	}
}

// B9: a tablet returns after 60 links and 60 revocations, with no sibling online.
func TestHeldReturnAfterManyInnerCommits(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
	tablet, group := phone.linkDevice("tablet"), phone.createGroup("ama")
	tablet.callGroup("sync_group", group)
	tablet.stopProcess()
	var newGroups []device.GroupID
	var texts []string
	for round := range 60 {
		next := phone.linkDevice(fmt.Sprint("phone", round))
		newGroups, texts = append(newGroups, ama.createGroup("kofi")), append(texts, fmt.Sprint(round))
		ama.sendMessage(newGroups[round], "hello")
		next.revokeDevice(phone)
		phone.stopProcess()
		phone = next
		phone.sendMessage(group, texts[round])
	}
	expectedDigest := phone.syncDevice().Text
	phone.stopProcess()
	if tablet.openDevice(); tablet.syncDevice().Text != expectedDigest {
		t.Error("the siblings' digests differ")
	}
	tablet.expectMessages(group, texts...)
	for _, newGroup := range newGroups {
		tablet.expectMessages(newGroup, "hello")
	}
}

// C1, C3: after SIGKILL at any point of Recover, Open or else Recover finishes it.
func TestHeldKillDuringRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ama := c.enrolDevice("ama", "desktop")
	for round := range 40 {
		laptop := c.enrolDevice(fmt.Sprint("kofi", round), "laptop")
		group, phone := ama.createGroup(laptop.User), c.createDevice(laptop.User, "phone")
		laptop.stopProcess()
		phone.ReadDelay = 10 * time.Millisecond
		phone.startProcess()
		go phone.sendRequest(request{Operation: "recover"})
		time.Sleep(time.Duration(round+1) * 8 * time.Millisecond)
		phone.killProcess()
		if phone.startProcess(); phone.sendRequest(request{Operation: "open"}).ErrorName == "ErrNotEnrolled" {
			phone.requireCall(request{Operation: "recover"})
		}
		phone.requireCall(request{Operation: "watch", Device: laptop.id})
		ama.sendMessage(group, "hello")
		phone.expectMessages(group, "hello")
		if phone.stopProcess(); strings.Contains(phone.readLog(), "panic") {
			t.Errorf("%s panicked", phone)
		}
	}
}
