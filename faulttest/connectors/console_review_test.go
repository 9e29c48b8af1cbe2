//go:build faulttest

package connectors

import (
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/console"
	"korvel.example/korvel/faulttest/internal/harness"
)

// H9, H10, H12: an addition that the help desk may not undo does not hide the others from the console's review.
func TestFaultConsoleReviewsBesideAChangeThatNeedsAMember(t *testing.T) {
	c := startCluster(t, partnerOptions)
	ama, kofi, mallory := c.enrolInOrganization("home", "ama"), c.enrolInOrganization("home", "kofi"), c.enrolInOrganization("home", "mallory")
	project, finance := ama.createGroup(kofi), ama.createGroup(kofi)
	kofi.addMember(project, c.enrolInOrganization("acme", "contractor"))
	_, err := ama.RemoveMembers(ama.createContext(), project, "kofi")
	harness.RequireSuccess(t, "remove kofi", err)
	c.stopNodes()
	c.editConfigs(func(_ int, text string) string { return strings.Replace(text, partnerOptions.tables, "", 1) })
	c.startNodes()
	kofi.addMember(finance, mallory)

	token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin", "org": "home"})
	c.runAdminWithToken(token, "revoke", "kofi", "laptop")
	page := console.OpenUserPage(t, c.tls, c.buildPath("config/node-1/node.toml"), token, "kofi")
	page.WaitForText("#revocations", "Review and undo")
	page.ClickElement("#revocations a")
	page.WaitForText("#changes", "mallory")
	page.WaitForText("#changes", "A member of the group must reverse this change")
	page.ClickElement("#changes input")
	page.ClickElement("#undo-selected:enabled")
	page.ClickElement("#confirm")
	page.WaitForText("#changes", "Undone")
}
