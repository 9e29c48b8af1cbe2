//go:build faulttest

package sdk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// C9, D1, D2: the repetition of a logged message meets the byte quota. The control has the default quota.
func TestFaultLoggedSendReturnsQuotaExceeded(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		var settings []string
		if hasTrigger {
			settings = []string{"[quotas]", "bytes_per_day = 2000000"}
		}
		c := startCluster(t, settings...)
		ama, kofi := c.enrolDevice("ama", "desktop"), c.createDevice("kofi", "phone")
		kofi.Addresses = c.addresses[:1]
		kofi.startProcess()
		kofi.requireCall(request{Operation: "enrol"})
		group := kofi.createGroup("ama")
		kofi.sendMessage(group, "first")
		for index := range 22 {
			text, results := fmt.Sprint("file ", index), make(chan response, 1)
			kofi.syncDevice()
			kofi.requireCall(request{Operation: "drop_responses"})
			go func() {
				results <- kofi.sendRequest(request{Operation: "send", Group: group, Text: text, PaddingBytes: 8000})
			}()
			pollCondition(500*time.Millisecond, func() bool { return slices.Contains(ama.listMessages(group), text) })
			kofi.requireCall(request{Operation: "reset_sockets"})
			if result := <-results; result.Error != "" {
				if slices.Contains(ama.listMessages(group), text) && !strings.Contains(result.Error, device.ErrOutcomeUnknown.Error()) {
					t.Errorf("Send returned %s (%q), but ama received the message %q", result.ErrorName, result.Error, text)
				}
				return
			}
			// This brings the user close to the point of refusal, 2 MiB beyond the quota.
			for count := 0; index == 0 && count < 16; count++ {
				kofi.requireCall(request{Operation: "send", Group: group, Text: "large", PaddingBytes: 250_000})
				time.Sleep(30 * time.Millisecond)
			}
		}
		if hasTrigger {
			t.Fatal("setup: no Send met the quota")
		}
	})
}

// B2: a command that has reported a lockout leaves a store that does not open offline.
func TestFaultLockoutIsNotStored(t *testing.T) {
	for _, action := range []string{"revoke", "deactivate"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			commands, outputs := []string{"list", "sync", "receive", "create", "groups"}, map[string]error{}
			for index := range 30 {
				user := fmt.Sprint("kofi", index)
				c.requireDeviceCommand(user, "enrol", user, "laptop")
				arguments := map[string][]string{"revoke": {"revoke", user, "laptop"}, "deactivate": {"deactivate", user, "--yes"}}[action]
				_, err := c.runCommand(append([]string{"admin", "--profile", c.buildPath("profile.json")}, arguments...)...)
				harness.RequireSuccess(t, action, err)
				_, outputs[user] = c.runDeviceCommand(user, commands[index%len(commands)])
			}
			for index := range nodeCount {
				c.killNode(index)
			}
			for user, online := range outputs {
				if _, err := c.runDeviceCommand(user, "list", "--timeout", "100ms"); !strings.Contains(err.Error(), action) {
					t.Errorf("%s: online error %q, then offline error %q", user, online, err)
				}
			}
		})
	}
}

// C11: `korvel device revoke` must leave KeyPackages. In the control the phone connects again.
func TestFaultNotInvitableAfterRevokeCommand(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		for _, groupCount := range []int{0, 1, 20} {
			var users []string
			for round := range 10 {
				phone := c.enrolDevice(fmt.Sprint("kofi", groupCount, "x", round), "phone")
				phone.linkDevice("laptop").stopProcess()
				for range groupCount {
					ama.createGroup(phone.User)
				}
				phone.syncDevice()
				phone.stopProcess()
				c.requireDeviceCommand(phone.String(), "revoke", "laptop")
				if users = append(users, phone.User); !hasTrigger {
					phone.openDevice()
					time.Sleep(time.Second)
					phone.stopProcess()
				}
			}
			time.Sleep(2 * time.Second)
			failureCount := 0
			for _, user := range users {
				if ama.sendRequest(request{Operation: "add", Group: ama.createGroup(), Users: []string{user}}).ErrorName == "ErrNoKeyPackage" {
					failureCount++
				}
			}
			if failureCount > 0 {
				t.Errorf("with %d groups, AddMembers returned ErrNoKeyPackage for %d of 10 users after revoke", groupCount, failureCount)
			}
		}
	})
}

