//go:build faulttest

package operator

import (
	"slices"
	"testing"
	"time"
)

func (a *application) expectNoMessage(s string, list func() []string) {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if slices.Contains(list(), s) {
			a.t.Fatalf("%s first connected after the undo and decrypted %q", a, s)
		}
	}
}

// The thief adds a user twice. A restore repeats the first removal, and then skips the undo (H11, O15).
func TestFaultRestoreLosesTheUndoOfARepeatedAddition(t *testing.T) {
	runWithControl(t, func(t *testing.T, isAddedTwice bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.colleague.sendMessages(s.group, "confidential")
		backupDirectory := c.createBackup("backup")
		if isAddedTwice {
			s.laptop.removeMembers(s.group, "mallory")
			s.laptop.addMembers(s.group, "mallory")
		}
		s.laptop.closeDevice()
		s.revokeLaptop()
		t.Log(c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since))
		c.restoreCluster(backupDirectory)
		t.Log(c.requireAdmin("changes", "kofi", "laptop", "--since", since))
		mallory.openDevice().expectNoMessage("confidential", func() []string { return mallory.listMessages(s.group) })
	})
}

// The thief removes the added user before the report, so that undo --all marks no membership (H11, H12).
func TestFaultRemovalByTheThiefEvadesTheUndo(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRemoved bool) {
		c := startCluster(t, clusterOptions{})
		s, mallory := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		mallory.closeDevice()
		since := formatTheftTime()
		s.laptop.openDevice().addMembers(s.group, "mallory")
		s.colleague.sendMessages(s.group, "confidential")
		if isRemoved {
			s.laptop.removeMembers(s.group, "mallory")
		}
		s.laptop.closeDevice()
		s.revokeLaptop()
		t.Log(c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since))
		mallory.openDevice().expectNoMessage("confidential", func() []string { return mallory.listMessages(s.group) })
	})
}
