//go:build faulttest

package revocation

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// createGroupOnOtherLeader creates a group with user, whose shard has another leader than the account of user.
func (a *application) createGroupOnOtherLeader(user string) (group device.GroupID, accountNodeIndex, groupNodeIndex int) {
	c, layout, leaders := a.cluster, shard.Layout{AccountShardCount: 2, GroupShardCount: 2}, map[string]int{}
	health, err := c.admin.GetClusterHealth(c.createAdminContext(), &korvelv1.GetClusterHealthRequest{})
	harness.RequireSuccess(a.t, "read the placement", err)
	for _, entry := range health.Shards {
		leaders[entry.Id] = int(entry.Leader) - 1
	}
	accountNodeIndex = leaders[servicepb.LocateAccount(layout, user).String()]
	for groupNodeIndex = accountNodeIndex; groupNodeIndex == accountNodeIndex; groupNodeIndex = leaders[servicepb.LocateGroup(layout, group[:]).String()] {
		if group[0]++; group[0] == 100 {
			a.t.Skipf("the leaders are %v", leaders)
		}
	}
	harness.RequireSuccess(a.t, "create the group", a.CreateGroupWithID(a.createContext(), group))
	_, err = a.AddMembers(a.createContext(), group, user)
	harness.RequireSuccess(a.t, "add "+user, err)
	return group, accountNodeIndex, groupNodeIndex
}

// TestFaultRecoveredKeyIsForgottenAtLeaderChange covers C3: only earlier messages are gaps.
func TestFaultRecoveredKeyIsForgottenAtLeaderChange(t *testing.T) {
	runWithControl(t, func(t *testing.T, restartsAccountLeader bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		ama, laptop := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "laptop")
		time.Sleep(3 * time.Second) // The leaders move to their preferred nodes.
		group, accountIndex, groupIndex := ama.createGroupOnOtherLeader("kofi")
		laptop.syncAndClose(group)
		c.revokeAsAdministrator(laptop)
		ama.sendMessage(group, "evicts kofi")
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))

		c.writeProfile([]string{c.addresses[accountIndex]})
		replacement := c.createApplication("kofi", "replacement")
		_ = c.nodes[groupIndex].Process.Signal(syscall.SIGKILL)
		start := time.Now()
		replacement.runApprovedRecovery()
		t.Logf("recover took %s", time.Since(start))
		if restartsAccountLeader {
			c.killNode(accountIndex)
			c.startNode(accountIndex)
		}
		c.killNode(groupIndex)
		c.startNode(groupIndex)
		c.waitUntilHealthy()
		time.Sleep(15 * time.Second)

		ama.sendMessage(group, "after-recovery")
		if output := replacement.runDeviceCommand("receive") + "\n" + replacement.runDeviceCommand("receive"); !strings.Contains(output, "after-recovery") {
			t.Errorf("receive lacks the message that was sent 15 s after the recovery:\n%s", output)
		}
	})
}

