//go:build faulttest

package revocation

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// callDuringRevocation starts call on laptop while the peer traffic of its gateway stalls, revokes laptop from phone,
// and ends the partition once the revocation is done. Without isInFlight, call starts only then.
func callDuringRevocation(phone, laptop *application, isInFlight bool, call func(*apiClient) error) {
	c, t := phone.cluster, phone.t
	var isPartitioned atomic.Bool
	laptop.syncAndClose()
	laptop.transport.Addresses = []string{c.startGateway(&isPartitioned)}
	laptop.openDevice()
	client := laptop.openAPIClient()
	time.Sleep(time.Second)

	result, start := make(chan error, 1), time.Now()
	isPartitioned.Store(true)
	if isInFlight {
		go func() { result <- call(client) }()
	}
	time.Sleep(100 * time.Millisecond)
	_, err := phone.Revoke(phone.createContext(), laptop.id)
	harness.RequireSuccess(t, "revoke", err)
	harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
	before, err := c.getRevocation(laptop)
	harness.RequireSuccess(t, "read the status", err)
	if !isInFlight {
		go func() { result <- call(client) }()
	}
	time.Sleep(500 * time.Millisecond)
	isPartitioned.Store(false)
	t.Logf("the partition lasted %s, and the call returned: %v", time.Since(start).Round(time.Millisecond), <-result)
	time.Sleep(3 * time.Second)
	after, err := c.getRevocation(laptop)
	harness.RequireSuccess(t, "read the status", err)
	if before.GetMembershipChangeCount() != after.GetMembershipChangeCount() {
		t.Errorf("the revoked device had made %d membership changes at done, and has now made %d", before.GetMembershipChangeCount(), after.GetMembershipChangeCount())
	}
}

// TestFaultRevokedDeviceLeavesAfterDone covers B2 and H2.
func TestFaultRevokedDeviceLeavesAfterDone(t *testing.T) {
	runWithControl(t, func(t *testing.T, isInFlight bool) {
		c := startCluster(t, "")
		ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
		laptop, sharedGroup := phone.linkDevice("laptop"), ama.createGroup("kofi")
		ownGroup, err := phone.CreateGroup(phone.createContext())
		harness.RequireSuccess(t, "create a group", err)
		callDuringRevocation(phone, laptop, isInFlight, func(*apiClient) error {
			groups := []device.GroupID{sharedGroup, ownGroup}
			return runParallel(len(groups), func(index int) error { return laptop.LeaveGroup(laptop.createContext(), groups[index]) })
		})
		if phone.hasEvent(sharedGroup, func(event device.Event) bool { return event.Kind == device.EventRemoved }) {
			t.Errorf("kofi's refreshed leaf was removed: %s", phone.describeEvents(sharedGroup))
		}
		_, err = phone.Send(phone.createContext(), ownGroup, []byte("note"))
		harness.ExpectSuccess(t, "send in the group whose only member is kofi", err)
	})
}

// TestFaultRevokedDeviceRemovesEvictedUserAfterDone covers B2, H2 and S5.
func TestFaultRevokedDeviceRemovesEvictedUserAfterDone(t *testing.T) {
	runWithControl(t, func(t *testing.T, isInFlight bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		alice, phone := c.enrolUser("alice", "phone"), c.enrolUser("kofi", "phone")
		laptop, group := phone.linkDevice("laptop"), alice.createGroup("kofi")
		prepareEviction(alice, group)
		phone.sendMessage(group, "evicts alice")
		callDuringRevocation(phone, laptop, isInFlight, func(client *apiClient) error {
			body := &korvelv1.Request_CancelRejoin{CancelRejoin: &korvelv1.CancelRejoinRequest{User: "alice"}}
			_, err := client.sendRequest(&korvelv1.Request{GroupId: group[:], Body: body})
			return err
		})
		alice.openDevice()
		harness.ExpectSuccess(t, "alice rejoins", alice.SyncGroup(alice.createContext(), group))
		if time.Sleep(time.Second); !alice.hasMessage(group, "evicts alice") {
			t.Errorf("alice lacks the message, and has the events %s", alice.describeEvents(group))
		}
	})
}

