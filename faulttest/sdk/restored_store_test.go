//go:build faulttest

package sdk

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// C14: a store that was once restored without a sibling keeps that leaf's key, so a later restore cannot open the
// sealed epochs. The control omits the first restore.
func TestFaultSecondRestoreLosesMessages(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		first := phone.linkDevice("first")
		backup := phone.backUpStore()
		if phone.revokeDevice(first); hasTrigger {
			phone.restoreStore(backup)
			phone.openDevice()
			phone.syncDevice()
		}
		tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
		backup = phone.backUpStore()
		phone.revokeDevice(laptop)
		ama.sendMessage(group, "before the restore")
		tablet.syncDevice()
		phone.restoreStore(backup)
		phone.openDevice()
		phone.syncDevice()
		ama.sendMessage(group, "after the restore")
		phone.expectMessages(group, "before the restore", "after the restore")
	})
}

// linkByCommand runs "korvel device link" of c.binary, and passes its code to approveCode.
func (c *cluster) linkByCommand(user, name string, approveCode func(string)) {
	command := exec.Command(c.binary, c.buildDeviceArguments(user+"-"+name, "link", user, name, "--json")...)
	command.Stderr = os.Stderr
	output, _ := command.StdoutPipe()
	harness.RequireSuccess(c.t, "start link", command.Start())
	var printed struct{ Code string }
	harness.RequireSuccess(c.t, "read the link code", json.NewDecoder(output).Decode(&printed))
	approveCode(printed.Code)
	_, _ = io.Copy(io.Discard, output)
	harness.RequireSuccess(c.t, "korvel device link", command.Wait())
}

// C2, S5: a device of 0.2.0 approves the link of a current one. In the control a current sibling approves.
func TestFaultLinkApprovedBySecondRelease(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		approver := *c
		approver.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		ama, laptop := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "laptop")
		group := laptop.createGroup("ama")
		laptop.revokeDevice(laptop.linkDevice("first"))
		time.Sleep(time.Second)
		laptop.syncDevice()
		approver.linkByCommand("kofi", "phone", func(code string) { laptop.requireCall(request{Operation: "approve", Text: code}) })
		tablet := c.createDevice("kofi", "tablet")
		tablet.startProcess()
		if code := tablet.requireCall(request{Operation: "begin_link"}).Text; hasTrigger {
			approver.requireDeviceCommand("kofi-phone", "approve", code)
		} else {
			laptop.requireCall(request{Operation: "approve", Text: code})
		}
		tablet.requireCall(request{Operation: "wait_link"})
		tablet.syncDevice()
		tablet.stopProcess()
		tablet.openDevice()
		tablet.syncDevice()
		time.Sleep(2 * time.Second)
		tablet.stopProcess()
		laptop.stopProcess()
		_, _ = c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", "kofi", "laptop", "--timeout", "5s")
		ama.requireCall(request{Operation: "send", Group: group, Text: "during the eviction", Timeout: 70 * time.Second})
		time.Sleep(2 * time.Second)
		tablet.openDevice()
		tablet.syncDevice()
		tablet.expectMessages(group, "during the eviction")
	})
}

// C14: a restored store does not adopt the sealed epochs of its siblings' leaves from the transfer, so it cannot serve
// a sibling that is restored later. The control does not restore the phone.
func TestFaultRestoredSiblingLacksSealedEpochs(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, first, second, group := phone.linkDevice("tablet"), phone.linkDevice("first"), phone.linkDevice("second"), phone.createGroup("ama")
		phoneBackup := phone.backUpStore()
		phone.revokeDevice(first)
		tablet.syncDevice()
		tabletBackup := tablet.backUpStore()
		tablet.revokeDevice(second)
		ama.sendMessage(group, "before the restore")
		if phone.syncDevice(); hasTrigger {
			phone.restoreStore(phoneBackup)
			phone.openDevice()
			phone.syncDevice()
			phone.expectMessages(group, "before the restore")
		}
		tablet.restoreStore(tabletBackup)
		tablet.openDevice()
		tablet.syncDevice()
		ama.sendMessage(group, "after the restore")
		tablet.expectMessages(group, "before the restore", "after the restore")
	})
}

