//go:build faulttest

package revocation

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultRevocationReversesFinishedLeave covers D7 and S6.
func TestFaultRevocationReversesFinishedLeave(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		alice, phone := c.enrolUser("alice", "phone"), c.enrolUser("kofi", "phone")
		aliceLaptop, laptop := alice.linkDevice("laptop"), phone.linkDevice("laptop")
		group := alice.createGroup("kofi")
		alice.syncAndClose(group)
		c.revokeAsAdministrator(aliceLaptop)
		laptop.sendMessage(group, "this evicts alice")
		harness.RequireSuccess(t, "leave", laptop.LeaveGroup(laptop.createContext(), group))
		harness.RequireSuccess(t, "wait for the removal", retryCall(callTimeout, func() error {
			if groups := phone.ListGroups(); len(groups) > 0 {
				return fmt.Errorf("the phone lists %v", groups)
			}
			return nil
		}))
		if hasTrigger {
			c.revokeAsAdministrator(laptop)
			harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		}

		alice.openDevice()
		time.Sleep(3 * time.Second) // Alice rejoins, and commits the removal of the leaf.
		alice.sendMessage(group, "after the leave")
		time.Sleep(2 * time.Second)
		if members, _ := alice.ListMembers(group); len(members) != 1 || phone.hasMessage(group, "after the leave") {
			t.Errorf("the members are %v, expected only alice; the phone has the events %s", members, phone.describeEvents(group))
		}
	})
}

// TestFaultDepositIsEncryptedToRevokedDevice covers B6 and P8.
func TestFaultDepositIsEncryptedToRevokedDevice(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		alice, phone := c.enrolUser("alice", "phone"), c.enrolUser("kofi", "phone")
		aliceLaptop, laptop, tablet := alice.linkDevice("laptop"), phone.linkDevice("laptop"), phone.linkDevice("tablet")
		group := alice.createGroup("kofi")
		c.revokeAsAdministrator(tablet) // The group's shard now stores the keys of the phone and the laptop.
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(tablet, callTimeout))

		alice.syncAndClose(group)
		c.revokeAsAdministrator(aliceLaptop)
		laptop.sendMessage(group, "this evicts alice")
		if hasTrigger {
			harness.RequireSuccess(t, "leave", laptop.LeaveGroup(laptop.createContext(), group))
		}
		stolen := laptop.copySecrets()
		phone.syncAndClose()
		c.revokeAsAdministrator(laptop)

		deposits := make(chan *korvelv1.DepositEscrowRequest, 16)
		alice.transport.Observe = func(attempt transport.Attempt) {
			if deposit := attempt.Request.GetDepositEscrow(); deposit != nil && attempt.Response.GetError() == nil {
				deposits <- deposit.CloneVT()
			}
		}
		alice.openDevice()
		time.Sleep(2 * time.Second)
		alice.sendMessage(group, "this removes kofi's leaf")
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		_, err := alice.UpdateLeaf(alice.createContext(), group)
		harness.RequireSuccess(t, "start another epoch", err)
		position := alice.sendMessage(group, "after done")
		members, _ := alice.ListMembers(group)
		t.Logf("the tree has the leaves of %v, and the service has accepted %d deposits", members, len(deposits))
		for len(deposits) > 0 {
			deposit := <-deposits
			for _, wrappedKey := range deposit.WrappedKeys {
				part := &korvelv1.GetEscrowResponse{MessageKeys: deposit.MessageKeys, WrappedKey: wrappedKey}
				if _, err := escrow.DecryptDeposit(group[:], deposit.Epoch, stolen.DeviceKey, part); err == nil {
					t.Errorf("the revoked device's key decrypts the message keys of epoch %d; the last message has epoch %d", deposit.Epoch, position.Epoch)
				}
			}
		}
	})
}

// TestFaultDeactivationOfAllMembersNeverFinishes covers H4.
func TestFaultDeactivationOfAllMembersNeverFinishes(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, `eviction_delay = "1s"`)
		ama, kofi := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "desktop")
		group := ama.createGroup("kofi")
		if hasTrigger {
			kofi.syncAndClose(group)
		}
		for _, user := range []string{"ama", "kofi"} {
			_, err := c.runAdmin("deactivate", user, "--yes")
			harness.RequireSuccess(t, "deactivate "+user, err)
			time.Sleep(2 * time.Second)
		}
		harness.ExpectSuccess(t, "wait for done", c.waitUntilDone(ama, callTimeout))
		harness.ExpectSuccess(t, "wait for done", c.waitUntilDone(kofi, time.Second))
	})
}

// TestFaultPendingLeaveMakesRefreshDependOnAnotherShard covers B5 and O1. With one replica, killing a node makes
// exactly its shards unavailable.
func TestFaultPendingLeaveMakesRefreshDependOnAnotherShard(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "", "--replication-factor", "1")
		health, err := c.admin.GetClusterHealth(c.createAdminContext(), &korvelv1.GetClusterHealthRequest{})
		harness.RequireSuccess(t, "read the placement", err)
		layout, leaders := shard.Layout{AccountShardCount: 2, GroupShardCount: 2}, map[string]uint32{}
		for _, entry := range health.Shards {
			leaders[entry.Id] = entry.Leader
		}
		failedNode := max(leaders["account-0"], leaders["account-1"])
		t.Logf("the leaders are %v, and node %d will fail", leaders, failedNode)
		enrolOnNode := func(prefix string, isOnFailedNode bool) *application {
			for index := range 100 {
				if user := fmt.Sprint(prefix, index); (leaders[servicepb.LocateAccount(layout, user).String()] == failedNode) == isOnFailedNode {
					return c.enrolUser(user, "phone")
				}
			}
			t.Fatal("both account shards are on one node")
			return nil
		}
		yaw, phone, group := enrolOnNode("yaw", true), enrolOnNode("kofi", false), device.GroupID{}
		for group[0] < 100 && leaders[servicepb.LocateGroup(layout, group[:]).String()] == failedNode {
			group[0]++
		}
		laptop := phone.linkDevice("laptop")
		laptop.closeDevice()
		harness.RequireSuccess(t, "create the group", phone.CreateGroupWithID(phone.createContext(), group))
		_, err = phone.AddMembers(phone.createContext(), group, yaw.User())
		harness.RequireSuccess(t, "add yaw", err)
		phone.syncAndClose(group)
		if hasTrigger {
			harness.RequireSuccess(t, "leave", yaw.LeaveGroup(yaw.createContext(), group))
		}
		yaw.closeDevice()

		c.killNode(int(failedNode) - 1)
		phone.openDevice()
		_, err = phone.Revoke(phone.createContext(), laptop.id)
		harness.RequireSuccess(t, "revoke", err)
		status, err := phone.WatchRevocation(harness.CreateContext(t, 65*time.Second), laptop.id, nil)
		harness.ExpectSuccess(t, fmt.Sprintf("wait for done, with %d pending groups", status.GetPendingCount()), err)
		_, err = phone.Send(phone.createContext(), group, []byte("after the revocation"))
		harness.ExpectSuccess(t, "send", err)
	})
}
