//go:build faulttest

package connectors

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// S14: the administrator of a removed user reaches the group only while its users' organization is a partner.
func TestFaultFormerPartnersHelpDeskExpelsUsers(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasPartnershipEnded bool) {
		c := startCluster(t, partnerOptions)
		kofi, yaw, esi := c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("home", "yaw"), c.enrolInOrganization("home", "esi")
		contractor := c.enrolInOrganization("acme", "contractor")
		group := kofi.createGroup(contractor)
		contractor.addMember(group, yaw)
		_, err := kofi.RemoveMembers(kofi.createContext(), group, "contractor")
		harness.RequireSuccess(t, "RemoveMembers", err)
		expectedMembers := "[kofi]"
		if hasPartnershipEnded {
			expectedMembers = "[esi kofi yaw]"
			c.stopNodes()
			c.editConfigs(func(_ int, text string) string { return strings.Replace(text, partnerOptions.tables, "", 1) })
			c.startNodes()
		}
		yaw.addMember(group, esi)
		esi.Disconnect()
		kofi.sendMessage(group, "unread")

		token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "acme"})
		c.runAdminWithToken(token, "revoke", "contractor", "laptop")
		result := c.runAdminWithToken(token, "undo", "contractor", "laptop", "--all", "--since", "720h")
		if result.exitCode != 0 || strings.Contains(result.output, " esi ") == hasPartnershipEnded {
			t.Errorf("expected esi in the list only during the partnership, got %s", result)
		}
		kofi.sendMessage(group, "commits any removal")
		if members, _ := kofi.ListMembers(group); fmt.Sprint(slices.Sorted(slices.Values(members))) != expectedMembers {
			t.Fatalf("the group has members %q, expected %s", members, expectedMembers)
		}
		if hasPartnershipEnded {
			esi.Connect()
			esi.requireMessage("unread")
		}
	})
}

// S12, H10: the list does not ask for the addition of a deactivated user, whose name may mean another person.
func TestFaultUndoAdviceNamesAnotherPerson(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	ama, yaw, phone := c.enrolUser("ama", "desktop"), c.enrolUser("yaw", "desktop"), c.enrolUser("kofi", "phone")
	laptop := phone.linkDevice("laptop")
	group := ama.createGroup(laptop, yaw, c.enrolUser("esi", "desktop"), c.enrolUser("abena", "desktop"))
	_, err := laptop.RemoveMembers(laptop.createContext(), group, "ama", "yaw", "esi", "abena")
	harness.RequireSuccess(t, "RemoveMembers", err)
	for _, user := range []string{"ama", "esi", "abena"} { // Their accounts are in kofi's shard and in others.
		c.requireAdmin("deactivate", user, "--yes")
	}
	c.enrolPerson(c.createPerson("another subject", "ama"), "desktop")
	c.requireAdmin("revoke", "kofi", "laptop", "--watch")
	list := c.requireAdmin("changes", "kofi", "laptop", "--since", "1h")
	if strings.Count(list, "must add") != 1 || !strings.Contains(list, `must add "yaw"`) {
		t.Errorf("expected the advice to add only yaw:\n%s", list)
	}
}

// H11: an ID covers what its list showed, even if a relative --since has since moved past the first addition.
func TestFaultRepeatedRelativeSinceNarrowsTheUndo(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	ama, phone, mallory := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone"), c.enrolUser("mallory", "laptop")
	laptop := phone.linkDevice("laptop")
	group := ama.createGroup(laptop)
	mallory.Disconnect()
	_, err := laptop.AddMembers(laptop.createContext(), group, "mallory")
	harness.RequireSuccess(t, "AddMembers", err)
	ama.sendMessage(group, "confidential")
	_, err = ama.RemoveMembers(ama.createContext(), group, "mallory")
	harness.RequireSuccess(t, "RemoveMembers", err)
	laterSince := time.Now().Format(time.RFC3339Nano)
	_, err = laptop.AddMembers(laptop.createContext(), group, "mallory")
	harness.RequireSuccess(t, "AddMembers", err)
	c.requireAdmin("revoke", "kofi", "laptop", "--watch")
	id := strings.Fields(strings.Split(c.requireAdmin("changes", "kofi", "laptop", "--since", "1h"), "\n")[1])[0]
	list := c.requireAdmin("undo", "kofi", "laptop", id, "--since", laterSince)
	if complete := c.requireAdmin("changes", "kofi", "laptop", "--since", "1h"); list != complete {
		t.Errorf("the undo printed\n%s\nbut the original list is now\n%s", list, complete)
	}
}

// H10: an undo without --since prints the states for the time in its ID.
func TestFaultUndoByIDOmitsUndoableChanges(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
	mallory, trudy := c.enrolUser("mallory", "laptop"), c.enrolUser("trudy", "laptop")
	laptop := phone.linkDevice("laptop")
	group := ama.createGroup(laptop)
	mallory.Disconnect()
	trudy.Disconnect()
	_, err := laptop.AddMembers(laptop.createContext(), group, "mallory", "trudy")
	harness.RequireSuccess(t, "AddMembers", err)
	ama.sendMessage(group, "confidential")
	_, err = ama.RemoveMembers(ama.createContext(), group, "mallory", "trudy")
	harness.RequireSuccess(t, "RemoveMembers", err)
	c.requireAdmin("revoke", "kofi", "laptop", "--watch")
	id := strings.Fields(strings.Split(c.requireAdmin("changes", "kofi", "laptop", "--since", "1h"), "\n")[1])[0]
	if list := c.requireAdmin("undo", "kofi", "laptop", id); !strings.Contains(list, "Added users who can still read: 1.") {
		t.Errorf("expected one user who can still read:\n%s", list)
	}
}

func TestHeldDeviceUndoesWithALargeToken(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	phone := c.enrolUser("kofi", "phone")
	laptop := phone.linkDevice("laptop")
	laptop.createGroup(c.enrolUser("mallory", "laptop"))
	c.requireAdmin("revoke", "kofi", "laptop", "--watch")
	phone.person.claims["padding"] = strings.Repeat("x", 11<<10) // The encoded token has over 15 KiB.
	changes, err := phone.UndoAllMembershipChanges(phone.createContext(), laptop.ID(), time.Now().Add(-time.Hour))
	if err != nil || len(changes) != 1 || changes[0].State.String() != "UNDONE" {
		t.Errorf("the undo returned %v and error %v, expected one undone change", changes, err)
	}
}
