//go:build faulttest

package scenarios

import (
	"context"
	"os"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

const day = 24 * time.Hour

// startAgedCluster returns a group that was formed 100 days ago and has been idle since. The
// KeyPackages of its leaves, which last 83 days, have expired. Each user has the device "phone".
func startAgedCluster(t *testing.T) (*cluster, device.GroupID) {
	const age = 100 * day
	c := createCluster(t, clusterOptions{age: age})
	past := shiftClock(t, -age)
	c.provider.ClockOffset.Store(int64(-age))
	c.startNodes(past)
	for _, user := range []string{"orla", "tavi", "ilka"} {
		c.requireDevice(past, user+"-phone", "enrol", user, "phone")
	}
	group, err := device.ParseGroupID(c.requireDevice(past, "orla-phone", "create", "tavi"))
	harness.RequireSuccess(t, "parse the group ID", err)
	c.requireDevice(past, "orla-phone", "add", group.String(), "ilka")
	c.requireDevice(past, "orla-phone", "send", group.String(), "old")
	c.stopNodes()
	c.provider.ClockOffset.Store(0)
	c.startNodes(c.korvel)
	return c, group
}

// openmls/openmls 1810.
func TestUseGroupWithExpiredLeaves(t *testing.T) {
	c, group := startAgedCluster(t)
	host, joiner := c.installApplication("orla", "phone").openDevice(), c.enrolUser("wren", "phone")
	host.addMembers(group, "wren")
	joiner.expectMessages(group, host.sendMessages(group, "joined")...)
	harness.ExpectSuccess(t, "resync", joiner.ResyncGroup(joiner.createContext(), group))
	harness.ExpectSuccess(t, "link and revoke", joiner.revokeDevice(joiner.linkDevice("laptop").ID()))
	joiner.sendMessages(group, "resynced")
	c.installApplication("tavi", "phone").openDevice().expectMessages(group, "old", "joined", "resynced")
}

// xmtp/libxmtp 2184.
func TestAddUserAfterKeyPackagesExpire(t *testing.T) {
	t.Parallel()
	t.Run("offline for 100 days", func(t *testing.T) {
		c, _ := startAgedCluster(t)
		c.enrolUser("wren", "phone").createGroup("tavi")
	})
	t.Run("returned after 100 days", func(t *testing.T) {
		c, _ := startAgedCluster(t)
		phone := c.installApplication("tavi", "phone").openDevice()
		time.Sleep(5 * time.Second)
		phone.closeDevice()
		c.enrolUser("wren", "phone").createGroup("tavi")
	})
	t.Run("used just before the expiry", func(t *testing.T) {
		// The service stops handing out a KeyPackage 10 minutes before it expires.
		const remaining = 15 * time.Second
		c := startCluster(t, clusterOptions{age: 100 * day})
		c.requireDevice(shiftClock(t, -83*day+10*time.Minute+remaining), "tavi-phone", "enrol", "tavi", "phone")
		c.runListener(c.korvel, "tavi-phone", 5*time.Second)
		time.Sleep(remaining)
		c.enrolUser("orla", "desktop").createGroup("tavi")
	})
}

// keybase/client 8704: a wrong time zone puts the clock hours ahead or behind.
func TestUseDeviceWithWrongClock(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"30 minutes ahead": 30 * time.Minute, "2 hours ahead": 2 * time.Hour, "2 hours behind": -2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{age: 10 * day})
			host, phone, wrong := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone"), shiftClock(t, offset)
			phone.linkDevice("laptop").closeDevice()
			group := phone.createGroup("orla")
			phone.closeDevice()
			_, err := c.runDevice(wrong, "wren-phone", "enrol", "wren", "phone")
			harness.ExpectSuccess(t, "enrol", err)
			for _, arguments := range [][]string{{"send", group.String(), "hello"}, {"create", "orla"}, {"revoke", "laptop"}} {
				_, err = c.runDevice(wrong, phone.String(), arguments...)
				harness.ExpectSuccess(t, arguments[0], err)
			}
			c.runListener(wrong, phone.String(), 3*time.Second)
			host.createGroup("tavi")
		})
	}
}

func (c *cluster) runListener(korvel program, storeName string, duration time.Duration) {
	listener := korvel.buildCommand(context.Background(), c.buildDeviceArguments(storeName, "listen")...)
	harness.RequireSuccess(c.t, "listen", listener.Start())
	time.Sleep(duration)
	_ = listener.Process.Signal(os.Interrupt)
	_ = listener.Wait()
}

// signalapp/Signal-Android 13438.
func TestReadMessagesAfterClockCorrection(t *testing.T) {
	t.Parallel()
	const maintenancePeriod = 63 * time.Second
	for name, offset := range map[string]time.Duration{"1 day ahead": day, "120 days ahead": 120 * day} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
			phone.linkDevice("tablet").closeDevice()
			phone.closeDevice()
			for _, korvel := range []program{c.korvel, shiftClock(t, offset)} {
				c.runListener(korvel, phone.String(), maintenancePeriod)
			}
			group := host.createGroup("tavi")
			host.sendMessages(group, "welcome")
			phone.openDevice().expectMessages(group, "welcome")
		})
	}
}