// prepareEviction closes phone and revokes a sibling, so that the next Send in one of groups evicts the user.
func prepareEviction(phone *application, groups ...device.GroupID) (revoked *application) {
	revoked = phone.linkDevice("revoked")
	revoked.closeDevice()
	phone.syncAndClose(groups...)
	phone.cluster.revokeAsAdministrator(revoked)
	return revoked
}

// TestFaultGapOmitsLastMessageBeforeRemoval covers P7.
func TestFaultGapOmitsLastMessageBeforeRemoval(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasExpired bool) {
		settings := `sibling_timeout = "500ms"`
		if hasExpired {
			settings += "\nretention = \"2s\""
		}
		c := startCluster(t, settings)
		alice, bob := c.enrolUser("alice", "phone"), c.enrolUser("bob", "phone")
		group := alice.createGroup("bob")
		prepareEviction(alice, group)
		bob.sendMessage(group, "first")
		last := bob.sendMessage(group, "last")
		_, err := bob.RemoveMembers(bob.createContext(), group, "alice")
		harness.RequireSuccess(t, "remove alice", err)
		time.Sleep(10 * time.Second)

		alice.openDevice()
		harness.RequireSuccess(t, "sync", alice.Sync(alice.createContext()))
		time.Sleep(2 * time.Second)
		if !alice.hasEvent(group, func(event device.Event) bool {
			return event.Kind == device.EventGap && event.LastSequence >= last.Sequence
		}) {
			t.Errorf("message %d is neither delivered nor in a gap: %s", last.Sequence, alice.describeEvents(group))
		}
	})
}

// TestFaultRemovalDuringEvictionIsNotReported covers C7.
func TestFaultRemovalDuringEvictionIsNotReported(t *testing.T) {
	runWithControl(t, func(t *testing.T, isEpochWithoutMessage bool) {
		c := startCluster(t, `eviction_delay = "1s"`)
		alice, bob := c.enrolUser("alice", "phone"), c.enrolUser("bob", "phone")
		c.enrolUser("carol", "phone").closeDevice()
		group := alice.createGroup("bob", "carol")
		harness.RequireSuccess(t, "wait for the eviction", c.waitUntilDone(prepareEviction(alice, group), callTimeout))
		if !isEpochWithoutMessage {
			bob.sendMessage(group, "before")
		}
		removal, err := bob.RemoveMembers(bob.createContext(), group, "carol")
		harness.RequireSuccess(t, "remove carol", err)
		bob.sendMessage(group, "after")
		alice.openDevice()
		harness.RequireSuccess(t, "receive", alice.waitForMessage(group, "after"))
		if !alice.hasEvent(group, func(event device.Event) bool {
			return event.Sequence <= removal.Sequence && removal.Sequence <= max(event.Sequence, event.LastSequence)
		}) {
			t.Errorf("commit %d has neither an event nor a gap: %s", removal.Sequence, alice.describeEvents(group))
		}
	})
}

// TestFaultCommitSkipsRequestedLeafUpdate covers the contract of Commit and Change.UpdateLeaf.
func TestFaultCommitSkipsRequestedLeafUpdate(t *testing.T) {
	runWithControl(t, func(t *testing.T, isEvicted bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		alice, bob := c.enrolUser("alice", "phone"), c.enrolUser("bob", "phone")
		group := alice.createGroup("bob")
		if isEvicted {
			prepareEviction(alice, group)
		}
		before := bob.sendMessage(group, "before")
		position, err := bob.Commit(bob.createContext(), group, device.Change{Remove: []string{"alice"}, UpdateLeaf: true})
		harness.RequireSuccess(t, "commit", err)
		harness.RequireSuccess(t, "sync", bob.SyncGroup(bob.createContext(), group))
		if after, _ := bob.GetGroup(group); after.Epoch == before.Epoch {
			t.Errorf("Commit with UpdateLeaf returned %+v and no error, but the epoch is still %d", position, after.Epoch)
		}
	})
}

func (a *application) hasEvent(group device.GroupID, matches func(device.Event) bool) bool {
	return slices.ContainsFunc(a.listEvents(group), matches)
}
