//go:build faulttest

package connectors

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// H11, docs/undo.md: "When it returns, the user can no longer read", and keeps only "what they have already read".
func TestFaultUndoneUserDownloadsUnreadMessages(t *testing.T) {
	runWithControl(t, func(t *testing.T, isSentBeforeUndo bool) {
		c := startCluster(t, clusterOptions{})
		ama, phone, mallory := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone"), c.enrolUser("mallory", "laptop")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup(laptop)
		mallory.Disconnect()
		_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
		harness.RequireSuccess(t, "AddMembers", err)
		c.requireAdmin("revoke", "kofi", "laptop", "--watch")
		if isSentBeforeUndo {
			ama.sendMessage(group, "confidential")
		}
		t.Log(c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", "1h"))
		ama.sendMessage(group, "commits the removal")
		if !isSentBeforeUndo {
			ama.sendMessage(group, "confidential")
		}
		time.Sleep(3 * time.Second)
		if mallory.waitForMessage(0, "confidential") {
			t.Fatal("invalid test: a disconnected device received the message")
		}
		if mallory.Connect(); mallory.waitForMessage(10*time.Second, "confidential") {
			t.Error("a user who first connected after the undo downloaded the Welcome and decrypted the group's message")
		}
	})
}

// The added users are evicted, add others during the undo, and recover their accounts afterwards.
func TestHeldUndoCannotBeEvaded(t *testing.T) {
	const groupCount = 60
	c := startCluster(t, clusterOptions{})
	ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
	laptop := phone.linkDevice("laptop")
	mallory, trudy, eve := c.enrolUser("mallory", "laptop"), c.enrolUser("trudy", "laptop"), c.enrolUser("eve", "laptop")
	trudy.linkDevice("phone")
	var groups []device.GroupID
	for range groupCount {
		group := ama.createGroup(laptop)
		laptop.addMember(group, mallory)
		mallory.addMember(group, trudy)
		groups = append(groups, group)
	}
	trudy.Disconnect()
	c.requireAdmin("revoke", "trudy", "phone")
	ama.sendMessage(groups[0], "evicts trudy")
	c.requireAdmin("revoke", "kofi", "laptop", "--watch")
	ama.Disconnect()
	phone.Disconnect()
	var additions sync.WaitGroup
	for index, group := range groups {
		additions.Go(func() {
			time.Sleep(time.Duration(index) * 5 * time.Millisecond)
			_, _ = mallory.AddMembers(harness.CreateContext(t, 5*time.Second), group, "eve")
		})
	}
	output := c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
	additions.Wait()
	t.Logf("eve was added to %d of %d groups", strings.Count(output, " eve "), groupCount)
	if repeated := c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", "1h"); repeated != output || strings.Contains(output, "undoable") {
		t.Errorf("the undo printed\n%s\nand its repetition\n%s", output, repeated)
	}
	if count := strings.Count(c.requireAdmin("audit", "kofi", "--limit", "1000"), "additions undone"); count != groupCount {
		t.Errorf("the audit log has %d undos, expected %d", count, groupCount)
	}
	recovered := c.installApplication(mallory.person, "recovered")
	harness.RequireSuccess(t, "Recover", recovered.startDevice(device.Recover))
	trudy.Connect()
	ama.Connect()
	time.Sleep(3 * time.Second)
	for index, group := range groups {
		for _, undone := range []*application{recovered, trudy, eve} {
			if _, err := undone.Send(harness.CreateContext(t, 200*time.Millisecond), group, []byte("undone")); err == nil {
				t.Errorf("user %q sent to group %d after the undo", undone.User(), index)
			}
		}
		ama.sendMessage(group, "after the undo")
		if members, _ := ama.ListMembers(group); fmt.Sprint(members) != "[ama kofi]" {
			t.Errorf("group %d has members %q", index, members)
		}
	}
	for _, undone := range []*application{recovered, trudy, eve} {
		if undone.waitForMessage(time.Second, "after the undo") {
			t.Errorf("user %q decrypted a message that was sent after the undo", undone.User())
		}
	}
	t.Log(c.requireAdmin("audit", "trudy"))
}
