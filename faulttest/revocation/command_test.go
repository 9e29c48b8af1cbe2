//go:build faulttest

package revocation

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultRecoverExitsBeforeRejoin covers C3 and docs/device-cli.md: recover "rejoins every group".
func TestFaultRecoverExitsBeforeRejoin(t *testing.T) {
	runWithControl(t, func(t *testing.T, isEvicted bool) {
		const groupCount = 150
		c := startCluster(t, "")
		ama, laptop := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "laptop")
		groups := ama.createGroups(groupCount, "kofi")
		laptop.syncAndClose(groups...)
		c.revokeAsAdministrator(laptop)
		if isEvicted {
			ama.sendToGroups(groups, "evicts kofi")
			harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		}

		replacement := c.createApplication("kofi", "replacement")
		replacement.runApprovedRecovery()
		time.Sleep(3 * time.Second)
		if count := ama.countGroupsWithMember(groups, "kofi"); count != groupCount {
			t.Errorf("recover exited 0 with a leaf in %d of %d groups", count, groupCount)
		}
		ama.sendToGroups(groups, "after-recovery")
		output := replacement.runDeviceCommand("receive") + "\n" + replacement.runDeviceCommand("receive")
		if count := strings.Count(output, "after-recovery"); count != groupCount {
			t.Errorf("receive printed %d of the %d messages that were sent 3 s after the recovery:\n%.600s", count, groupCount, output)
		}
	})
}

// handleWake is the procedure of docs/mobile-push.md, with a round trip of 40 ms.
func (a *application) handleWake(extraOnlineTime time.Duration) {
	a.transport.DialContext = harness.DialWithDelay(40 * time.Millisecond)
	a.openDevice()
	defer a.closeDevice()
	harness.RequireSuccess(a.t, "sync", a.Sync(a.createContext()))
	time.Sleep(extraOnlineTime)
}

// TestFaultUserIsNotInvitableAfterSync covers C11 and the meaning of ErrNoKeyPackage in docs/sdk.md.
func TestFaultUserIsNotInvitableAfterSync(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasNoGroup bool) {
		c := startCluster(t, "")
		ama := c.enrolUser("ama", "desktop")
		group, err := ama.CreateGroup(ama.createContext())
		harness.RequireSuccess(t, "create a group", err)
		for index := range 5 {
			phone := c.enrolUser(fmt.Sprint("kofi", index), "phone")
			if !hasNoGroup {
				phone.createGroup("ama")
			}
			prepareEviction(phone)
			phone.runDeviceCommand("sync")
			_, err := ama.AddMembers(ama.createContext(), group, phone.config.User)
			harness.ExpectSuccess(t, "add "+phone.config.User, err)
		}
	})
}

// TestFaultKeyPackageWakeUploadsNothing covers C11 and the reason key_packages of docs/mobile-push.md.
func TestFaultKeyPackageWakeUploadsNothing(t *testing.T) {
	runWithControl(t, func(t *testing.T, closesAfterSync bool) {
		const userCount = 8
		c := startCluster(t, "")
		ama, emptyCount := c.enrolUser("ama", "desktop"), 0
		for index := range userCount {
			phone := c.enrolUser(fmt.Sprint("kofi", index), "phone")
			phone.syncAndClose()
			claimIsLastResort := func() bool {
				claimed, err := ama.ClaimKeyPackage(ama.createContext(), phone.config.User)
				harness.RequireSuccess(t, "claim", err)
				return claimed.LastResort
			}
			for count := 0; count < 100 && !claimIsLastResort(); count++ {
			}
			if closesAfterSync {
				phone.handleWake(0)
			} else {
				phone.handleWake(1500 * time.Millisecond)
			}
			if time.Sleep(200 * time.Millisecond); claimIsLastResort() {
				emptyCount++
			}
		}
		if emptyCount > 0 {
			t.Errorf("%d of %d pools are still empty after the wake was handled", emptyCount, userCount)
		}
	})
}

// TestFaultSelfRevocationReportsNoPendingGroup covers B7.
func TestFaultSelfRevocationReportsNoPendingGroup(t *testing.T) {
	runWithControl(t, func(t *testing.T, revokesItself bool) {
		c := startCluster(t, "")
		c.enrolUser("ama", "desktop").closeDevice()
		phone := c.enrolUser("kofi", "phone")
		laptop, groups := phone.linkDevice("laptop"), phone.createGroups(5, "ama")
		laptop.syncAndClose(groups...)
		phone.syncAndClose(groups...)
		reporter := phone
		if revokesItself {
			reporter = laptop
		}
		output := strings.Join(strings.Fields(reporter.runDeviceCommand("revoke", "laptop")), " ")
		status, err := c.getRevocation(laptop)
		harness.RequireSuccess(t, "read the status", err)
		if status.PendingCount > 0 && strings.Contains(output, "pending 0") {
			t.Errorf("%d groups are pending, but the command exited 0 with %q", status.PendingCount, output)
		}
	})
}

