//go:build faulttest

package storage

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultStalledLedgersBlockARevocation checks P3, P6, P8 and P9. Neither the archive nor a ledger volume completes a write, and a colleague and the
// reporter each wait for a removal. The lockout, the seals and the refreshes need no ledger. The acknowledgements do.
func TestFaultStalledLedgersBlockARevocation(t *testing.T) {
	c := createCluster(t, clusterOptions{})
	volumes := []*volume{c.createArchiveVolume()}
	for id := range c.nodes {
		volumes = append(volumes, createVolume(t, c.buildPath("ledger-%d", id), 96, "defaults"))
	}
	c.startNodes()
	phone, alice, bob := c.enrolUser("kofi"), c.enrolUser("alice"), c.enrolUser("bob")
	groups := append(phone.createGroups(20), alice.createGroup(phone, bob), phone.createGroup(bob))
	laptop := phone.linkDevice("laptop")
	harness.RequireSuccess(t, "sync", errors.Join(phone.Sync(phone.createContext()), laptop.Sync(laptop.createContext())))
	bob.closeDevice()
	for _, v := range volumes {
		v.stallWrites()
	}
	removals := make(chan error, 2)
	for remover, group := range map[*application]device.GroupID{alice: groups[20], phone: groups[21]} {
		go func() {
			_, err := remover.RemoveMembers(t.Context(), group, "bob")
			removals <- err
		}()
		harness.RequireSuccess(t, "wait until the removal is applied", retryCall(30*time.Second, func() error {
			err := laptop.SyncGroup(laptop.createContext(), group)
			if members, _ := laptop.ListMembers(group); err == nil && slices.Contains(members, "bob") {
				err = errors.New("bob is a member")
			}
			return err
		}))
	}

	start := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := phone.Revoke(ctx, laptop.ID())
	harness.RequireSuccess(t, "revoke the laptop", err)
	status, _ := phone.WatchRevocation(ctx, laptop.ID(), func(status *korvelv1.RevocationStatus) {
		if status.Enforced && status.PendingCount == 0 {
			cancel()
		}
	})
	t.Logf("status after %v: %v", time.Since(start), status)
	if !status.Enforced || int(status.RefreshedCount) != len(groups) || status.Acknowledged || status.Done {
		t.Errorf("expected an enforced revocation with %d refreshed groups, and no acknowledgement", len(groups))
	}
	if _, err := laptop.Send(laptop.createContext(), groups[0], []byte("stolen")); !errors.Is(err, device.ErrRevoked) {
		t.Errorf("the laptop's Send returned %v, expected ErrRevoked", err)
	}
	phone.sendMessages(groups[20], "after the refresh", 1, 0)
	if len(removals) > 0 {
		t.Fatalf("RemoveMembers returned %v without a ledger", <-removals)
	}

	for _, v := range volumes {
		v.resumeWrites()
	}
	_, err = phone.WatchRevocation(phone.createContext(), laptop.ID(), nil)
	harness.RequireSuccess(t, "finish the revocation and the removals", errors.Join(err, <-removals, <-removals))
}

// createArchiveVolume precedes the start of the nodes.
func (c *cluster) createArchiveVolume() *volume {
	created := createVolume(c.t, c.buildPath("config/archive"), 96, "defaults")
	harness.RequireSuccess(c.t, "create the archive", os.Mkdir(c.buildPath("config/archive/objects"), 0o700))
	return created
}
