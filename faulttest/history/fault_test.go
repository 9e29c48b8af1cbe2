//go:build faulttest

package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// D2. A gateway that is cut off holds the first transmission of one LeaveGroup call, which the SDK completes on another node.
// The partition ends after the user was added again. In the control it ends before that.
func TestFaultLateCopyOfLeaveRemovesUserAgain(t *testing.T) {
	runWithControl(t, clusterOptions{dataNodeCount: 3, gatewayCount: 1, replicaCount: 3}, func(t *testing.T, c *cluster, hasTrigger bool) {
		const gatewayIndex = 3
		alice, bob := c.installClient("alice", "phone", "enrol"), c.installClient("bob", "phone", "enrol")
		alice.addresses, bob.addresses = []string{c.addresses[gatewayIndex], c.addresses[0]}, c.addresses[:1]
		harness.RequireSuccess(t, "Enrol", bob.startInstance(device.Enrol))
		harness.RequireSuccess(t, "Enrol", alice.startInstance(device.Enrol))
		id := bob.createGroup(alice)

		c.isCut.Store(new(func(from, to int) bool { return from == gatewayIndex || to == gatewayIndex }))
		harness.RequireSuccess(t, "LeaveGroup", alice.instance.Load().LeaveGroup(c.createContext(), id))
		harness.RequireSuccess(t, "wait for EventRemoved", alice.waitForEvent(matchKind(device.EventRemoved)))
		if !hasTrigger {
			c.isCut.Store(nil)
		}
		time.Sleep(2 * time.Second)
		bob.addMember(id, "alice")
		alice.syncGroup(id)
		c.isCut.Store(nil)
		time.Sleep(3 * time.Second)

		for _, a := range copyEntries(c.history, &c.history.attempts) {
			if a.request.GetLeave() != nil {
				t.Log(a)
			}
		}
		bob.sendMessage(id, "welcome back")
		harness.RequireSuccess(t, "wait for the message after the second AddMembers", alice.waitForEvent(matchMessage("welcome back")))
	})
}

// prepareEviction takes phone offline and revokes its sibling, so that the next Send in a group evicts the user.
func prepareEviction(phone *client) {
	laptop := phone.linkDevice("laptop")
	phone.stopInstance(false)
	laptop.revokeAsAdministrator()
}

// S6, C5. docs/sdk.md tells applications to deduplicate on (Group, Sequence, Kind) and the first change, which must
// not discard MemberEvicted. The control compares all changes.
func TestFaultDocumentedDeduplicationDropsMemberEvicted(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		prepareEviction(alice)
		bob.sendMessage(id, "alice can read this")
		harness.RequireSuccess(t, "wait for MemberEvicted", bob.waitForEvent(matchChange("alice", device.MemberEvicted)))

		isSeen := map[string]bool{}
		shown := slices.DeleteFunc(bob.listEvents(), func(event device.Event) bool {
			key := fmt.Sprint(event.Group, event.Sequence, event.Kind, event.Changes[:min(1, len(event.Changes))])
			if !hasTrigger {
				key += fmt.Sprint(event.Changes)
			}
			defer func() { isSeen[key] = true }()
			return isSeen[key]
		})
		if !slices.ContainsFunc(shown, matchChange("alice", device.MemberEvicted)) {
			t.Errorf("deduplication has dropped MemberEvicted from:%s", formatEvents(bob.listEvents()))
		}
	})
}

// C7. A user is added while alice is evicted, before the first message of that period. In the control a message
// precedes the addition.
func TestFaultMembershipChangeDuringEvictionIsNotReported(t *testing.T) {
	options := clusterOptions{dataNodeCount: 3, replicaCount: 3, serviceSettings: `eviction_delay = "2s"`}
	runWithControl(t, options, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob, carol := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")
		id := bob.createGroup(alice)
		prepareEviction(alice)
		harness.RequireSuccess(t, "wait for the eviction", bob.waitForEvent(matchChange("alice", device.MemberRemovedByService)))
		if !hasTrigger {
			bob.sendMessage(id, "first")
		}
		bob.addMember(id, carol.user)
		bob.sendMessage(id, "last")

		alice.openDevice()
		harness.RequireSuccess(t, "wait for the last message", alice.waitForEvent(matchMessage("last")))
		if events := alice.listEvents(); !slices.ContainsFunc(events, matchChange("carol", device.MemberAdded)) && !slices.ContainsFunc(events, matchKind(device.EventGap)) {
			t.Errorf("expected MemberAdded for carol or an EventGap, got:%s", formatEvents(events))
		}
	})
}

