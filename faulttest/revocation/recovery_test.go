//go:build faulttest

package revocation

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os/exec"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// runApprovedRecovery runs `korvel device recover`, has the help desk approve its code, and requires exit code 0.
func (a *application) runApprovedRecovery() {
	a.t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(harness.CreateContext(a.t, 3*callTimeout), a.cluster.binary,
		a.buildCommandArguments("recover", a.config.User, a.config.Name, "--json")...)
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	harness.RequireSuccess(a.t, "start recover", errors.Join(err, command.Start()))
	var printed struct{ Code string }
	harness.RequireSuccess(a.t, "read the recovery code", json.NewDecoder(output).Decode(&printed))
	_, err = a.cluster.runAdmin("approve-recovery", a.config.User, printed.Code)
	harness.RequireSuccess(a.t, "approve the recovery", err)
	_, err = io.Copy(io.Discard, output)
	if err := errors.Join(err, command.Wait()); err != nil {
		a.t.Fatalf("korvel device recover: %v: %.600s", err, errorOutput.Bytes())
	}
}

// TestFaultRecoveredDeviceSkipsReplacement covers C3 and P7. A repair adds a join after the recovered device's first.
func TestFaultRecoveredDeviceSkipsReplacement(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const groupCount = 150
		c := startCluster(t, "")
		ama, lost := c.enrolUser("ama", "phone"), c.enrolUser("kofi", "lost")
		laptop := ama.linkDevice("laptop")
		var groups []device.GroupID
		for range groupCount {
			groups = append(groups, ama.createGroup("kofi"))
		}
		lost.syncAndClose(groups...)
		phone := c.createApplication("kofi", "phone")
		phone.transport.DialContext = harness.DialWithDelay(20 * time.Millisecond)
		harness.RequireSuccess(t, "Recover", phone.startDevice(device.Recover))
		_, err := phone.WatchRevocation(phone.createContext(), lost.id, func(*korvelv1.RevocationStatus) {})
		harness.RequireSuccess(t, "WatchRevocation", err)
		phone.closeDevice()

		for _, group := range groups {
			ama.sendMessage(group, "after the recovery")
		}
		if hasTrigger {
			ama.closeDevice()
			for _, group := range groups {
				_, err := laptop.UpdateLeaf(laptop.createContext(), group)
				harness.RequireSuccess(t, "UpdateLeaf", err)
			}
			c.revokeAsAdministrator(laptop)
			ama.openDevice()
		}
		for _, group := range groups {
			ama.sendMessage(group, "last")
		}
		phone.openDevice()
		lostCount, example := 0, ""
		for _, group := range groups {
			harness.RequireSuccess(t, "receive", phone.waitForMessage(group, "last"))
			if !phone.hasMessage(group, "after the recovery") {
				lostCount, example = lostCount+1, phone.describeEvents(group)
			}
		}
		if lostCount > 0 {
			t.Errorf("the recovered device has lost the message sent after done in %d of %d groups, such as %s", lostCount, groupCount, example)
		}
	})
}

// No secret survives the loss of every device, so P7 requires a gap. In the control the recovery precedes the message.
func TestRecoveredUserGetsAGapForTheEvictedPeriod(t *testing.T) {
	runWithControl(t, func(t *testing.T, isEvicted bool) {
		c := startCluster(t, "")
		ama, lost := c.enrolUser("ama", "phone"), c.enrolUser("kofi", "lost")
		group := ama.createGroup("kofi")
		lost.syncAndClose(group)
		c.revokeAsAdministrator(lost)
		var missed device.Position
		if isEvicted {
			missed = ama.sendMessage(group, "without a device")
		}
		phone := c.createApplication("kofi", "phone")
		phone.config.ShowRecoveryCode = func(code string) {
			_, err := c.runAdmin("approve-recovery", "kofi", code)
			harness.ExpectSuccess(t, "approve the recovery", err)
		}
		harness.RequireSuccess(t, "Recover", phone.startDevice(device.Recover))
		harness.RequireSuccess(t, "SyncGroup", phone.SyncGroup(phone.createContext(), group))
		ama.sendMessage(group, "after the recovery")
		phone.expectMessages(group, "after the recovery")
		if isEvicted && !phone.hasEvent(group, func(event device.Event) bool {
			return event.Kind == device.EventGap && event.Sequence <= missed.Sequence && missed.Sequence <= event.LastSequence
		}) {
			t.Errorf("message %d is in no gap: %s", missed.Sequence, phone.describeEvents(group))
		}
	})
}