// C14, C15, P7: the write-ahead log of a killed application is applied to a restored store file.
// The control deletes that log with the restore.
func TestFaultRestoredStoreAppliesLogOfKilledProcess(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		for round := range 8 {
			phone := c.enrolDevice(fmt.Sprint("kofi", round), "phone")
			for range round {
				phone.createGroup("ama")
			}
			first, second := phone.createGroup("ama"), phone.createGroup("ama")
			backup := phone.backUpStore()
			third := ama.createGroup(phone.User)
			phone.callGroup("sync_group", third)
			time.Sleep(2500 * time.Millisecond)
			phone.sendMessage(first, "before the crash")
			phone.requireCall(request{Operation: "upload"})
			phone.syncDevice()
			phone.killProcess()
			if harness.WriteFile(t, phone.StorePath, backup); !hasTrigger {
				os.Remove(phone.StorePath + "-wal")
			}
			ama.sendMessage(first, "expected")
			ama.sendMessage(second, "expected")
			ama.sendMessage(third, "expected")
			output, err := c.runDeviceCommand(phone.String(), "receive", "--timeout", "8s")
			if count := strings.Count(output, "expected"); count != 3 {
				t.Errorf("receive printed %d of 3 new messages and %d gaps, with error %v", count, strings.Count(output, "gap"), err)
			}
		}
	})
}

// C15: the lock must belong to the file. The control opens the same path.
func TestFaultSecondOpenerByAnotherPath(t *testing.T) {
	for _, method := range []string{"control", "hard_link", "rename"} {
		t.Run(method, func(t *testing.T) {
			c := startCluster(t)
			phone, name := c.enrolDevice("kofi", "phone"), "second"
			time.Sleep(2500 * time.Millisecond) // The write-ahead log is moved into the file.
			switch path := c.buildPath("second.db"); method {
			case "control":
				name = phone.String()
			case "hard_link":
				harness.RequireSuccess(t, method, os.Link(phone.StorePath, path))
			case "rename":
				harness.RequireSuccess(t, method, os.Rename(phone.StorePath, path))
			}
			if _, err := c.runDeviceCommand(name, "create"); err == nil || !strings.Contains(err.Error(), "already open") {
				t.Errorf("a second process opened the store and got error %v, expected ErrInUse", err)
			}
		})
	}
}

const fullDiskStoreName, fullDiskInodeCount = "disk/phone", 64

// startFullDisk returns the sibling of a closed phone whose store, fullDiskStoreName, is on a full file system.
func startFullDisk(t *testing.T) (c *cluster, laptop, phone *deviceProcess) {
	c = startCluster(t)
	directory := c.buildPath("disk")
	harness.RequireSuccess(t, "create the directory", os.Mkdir(directory, 0o700))
	harness.RequireSuccess(t, "mount", syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=8m,nr_inodes=", fullDiskInodeCount)))
	t.Cleanup(func() { _ = syscall.Unmount(directory, syscall.MNT_DETACH) })
	phone = c.createDevice("kofi", "phone")
	phone.StorePath = filepath.Join(directory, "phone.db")
	phone.startProcess()
	phone.requireCall(request{Operation: "enrol"})
	laptop = phone.linkDevice("laptop")
	phone.stopProcess()
	if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 16<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}
	return c, laptop, phone
}

// requireOfflineRefusal revokes a phone with a full disk, runs command on it, and requires that its store then fails
// to open offline with expectedText.
func requireOfflineRefusal(t *testing.T, command, expectedText string) {
	c, laptop, phone := startFullDisk(t)
	laptop.revokeDevice(phone)
	if _, err := c.runDeviceCommand(fullDiskStoreName, command); err != nil && !strings.Contains(err.Error(), device.ErrRevoked.Error()) {
		t.Fatalf("korvel device %s: %v", command, err)
	}
	for index := range nodeCount {
		c.killNode(index)
	}
	harness.RequireSuccess(t, "free the disk", os.Remove(c.buildPath("disk/filler")))
	if _, err := c.runDeviceCommand(fullDiskStoreName, "list", "--timeout", "1s"); !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Errorf("the revoked store opens offline: list returned %v, expected %q", err, expectedText)
	}
}

// B2: a revoked device with a full disk erases its store.
func TestFaultEraseNeedsFreeSpace(t *testing.T) {
	requireOfflineRefusal(t, "erase", device.ErrNotEnrolled.Error())
}

// B2: a revoked device with a full disk cannot store its lockout.
func TestFaultLockoutNeedsFreeSpace(t *testing.T) {
	requireOfflineRefusal(t, "list", device.ErrRevoked.Error())
}

// B2: without a free inode, SQLite cannot create the write-ahead log.
func TestFaultRevocationNeedsFreeInode(t *testing.T) {
	c, laptop, _ := startFullDisk(t)
	for index := range fullDiskInodeCount {
		_ = os.WriteFile(c.buildPath("disk/empty%d", index), nil, 0o600)
	}
	_, err := c.runDeviceCommand(fullDiskStoreName, "revoke", "laptop", "--timeout", "10s")
	if result := laptop.sendRequest(request{Operation: "sync"}); result.ErrorName != "ErrRevoked" {
		t.Errorf("the laptop is not revoked; revoke returned %v", err)
	}
}