// H5. A waiting sender causes the eviction. In the control service.eviction_delay causes it.
func TestFaultEvictionForSenderHasNoAuditEntry(t *testing.T) {
	options := clusterOptions{dataNodeCount: 3, replicaCount: 3, serviceSettings: `eviction_delay = "8s"`}
	runWithControl(t, options, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		if prepareEviction(alice); hasTrigger {
			bob.sendMessage(id, "hello")
		}
		harness.RequireSuccess(t, "wait for the eviction", bob.waitForEvent(matchChange("alice", device.MemberRemovedByService)))
		harness.RequireSuccess(t, "ReadAuditLog", retryCall(eventTimeout, func() error {
			page, err := retryAdmin(c, korvelgrpc.AdminClient.ReadAuditLog, &korvelv1.ReadAuditLogRequest{User: "alice"})
			var actions []korvelv1.AuditEntry_Action
			for _, entry := range page.GetEntries() {
				actions = append(actions, entry.Action)
			}
			if err == nil && !slices.Contains(actions, korvelv1.AuditEntry_EVICTION_PROPOSED) {
				return fmt.Errorf("expected EVICTION_PROPOSED, got %v", actions)
			}
			return err
		}))
	})
}

// C6. A restore loses alice's addition and her message. She is added again, as docs/restore.md says, and repeats
// SendWithKey. In the control her addition precedes the backup.
func TestFaultSendWithKeySkipsMessageAfterLostAddition(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup()
		if !hasTrigger {
			bob.addMember(id, "alice")
		}
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		if hasTrigger {
			bob.addMember(id, "alice")
		}
		alice.syncGroup(id)
		bob.stopInstance(false)
		first, err := alice.instance.Load().SendWithKey(c.createContext(), id, []byte("order 17"), "outbox-17")
		harness.RequireSuccess(t, "SendWithKey", err)

		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		bob.openDevice()
		if bob.sendMessage(id, "rebuild"); hasTrigger {
			bob.addMember(id, "alice")
		}
		alice.syncGroup(id)
		second, err := alice.instance.Load().SendWithKey(c.createContext(), id, []byte("order 17"), "outbox-17")
		harness.RequireSuccess(t, "second SendWithKey", err)
		harness.RequireSuccess(t, fmt.Sprintf("SendWithKey returned %v and then %v", first, second), bob.waitForEvent(matchMessage("order 17")))
	})
}

// H3. A restore repeats a revocation that followed the backup, whose status then reads as neither sealed nor
// acknowledged. In the control the revocation precedes the backup.
func TestFaultRestoreTurnsSealedFalse(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		var laptops []*client
		for index := range 9 {
			phone := c.enrolUser(fmt.Sprint("user", index))
			phone.createGroup()
			laptops = append(laptops, phone.linkDevice("laptop"))
			if phone.stopInstance(false); !hasTrigger {
				laptops[index].revokeAsAdministrator()
			}
		}
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		ctx, cancel := context.WithCancel(c.createContext())
		var pollers sync.WaitGroup
		defer pollers.Wait()
		defer cancel()
		for _, laptop := range laptops {
			laptop.revokeAsAdministrator()
			pollers.Go(func() {
				for sleepContext(ctx, time.Millisecond) {
					status, err := callAdmin(c, korvelgrpc.AdminClient.GetRevocation, &korvelv1.GetDeviceRevocationRequest{User: laptop.user, DeviceKey: laptop.id[:]})
					if err == nil && !status.Sealed {
						t.Errorf("%s was sealed and acknowledged, and now has sealed=%t acknowledged=%t", laptop, status.Sealed, status.Acknowledged)
						return
					}
				}
			})
		}
		for count := 0; count < 4 && !t.Failed(); count++ {
			harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
			time.Sleep(time.Second)
		}
	})
}

