//go:build faulttest

package sdk

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// runWithControl runs scenario with its trigger, and as the subtest "control" without it.
func runWithControl(t *testing.T, scenario func(t *testing.T, hasTrigger bool)) {
	t.Parallel()
	for name, hasTrigger := range map[string]bool{"trigger": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, hasTrigger)
		})
	}
}

// P7, D4: a device that skipped its sibling's expired messages encrypts with the generations that those used.
// The control has the default retention.
func TestFaultSendAfterExpiredSiblingMessages(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		retention := "720h"
		if hasTrigger {
			retention = "3s"
		}
		c := startCluster(t, fmt.Sprintf("retention = %q", retention))
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, group := phone.linkDevice("tablet"), phone.createGroup("ama")
		tablet.sendMessage(group, "tablet 0")
		tablet.syncDevice()
		tablet.stopProcess()
		for _, text := range []string{"phone 1", "phone 2", "phone 3"} {
			phone.sendMessage(group, text)
		}
		time.Sleep(10 * time.Second)
		tablet.openDevice()
		tablet.syncDevice()
		for _, text := range []string{"tablet 1", "tablet 2", "tablet 3", "tablet 4"} {
			tablet.sendMessage(group, text)
		}
		ama.expectMessages(group, "tablet 0", "phone 1", "phone 2", "phone 3", "tablet 1", "tablet 2", "tablet 3", "tablet 4")
		phone.expectMessages(group, "tablet 0", "tablet 1", "tablet 2", "tablet 3", "tablet 4")
	})
}

// C14: a sibling that was linked after the revocation answers the restored device first, without the sealed epochs.
// In the control that sibling is offline.
func TestFaultRestoredStoreWithNewerSibling(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		for round := range 8 {
			phone := c.enrolDevice(fmt.Sprint("kofi", round), "phone")
			tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
			backup := phone.backUpStore()
			phone.revokeDevice(laptop)
			replacement := phone.linkDevice("replacement")
			ama.sendMessage(group, "before the restore")
			tablet.syncDevice()
			if replacement.syncDevice(); !hasTrigger {
				replacement.stopProcess()
			}
			phone.restoreStore(backup)
			phone.openDevice()
			phone.syncDevice()
			ama.sendMessage(group, "after the restore")
			phone.expectMessages(group, "before the restore", "after the restore")
			for _, p := range []*deviceProcess{phone, tablet, laptop, replacement} {
				p.stopProcess()
			}
		}
	})
}

// C7: ReplaceMembers adds a user whom another member has removed since the call's SyncGroup.
// In the control the removal precedes the call.
func TestFaultReplaceMembersReadmitsRemovedUser(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, kofi, eve := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone"), c.enrolDevice("eve", "laptop")
		group := ama.createGroup("kofi", "eve")
		kofi.stopProcess()
		kofi.ReadDelay = 100 * time.Millisecond
		kofi.openDevice()
		kofi.callGroup("sync_group", group)
		replaced := make(chan response)
		replaceMember := func() {
			replaced <- kofi.sendRequest(request{Operation: "replace", Group: group, Users: []string{"eve"}})
		}
		if hasTrigger {
			go replaceMember()
			time.Sleep(150 * time.Millisecond)
		}
		removal := ama.callGroup("remove", group, "eve")
		if !hasTrigger {
			go replaceMember()
		}
		result := <-replaced
		ama.sendMessage(group, "without eve")
		time.Sleep(time.Second)
		if members := ama.callGroup("members", group).Users; slices.Contains(members, "eve") {
			t.Errorf("RemoveMembers returned %v and ReplaceMembers %v %q; members are %v, expected no eve; events of eve: %v",
				removal.Position, result.Position, result.Error, members, eve.listEvents(group))
		}
	})
}

// C3: Recover is refused on a store whose link request nobody approved. The control makes no link request.
func TestFaultRecoverAfterUnapprovedLink(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		c.requireDeviceCommand("laptop", "enrol", "kofi", "laptop")
		if hasTrigger {
			if _, err := c.runDeviceCommand("phone", "link", "kofi", "phone", "--timeout", "2s"); err == nil {
				t.Fatal("link succeeded without an approval")
			}
		}
		c.requireDeviceCommand("phone", "recover", "kofi", "phone")
	})
}

