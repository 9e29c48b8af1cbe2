//go:build faulttest

package revocation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultRemoveMembersSucceedsWithoutRemoval covers the contract of RemoveMembers, AddMembers and Commit, and B3.
// Ten colleagues come online after the help desk has revoked their laptops. Each changes the members of four groups.
func TestFaultRemoveMembersSucceedsWithoutRemoval(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const userCount, groupCount = 10, 40
		c := startCluster(t, "")
		mallory := c.enrolUser("mallory", "desktop")
		c.enrolUser("newcomer", "desktop")
		var phones, laptops []*application
		var users []string
		for index := range userCount {
			phone := c.enrolUser(fmt.Sprint("user", index), "phone")
			phones, laptops, users = append(phones, phone), append(laptops, phone.linkDevice("laptop")), append(users, phone.User())
		}
		var groups []device.GroupID
		for range groupCount {
			groups = append(groups, mallory.createGroup(users...))
		}
		for index, phone := range phones {
			laptops[index].closeDevice()
			phone.syncAndClose(groups...)
			phone.transport.DialContext = harness.DialWithDelay(40 * time.Millisecond)
			if hasTrigger {
				c.revokeAsAdministrator(laptops[index])
			}
		}
		for _, phone := range phones {
			phone.openDevice()
		}

		var calls sync.WaitGroup
		positions, isAddition := make([]device.Position, groupCount), func(index int) bool { return index >= groupCount-userCount }
		for index, group := range groups {
			calls.Go(func() {
				var err error
				phone := phones[index%userCount]
				if isAddition(index) {
					positions[index], err = phone.AddMembers(phone.createContext(), group, "newcomer")
				} else {
					positions[index], err = phone.RemoveMembers(phone.createContext(), group, "mallory")
				}
				harness.ExpectSuccess(t, "change the members", err)
			})
		}
		calls.Wait()
		for index, group := range groups {
			phones[index%userCount].sendMessage(group, "confidential")
		}
		time.Sleep(2 * time.Second)
		for index, group := range groups {
			members, _ := phones[index%userCount].ListMembers(group)
			if isAddition(index) && !slices.Contains(members, "newcomer") {
				t.Errorf("group %d: AddMembers returned %+v and no error, but the members are %v", index, positions[index], members)
			} else if !isAddition(index) && mallory.hasMessage(group, "confidential") {
				t.Errorf("group %d: RemoveMembers returned %+v and no error, but mallory has the events %s", index, positions[index], mallory.describeEvents(group))
			}
		}
	})
}
