//go:build faulttest

package scenarios

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// xmtp/libxmtp 1786.
func TestJoinGroupAfterTwoRotations(t *testing.T) {
	t.Parallel()
	t.Run("links between claim and commit", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		group := host.createGroup()
		keyPackage, err := host.ClaimKeyPackage(host.createContext(), "tavi")
		harness.RequireSuccess(t, "claim", err)
		tablet := phone.linkDevice("tablet")
		laptop := tablet.linkDevice("laptop")
		_, err = host.Commit(host.createContext(), group, device.Change{Add: []*device.KeyPackage{keyPackage}})
		harness.RequireSuccess(t, "commit", err)
		texts := host.sendMessages(group, generateTexts("note", 20, 0)...)
		for _, sibling := range []*application{phone, tablet, laptop} {
			sibling.expectMessages(group, texts...)
			sibling.expectNoRetryLoop()
		}
		laptop.sendMessages(group, "reply")
		host.expectMessages(group, "reply")
	})
	t.Run("a sibling links and revokes twice", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		tablet := phone.linkDevice("tablet")
		tablet.closeDevice()
		group := host.createGroup("tavi")
		texts := host.sendMessages(group, generateTexts("first", 10, 0)...)
		for _, name := range []string{"laptop", "watch"} {
			harness.RequireSuccess(t, "revoke", phone.revokeDevice(phone.linkDevice(name).ID()))
			texts = append(texts, host.sendMessages(group, generateTexts(name, 10, 0)...)...)
		}
		phone.closeDevice()
		tablet.openDevice().expectMessages(group, texts...)
		tablet.expectNoRetryLoop()
	})
	t.Run("the help desk revokes twice", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		tablet, laptop := phone.linkDevice("tablet"), phone.linkDevice("laptop")
		for _, sibling := range []*application{phone, tablet, laptop} {
			sibling.closeDevice()
		}
		group := host.createGroup("tavi")
		texts := host.sendMessages(group, generateTexts("first", 10, 0)...)
		for _, name := range []string{"phone", "laptop"} {
			c.requireAdmin("revoke", "tavi", name)
			host.updateLeaf(group)
			texts = append(texts, host.sendMessages(group, generateTexts(name, 10, 0)...)...)
		}
		tablet.openDevice().expectMessages(group, texts...)
		tablet.expectNoRetryLoop()
		c.requireAdmin("status", "tavi", "--watch", "--timeout", "20s")
	})
}

// element-hq/synapse 3608.
func TestAddUserAfterKeyPackageDrain(t *testing.T) {
	t.Parallel()
	for name, isOnline := range map[string]bool{"offline": false, "online": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			host, bot, phone := c.enrolUser("orla", "desktop"), c.enrolUser("bot", "server"), c.enrolUser("tavi", "phone")
			tablet := phone.linkDevice("tablet")
			if tablet.closeDevice(); !isOnline {
				phone.closeDevice()
			}
			ctx, cancel := context.WithCancel(t.Context())
			var claimers sync.WaitGroup
			defer claimers.Wait()
			defer cancel()
			for range 4 {
				claimers.Go(func() {
					for ctx.Err() == nil {
						_, _ = bot.ClaimKeyPackage(ctx, "tavi")
					}
				})
			}
			var groups []device.GroupID
			for range 10 {
				time.Sleep(time.Second)
				groups = append(groups, host.createGroup("tavi"))
				host.sendMessages(groups[len(groups)-1], "welcome")
			}
			tablet.openDevice()
			for _, group := range groups {
				tablet.expectMessages(group, "welcome")
			}
			harness.ExpectSuccess(t, "revoke during the drain", tablet.revokeDevice(phone.ID()))
		})
	}
}

// xmtp/libxmtp 449.
func TestReadMessagesAcrossRemovals(t *testing.T) {
	t.Parallel()
	for _, hasJoined := range []bool{true, false} {
		for _, isAddedAgain := range []bool{true, false} {
			t.Run(fmt.Sprintf("joined=%t,added again=%t", hasJoined, isAddedAgain), func(t *testing.T) {
				c := startCluster(t, clusterOptions{})
				host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
				phone.closeDevice()
				group := host.createGroup("tavi")
				if hasJoined {
					phone.openDevice().expectEvent(group, device.EventJoined)
					phone.closeDevice()
				}
				var texts []string
				for round := range 3 {
					if round > 0 {
						host.addMembers(group, "tavi")
					}
					texts = append(texts, host.sendMessages(group, fmt.Sprint("inside ", round))...)
					host.removeMembers(group, "tavi")
					host.sendMessages(group, "outside")
				}
				if isAddedAgain {
					host.addMembers(group, "tavi")
					texts = append(texts, host.sendMessages(group, "back")...)
				}
				phone.openDevice().expectMessages(group, texts...)
				phone.expectEvent(group, device.EventRemoved)
			})
		}
	}
}

// element-hq/element-web 24107: a device that was only switched off misses messages.
func TestReportMessagesMissedDuringEviction(t *testing.T) {
	t.Parallel()
	for _, hasJoined := range []bool{true, false} {
		t.Run(fmt.Sprintf("joined=%t", hasJoined), func(t *testing.T) {
			c := startCluster(t, clusterOptions{evictionDelay: time.Second})
			host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
			phone.linkDevice("laptop").closeDevice()
			phone.closeDevice()
			group := host.createGroup("tavi")
			if hasJoined {
				phone.openDevice().expectEvent(group, device.EventJoined)
				phone.closeDevice()
			}
			expectMemberCount := func(count int) {
				host.expectCondition(callTimeout, group, fmt.Sprint(count, " members"), func() bool {
					state, _ := host.GetGroup(group)
					return state.MemberCount == count
				})
			}
			host.sendMessages(group, "before")
			c.requireAdmin("revoke", "tavi", "laptop")
			expectMemberCount(1)
			host.sendMessages(group, "during")
			phone.openDevice()
			expectMemberCount(2)
			host.sendMessages(group, "after")

			phone.expectMessages(group, "before", "during", "after")
		})
	}
}

// xmtp/libxmtp 2606: leaving either takes effect or is refused.
func TestLeaveGroupAsLastMember(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	host, guest := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
	group := host.createGroup("tavi")
	guest.expectEvent(group, device.EventJoined)
	harness.RequireSuccess(t, "leave", guest.LeaveGroup(guest.createContext(), group))
	guest.expectEvent(group, device.EventRemoved)
	if err := host.LeaveGroup(host.createContext(), group); err != nil {
		t.Log("refused:", err)
		return
	}
	host.expectEvent(group, device.EventRemoved)
	host.closeDevice()
	harness.ExpectSuccess(t, "sync after a restart", host.openDevice().Sync(host.createContext()))
	if slices.Contains(host.ListGroups(), group) {
		_, sendErr := host.Send(harness.CreateContext(t, 5*time.Second), group, []byte("anybody"))
		_, addErr := host.AddMembers(harness.CreateContext(t, 5*time.Second), group, "tavi")
		time.Sleep(time.Second)
		t.Errorf("the group was still listed; Send returned %v, AddMembers %v; then %s", sendErr, addErr, host.describeEvents(group))
	}
}

// xmtp/libxmtp 2606: a leave that nobody can commit does not block a revocation.
func TestRevokeDeviceAfterLastMemberLeft(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	phone := c.enrolUser("tavi", "phone")
	laptop := phone.linkDevice("laptop")
	_ = phone.LeaveGroup(phone.createContext(), phone.createGroup())
	harness.ExpectSuccess(t, "revoke", phone.revokeDevice(laptop.ID()))
	phone.expectNoRetryLoop()
}
