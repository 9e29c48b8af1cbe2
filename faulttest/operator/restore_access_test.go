//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func copyDirectory(t *testing.T, source, destination string) {
	t.Helper()
	harness.RequireSuccess(t, "delete a directory", os.RemoveAll(destination))
	harness.RequireSuccess(t, "copy a directory", os.CopyFS(destination, os.DirFS(source)))
}

func (c *cluster) findLogLines(pattern string) (lines []string) {
	for _, id := range c.listNodes() {
		if line := regexp.MustCompile(pattern).Find(harness.ReadFile(c.t, c.buildPath("node-%d.log", id))); line != nil {
			lines = append(lines, fmt.Sprintf("node %d: %s", id, line))
		}
	}
	return lines
}

// A backup of 0.2.0 is restored after the upgrade, with all ledgers intact. Resume succeeds, and the first device
// that connects fences every shard (CHANGELOG.md upgrade step 1, O12, O17).
func TestFaultRestoreOfPreviousReleaseBackupFencesTheCluster(t *testing.T) {
	runWithControl(t, func(t *testing.T, isBackupBeforeUpgrade bool) {
		c, _, group := startRelease(t, "KORVEL_SECOND_RELEASE_BINARY", clusterOptions{})
		backupDirectory := c.createBackup("before-upgrade")
		c.upgradeNodes()
		if !isBackupBeforeUpgrade {
			time.Sleep(2 * time.Second)
			backupDirectory = c.createBackup("after-upgrade")
		}
		current := commandLine{c, c.binary}
		c.expectConversation(group)
		c.requireAdmin("revoke", "kofi", "laptop")
		t.Log(c.restoreCluster(backupDirectory))
		c.waitUntilHealthy()
		_, err := current.runDevice("kofi-phone", "sync")
		harness.ExpectSuccess(t, "sync after the resume", err)
		if fence := c.findFencedShard(); fence != "" {
			output, _ := c.runOperator("recover")
			t.Fatalf("after a successful resume with intact ledgers, membership status prints %q, expected no fence. Another resume prints:\n%s", fence, output)
		}
		c.expectConversation(group)
	})
}

func (c *cluster) expectRecoveryHold(user string) {
	c.t.Helper()
	thief := c.installApplication(user, "thief")
	thief.config.ShowRecoveryCode = nil
	if err := thief.startDevice(device.Recover); !errors.Is(err, device.ErrApprovalRequired) {
		c.t.Errorf("Recover after the report returned %v, expected ErrApprovalRequired\n%s", err, c.requireAdmin("devices", user))
	}
}

// After --revoke-all-devices, the help desk's report of a theft succeeds and starts no hold (docs/identity.md#recovery-after-a-theft).
func TestFaultReportAfterRevokeAllDevicesStartsNoHold(t *testing.T) {
	runWithControl(t, func(t *testing.T, revokesAll bool) {
		c := startCluster(t, clusterOptions{})
		c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		c.site = "standby"
		c.restoreCluster(backupDirectory, map[bool]string{true: "--revoke-all-devices", false: "--all-shards"}[revokesAll])
		t.Log(c.requireAdmin("revoke", "kofi", "laptop"))
		c.expectRecoveryHold("kofi")
	})
}

// After a restore, the rebuild removes reinstated colleagues for good if they rejoin while it runs (O15, docs/undo.md#limits).
func TestFaultRebuildRemovesReinstatedMembers(t *testing.T) {
	runWithControl(t, func(t *testing.T, isBackupBeforeTheft bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		members, users := []*application{s.phone, s.colleague}, []string{s.colleague.User()}
		for index := range 10 {
			users = append(users, fmt.Sprint("user-", index))
			members = append(members, c.enrolUser(users[index+1], "phone"))
		}
		s.colleague.addMembers(s.group, users[1:]...)
		backupDirectory, since := c.createBackup("before-theft"), formatTheftTime()
		harness.RequireSuccess(t, "sync", s.laptop.openDevice().Sync(s.laptop.createContext()))
		s.laptop.removeMembers(s.group, users...)
		harness.RequireSuccess(t, "leave", s.laptop.LeaveGroup(s.laptop.createContext(), s.group))
		s.laptop.closeDevice()
		c.requireAdmin("revoke", "kofi", "laptop")
		c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", since)
		for _, a := range members {
			a.sendWhenMember(s.group, "after the undo")
		}
		if !isBackupBeforeTheft {
			backupDirectory = c.createBackup("after-undo")
		}
		c.restoreCluster(backupDirectory)
		var calls sync.WaitGroup
		for _, a := range members {
			calls.Go(func() { _, _ = a.Send(a.createContext(), s.group, []byte("after the restore")) })
		}
		calls.Wait()
		time.Sleep(10 * time.Second)
		var removedUsers, removals []string
		for _, a := range members {
			if _, err := a.Send(a.createContext(), s.group, []byte("later")); errors.Is(err, device.ErrNotMember) {
				removedUsers = append(removedUsers, a.User())
				continue
			} else {
				harness.ExpectSuccess(t, a.String(), err)
			}
			for _, event := range a.listEvents(s.group, device.EventMembersChanged) {
				for _, change := range event.Changes {
					if text := event.Sender + " removed " + change.User; change.Kind == device.MemberRemoved && event.Sequence > 1<<30 && !slices.Contains(removals, text) {
						removals = append(removals, text)
					}
				}
			}
		}
		if len(removedUsers) > 0 {
			t.Errorf("%d of %d members have ErrNotMember after the restore: %v. Events: %q. korvel admin changes prints:\n%s",
				len(removedUsers), len(members), removedUsers, removals, c.requireAdmin("changes", "kofi", "laptop", "--since", since))
		}
	})
}
