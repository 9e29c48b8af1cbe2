//go:build faulttest

package connectors

import (
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// S11, S12. The provider gives an address to an existing user instead of a new one. The former holder's
// account is not marked as reassigned, so a claim of the address selects it with no ambiguity error.
func TestFaultRenameOntoUsedNameInvitesFormerHolder(t *testing.T) {
	runWithControl(t, func(t *testing.T, isExistingUser bool) {
		const address = "ama@example.com"
		c := startCluster(t, clusterOptions{})
		kofi := c.enrolUser("kofi@example.com", "laptop")
		formerHolder := c.enrolPerson(c.createPerson("contractor", address), "laptop")
		var holder *application
		if isExistingUser {
			holder = c.enrolPerson(c.createPerson("employee", "ama.owusu@example.com"), "laptop")
			holder.person.claims["email"] = address
			holder.linkDevice("phone") // The sign-in stores the new name.
		} else {
			holder = c.enrolPerson(c.createPerson("employee", address), "laptop")
		}
		t.Log(c.requireAdmin("devices", holder.User()))

		group := kofi.createGroup()
		_, err := kofi.AddMembers(kofi.createContext(), group, "Ama@example.com")
		t.Logf("AddMembers with another spelling: %v", err)
		if _, err = kofi.AddMembers(kofi.createContext(), group, address); err != nil {
			t.Logf("AddMembers: %v", err)
			return
		}
		kofi.sendMessage(group, "confidential")
		if formerHolder.waitForMessage(5*time.Second, "confidential") {
			t.Errorf("AddMembers(%q) added the former holder, who decrypted the next message; expected an ambiguity error", address)
		}
	})
}

// S12, docs/identity.md: once the former holder is deactivated, "the name means the new holder". If the former
// holder was ever in the group, RemoveMembers cancels that account's rejoin instead, which succeeds with no effect.
func TestFaultRemoveByReusedNameSucceedsWithoutRemoving(t *testing.T) {
	runWithControl(t, func(t *testing.T, wasFormerHolderMember bool) {
		const address = "intern@example.com"
		c := startCluster(t, clusterOptions{})
		kofi, formerHolder := c.enrolUser("kofi@example.com", "laptop"), c.enrolPerson(c.createPerson("first", address), "laptop")
		group := kofi.createGroup()
		if wasFormerHolderMember {
			kofi.addMember(group, formerHolder)
		}
		c.requireAdmin("deactivate", address, "--yes")
		c.requireAdmin("status", address, "--watch")
		holder := c.enrolPerson(c.createPerson("second", address), "laptop")
		_, err := kofi.AddMembers(kofi.createContext(), group, address)
		harness.RequireSuccess(t, "AddMembers", err)
		kofi.sendMessage(group, "before the removal")
		holder.requireMessage("before the removal")

		if _, err := kofi.RemoveMembers(kofi.createContext(), group, address); err != nil {
			t.Logf("RemoveMembers: %v", err)
			return
		}
		kofi.sendMessage(group, "after the removal")
		if holder.waitForMessage(5*time.Second, "after the removal") {
			t.Errorf("AddMembers and then RemoveMembers of %q succeeded, and the added user decrypted the next message", address)
		}
	})
}

// S12, docs/identity.md: "RemoveMembers accepts any spelling of an ID". The spelling is corrected from the leaves only.
func TestFaultRemoveEvictedUserByOtherSpelling(t *testing.T) {
	runWithControl(t, func(t *testing.T, isEvicted bool) {
		c := startCluster(t, clusterOptions{})
		ama, phone := c.enrolUser("ama@example.com", "laptop"), c.enrolUser("Kofi.Mensah@example.com", "phone")
		phone.linkDevice("laptop")
		group := ama.createGroup(phone)
		if phone.Disconnect(); isEvicted {
			c.requireAdmin("revoke", phone.User(), "laptop")
		}
		ama.sendMessage(group, "evicts a stale leaf")
		_, err := ama.RemoveMembers(ama.createContext(), group, "kofi.mensah@example.com")
		ama.sendMessage(group, "after the removal")
		if phone.Connect(); phone.waitForMessage(10*time.Second, "after the removal") {
			t.Errorf("RemoveMembers returned %q, and the user decrypted the next message", err)
		}
	})
}

// B7, S12. The address is also the ID of its deactivated former holder, whose old revocation is reported.
func TestFaultRevokeByReusedNameReportsDone(t *testing.T) {
	runWithControl(t, func(t *testing.T, isExactSpelling bool) {
		const address = "ama@example.com"
		c := startCluster(t, clusterOptions{})
		c.enrolPerson(c.createPerson("first", address), "laptop")
		c.requireAdmin("deactivate", address, "--yes")
		c.requireAdmin("status", address, "--watch")
		kofi, laptop := c.enrolUser("kofi@example.com", "laptop"), c.enrolPerson(c.createPerson("second", address), "laptop")
		group := kofi.createGroup(laptop)
		result := c.runAdmin("revoke", map[bool]string{true: address, false: "Ama@example.com"}[isExactSpelling], "laptop")
		kofi.sendMessage(group, "after the revocation")
		if result.exitCode == 0 && laptop.waitForMessage(5*time.Second, "after the revocation") {
			t.Errorf("the stolen laptop decrypted a message after this result: %s", result)
		}
	})
}

// S12, docs/identity.md: AddMembers accepts an ID. A partner's ID selects a colleague who has it as their name.
func TestFaultPartnerIDInvitesNamesake(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasNamesake bool) {
		c := startCluster(t, partnerOptions)
		partner, ama := c.enrolInOrganization("acme", "jsmith"), c.enrolInOrganization("home", "ama")
		colleague := c.enrolInOrganization("home", map[bool]string{true: "jsmith", false: "jdoe"}[hasNamesake])
		group := ama.createGroup()
		if _, err := ama.AddMembers(ama.createContext(), group, partner.User()); err == nil {
			ama.sendMessage(group, "reply to the partner")
			if colleague.waitForMessage(5*time.Second, "reply to the partner") {
				t.Errorf("AddMembers with the ID %q added user %q, who decrypted the next message", partner.User(), colleague.User())
			}
		}
	})
}

