//go:build faulttest

package sdk

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// A device of 0.3.0 can use neither a recovery entry nor an abridged external commit.
func TestFaultThirdReleaseFollowsRepairsByRecoveryEntries(t *testing.T) {
	c := startCluster(t)
	thirdRelease := *c
	thirdRelease.binary = os.Getenv("KORVEL_THIRD_RELEASE_BINARY")
	thirdRelease.requireDeviceCommand("esi-desktop", "enrol", "esi", "desktop")
	ama, phone, users := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone"), []string{"kofi", "esi"}
	for index := range 8 { // With these members a resync is abridged.
		member := c.enrolDevice(fmt.Sprint("member", index), "desktop")
		member.stopProcess()
		users = append(users, member.User)
	}
	laptop, tablet, group := phone.linkDevice("laptop"), phone.linkDevice("tablet"), ama.createGroup(users...)
	tablet.stopProcess()
	listener := exec.Command(thirdRelease.binary, c.buildDeviceArguments("esi-desktop", "listen")...)
	listener.Stdout = c.openLog("listen")
	harness.RequireSuccess(t, "start listen", listener.Start())
	t.Cleanup(func() { _ = listener.Process.Kill() })
	sendToListener := func(sender *deviceProcess, text string) {
		sender.sendMessage(group, text)
		waitUntil(t, "the device of 0.3.0 prints "+text, callTimeout, func() bool {
			return strings.Contains(string(harness.ReadFile(t, listener.Stdout.(*os.File).Name())), text)
		})
	}
	sendToListener(ama, "first message")
	phone.callGroup("sync_group", group)
	phone.callGroup("resync", group)
	ama.callGroup("sync_group", group)
	sendToListener(ama, "after the resync")

	revokeAfterUnverifiedCommit := func(stolen *deviceProcess) {
		phone.stopProcess()
		stolen.callGroup("sync_group", group)
		stolen.callGroup("update", group)
		stolen.stopProcess()
		_, err := c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", "kofi", stolen.Name)
		harness.RequireSuccess(t, "revoke a device", err)
		phone.openDevice()
		phone.requireCall(request{Operation: "watch", Device: stolen.id})
	}
	revokeAfterUnverifiedCommit(laptop)
	sendToListener(ama, "after the first theft")
	harness.RequireSuccess(t, "stop listen", listener.Process.Signal(os.Interrupt))
	_ = listener.Wait()

	tablet.openDevice()
	tablet.syncDevice()
	revokeAfterUnverifiedCommit(tablet)
	thirdRelease.requireDeviceCommand("esi-desktop", "send", group.String(), "after the second theft")
	member := c.createDevice("member0", "desktop")
	member.openDevice()
	for _, text := range []string{"after the first theft", "after the second theft"} {
		member.expectMessageInGroups([]device.GroupID{group}, text)
	}
}
