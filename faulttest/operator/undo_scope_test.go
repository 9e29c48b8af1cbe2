//go:build faulttest

package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func (a *application) expectUnreadable(group device.GroupID, text string) {
	a.openDevice().expectNoMessage(text, func() []string { return a.listMessages(group) })
}

// An undo with a later --since precedes the undo with the real time of the theft (H11).
func TestFaultUndoWithEarlierTime(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasNarrowUndo bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.colleague.sendMessages(s.group, "confidential")
		s.laptop.removeMembers(s.group, "mallory")
		laterTime := formatTheftTime()
		s.laptop.addMembers(s.group, "mallory")
		s.laptop.closeDevice()
		s.revokeLaptop()
		if hasNarrowUndo {
			c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", laterTime)
		}
		t.Log(c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since))
		mallory.expectUnreadable(s.group, "confidential")
	})
}

// Two stolen devices add the same user in turn, and both are undone (H11, H12).
func TestFaultUndoOfTwoDevices(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesSecondDevice bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		tablet := s.phone.linkDevice("tablet")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.colleague.sendMessages(s.group, "confidential")
		s.colleague.removeMembers(s.group, "mallory")
		if usesSecondDevice {
			tablet.addMembers(s.group, "mallory")
		} else {
			s.laptop.addMembers(s.group, "mallory")
		}
		s.laptop.closeDevice()
		tablet.closeDevice()
		harness.RequireSuccess(t, "revoke the tablet", s.phone.revokeDevice(tablet.ID()))
		s.revokeLaptop()
		for _, name := range []string{"laptop", "tablet", "laptop"} {
			t.Log(name, c.requireAdmin("undo", "kofi", name, "--all", "--since", since))
		}
		mallory.expectUnreadable(s.group, "confidential")
	})
}

// The help desk undoes a listed addition by its ID, as in docs/undo.md (H11, H5).
func TestFaultUndoOfEndedMembershipByID(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRemoved bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.colleague.sendMessages(s.group, "confidential")
		if isRemoved {
			s.colleague.removeMembers(s.group, "mallory")
		}
		s.laptop.closeDevice()
		s.revokeLaptop()
		list := c.requireAdmin("changes", "kofi", "laptop", "--since", since)
		t.Log(list)
		t.Log(c.runAdmin("undo", "kofi", "laptop", strings.Fields(strings.Split(list, "\n")[1])[0]))
		harness.RequireSuccess(t, "read the audit log", retryCall(callTimeout, func() error {
			if audit := c.requireAdmin("audit", "kofi"); !strings.Contains(audit, "mallory") {
				return fmt.Errorf("the audit log lacks the undo:\n%s", audit)
			}
			return nil
		}))
		mallory.expectUnreadable(s.group, "confidential")
	})
}

// The thief removes a colleague, adds and removes that colleague again, and leaves. The undo runs twice (H12, H7).
func TestFaultRepeatedUndoExpelsAColleague(t *testing.T) {
	runWithControl(t, func(t *testing.T, isAddedAgain bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		since, name := formatTheftTime(), s.colleague.User()
		s.laptop.openDevice().removeMembers(s.group, name)
		if isAddedAgain {
			s.laptop.addMembers(s.group, name)
			s.laptop.removeMembers(s.group, name)
		}
		harness.RequireSuccess(t, "leave", s.laptop.LeaveGroup(s.laptop.createContext(), s.group))
		s.laptop.closeDevice()
		harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
		for index := range 2 {
			t.Log(c.runAdmin("undo", "kofi", "laptop", "--all", "--since", since))
			s.phone.sendWhenMember(s.group, fmt.Sprint("owner ", index))
			s.colleague.sendWhenMember(s.group, fmt.Sprint("colleague ", index))
		}
	})
}

// A restore loses a colleague's addition of a user whom the thief had added before (H11, H12).
func TestFaultUndoAfterLostAddition(t *testing.T) {
	runWithControl(t, func(t *testing.T, isAddedAgain bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.laptop.closeDevice()
		s.colleague.sendMessages(s.group, "confidential")
		backupDirectory := c.createBackup("backup")
		s.colleague.removeMembers(s.group, "mallory")
		if isAddedAgain {
			s.colleague.addMembers(s.group, "mallory")
			s.colleague.removeMembers(s.group, "mallory")
		}
		s.revokeLaptop()
		c.restoreCluster(backupDirectory)
		t.Log(c.runAdmin("undo", "kofi", "laptop", "--all", "--since", since))
		mallory.expectUnreadable(s.group, "confidential")
	})
}

