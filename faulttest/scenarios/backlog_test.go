//go:build faulttest

package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// sendBacklog writes about 12 MB of small and large messages, with a commit after every 52.
func sendBacklog(sender *application, group device.GroupID) (texts []string) {
	for round := range 30 {
		texts = append(texts, sender.sendMessages(group, generateTexts(fmt.Sprint("small ", round), 50, 100)...)...)
		texts = append(texts, sender.sendMessages(group, generateTexts(fmt.Sprint("large ", round), 2, 200<<10)...)...)
		sender.updateLeaf(group)
	}
	return texts
}

// matrix-org/synapse 11457.
func TestDrainBacklogWithoutNewTraffic(t *testing.T) {
	t.Parallel()
	t.Run("one long log", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		group := host.createGroup("tavi")
		phone.expectEvent(group, device.EventJoined)
		phone.closeDevice()
		texts := sendBacklog(host, group)
		host.closeDevice()
		phone.openDevice().expectMessages(group, texts...)
	})
	t.Run("many invitations", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		phone.closeDevice()
		_, err := c.runOperator("quota", "orla", "--memberships-per-day", "1000000") // as docs/limits.md asks for a provisioning account
		harness.RequireSuccess(t, "korvel quota", err)
		groups := make([]device.GroupID, 1200)
		for index := range groups {
			groups[index] = host.createGroup("tavi")
			host.sendMessages(groups[index], "welcome")
		}
		host.closeDevice()
		phone.openDevice()
		for index := 0; index < len(groups) && !t.Failed(); index++ {
			phone.expectMessages(groups[index], "welcome")
		}
	})
}

// wireapp/wire-web-packages 7102.
func TestCommitDuringCatchUp(t *testing.T) {
	t.Parallel()
	for name, revokes := range map[string]bool{"membership changes": false, "with a revocation and a resync": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			host, phone, guest := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone"), c.enrolUser("wren", "phone")
			c.enrolUser("ilka", "phone").closeDevice()
			laptop := phone.linkDevice("laptop")
			group := host.createGroup("tavi", "ilka")
			phone.expectEvent(group, device.EventJoined)
			phone.closeDevice()
			laptop.closeDevice()
			texts := sendBacklog(host, group)

			phone.transport.DialContext = (&link{bytesPerSecond: 8 << 20}).dialNode
			phone.openDevice()
			ctx := harness.CreateContext(t, time.Minute)
			calls := []func() error{
				func() error { _, err := phone.UpdateLeaf(ctx, group); return err },
				func() error { _, err := phone.AddMembers(ctx, group, "wren"); return err },
				func() error { _, err := phone.RemoveMembers(ctx, group, "ilka"); return err },
				func() error { _, err := phone.Send(ctx, group, []byte("early")); return err },
			}
			if revokes {
				calls = append(calls, func() error { return phone.revokeDevice(laptop.ID()) }, func() error { return phone.ResyncGroup(ctx, group) })
			}
			results := make(chan error)
			for _, call := range calls {
				go func() { results <- call() }()
			}
			for range calls {
				harness.ExpectSuccess(t, "call during the catch-up", <-results)
			}
			phone.expectMessages(group, texts...)
			phone.sendMessages(group, "late")
			host.expectMessages(group, "early", "late")
			guest.expectCondition(callTimeout, group, `"late"`, func() bool { return slices.Contains(guest.listMessages(group), "late") })
		})
	}
}
