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
		testUndoByFormerPartner(t, map[bool]string{true: "phone"}[hasTrigger])
	})
}

// S14. The contractor leaves on the device that has added yaw, as a thief would.
func TestFaultFormerPartnerExpelsUsersAfterALeaveOnTheSameDevice(t *testing.T) {
	testUndoByFormerPartner(t, "laptop")
}

// testUndoByFormerPartner has kofi remove the contractor if leavingDevice is empty.
func testUndoByFormerPartner(t *testing.T, leavingDevice string) {
	c := startCluster(t, partnerOptions)
	kofi, yaw, esi := c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("home", "yaw"), c.enrolInOrganization("home", "esi")
	contractor := c.enrolInOrganization("acme", "contractor")
	phone := contractor.linkDevice("phone")
	group := kofi.createGroup(contractor)
	contractor.addMember(group, yaw)
	if leaver := map[string]*application{"phone": phone, "laptop": contractor}[leavingDevice]; leaver != nil {
		harness.RequireSuccess(t, "Sync", leaver.Sync(leaver.createContext()))
		harness.RequireSuccess(t, "LeaveGroup", leaver.LeaveGroup(leaver.createContext(), group))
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
}

// H12. A thief of two devices adds a partner's user, who adds a partner's partner, and leaves on the second device.
func TestFaultLeaveOnASecondDeviceEvadesNoUndo(t *testing.T) {
	options := partnerOptions
	options.tables = "[partners]\nhome = ['acme']\nacme = ['home', 'other']\nother = ['acme']"
	c := startCluster(t, options)
	ama, kofi, mallory := c.enrolInOrganization("home", "ama"), c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("acme", "mallory")
	phone := kofi.linkDevice("phone")
	group := ama.createGroup(kofi)
	kofi.addMember(group, mallory)
	mallory.addMember(group, c.enrolInOrganization("other", "trudy"))
	harness.RequireSuccess(t, "Sync", phone.Sync(phone.createContext()))
	harness.RequireSuccess(t, "LeaveGroup", phone.LeaveGroup(phone.createContext(), group))
	ama.sendMessage(group, "kofi is gone")

	token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "home"})
	c.runAdminWithToken(token, "revoke", "kofi", "laptop")
	result := c.runAdminWithToken(token, "undo", "kofi", "laptop", "--all", "--since", "1h")
	ama.sendMessage(group, "after the undo")
	if members, err := ama.ListMembers(group); !slices.Equal(members, []string{"ama"}) {
		t.Errorf("ListMembers returned %q and error %v, expected only ama: %s", members, err, result)
	}
}

// H5. A partner's help desk expels yaw.
func TestFaultPartnersUndoIsAuditedOnlyThere(t *testing.T) {
	c := startCluster(t, partnerOptions)
	kofi, contractor := c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("acme", "contractor")
	contractor.addMember(kofi.createGroup(contractor), c.enrolInOrganization("home", "yaw"))
	token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "acme"})
	c.runAdminWithToken(token, "revoke", "contractor", "laptop")
	result := c.runAdminWithToken(token, "undo", "contractor", "laptop", "--all", "--since", "1h")
	isAudited := func(token, user string) bool {
		output := c.runAdminWithToken(token, "audit", user).output
		return strings.Contains(output, "undo") && strings.Contains(output, "yaw")
	}
	if !waitUntil(callTimeout, func() bool { return isAudited(token, "contractor") }) {
		t.Fatalf("the partner's audit log lacks the undo: %s", result)
	}
	token = c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "home"})
	if !waitUntil(3*time.Second, func() bool { return isAudited(token, "yaw") }) {
		t.Errorf("the audit log of the expelled user lacks the undo: %s", c.runAdminWithToken(token, "audit", "yaw"))
	}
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

// H10, H12. The thief of one device adds mallory, of a partner. Mallory removes kofi, adds him again and undoes that
// addition from her second device (in the control she only removes him). She then adds trudy. The partnership ends
// before the help desk's undo.
func TestFaultAccomplicesUndoEvadesTheUndoAfterAPartnershipEnds(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, partnerOptions)
		ama, kofi := c.enrolInOrganization("home", "ama"), c.enrolInOrganization("home", "kofi")
		mallory, trudy := c.enrolInOrganization("acme", "mallory"), c.enrolInOrganization("acme", "trudy")
		secondDevice := mallory.linkDevice("phone")
		group := ama.createGroup(kofi)
		kofi.addMember(group, mallory)
		harness.RequireSuccess(t, "Sync", mallory.Sync(mallory.createContext()))
		_, err := mallory.RemoveMembers(mallory.createContext(), group, "kofi")
		harness.RequireSuccess(t, "RemoveMembers", err)
		if hasTrigger {
			secondDevice.addMember(group, kofi)
			_, err = mallory.Revoke(mallory.createContext(), secondDevice.ID())
			harness.RequireSuccess(t, "Revoke", err)
			_, err = mallory.UndoAllMembershipChanges(mallory.createContext(), secondDevice.ID(), time.Now().Add(-time.Hour))
			harness.RequireSuccess(t, "UndoAllMembershipChanges", err)
		}
		mallory.addMember(group, trudy)

		token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "home"})
		c.runAdminWithToken(token, "revoke", "kofi", "laptop")
		c.stopNodes()
		c.editConfigs(func(_ int, text string) string { return strings.Replace(text, partnerOptions.tables, "", 1) })
		c.startNodes()
		result := c.runAdminWithToken(token, "undo", "kofi", "laptop", "--all", "--since", "1h")
		t.Log(result)
		ama.sendMessage(group, "after the undo")
		members, err := ama.ListMembers(group)
		if !slices.Equal(members, []string{"ama"}) {
			t.Errorf("ListMembers returned %q and error %v, expected only ama; mallory reads: %t, trudy reads: %t", members, err,
				mallory.waitForMessage(5*time.Second, "after the undo"), trudy.waitForMessage(5*time.Second, "after the undo"))
		}
	})
}
