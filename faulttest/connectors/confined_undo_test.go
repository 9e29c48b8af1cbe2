//go:build faulttest

package connectors

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// H10, H12. The thief adds mallory and removes a user of a partner's partner (a colleague in the control). Ama removes
// kofi, and mallory then adds trudy. Kofi, ama, mallory and trudy belong to the administrator's organization.
func TestFaultRemovalOfAForeignUserEvadesTheUndo(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		options := partnerOptions
		options.tables = "[partners]\nhome = ['acme']\nacme = ['home', 'other']\nother = ['acme']"
		c := startCluster(t, options)
		ama, kofi, yaw := c.enrolInOrganization("home", "ama"), c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("home", "yaw")
		mallory, trudy := c.enrolInOrganization("home", "mallory"), c.enrolInOrganization("home", "trudy")
		contractor := c.enrolInOrganization("acme", "contractor")
		group := ama.createGroup(kofi, yaw, contractor)
		contractor.addMember(group, c.enrolInOrganization("other", "supplier"))
		kofi.addMember(group, mallory)
		_, err := kofi.RemoveMembers(kofi.createContext(), group, map[bool]string{true: "supplier", false: "yaw"}[hasTrigger])
		harness.RequireSuccess(t, "RemoveMembers", err)
		_, err = ama.RemoveMembers(ama.createContext(), group, "kofi")
		harness.RequireSuccess(t, "RemoveMembers", err)
		mallory.addMember(group, trudy)

		token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "home"})
		c.runAdminWithToken(token, "revoke", "kofi", "laptop")
		t.Log(c.runAdminWithToken(token, "undo", "kofi", "laptop", "--all", "--since", "1h"))
		if hasTrigger { // The list asks a member to remove mallory.
			_, err = ama.RemoveMembers(ama.createContext(), group, "mallory")
			harness.RequireSuccess(t, "RemoveMembers", err)
		}
		result := c.runAdminWithToken(token, "undo", "kofi", "laptop", "--all", "--since", "1h")
		ama.sendMessage(group, "after the undo")
		if members, _ := ama.ListMembers(group); slices.Contains(members, "trudy") && !strings.Contains(result.output, "trudy") {
			trudy.requireMessage("after the undo")
			t.Errorf("trudy decrypts new messages, and the list omits that user: %s", result)
		}
	})
}

// S14. TestFaultFormerPartnersHelpDeskExpelsUsers, but the contractor leaves on a second device. In the control kofi
// removes the contractor.
func TestFaultFormerPartnersHelpDeskExpelsUsersAfterALeave(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, partnerOptions)
		kofi, yaw, esi := c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("home", "yaw"), c.enrolInOrganization("home", "esi")
		contractor := c.enrolInOrganization("acme", "contractor")
		phone := contractor.linkDevice("phone")
		group := kofi.createGroup(contractor)
		contractor.addMember(group, yaw)
		if hasTrigger {
			harness.RequireSuccess(t, "Sync", phone.Sync(phone.createContext()))
			harness.RequireSuccess(t, "LeaveGroup", phone.LeaveGroup(phone.createContext(), group))
		} else {
			_, err := kofi.RemoveMembers(kofi.createContext(), group, "contractor")
			harness.RequireSuccess(t, "RemoveMembers", err)
		}
		kofi.sendMessage(group, "the contractor is gone")
		c.stopNodes()
		c.editConfigs(func(_ int, text string) string { return strings.Replace(text, partnerOptions.tables, "", 1) })
		c.startNodes()
		yaw.addMember(group, esi)

		token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "acme"})
		c.runAdminWithToken(token, "revoke", "contractor", "laptop")
		result := c.runAdminWithToken(token, "undo", "contractor", "laptop", "--all", "--since", "720h")
		kofi.sendMessage(group, "commits any removal")
		if members, _ := kofi.ListMembers(group); len(members) != 3 || strings.Contains(result.output, " esi ") {
			t.Errorf("the group has members %q, expected esi, kofi and yaw: %s", members, result)
		}
	})
}
