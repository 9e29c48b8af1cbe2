// Package console opens the help desk's web console of a node process.
package console

import (
	"crypto/tls"
	"fmt"
	"regexp"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/test/browsertest"
)

// OpenUserPage returns the page of user in Chromium, with a session of token, at the node whose configuration is at configPath.
func OpenUserPage(t *testing.T, tlsConfig *tls.Config, configPath, token, user string) browsertest.Page {
	port := regexp.MustCompile(`(?m)^\s*web = .*:(\d+)`).FindSubmatch(harness.ReadFile(t, configPath))[1]
	address := fmt.Sprintf("127.0.0.1:%s", port)
	page := browsertest.OpenChromium(harness.CreateContext(t, 2*time.Minute), t, tlsConfig, address)
	page.NavigateTo("https://" + address + "/console.css")
	page.EvaluateScript(fmt.Sprintf(`String(sessionStorage.setItem("session", JSON.stringify({user: "admin", idToken: %q})))`, token))
	page.NavigateTo("https://" + address + "/#user=" + user)
	return page
}