// TestFaultCorrectedFileRevokesReplacement covers H6 and H7.
func TestFaultCorrectedFileRevokesReplacement(t *testing.T) {
	runWithControl(t, func(t *testing.T, isCorrected bool) {
		c := startCluster(t, "")
		phone, path := c.enrolUser("kofi", "phone"), c.buildPath("stolen.csv")
		phone.linkDevice("laptop").closeDevice()
		c.enrolUser("ama", "laptop").closeDevice()
		harness.WriteFile(t, path, []byte("kofi,laptop\nama,lpatop\n"))
		_, err := c.runAdmin("revoke", "--file", path)
		t.Log("the first run returned:", err)
		replacement := c.createApplication("kofi", "laptop")
		replacement.memoryStore = store.NewMemory()
		harness.RequireSuccess(t, "link the replacement", replacement.startDevice(phone.approveNewDevice))
		if time.Sleep(100 * time.Millisecond); isCorrected {
			harness.WriteFile(t, path, []byte("kofi,laptop\nama,laptop\n"))
		}
		output, err := c.runAdmin("revoke", "--file", path)
		if _, statusErr := c.getRevocation(replacement); statusErr == nil {
			t.Errorf("the second run revoked the replacement, with error %v:\n%s", err, output)
		}
	})
}

// TestHeldDeactivationAfterLastRevocation covers H4 for an account that has no active device.
func TestHeldDeactivationAfterLastRevocation(t *testing.T) {
	c := startCluster(t, "")
	ama, laptop := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "laptop")
	groups := ama.createGroups(10, "kofi")
	laptop.syncAndClose(groups...)
	c.revokeAsAdministrator(laptop)
	time.Sleep(3 * time.Second)
	_, err := c.runAdmin("deactivate", "kofi", "--yes")
	harness.RequireSuccess(t, "deactivate", err)
	harness.ExpectSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
	if count := ama.countGroupsWithMember(groups, "kofi"); count != 0 {
		t.Errorf("kofi has a leaf in %d groups", count)
	}
}

// TestFaultReceiveExitsZeroAfterReadError covers C18. The store is damaged while receive waits for its reader.
func TestFaultReceiveExitsZeroAfterReadError(t *testing.T) {
	t.Run("value", func(t *testing.T) { checkReceiveAfterDamage(t, 2048) })
	t.Run("page_pointer", func(t *testing.T) { checkReceiveAfterDamage(t, 0) }) // This is a read error, and not a gap.
}

func checkReceiveAfterDamage(t *testing.T, pageOffset int64) {
	runWithControl(t, func(t *testing.T, isDamaged bool) {
		const messageCount, messageBytes = 100, 100_000
		c := startCluster(t, "")
		ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
		group := ama.createGroup("kofi")
		phone.syncAndClose(group)
		for range messageCount {
			ama.sendMessage(group, "unread-"+strings.Repeat("x", messageBytes))
		}
		phone.runDeviceCommand("sync")

		var errorOutput bytes.Buffer
		command := exec.CommandContext(phone.createContext(), c.binary, phone.buildCommandArguments("receive")...)
		command.Stderr = &errorOutput
		pipe, err := command.StdoutPipe()
		harness.RequireSuccess(t, "create a pipe", err)
		harness.RequireSuccess(t, "start receive", command.Start())
		_, err = pipe.Read(make([]byte, 1))
		harness.RequireSuccess(t, "read the first byte", err)
		if isDamaged {
			file, err := os.OpenFile(phone.getStorePath(), os.O_WRONLY, 0)
			harness.RequireSuccess(t, "open the store", err)
			_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, 16), messageCount*messageBytes/2/4096*4096+pageOffset)
			harness.RequireSuccess(t, "damage the store", err)
			file.Close()
		}
		output, _ := io.ReadAll(pipe)
		count, gapCount := bytes.Count(output, []byte("unread-")), bytes.Count(output, []byte("gap")) // A damaged event is a gap.
		if err := command.Wait(); err == nil && (count+gapCount != messageCount || gapCount > 0 && !isDamaged) {
			_, err := c.runCommand(callTimeout, phone.buildCommandArguments("list")...)
			t.Errorf("receive printed %d of %d messages and %d gaps and exited 0, with standard error %q; the next command: %v",
				count, messageCount, gapCount, &errorOutput, err)
		}
	})
}
