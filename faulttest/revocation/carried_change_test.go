//go:build faulttest

package revocation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c *cluster) enrolDistantUser(user string, delay time.Duration) *application {
	a := c.createApplication(user, "phone")
	a.transport.DialContext = harness.DialWithDelay(delay)
	harness.RequireSuccess(c.t, "enrol "+user, a.startDevice(device.Enrol))
	return a
}

// TestFaultUndoneUserAddsMemberAfterUndo covers H11 and H12. All clients are the unchanged SDK. mallory calls
// AddMembers in a loop until "undo --all". In the control no other member commits, so no Add is carried.
func TestFaultUndoneUserAddsMemberAfterUndo(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const groupCount, guestCount, delay = 20, 16, 100 * time.Millisecond
		c := startCluster(t, "")
		ama, mallory := c.enrolDistantUser("ama", delay), c.enrolDistantUser("mallory", delay)
		yaw, phone := c.enrolDistantUser("yaw", delay), c.enrolUser("kofi", "phone")
		var guests []*application
		for index := range guestCount {
			guests = append(guests, c.enrolUser(fmt.Sprint("trudy", index), "phone"))
		}
		laptop := phone.linkDevice("laptop")
		var groups []device.GroupID
		for range groupCount {
			groups = append(groups, phone.createGroup("ama", "yaw"))
		}
		for _, group := range groups {
			_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
			harness.RequireSuccess(t, "add mallory", err)
		}
		c.revokeAsAdministrator(laptop)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
		time.Sleep(2 * time.Second)

		ctx, cancel := context.WithCancel(ama.createContext())
		var calls sync.WaitGroup
		for _, group := range groups {
			for _, colleague := range []*application{ama, yaw} {
				calls.Go(func() {
					for ; hasTrigger && ctx.Err() == nil; time.Sleep(rand.N(2 * delay)) {
						_, _ = colleague.UpdateLeaf(ctx, group)
					}
				})
			}
			calls.Go(func() {
				time.Sleep(rand.N(time.Second))
				for _, guest := range guests {
					if _, err := mallory.AddMembers(ctx, group, guest.config.User); err != nil {
						return
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		output, err := c.runAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
		undoTime := time.Now()
		t.Logf("korvel admin undo --all returned %v: ...%s", err, output[max(0, len(output)-60):])
		time.Sleep(3 * time.Second)
		cancel()
		calls.Wait()

		for _, group := range groups {
			phone.sendMessage(group, "after the undo")
		}
		time.Sleep(2 * time.Second)
		for _, group := range groups {
			for _, event := range phone.listEvents(group) {
				for _, guest := range guests {
					if slices.Contains(event.Changes, device.MemberChange{User: guest.config.User, Kind: device.MemberAdded}) && guest.hasMessage(group, "after the undo") {
						t.Errorf("the Add of %s by %s was accepted %s after undo --all had returned, and that user reads: %s",
							guest, event.Sender, event.Time.Sub(undoTime).Round(time.Millisecond), guest.describeEvents(group))
					}
				}
			}
		}
		page, err := c.admin.ListMembershipChanges(c.createAdminContext(), &korvelv1.ListMembershipChangesRequest{User: "kofi", DeviceKey: laptop.id[:]})
		counts := map[string]int{}
		for _, change := range page.GetChanges() {
			counts[change.State.String()]++
		}
		t.Logf("the final list has %v, error %v", counts, err)
	})
}
