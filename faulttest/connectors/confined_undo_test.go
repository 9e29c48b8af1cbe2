//go:build faulttest

package connectors

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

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
		result := c.runAdminWithToken(token, "undo", "kofi", "laptop", "--all", "--since", "1h")
		ama.sendMessage(group, "after the undo")
		members, err := ama.ListMembers(group)
		if err != nil || slices.Contains(members, "mallory") || slices.Contains(members, "trudy") {
			t.Errorf("ListMembers returned %q and error %v, expected neither mallory nor trudy: %s", members, err, result)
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

// S14. The contractor's stolen laptop empties the group, and an undo lets all but the intern return. Kofi then removes
// the contractor, and the partnership ends.
func TestFaultFormerPartnerReinstatesItsUser(t *testing.T) {
	c := startCluster(t, partnerOptions)
	kofi, contractor := c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("acme", "contractor")
	group := kofi.createGroup(contractor, c.enrolInOrganization("acme", "intern"))
	harness.RequireSuccess(t, "SyncGroup", contractor.SyncGroup(contractor.createContext(), group))
	_, err := contractor.RemoveMembers(contractor.createContext(), group, "kofi", "intern")
	harness.RequireSuccess(t, "RemoveMembers", err)
	harness.RequireSuccess(t, "LeaveGroup", contractor.LeaveGroup(contractor.createContext(), group))
	token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "acme"})
	c.runAdminWithToken(token, "revoke", "contractor", "laptop")
	arguments := []string{"undo", "contractor", "laptop"}
	for line := range strings.Lines(c.runAdminWithToken(token, "changes", "contractor", "laptop", "--since", "1h").output) {
		if strings.Contains(line, "undoable") && !strings.Contains(line, "intern") {
			arguments = append(arguments, strings.Fields(line)[0])
		}
	}
	if result := c.runAdminWithToken(token, arguments...); !waitUntil(time.Minute, func() bool { return canSend(kofi, group) }) {
		t.Fatalf("kofi has not rejoined: %s", result)
	}
	_, err = kofi.RemoveMembers(kofi.createContext(), group, "contractor")
	harness.RequireSuccess(t, "RemoveMembers", err)
	c.stopNodes()
	c.editConfigs(func(_ int, text string) string { return strings.Replace(text, partnerOptions.tables, "", 1) })
	c.startNodes()
	result := c.runAdminWithToken(token, "undo", "contractor", "laptop", "--all", "--since", "1h")
	if !regexp.MustCompile(`intern +needs add`).MatchString(result.output) {
		t.Errorf("expected the state \"needs add\" for intern: %s", result)
	}
}