// H4. As TestFaultRevokeByReusedNameReportsDone, when the new holder leaves the company.
func TestFaultDeactivateByReusedNameReportsSuccess(t *testing.T) {
	runWithControl(t, func(t *testing.T, isExactSpelling bool) {
		const address = "ama@example.com"
		c := startCluster(t, clusterOptions{})
		c.enrolPerson(c.createPerson("first", address), "laptop")
		c.requireAdmin("deactivate", address, "--yes")
		laptop := c.enrolPerson(c.createPerson("second", address), "laptop")
		result := c.runAdmin("deactivate", map[bool]string{true: address, false: "Ama@example.com"}[isExactSpelling], "--yes")
		if result.exitCode == 0 && laptop.readState() == "ACTIVE" {
			t.Errorf("the holder of the address is still active after this result: %s", result)
		}
	})
}

// S12, S14, docs/identity.md: "A name means a user of the caller's own organization before a partner's".
func TestFaultDeactivatedColleagueNameInvitesPartner(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDeactivated bool) {
		c := startCluster(t, partnerOptions)
		colleague, ama, partner := c.enrolInOrganization("home", "jsmith"), c.enrolInOrganization("home", "ama"), c.enrolInOrganization("acme", "jsmith")
		if token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "home"}); isDeactivated {
			c.runAdminWithToken(token, "deactivate", colleague.User(), "--yes")
		}
		group := ama.createGroup()
		if _, err := ama.AddMembers(ama.createContext(), group, "JSmith"); err == nil {
			ama.sendMessage(group, "internal")
			if partner.waitForMessage(5*time.Second, "internal") {
				t.Errorf("AddMembers with a spelling of a colleague's ID %q added %q of another organization, who decrypted the next message", colleague.User(), partner.User())
			}
		}
	})
}

var partnerOptions = clusterOptions{signInKeys: "organization_claim = 'org'", tables: "[partners]\nhome = ['acme']\nacme = ['home']"}

func (c *cluster) enrolInOrganization(organization, name string) *application {
	return c.enrolPerson(&person{c.provider, claims{"sub": organization + name, "email": name, "org": organization}}, "laptop")
}
