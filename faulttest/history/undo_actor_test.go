//go:build faulttest

package history

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// findLeaderIndex returns the index in c.nodes of the leader of id.
func (c *cluster) findLeaderIndex(id shard.ID) int {
	health, err := retryAdmin(c, korvelgrpc.AdminClient.GetClusterHealth, &korvelv1.GetClusterHealthRequest{})
	harness.RequireSuccess(c.t, "GetClusterHealth", err)
	index := slices.IndexFunc(health.Shards, func(entry *korvelv1.ClusterHealth_Shard) bool { return entry.Id == id.String() })
	return int(health.Shards[index].Leader) - 1
}

// P6, B2. A partition holds the stolen laptop's undo between the account's leader and the group's leader until after the
// acknowledgement of the laptop's revocation. In the control it holds a RemoveMembers call.
func TestFaultUndoInFlightAppliesAfterTheAcknowledgement(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		layout := shard.Layout{AccountShardCount: 3, GroupShardCount: 4}
		time.Sleep(3 * time.Second) // The leaders are balanced by then.
		start, accountLeader := time.Now(), c.findLeaderIndex(servicepb.LocateAccount(layout, "alice"))
		retired, bob := c.enrolUser("alice"), c.enrolUser("bob")
		phone, laptop := retired.linkDevice("new phone"), retired.linkDevice("laptop")
		var id device.GroupID
		groupLeader := accountLeader
		for groupLeader == accountLeader {
			id = retired.createGroup(bob)
			groupLeader = c.findLeaderIndex(servicepb.LocateGroup(layout, id[:]))
		}
		laptop.syncGroup(id)
		retired.revokeAsAdministrator()
		bob.sendMessage(id, "refreshed")
		for member, index := range map[*client]int{laptop: accountLeader, phone: groupLeader, bob: groupLeader} {
			member.stopInstance(false)
			member.addresses = c.addresses[index : index+1]
			member.openDevice()
			member.syncGroup(id)
		}
		thief := laptop.instance.Load()
		session, closeSession := laptop.openSession(c.addresses[accountLeader])
		defer closeSession()
		_, err := session.Call(c.createContext(), &korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}})
		harness.RequireSuccess(t, "list_devices", err)

		c.isCut.Store(new(func(from, to int) bool { return from == accountLeader && to == groupLeader }))
		if ctx := c.createContext(); hasTrigger {
			undo := &korvelv1.UndoMembershipChangesRequest{DeviceKey: retired.id[:], GroupIds: [][]byte{id[:]}, All: true, SinceUnixMs: start.UnixMilli()}
			undo.SignIn = &korvelv1.SignIn{RevocationCount: 1, Salt: make([]byte, 16)}
			undo.SignIn.IdToken = c.provider.SignToken(laptop.user, korvelv1.ComputeSignInNonce(korvelv1.SignIn_UNDO, retired.id[:], 1, undo.SignIn.Salt))
			go func() {
				_, _ = session.CallOnce(ctx, &korvelv1.Request{Body: &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: undo}})
			}()
		} else {
			go func() { _, _ = thief.RemoveMembers(ctx, id, bob.user) }()
		}
		time.Sleep(200 * time.Millisecond)
		c.isCut.Store(new(func(from, to int) bool { return from == accountLeader || to == accountLeader }))
		cutTime := time.Now()
		adminContext := metadata.AppendToOutgoingContext(c.createContext(), "authorization", "Bearer "+c.provider.SignToken("admin", ""))
		harness.RequireSuccess(t, "RevokeDevice", retryCall(callTimeout, func() error {
			ctx, cancel := context.WithTimeout(adminContext, 500*time.Millisecond)
			defer cancel()
			status, err := c.nodes[groupLeader].admin.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: laptop.user, DeviceKey: laptop.id[:]})
			if !status.GetAcknowledged() || !status.GetDone() {
				return fmt.Errorf("status {%v}, error %w", status, err)
			}
			return nil
		}))
		bob.sendMessage(id, "bob is a member after done")
		t.Logf("the revocation is acknowledged and done %v after the cut", time.Since(cutTime))
		c.isCut.Store(nil)
		time.Sleep(3 * time.Second)
		if _, err := bob.instance.Load().Send(c.createContext(), id, []byte("later")); err != nil {
			t.Errorf("the revoked laptop has removed bob after done: %v", err)
		}
	})
}

// H11, H12. A thief has two devices. The tablet adds mallory, and the laptop empties the group. The help desk undoes
// the tablet and then the laptop. The control undoes them in the other order.
func TestFaultUndoReinstatesAnUndoneUser(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
		laptop, tablet := phone.linkDevice("laptop"), phone.linkDevice("tablet")
		id := bob.createGroup(phone)
		laptop.syncGroup(id)
		tablet.syncGroup(id)
		since := time.Now()
		tablet.addMember(id, mallory.user)
		mallory.syncGroup(id)
		_, err := laptop.instance.Load().RemoveMembers(c.createContext(), id, bob.user, mallory.user)
		harness.RequireSuccess(t, "RemoveMembers", err)
		harness.RequireSuccess(t, "LeaveGroup", laptop.instance.Load().LeaveGroup(c.createContext(), id))
		laptop.revokeAsAdministrator()
		tablet.revokeAsAdministrator()
		for _, stolen := range map[bool][]*client{true: {tablet, laptop}, false: {laptop, tablet}}[hasTrigger] {
			stolen.undoAllChanges(id, since)
		}
		phone.waitForRejoin(id)
		bob.waitForRejoin(id)
		mallory.expectNoRejoin(id)
	})
}
