package admin_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/browsertest"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the console")

const scenarioTimeout = 90 * time.Second

// consolePage is the console of a cluster's first node.
type consolePage struct {
	browsertest.Page
	*fixture.Fixture
	ctx context.Context
}

type consoleScenario struct {
	name string
	run  func(consolePage)
}

// runScenarios runs scenarios in order, each after a new sign-in, on one cluster for each browser.
func runScenarios(t *testing.T, scenarios []consoleScenario) {
	browsertest.RunInEachBrowser(t, func(t *testing.T, openPage browsertest.OpenFunc) {
		ctx, cancel := context.WithCancel(context.Background())
		t.Cleanup(cancel)
		startContext, cancelStart := context.WithTimeout(ctx, scenarioTimeout)
		t.Cleanup(cancelStart)
		options := localcluster.Options{NodeCount: 3, GatewayCount: 1, Configure: func(config *node.Config) {
			config.SignIn.UserClaim = signin.DevelopmentNameClaim // Unlike a subject, a name can pass to another person.
		}}
		running, err := fixture.Start(startContext, options)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, running.Close()) })
		address := running.Cluster.Nodes()[0].WebAddress
		page := openPage(ctx, running.Cluster.ClientTLSConfig(), address)
		for _, scenario := range scenarios {
			t.Run(scenario.name, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(ctx, scenarioTimeout)
				defer cancel()
				p := consolePage{page.ForSubtest(ctx, t), running, ctx}
				p.SetViewport(1280, 900)
				p.NavigateTo("about:blank")
				p.NavigateTo("https://" + address)
				if p.EvaluateScript("'session' in sessionStorage") == "true" {
					p.signOut()
				}
				p.signInAs(signin.DevelopmentAdministrator)
				p.waitForFocus("#prefix")
				scenario.run(p)
			})
		}
	})
}

// signOut waits for the reload, because the previous page also shows the sign-in button until then.
func (p consolePage) signOut() {
	p.Helper()
	p.EvaluateScript("window.isPreviousPage = true")
	p.ClickElement("#sign-out")
	p.WaitUntil("!window.isPreviousPage")
}

func (p consolePage) signInAs(user string) {
	p.Helper()
	p.ClickElement("#sign-in")
	p.ClickElement("input[name=user]")
	p.PressKeys(user + "\r")
}

func (p consolePage) requireSuccess(_ any, err error) {
	p.Helper()
	requireNoError(p.TB, err)
}

func (p consolePage) startDevice(start fixture.StartFunc, user, name string) *fixture.Device {
	p.Helper()
	started, err := p.StartDevice(p.ctx, start, p.BuildConfig(user, name))
	requireNoError(p.TB, err)
	return started
}

func (p consolePage) enrolUser(user string) *fixture.Device {
	p.Helper()
	return p.startDevice(engine.Enrol, user, "laptop")
}

func (p consolePage) openUser(user string) {
	p.Helper()
	p.EvaluateScript(fmt.Sprintf("location.hash = new URLSearchParams({ user: %q })", user))
	p.WaitForText("#user", user)
}

// enterTheftDate uses a script, because the keys for a date depend on the browser's locale.
func (p consolePage) enterTheftDate(date string) {
	p.Helper()
	p.EvaluateScript(fmt.Sprintf(
		`Object.assign(document.querySelector("#since-date"), { value: %q }).dispatchEvent(new Event("input"))`, date))
}

func (p consolePage) waitForFocus(selector string) {
	p.Helper()
	p.WaitUntil("document.activeElement.matches(%q)", selector)
}

func (p consolePage) waitUntilHidden(selector string) {
	p.Helper()
	p.WaitUntil("!document.querySelector(%q)?.checkVisibility()", selector)
}

func (p consolePage) waitForRowCount(selector string, expected int) {
	p.Helper()
	p.WaitUntil("document.querySelectorAll(%q).length === %d", selector+" tr:has(td)", expected)
}

// requireInViewport also requires that nothing on the page scrolls horizontally.
func (p consolePage) requireInViewport(selector string) {
	p.Helper()
	p.WaitUntil(`(box => box.width > 0 && box.left >= 0 && box.top >= 0 && box.right <= innerWidth && box.bottom <= innerHeight)(
		document.querySelector(%q).getBoundingClientRect())`, selector)
	p.WaitUntil("[...document.querySelectorAll('html, .card, dialog')].every(e => e.scrollWidth <= e.clientWidth)")
}

// interceptCalls makes the page's calls of method wait for a JavaScript promise before they are sent.
func (p consolePage) interceptCalls(method, promise string) {
	p.Helper()
	p.EvaluateScript(fmt.Sprintf(`(window.originalFetch ??= fetch, window.fetch = async (url, options) => {
		if (url.includes(%q)) await %s;
		return originalFetch(url, options);
	})`, method, promise))
}

func (p consolePage) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		path := filepath.Join(*screenshotDirectory, strings.Split(p.Name(), "/")[1]+"-"+name+".png")
		requireNoError(p.TB, os.WriteFile(path, p.CaptureScreenshot(), 0o644))
	}
}

func buildRevokeSelector(d *fixture.Device) string { return "#revoke-" + d.ID().String() }

func abbreviateID(d *fixture.Device) string { return d.ID().String()[:12] }