// An offline colleague has unread messages from before the theft. The thief removes, adds and removes that colleague (P7).
func TestFaultUndoKeepsEarlierMembership(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasUndo bool) {
		c := startCluster(t, clusterOptions{})
		s, dan := c.prepareTheft("kofi"), c.enrolUser("dan", "phone")
		dan.closeDevice()
		s.colleague.addMembers(s.group, "dan")
		s.colleague.sendMessages(s.group, "before the theft")
		since := formatTheftTime()
		s.laptop.openDevice().removeMembers(s.group, "dan")
		s.laptop.addMembers(s.group, "dan")
		s.laptop.removeMembers(s.group, "dan")
		s.laptop.closeDevice()
		s.revokeLaptop()
		if hasUndo {
			t.Log(c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since))
		}
		s.colleague.addMembers(s.group, "dan")
		s.colleague.sendMessages(s.group, "after the theft")
		dan.openDevice().expectMessages(s.group, "before the theft", "after the theft")
	})
}

// The owner has added a colleague on the laptop before the theft. The thief removes and adds that colleague, and the
// help desk undoes the thief's addition by its ID (P7).
func TestFaultUndoByIDKeepsEarlierMembership(t *testing.T) {
	runWithControl(t, func(t *testing.T, omitsTime bool) {
		c := startCluster(t, clusterOptions{})
		s, dan := c.prepareTheft("kofi"), c.enrolUser("dan", "phone")
		s.laptop.openDevice().addMembers(s.group, "dan")
		dan.expectMessage(s.group, s.colleague.sendMessages(s.group, "welcome")[0])
		dan.closeDevice()
		s.colleague.sendMessages(s.group, "before the theft")
		since := formatTheftTime()
		s.laptop.removeMembers(s.group, "dan")
		s.laptop.addMembers(s.group, "dan")
		s.laptop.closeDevice()
		s.revokeLaptop()
		for line := range strings.Lines(c.requireAdmin("changes", "kofi", "laptop", "--since", since)) {
			if strings.Contains(line, "undoable") {
				arguments := []string{"undo", "kofi", "laptop", strings.Fields(line)[0]}
				if !omitsTime {
					arguments = append(arguments, "--since", since)
				}
				t.Log(c.requireAdmin(arguments...))
			}
		}
		s.colleague.addMembers(s.group, "dan")
		s.colleague.sendMessages(s.group, "after the theft")
		dan.openDevice().expectMessages(s.group, "welcome", "before the theft", "after the theft")
	})
}

// The list shows a colleague's addition by the owner as superseded. The undo without a time must keep that
// colleague's unread messages (P7).
func TestFaultUndoAllKeepsSupersededAddition(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasUndo bool) {
		c := startCluster(t, clusterOptions{})
		s, dan := c.prepareTheft("kofi"), c.enrolUser("dan", "phone")
		s.laptop.openDevice().addMembers(s.group, "dan")
		dan.expectMessage(s.group, s.colleague.sendMessages(s.group, "welcome")[0])
		dan.closeDevice()
		s.colleague.sendMessages(s.group, "before the theft")
		s.laptop.removeMembers(s.group, "dan")
		s.laptop.closeDevice()
		harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
		t.Log(c.requireAdmin("changes", "kofi", "laptop"))
		if hasUndo {
			t.Log(c.runAdmin("undo", "kofi", "laptop", "--all"))
			t.Log(s.phone.UndoAllMembershipChanges(s.phone.createContext(), s.laptop.ID(), time.Time{}))
		}
		s.colleague.sendMessages(s.group, "meanwhile")
		s.colleague.addMembers(s.group, "dan")
		s.colleague.sendMessages(s.group, "after the theft")
		dan.openDevice().expectMessages(s.group, "welcome", "before the theft", "after the theft")
	})
}