// TestFaultEvictionOvertakesSeal covers B6 and S5. A revoked device's leave is committed before the seal reaches the group.
func TestFaultEvictionOvertakesSeal(t *testing.T) {
	for _, name := range []string{"outdated_recipients", "no_recipients", "control"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "--replication-factor", "1")
			ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
			laptop := phone.linkDevice("laptop")
			group, accountIndex, groupIndex := ama.createGroupOnOtherLeader("kofi")
			if name != "no_recipients" { // The group's shard then stores the keys of the phone and the laptop.
				tablet := phone.linkDevice("tablet")
				c.revokeAsAdministrator(tablet)
				harness.RequireSuccess(t, "wait for done", c.waitUntilDone(tablet, callTimeout))
			}
			ama.syncAndClose(group)
			phone.syncAndClose(group)
			harness.RequireSuccess(t, "leave", laptop.LeaveGroup(laptop.createContext(), group))
			stolen := laptop.openAPIClient()
			laptop.closeDevice()
			var isPartitioned atomic.Bool
			c.addPeerProxies(accountIndex, &isPartitioned)
			c.killNode(accountIndex)
			c.startNode(accountIndex)
			c.waitUntilHealthy()
			time.Sleep(3 * time.Second)

			isPartitioned.Store(name != "control")
			_, err := c.admin.RevokeDevice(c.createAdminContext(), &korvelv1.RevokeDeviceRequest{User: "kofi", DeviceKey: laptop.id[:]})
			harness.RequireSuccess(t, "revoke", err)
			deposits := make(chan *korvelv1.DepositEscrowRequest, 16)
			ama.transport.Addresses = c.addresses[groupIndex : groupIndex+1]
			ama.transport.Observe = func(attempt transport.Attempt) {
				if deposit := attempt.Request.GetDepositEscrow(); deposit != nil && attempt.Response.GetError() == nil {
					deposits <- deposit.CloneVT()
				}
			}
			ama.openDevice()
			time.AfterFunc(3*time.Second, func() { isPartitioned.Store(false) })
			position := ama.sendMessage(group, "after the eviction")
			status, err := c.getRevocation(laptop)
			t.Logf("the message has %+v, and ama the events %s; the status is {%v}, %v", position, ama.describeEvents(group), status, err)
			harness.RequireSuccess(t, "wait for the acknowledgement", c.waitForStatus(laptop, callTimeout, (*korvelv1.RevocationStatus).GetAcknowledged))
			harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
			for len(deposits) > 0 {
				deposit := <-deposits
				for _, wrappedKey := range deposit.WrappedKeys {
					part := &korvelv1.GetEscrowResponse{MessageKeys: deposit.MessageKeys, WrappedKey: wrappedKey}
					if _, err := escrow.DecryptDeposit(group[:], deposit.Epoch, stolen.DeviceKey, part); err == nil && deposit.Epoch == position.Epoch {
						t.Errorf("the revoked device's key decrypts the message keys of epoch %d, which follows the eviction", deposit.Epoch)
					}
				}
			}
			phone.openDevice()
			harness.ExpectSuccess(t, "receive", phone.waitForMessage(group, "after the eviction"))
		})
	}
}

// TestFaultByteQuotaBlocksRejoin covers S5 and B2. The thief has used up the quota after the day's one refill.
func TestFaultByteQuotaBlocksRejoin(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasEarlierRevocation bool) {
		const groupCount, quotaBytes = 3000, 256 << 20
		c := startCluster(t, `eviction_delay = "1s"`, "--load-test-quotas")
		runQuota := func(arguments ...string) string {
			output, err := c.runCommand(callTimeout, append([]string{"quota", "kofi", "--config", c.buildPath("config/node-1/node.toml")}, arguments...)...)
			harness.RequireSuccess(t, "korvel quota", err)
			return strings.Split(output, "\n")[0]
		}
		ama := c.createApplication("ama", "desktop")
		ama.memoryStore, ama.config.SelfUpdateInterval = store.NewMemory(), -1
		harness.RequireSuccess(t, "enrol ama", ama.startDevice(device.Enrol))
		phone := c.enrolUser("kofi", "phone")
		laptop, tablet := phone.linkDevice("laptop"), phone.linkDevice("tablet")
		tablet.closeDevice()
		phone.syncAndClose()
		runQuota("--bytes-per-day", fmt.Sprint(quotaBytes))
		ownGroup, err := laptop.CreateGroup(laptop.createContext())
		harness.RequireSuccess(t, "create a group", err)
		laptop.sendToGroups([]device.GroupID{ownGroup, ownGroup, ownGroup, ownGroup, ownGroup}, strings.Repeat("x", device.MaxPlaintextBytes))
		if time.Sleep(time.Second); hasEarlierRevocation {
			c.revokeAsAdministrator(tablet)
			harness.RequireSuccess(t, "wait for done", c.waitUntilDone(tablet, callTimeout))
		}
		for range quotaBytes/device.MaxPlaintextBytes + 8 {
			if _, err := laptop.Send(harness.CreateContext(t, 3*time.Second), ownGroup, make([]byte, device.MaxPlaintextBytes)); err != nil {
				break
			}
		}
		harness.RequireSuccess(t, "leave", laptop.LeaveGroup(laptop.createContext(), ownGroup))
		laptop.closeDevice()
		groups := ama.createGroups(groupCount, "kofi")
		c.revokeAsAdministrator(laptop)
		harness.RequireSuccess(t, "wait for the evictions", c.waitUntilDone(laptop, 2*time.Minute))
		t.Log(runQuota())

		phone.transport.Addresses, phone.config.SelfUpdateInterval = c.addresses[:1], -1
		phone.openDevice()
		harness.ExpectSuccess(t, "sync", phone.Sync(harness.CreateContext(t, time.Minute)))
		if count := ama.countGroupsWithMember(groups, "kofi"); count != groupCount {
			t.Errorf("the phone has rejoined %d of %d groups", count, groupCount)
		}
	})
}