// C1: Enrol cannot be repeated if its context ended between the enrolment and the upload of KeyPackages.
// In the control the context ends before the first response.
func TestFaultRepeatEnrolAfterTimeout(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		group := ama.createGroup()
		for round := range 12 {
			phone, timeout := c.createDevice(fmt.Sprint("kofi", round), "phone"), 20*time.Millisecond
			if phone.ReadDelay = 50 * time.Millisecond; hasTrigger {
				timeout += time.Duration(round) * 40 * time.Millisecond
			}
			phone.startProcess()
			if first := phone.sendRequest(request{Operation: "enrol", Timeout: timeout}); first.Error != "" {
				if second := phone.sendRequest(request{Operation: "enrol"}); second.Error != "" {
					added := ama.sendRequest(request{Operation: "add", Group: group, Users: []string{phone.User}})
					t.Errorf("timeout %v: Enrol returned %q and then %q; AddMembers returned %q", timeout, first.Error, second.Error, added.Error)
				}
			}
			phone.stopProcess()
		}
	})
}

// C5, S6: MemberEvicted must differ from the preceding event in (Group, Sequence, Kind, first change), on which docs/sdk.md tells
// applications to deduplicate. In the control the member leaves instead.
func TestFaultEvictedEventRepeatsDeduplicationKey(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		phone.linkDevice("laptop").stopProcess()
		group := ama.createGroup("kofi")
		if phone.callGroup("sync_group", group); !hasTrigger {
			phone.callGroup("leave", group)
		}
		phone.stopProcess()
		_, _ = c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", "kofi", "laptop", "--timeout", "2s")
		ama.sendMessage(group, "hello")
		time.Sleep(time.Second)
		handled := map[string]event{}
		for _, e := range ama.listEvents(group) {
			key := fmt.Sprint(e.Sequence, e.Kind, e.Changes[:min(1, len(e.Changes))])
			if earlier, isDuplicate := handled[key]; isDuplicate {
				t.Errorf("%v has the Group, Sequence, Kind and first change of %v", e, earlier)
			}
			handled[key] = e
		}
		if text := fmt.Sprint(ama.listEvents(group)); !strings.Contains(text, "removed_by_service:kofi") {
			t.Fatalf("kofi still has a leaf; events: %s", text)
		}
	})
}

// C5, P7: inbox indexes restart after Open, so a repeated Acknowledge deletes another event.
// The control does not reopen the device.
func TestFaultRepeatedAcknowledgeDeletesUnreadMessage(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.createDevice("kofi", "phone")
		phone.IsManualReceiver = true
		phone.startProcess()
		phone.requireCall(request{Operation: "enrol"})
		group := ama.createGroup("kofi")
		phone.requireCall(request{Operation: "receive", Key: "joined"})
		phone.requireCall(request{Operation: "acknowledge", Key: "joined"})
		if hasTrigger {
			phone.requireCall(request{Operation: "close"})
			phone.requireCall(request{Operation: "open"})
		}
		ama.sendMessage(group, "first")
		ama.sendMessage(group, "second")
		phone.syncDevice()
		phone.requireCall(request{Operation: "acknowledge", Key: "joined"})
		if result := phone.sendRequest(request{Operation: "receive"}); result.Error != "" {
			t.Errorf("Receive: %s", result.Error)
		}
		phone.stopProcess()
		phone.openDevice()
		if received := phone.requireCall(request{Operation: "receive"}).Event; received.Text != "first" {
			t.Errorf("the first event after a restart is %v, expected the message \"first\"", received)
		}
	})
}

// C3, D8: a recovered device tries only the earliest and the latest join, so it skips its own resync and the
// messages after it. In the control there is no later join.
func TestFaultRecoveredDeviceSkipsItsOwnJoin(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		c.requireDeviceCommand("laptop", "enrol", "kofi", "laptop")
		var groups []device.GroupID
		for range 40 {
			groups = append(groups, ama.createGroup("kofi"))
		}
		time.Sleep(500 * time.Millisecond)
		c.requireDeviceCommand("phone", "recover", "kofi", "phone")
		for _, group := range groups {
			if ama.sendMessage(group, "after the recovery"); hasTrigger {
				ama.callGroup("remove", group, "kofi")
				ama.callGroup("add", group, "kofi")
			}
		}
		time.Sleep(500 * time.Millisecond)
		if count := strings.Count(c.requireDeviceCommand("phone", "receive"), "after the recovery"); count != len(groups) {
			t.Errorf("the recovered device read %d of the messages sent after the recovery, expected %d", count, len(groups))
		}
	})
}

// D2: the SDK's retransmission of a leave also ends a later membership. In the control no response is lost.
func TestFaultRetransmittedLeaveEndsNewMembership(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, kofi := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		group, left := ama.createGroup("kofi"), make(chan response)
		if kofi.callGroup("sync_group", group); hasTrigger {
			kofi.requireCall(request{Operation: "drop_after_fetch"})
		}
		go func() { left <- kofi.sendRequest(request{Operation: "leave", Group: group}) }()
		isMember := func() bool { return slices.Contains(ama.callGroup("members", group).Users, "kofi") }
		waitUntil(t, "the commit of the leave", callTimeout, func() bool { return !isMember() })
		ama.callGroup("add", group, "kofi")
		kofi.requireCall(request{Operation: "reset_sockets"})
		result := <-left
		if time.Sleep(2 * time.Second); result.Error != "" || !isMember() {
			t.Errorf("one LeaveGroup (error %q) ended two memberships; events of ama: %v", result.Error, ama.listEvents(group))
		}
	})
}