// C14: the restored device is killed while it waits for its sibling's transfer, and is started again at once. The
// sibling is online, with a round trip of 0.4 s. The control omits the kill.
func TestFaultRestartWhileWaitingForEpochs(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
		backup := phone.backUpStore()
		phone.revokeDevice(laptop)
		ama.sendMessage(group, "before the restore")
		tablet.stopProcess()
		tablet.ReadDelay = 400 * time.Millisecond
		tablet.openDevice()
		tablet.syncDevice()
		phone.restoreStore(backup)
		if phone.openDevice(); hasTrigger {
			time.Sleep(200 * time.Millisecond)
			phone.killProcess()
			phone.openDevice()
		}
		phone.syncDevice()
		ama.sendMessage(group, "after the restore")
		phone.expectMessages(group, "before the restore", "after the restore")
	})
}

// P7, O21: release 0.2.0 skips a sibling's expired messages and keeps the generations that those used. In the control
// this release skips them.
func TestFaultUpgradedStoreReusesMessageKeys(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, `retention = "3s"`)
		previous := *c
		previous.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		ama, tablet := c.enrolDevice("ama", "desktop"), c.createDevice("kofi", "tablet")
		previous.requireDeviceCommand(tablet.String(), "enrol", "kofi", "tablet")
		previous.linkByCommand("kofi", "phone", func(code string) { previous.requireDeviceCommand(tablet.String(), "approve", code) })
		group := ama.createGroup("kofi")
		previous.requireDeviceCommand(tablet.String(), "send", group.String(), "tablet 0")
		previous.requireDeviceCommand("kofi-phone", "send", group.String(), "phone 0")
		previous.requireDeviceCommand(tablet.String(), "sync")
		previous.requireDeviceCommand("kofi-phone", "send", group.String(), "phone 1")
		time.Sleep(10 * time.Second) // The message expires.
		if hasTrigger {
			previous.requireDeviceCommand(tablet.String(), "sync")
		}
		tablet.openDevice()
		tablet.sendMessage(group, "tablet 1")
		if !pollCondition(30*time.Second, func() bool { return slices.Contains(ama.listMessages(group), "tablet 1") }) {
			t.Errorf("ama lacks the upgraded device's message and has %q", ama.listMessages(group))
		}
	})
}

// C14: the only other holder of the missed epoch is offline while the restored device waits. In the control it is online.
func TestFaultRestoredStoreWithOfflineSibling(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
		backup := phone.backUpStore()
		phone.revokeDevice(laptop)
		ama.sendMessage(group, "hello")
		if tablet.syncDevice(); hasTrigger {
			tablet.stopProcess()
		}
		phone.restoreStore(backup)
		phone.openDevice()
		phone.expectMessages(group, "hello")
	})
}

// S5: release 0.2.0 discards the escrow key of its link, and the only holder is revoked before the phone is upgraded. In
// the control the current release links the phone.
func TestFaultEvictionPrecedesTheRequestForTheEscrowKey(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		linker := *c
		if hasTrigger {
			linker.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		}
		ama, laptop := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "laptop")
		group := laptop.createGroup("ama")
		laptop.revokeDevice(laptop.linkDevice("first"))
		laptop.syncDevice() // This deletes the first epoch, and retires its signing key.
		linker.linkByCommand("kofi", "phone", func(code string) { laptop.requireCall(request{Operation: "approve", Text: code}) })
		laptop.stopProcess()
		_, err := c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", "kofi", "laptop")
		harness.RequireSuccess(t, "revoke the laptop", err)
		ama.sendMessage(group, "during the eviction")
		phone := c.createDevice("kofi", "phone")
		phone.openDevice()
		phone.syncDevice()
		phone.expectMessages(group, "during the eviction")
	})
}
