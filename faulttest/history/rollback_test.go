//go:build faulttest

package history

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// P7, O17. An unsafe recovery rolls back an account shard, and loses the upload of a Replacement that groups on other
// shards have committed. In the control the revocations precede the rollback's position.
func TestFaultAccountRollbackLosesReplacement(t *testing.T) {
	runWithControl(t, clusterOptions{dataNodeCount: 5, replicaCount: 3}, func(t *testing.T, c *cluster, hasTrigger bool) {
		const userCount, groupCount = 9, 8
		ama := c.enrolUser("ama")
		var laptops, tablets, phones []*client
		groups := map[string][]device.GroupID{}
		for index := range userCount {
			phone := c.enrolUser(fmt.Sprint("user", index))
			phones, laptops, tablets = append(phones, phone), append(laptops, phone.linkDevice("laptop")), append(tablets, phone.linkDevice("tablet"))
			for range groupCount {
				groups[phone.user] = append(groups[phone.user], ama.createGroup(tablets[index]))
			}
			tablets[index].stopInstance(false)
		}
		revokeLaptops := func() {
			for index, laptop := range laptops {
				laptop.revokeAsAdministrator()
				_, err := phones[index].instance.Load().WatchRevocation(c.createContext(), laptop.id, nil)
				harness.RequireSuccess(t, "WatchRevocation", err)
			}
			time.Sleep(2 * time.Second)
		}
		if !hasTrigger {
			revokeLaptops()
		}
		if harness.RequireSuccess(t, "kill node 1", c.nodes[0].killProcess()); hasTrigger {
			revokeLaptops()
		}
		harness.RequireSuccess(t, "recover", errors.Join(applyToNodes(c.nodes[1:3], (*node).killProcess, (*node).deleteData),
			applyToNodes(c.nodes[:3], (*node).startProcess), c.recoverUnsafely()))
		for _, note := range copyEntries(c.history, &c.history.notes) {
			if note[9:14] == "FAULT" {
				t.Log(note)
			}
		}
		time.Sleep(5 * time.Second)
		for _, tablet := range tablets {
			for _, id := range groups[tablet.user] {
				ama.sendMessage(id, "after the recovery")
			}
		}
		for _, tablet := range tablets {
			tablet.openDevice()
			harness.RequireSuccess(t, "Sync", tablet.instance.Load().Sync(c.createContext()))
		}
		time.Sleep(2 * time.Second)
		for _, tablet := range tablets {
			var lostCount int
			var example []device.Event
			for _, id := range groups[tablet.user] {
				events := slices.DeleteFunc(tablet.listEvents(), func(event device.Event) bool { return event.Group != id })
				if !slices.ContainsFunc(events, matchMessage("after the recovery")) {
					lostCount, example = lostCount+1, events
				}
			}
			if lostCount > 0 {
				t.Errorf("%s has lost the message sent after the recovery in %d of %d groups, such as:%s", tablet, lostCount, groupCount, formatEvents(example))
			}
		}
	})
}
