//go:build faulttest

package revocation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultReplaceMembersFailsAfterConcurrentLeafUpdate covers docs/sdk.md: "Lost epoch races are retried".
func TestFaultReplaceMembersFailsAfterConcurrentLeafUpdate(t *testing.T) {
	runWithControl(t, func(t *testing.T, isConcurrent bool) {
		c := startCluster(t, "")
		ama, kofi := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "laptop")
		group := ama.createGroup("kofi")
		harness.ExpectSuccess(t, "replace kofi", ama.replaceMemberAround(group, "kofi", isConcurrent, func() {
			kofi.linkDevice("tablet").sendMessage(group, "from a new derivation epoch")
		}))
	})
}

// TestFaultReplaceMembersRemovesEvictedUser covers P7 and S5. Nobody asks to remove Kofi.
func TestFaultReplaceMembersRemovesEvictedUser(t *testing.T) {
	runWithControl(t, func(t *testing.T, isConcurrent bool) {
		c := startCluster(t, `sibling_timeout = "500ms"`)
		ama, bob, phone := c.enrolUser("ama", "desktop"), c.enrolUser("bob", "desktop"), c.enrolUser("kofi", "phone")
		group := ama.createGroup("bob", "kofi")
		t.Log("ReplaceMembers returned:", ama.replaceMemberAround(group, "kofi", isConcurrent, func() {
			prepareEviction(phone, group)
			bob.sendMessage(group, "evicts kofi")
		}))
		phone.openDevice()
		harness.ExpectSuccess(t, "rejoin", phone.SyncGroup(phone.createContext(), group))
		if !phone.hasMessage(group, "evicts kofi") {
			t.Errorf("the phone lacks the message, and has the events %s", phone.describeEvents(group))
		}
	})
}

// replaceMemberAround calls ReplaceMembers. change runs after that call's claim if isConcurrent is set, and otherwise before the call.
func (a *application) replaceMemberAround(group device.GroupID, user string, isConcurrent bool, change func()) error {
	a.syncAndClose(group)
	if change = sync.OnceFunc(change); !isConcurrent {
		change()
	}
	a.transport.Observe = func(attempt transport.Attempt) {
		if attempt.Request.GetClaimKeyPackage() != nil {
			change()
		}
	}
	a.openDevice()
	_, err := a.ReplaceMembers(a.createContext(), group, user)
	return err
}

// TestHeldMembershipCallsDuringEviction makes one call in each group while Kofi's refresh, eviction and rejoin race.
// A call that succeeds must decide whether Kofi reads the last message. Every third round kills a node.
func TestHeldMembershipCallsDuringEviction(t *testing.T) {
	const roundCount, groupCount = 12, 120
	c := startCluster(t, "eviction_delay = \"1s\"\nsibling_timeout = \"500ms\"", "--load-test-quotas")
	outcomeCounts := map[string]int{}
	for round := range roundCount {
		user := fmt.Sprint("kofi", round)
		ama, phone := c.enrolUser(fmt.Sprint("ama", round), "desktop"), c.enrolUser(user, "phone")
		adder, laptop := ama.linkDevice("laptop"), phone.linkDevice("laptop")
		groups := adder.createGroups(groupCount, user)
		c.revokeAsAdministrator(adder)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(adder, callTimeout))
		additions, err := ama.ListMembershipChanges(ama.createContext(), adder.id, time.Time{})
		harness.RequireSuccess(t, "list the additions", err)
		for index, addition := range additions {
			groups[index] = device.GroupID(addition.GroupId)
		}
		phone.syncAndClose(groups[:groupCount*(round%2)]...)
		ama.syncAndClose()
		for _, group := range groups[:groupCount/3] {
			harness.RequireSuccess(t, "leave on the stolen device", laptop.LeaveGroup(laptop.createContext(), group))
		}
		c.revokeAsAdministrator(laptop)
		time.Sleep(1200 * time.Millisecond) // The service proposes the evictions.
		ama.transport.DialContext, phone.transport.DialContext = harness.DialWithDelay(rand.N(30*time.Millisecond)), harness.DialWithDelay(rand.N(60*time.Millisecond))
		ama.openDevice()
		phone.openDevice()

		ctx, names, results := harness.CreateContext(t, time.Minute), make([]string, groupCount), make([]error, groupCount)
		var calls sync.WaitGroup
		for index, group := range groups {
			names[index] = []string{"leave", "remove", "undo", "add", "replace", "send", "resync"}[rand.N(7)]
			calls.Go(func() {
				switch time.Sleep(rand.N(400 * time.Millisecond)); names[index] {
				case "leave":
					results[index] = phone.LeaveGroup(ctx, group)
				case "remove":
					_, results[index] = ama.RemoveMembers(ctx, group, user)
				case "undo":
					_, results[index] = ama.UndoMembershipChanges(ctx, adder.id, time.Time{}, additions[index])
				case "add":
					_, results[index] = ama.AddMembers(ctx, group, user)
				case "replace":
					_, results[index] = ama.ReplaceMembers(ctx, group, user)
				case "resync":
					results[index] = phone.ResyncGroup(ctx, group)
				}
			})
			calls.Go(func() {
				time.Sleep(rand.N(200 * time.Millisecond))
				_, err := ama.Send(ctx, group, []byte("concurrent"))
				harness.ExpectSuccess(t, "send", err)
			})
		}
		if nodeIndex := 1 + rand.N(2); round%3 == 2 {
			time.Sleep(rand.N(300 * time.Millisecond))
			c.killNode(nodeIndex)
			calls.Wait()
			c.startNode(nodeIndex)
			c.waitUntilHealthy()
		}
		calls.Wait()
		harness.RequireSuccess(t, "sync", ama.Sync(ctx))
		ama.sendToGroups(groups, "last")
		time.Sleep(500 * time.Millisecond)
		harness.RequireSuccess(t, "sync", phone.Sync(ctx))
		for index, group := range groups {
			name, err := names[index], results[index]
			outcomeCounts[fmt.Sprintf("%s succeeded=%t", name, err == nil)]++
			if !strings.Contains("leave undo", name) && strings.Contains(ama.describeEvents(group), "removed_by_service") {
				outcomeCounts["evicted"]++
			}
			isRemoved := name == "leave" || name == "remove" || name == "undo"
			// For "replace", see TestFaultReplaceMembersRemovesEvictedUser.
			lacksMessage := !isRemoved && name != "replace" && !phone.hasMessage(group, "concurrent")
			if err != nil && (isRemoved || errors.Is(err, ctx.Err())) || phone.hasMessage(group, "last") == isRemoved || lacksMessage {
				t.Errorf("round %d, group %d: %s returned %v, and the phone has the events %s", round, index, name, err, phone.describeEvents(group))
			}
		}
		for _, a := range []*application{ama, phone, adder, laptop} {
			a.closeDevice()
		}
	}
	t.Log(outcomeCounts)
}