// sendBacklog sends senderCount*messageCount messages.
func (p *deviceProcess) sendBacklog(group device.GroupID, senderCount, messageCount, paddingBytes int) {
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for range messageCount {
				if result := p.sendRequest(request{Operation: "send", Group: group, PaddingBytes: paddingBytes}); result.Error != "" {
					p.cluster.t.Errorf("%s: send: %s", p, result.Error)
					return
				}
			}
		})
	}
	senders.Wait()
}

// C18: "korvel device receive" ignores --timeout while the inbox has events. The control has 100 instead of 20,000.
func TestFaultReceiveIgnoresTimeout(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c, messageCount := startCluster(t), 1
		if hasTrigger {
			messageCount = 200
		}
		ama := c.enrolDevice("ama", "desktop")
		c.requireDeviceCommand("laptop", "enrol", "kofi", "laptop")
		ama.sendBacklog(ama.createGroup("kofi"), 100, messageCount, 1)
		c.requireDeviceCommand("laptop", "sync")
		start := time.Now()
		_, err := c.runDeviceCommand("laptop", "receive", "--timeout", "1s")
		if duration := time.Since(start); duration > 3*time.Second {
			t.Errorf("receive --timeout 1s ended after %v with the error %v", duration, err)
		}
	})
}

// C12: Open decrypts the whole inbox into memory. The control's inbox has short messages.
func TestFaultOpenLoadsWholeInbox(t *testing.T) {
	const messageCount, maxResidentKilobytes = 800, 120_000
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c, paddingBytes := startCluster(t), 1
		if hasTrigger {
			paddingBytes = 250_000
		}
		ama, phone := c.enrolDevice("ama", "desktop"), c.createDevice("kofi", "phone")
		phone.IsManualReceiver = true
		phone.startProcess()
		phone.requireCall(request{Operation: "enrol"})
		ama.sendBacklog(ama.createGroup("kofi"), 1, messageCount, paddingBytes)
		phone.syncDevice()
		receivingKilobytes := phone.readPeakResidentKilobytes()
		phone.stopProcess()
		phone.openDevice()
		if kilobytes := phone.readPeakResidentKilobytes(); kilobytes > maxResidentKilobytes {
			t.Errorf("peak resident memory of Open is %d kB with an inbox of %d kB, expected at most %d kB; receiving it took %d kB",
				kilobytes, messageCount*paddingBytes/1000, maxResidentKilobytes, receivingKilobytes)
		}
	})
}

func (p *deviceProcess) readPeakResidentKilobytes() int {
	status := harness.ReadFile(p.cluster.t, fmt.Sprintf("/proc/%d/status", p.command.Process.Pid))
	kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	harness.RequireSuccess(p.cluster.t, "parse VmHWM", err)
	return kilobytes
}

// docs/sdk.md, "Background work": SyncGroup resyncs a group that background work has joined during the call.
// In the control the call follows the join.
func TestFaultSyncGroupResyncsJoinedGroup(t *testing.T) {
	const roundCount = 80
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, kofi := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		group := ama.createGroup("kofi")
		for range roundCount {
			kofi.callGroup("sync_group", group)
			kofi.stopProcess()
			ama.callGroup("remove", group, "kofi")
			added := ama.callGroup("add", group, "kofi").Position
			if kofi.openDevice(); !hasTrigger {
				waitUntil(t, "the join", callTimeout, func() bool {
					return slices.ContainsFunc(kofi.listEvents(group), func(e event) bool { return e.Sequence == added.Sequence })
				})
			}
		}
		if count := strings.Count(fmt.Sprint(ama.listEvents(group)), "resynced:kofi"); count > 0 {
			t.Errorf("%d of %d returns made an external commit, expected none", count, roundCount)
		}
	})
}