// D1, P7. One transmission of a message waits in a gateway that is cut off, and its retry gets REBUILD_REQUIRED after
// the rebuild's last commit. The SDK encrypts again, and the service accepts both. The control has no partition.
func TestFaultRebuildRefusalIsNotFinalAndDuplicatesMessage(t *testing.T) {
	runWithControl(t, clusterOptions{dataNodeCount: 3, gatewayCount: 1, replicaCount: 3}, func(t *testing.T, c *cluster, hasTrigger bool) {
		const gatewayIndex = 3
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		alice.stopInstance(false)
		bob.stopInstance(false)
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		alice.addresses, bob.addresses = []string{c.addresses[gatewayIndex], c.addresses[0]}, c.addresses[:1]
		for _, member := range []*client{alice, bob} {
			member.openDevice()
			member.syncGroup(id)
		}

		// Bob's uplink stalls from the rebuild's last commit until alice's refusal, which takes about 1.3 s.
		bob.handleAttempt.Store(new(func(observed transport.Attempt) {
			if observed.Request.GetCommit().GetWelcome() != nil && bob.handleAttempt.Swap(nil) != nil {
				bob.isUplinkStalled.Store(true)
				time.AfterFunc(2*time.Second, func() { bob.isUplinkStalled.Store(false) })
			}
		}))
		alice.handleAttempt.Store(new(func(observed transport.Attempt) {
			if observed.Response.GetError().GetCode() == korvelv1.Error_REBUILD_REQUIRED {
				bob.isUplinkStalled.Store(false)
			}
		}))
		go func() { _, _ = bob.instance.Load().Send(c.createContext(), id, []byte("rebuild")) }()
		harness.RequireSuccess(t, "wait for the rebuild's Welcome", alice.waitForEvent(func(event device.Event) bool {
			return event.Kind == device.EventJoined && korvelv1.GetIncarnation(event.Sequence) > 0
		}))
		if hasTrigger {
			c.isCut.Store(new(func(from, to int) bool { return from == gatewayIndex || to == gatewayIndex }))
		}
		_, err = alice.instance.Load().SendWithKey(c.createContext(), id, []byte("order 17"), "outbox-17")
		harness.RequireSuccess(t, "SendWithKey", err)
		c.isCut.Store(nil)
		time.Sleep(2 * time.Second)

		for _, a := range copyEntries(c.history, &c.history.attempts) {
			if a.client == alice && a.request.GetSend() != nil {
				t.Log(a)
			}
		}
		harness.RequireSuccess(t, "wait for the message", bob.waitForEvent(matchMessage("order 17")))
		if events := slices.DeleteFunc(bob.listEvents(), func(event device.Event) bool { return !matchMessage("order 17")(event) }); len(events) != 1 {
			t.Errorf("expected 1 message from one SendWithKey call, got %d:%s", len(events), formatEvents(events))
		}
	})
}

// C5. Alice is removed after the backup and is offline until the group is rebuilt. Her EventGap then extends beyond
// the EventRestored that follows it. In the control she is not removed.
func TestFaultEventRestoredIsOutOfOrder(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		alice.stopInstance(false)
		backup, err := c.createBackup()
		if harness.RequireSuccess(t, "backup create", err); hasTrigger {
			bob.removeMember(id, "alice")
		}
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		bob.syncGroup(id)
		bob.sendMessage(id, "rebuild")
		time.Sleep(time.Second)
		alice.openDevice()
		harness.RequireSuccess(t, "wait for EventRestored", alice.waitForEvent(matchKind(device.EventRestored)))
		events := alice.listEvents()
		for index, event := range events[1:] {
			if previous := events[index]; previous.Kind == device.EventGap && event.Sequence < previous.LastSequence {
				t.Errorf("the events are not in log order:%s", formatEvents(events))
			}
		}
	})
}

