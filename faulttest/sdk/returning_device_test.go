//go:build faulttest

package sdk

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// expectMessageInGroups synchronizes p, and counts the groups in which it has not received text.
func (p *deviceProcess) expectMessageInGroups(groups []device.GroupID, text string) {
	p.cluster.t.Helper()
	p.syncDevice()
	var missing []device.GroupID
	if !pollCondition(5*time.Second, func() bool {
		missing = slices.DeleteFunc(slices.Clone(groups), func(group device.GroupID) bool { return slices.Contains(p.listMessages(group), text) })
		return len(missing) == 0
	}) {
		p.cluster.t.Errorf("%s lacks %q in %d of %d groups; events of the first: %v", p, text, len(missing), len(groups), p.listEvents(missing[0]))
	}
}

// The approver has missed a commit that has expired, and transfers its unusable state. In the control it runs
// "korvel device sync" first.
func TestFaultLinkByReturningDeviceLosesMessages(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, `retention = "15s"`)
		ama, tablet := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "tablet")
		var groups []device.GroupID
		for range harness.ReadIntegerVariable("GROUP_COUNT", 150) {
			groups = append(groups, ama.createGroup("kofi"))
		}
		tablet.syncDevice()
		tablet.stopProcess()
		for _, group := range groups {
			ama.callGroup("update", group)
		}
		time.Sleep(35 * time.Second)
		if !hasTrigger {
			c.requireDeviceCommand("kofi-tablet", "sync")
		}
		c.linkByCommand("kofi", "phone", func(code string) { c.requireDeviceCommand("kofi-tablet", "approve", code) })
		for _, group := range groups {
			ama.sendMessage(group, "after the link")
		}
		phone := c.createDevice("kofi", "phone")
		phone.openDevice()
		phone.expectMessageInGroups(groups, "after the link")
	})
}

// A store that 0.2.0 linked marks its inner group as lost at its first connection after the upgrade. "korvel device
// sync" exits before the resync, so the device skips the inner commits until its next start. The control omits that command.
func TestFaultUpgradedDeviceSkipsInnerCommits(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		c.delayCommands(10 * time.Millisecond)
		secondRelease := *c
		secondRelease.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		ama := c.enrolDevice("ama", "desktop")
		for round := range 6 {
			phone := c.enrolDevice(fmt.Sprint("kofi", round), "phone")
			laptop, group := phone.linkDevice("laptop"), phone.createGroup("ama")
			phone.revokeDevice(phone.linkDevice("first"))
			time.Sleep(time.Second)
			phone.syncDevice()
			secondRelease.linkByCommand(phone.User, "tablet", func(code string) { phone.requireCall(request{Operation: "approve", Text: code}) })
			tablet := c.createDevice(phone.User, "tablet")
			if secondRelease.requireDeviceCommand(tablet.String(), "sync"); hasTrigger {
				c.requireDeviceCommand(tablet.String(), "sync")
			}
			phone.revokeDevice(laptop)
			phone.syncDevice()
			phone.stopProcess()
			ama.sendMessage(group, "after the revocation")
			tablet.openDevice()
			tablet.syncDevice()
			tablet.expectMessageInGroups([]device.GroupID{group}, "after the revocation")
			tablet.stopProcess()
		}
	})
}

// The upgrade step "connect it and then a sibling" is done with "korvel device sync". In the control both
// devices stay online for some seconds.
func TestFaultSyncOmitsEscrowKeyTransfer(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesCommand bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		c.delayCommands(10 * time.Millisecond)
		secondRelease := *c
		secondRelease.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		ama := c.enrolDevice("ama", "desktop")
		for round := range 8 {
			laptop := c.enrolDevice(fmt.Sprint("kofi", round), "laptop")
			group := laptop.createGroup("ama")
			laptop.revokeDevice(laptop.linkDevice("first"))
			time.Sleep(time.Second)
			laptop.syncDevice()
			secondRelease.linkByCommand(laptop.User, "phone", func(code string) { laptop.requireCall(request{Operation: "approve", Text: code}) })
			laptop.stopProcess()
			phone := c.createDevice(laptop.User, "phone")
			for _, p := range []*deviceProcess{phone, laptop} {
				if usesCommand {
					c.requireDeviceCommand(p.String(), "sync")
				} else {
					p.openDevice()
					time.Sleep(2 * time.Second)
					p.stopProcess()
				}
			}
			_, err := c.runCommand("admin", "--profile", c.buildPath("profile.json"), "revoke", laptop.User, "laptop")
			harness.RequireSuccess(t, "revoke the laptop", err)
			ama.sendMessage(group, "during the eviction")
			phone.openDevice()
			phone.expectMessageInGroups([]device.GroupID{group}, "during the eviction")
			phone.stopProcess()
		}
	})
}

// delayCommands routes the commands through proxies that delay each direction by delay.
func (c *cluster) delayCommands(delay time.Duration) {
	profile := string(harness.ReadFile(c.t, c.buildPath("profile.json")))
	for _, address := range c.addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		harness.RequireSuccess(c.t, "listen", err)
		c.t.Cleanup(func() { listener.Close() })
		profile = strings.Replace(profile, address, listener.Addr().String(), 1)
		go func() {
			for {
				client, err := listener.Accept()
				if err != nil {
					return
				}
				node, err := net.Dial("tcp", address)
				if err != nil {
					client.Close()
					continue
				}
				go copyWithDelay(client, node, delay)
				go copyWithDelay(node, client, delay)
			}
		}()
	}
	harness.WriteFile(c.t, c.buildPath("profile.json"), profile)
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 1024)
	defer close(segments)
	go func() {
		defer destination.Close()
		for s := range segments {
			time.Sleep(time.Until(s.dueTime))
			_, _ = destination.Write(s.data)
		}
	}()
	for {
		buffer := make([]byte, 32<<10)
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{buffer[:count], time.Now().Add(delay)}
	}
}