// C14, P7: a restored device leaves KeyPackages in the pool whose secrets it lacks, so it loses the first messages
// of groups that are created after the restore. In the control the backup follows the revocation.
func TestFaultRestoredStoreKeepsUnusableKeyPackages(t *testing.T) {
	const groupCount = 40
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		backup := phone.backUpStore()
		phone.revokeDevice(laptop)
		if time.Sleep(time.Second); !hasTrigger {
			backup = phone.backUpStore()
		}
		phone.restoreStore(backup)
		phone.openDevice()
		phone.syncDevice()
		time.Sleep(6 * time.Second)
		var losses []string
		for range groupCount {
			phone.requireCall(request{Operation: "disconnect"})
			group := ama.createGroup("kofi")
			ama.sendMessage(group, "welcome")
			phone.requireCall(request{Operation: "connect"})
			phone.callGroup("sync_group", group)
			waitUntil(t, "two events", callTimeout, func() bool { return len(phone.listEvents(group)) >= 2 })
			if len(phone.listMessages(group)) == 0 {
				losses = append(losses, fmt.Sprint(phone.listEvents(group)))
			}
		}
		if len(losses) > 0 {
			t.Errorf("the message is lost in %d of %d new groups; events of the first: %s", len(losses), groupCount, losses[0])
		}
	})
}

// C2, B9: ApproveLink on a restored store does not wait for the derivation epochs that the store missed, so the
// new device never gets them. In the control the restored device syncs first.
func TestFaultLinkFromRestoredStoreOmitsEpochs(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		for round := range 6 {
			phone := c.enrolDevice(fmt.Sprint("kofi", round), "phone")
			tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
			backup := phone.backUpStore()
			phone.revokeDevice(laptop)
			tablet.syncDevice()
			if phone.restoreStore(backup); !hasTrigger {
				c.requireDeviceCommand(phone.String(), "sync")
			}
			desktop := c.createDevice(phone.User, "desktop")
			desktop.startProcess()
			c.requireDeviceCommand(phone.String(), "approve", desktop.requireCall(request{Operation: "begin_link"}).Text)
			ama.sendMessage(group, "after the approval")
			desktop.requireCall(request{Operation: "wait_link"})
			desktop.syncDevice()
			desktop.requireCall(request{Operation: "disconnect"})
			newGroup := ama.createGroup(phone.User)
			ama.sendMessage(newGroup, "welcome")
			desktop.requireCall(request{Operation: "connect"})
			waitUntil(t, "two events", callTimeout, func() bool { return len(desktop.listEvents(newGroup)) >= 2 })
			if len(desktop.listMessages(group)) != 1 || len(desktop.listMessages(newGroup)) != 1 {
				t.Errorf("%s: events are %v and %v, expected one message in each group",
					desktop, desktop.listEvents(group), desktop.listEvents(newGroup))
			}
			for _, p := range []*deviceProcess{tablet, laptop, desktop} {
				p.stopProcess()
			}
		}
	})
}

// C14: the sealed epochs last for seven inner commits, not the documented eight. The control makes seven.
func TestFaultRestoredStoreAfterEightInnerCommits(t *testing.T) { checkRestoreAfterInnerCommits(t, 8) }

// B9, P7: from the ninth inner commit on, only the epoch chain serves the backup. The control makes eight.
func TestFaultRestoredStoreAfterNineInnerCommits(t *testing.T) { checkRestoreAfterInnerCommits(t, 9) }

func checkRestoreAfterInnerCommits(t *testing.T, triggerCommitCount int) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c, commitCount := startCluster(t), triggerCommitCount-1
		if hasTrigger {
			commitCount = triggerCommitCount
		}
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, group, laptops := phone.linkDevice("tablet"), phone.createGroup("ama"), make([]*deviceProcess, commitCount)
		for index := range laptops {
			laptops[index] = phone.linkDevice(fmt.Sprint("laptop", index))
			laptops[index].stopProcess()
		}
		backup := phone.backUpStore()
		for _, laptop := range laptops {
			phone.revokeDevice(laptop)
		}
		ama.sendMessage(group, "hello")
		tablet.syncDevice()
		phone.restoreStore(backup)
		phone.openDevice()
		phone.expectMessages(group, "hello")
	})
}

// D7: the Remove proposal of a leave expires while the other member is offline, and is not repeated.
// The control has the default retention.
func TestFaultLeaveProposalExpires(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		retention := "720h"
		if hasTrigger {
			retention = "3s"
		}
		c := startCluster(t, fmt.Sprintf("retention = %q", retention))
		ama, kofi := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		group := ama.createGroup("kofi")
		kofi.callGroup("sync_group", group)
		ama.stopProcess()
		kofi.callGroup("leave", group)
		time.Sleep(10 * time.Second)
		ama.openDevice()
		ama.syncDevice()
		ama.sendMessage(group, "after the leave")
		time.Sleep(3 * time.Second)
		if members := ama.callGroup("members", group).Users; slices.Contains(members, "kofi") {
			t.Errorf("members are %v, expected no kofi; events of kofi: %v", members, kofi.listEvents(group))
		}
	})
}