// D1, D2. The response to a message is lost, and the device is revoked before the retry, which gets the final code
// DEVICE_REVOKED although the message is in the log. The control has no revocation.
func TestFaultRetryAfterRevocationDeniesAppliedMessage(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		alice.sendMessage(id, "first")
		result, phone := make(chan error, 1), alice.instance.Load()
		phone.linkGeneration.Add(1)
		go func() { _, err := phone.Send(c.createContext(), id, []byte("second")); result <- err }()
		if harness.RequireSuccess(t, "wait for the message", bob.waitForEvent(matchMessage("second"))); hasTrigger {
			_, err := retryAdmin(c, korvelgrpc.AdminClient.RevokeDevice, &korvelv1.RevokeDeviceRequest{User: "alice", DeviceKey: alice.id[:]})
			harness.RequireSuccess(t, "RevokeDevice", err)
		}
		if err := <-result; err != nil && !isPossiblyApplied(err) {
			t.Errorf("Send of a delivered message returned an error that docs/sdk.md#errors does not list as possibly applied: %v", err)
		}
	})
}

// D1, O17. A restore loses a new group, and its creator repeats CreateGroupWithID, as docs/restore.md says. In the
// control a device that was never in the group repeats it.
func TestFaultLostGroupCannotBeCreatedAgain(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, creator := c.enrolUser("alice"), c.enrolUser("bob")
		backup, err := c.createBackup()
		harness.RequireSuccess(t, "backup create", err)
		id := alice.createGroup()
		harness.RequireSuccess(t, "restore", c.restoreBackup(backup))
		if harness.RequireSuccess(t, "wait for EventRemoved", alice.waitForEvent(matchKind(device.EventRemoved))); hasTrigger {
			creator = alice
		}
		phone := creator.instance.Load()
		harness.RequireSuccess(t, fmt.Sprintf("CreateGroupWithID with ListGroups=%v", phone.ListGroups()), phone.CreateGroupWithID(c.createContext(), id))
	})
}

// D1, C9. RemoveMembers is refused because of an unknown user, after it has removed an evicted one. In the control
// that user has a leaf.
func TestFaultRefusedRemoveMembersRemovesEvictedUser(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		alice, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := bob.createGroup(alice)
		if hasTrigger {
			prepareEviction(alice)
		}
		alice.stopInstance(false)
		bob.sendMessage(id, "for alice")
		if _, err := bob.instance.Load().RemoveMembers(c.createContext(), id, "alice", "unknown"); !errors.Is(err, device.ErrNotMember) {
			t.Fatalf("RemoveMembers: expected ErrNotMember, got %v", err)
		}
		alice.openDevice()
		harness.RequireSuccess(t, "wait for the message after the refused removal", alice.waitForEvent(matchMessage("for alice")))
	})
}

// C2, D3. A membership that ends without a commit (the last member's leave, or an undo) loses access to the tree of its
// last epoch. A device that is being linked then cannot read that epoch. In the control a member commits the leave.
func TestFaultRemovalWithoutCommitHidesLastEpoch(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob := c.enrolUser("alice"), c.enrolUser("bob")
		id := phone.createGroup(bob)
		if hasTrigger {
			phone.removeMember(id, "bob")
		}
		tablet := c.installClient("alice", "tablet", "link")
		harness.RequireSuccess(t, "Link.Wait", tablet.startInstance(func(ctx context.Context, config device.Config) (*device.Device, error) {
			link, err := device.BeginLink(ctx, config)
			harness.RequireSuccess(t, "BeginLink", err)
			_, err = phone.instance.Load().ApproveLink(ctx, link.Code())
			harness.RequireSuccess(t, "ApproveLink", err)
			phone.sendMessage(id, "after the transfer")
			harness.RequireSuccess(t, "LeaveGroup", phone.instance.Load().LeaveGroup(ctx, id))
			harness.RequireSuccess(t, "wait for EventRemoved", phone.waitForEvent(matchKind(device.EventRemoved)))
			return link.Wait(ctx)
		}))
		harness.RequireSuccess(t, "wait for the message", tablet.waitForEvent(matchMessage("after the transfer")))
	})
}
