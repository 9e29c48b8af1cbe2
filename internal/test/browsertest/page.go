// Package browsertest drives Chromium and Firefox for tests.
package browsertest

import (
	"context"
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/tier"
)

const pollInterval = 25 * time.Millisecond

// replyTimeout lets WaitUntil poll again if a script that raced a navigation gets no reply.
const replyTimeout = 45 * time.Second

// driver controls the one tab of a browser.
type driver interface {
	navigateTo(url string) error
	// evaluateScript takes a JavaScript expression whose value is a string.
	evaluateScript(expression string) (string, error)
	pressKeys(keys string) error
	// setMouse moves the mouse, and then presses or releases its primary button.
	setMouse(x, y int, isPressed bool) error
	setViewport(width, height int) error
	captureScreenshot() ([]byte, error)
}

// Page is a tab of any browser. Its methods fail the test on an error.
type Page struct {
	testing.TB
	ctx    context.Context
	driver driver
}

// RunInEachBrowser runs test as a parallel subtest for Chromium and for Firefox.
func RunInEachBrowser(t *testing.T, test func(t *testing.T, openPage OpenFunc)) {
	tier.SkipIfShort(t)
	for name, start := range map[string]func(context.Context, testing.TB, *tls.Config, ...string) driver{
		"chromium": startChromiumDriver, "firefox": startFirefoxDriver,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(ctx context.Context, config *tls.Config, addresses ...string) Page {
				return Page{t, ctx, start(ctx, t, config, addresses...)}
			})
		})
	}
}

// OpenFunc starts a browser that trusts the servers at addresses, or skips the test if that browser is not
// installed. ctx bounds every wait.
type OpenFunc func(ctx context.Context, config *tls.Config, addresses ...string) Page

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ForSubtest returns the same tab with methods that fail t, and whose waits ctx bounds.
func (p Page) ForSubtest(ctx context.Context, t testing.TB) Page { return Page{t, ctx, p.driver} }

// NavigateTo loads url.
func (p Page) NavigateTo(url string) {
	p.Helper()
	requireNoError(p.TB, p.driver.navigateTo(url))
}

// EvaluateScript returns the value of a JavaScript expression, converted to a string.
func (p Page) EvaluateScript(expression string) string {
	p.Helper()
	value, err := p.driver.evaluateScript("String(" + expression + ")")
	requireNoError(p.TB, err)
	return value
}

// WaitUntil polls a JavaScript expression, across navigations, until its value is truthy.
func (p Page) WaitUntil(format string, arguments ...any) {
	p.Helper()
	condition := fmt.Sprintf(format, arguments...)
	var pageText string
	for p.ctx.Err() == nil {
		if value, _ := p.driver.evaluateScript("String(Boolean(" + condition + "))"); value == "true" {
			return
		}
		if text, err := p.driver.evaluateScript("document.body.innerText"); err == nil {
			pageText = text
		}
		time.Sleep(pollInterval)
	}
	p.Fatalf("timeout while waiting until %s; the page shows:\n%s", condition, pageText)
}

// WaitForText waits until the element at selector is rendered and contains expected.
func (p Page) WaitForText(selector, expected string) {
	p.Helper()
	p.WaitUntil("(e => e.checkVisibility() && e.innerText.includes(%q))(document.querySelector(%q))", expected, selector)
}

// PressKeys types keys, in which '\r' is Enter, '\t' Tab, '\b' Backspace and '\x1b' Escape.
func (p Page) PressKeys(keys string) {
	p.Helper()
	requireNoError(p.TB, p.driver.pressKeys(keys))
}

// SetViewport sets the size of the page in CSS pixels.
func (p Page) SetViewport(width, height int) {
	p.Helper()
	requireNoError(p.TB, p.driver.setViewport(width, height))
}

// CaptureScreenshot returns the viewport as a PNG image.
func (p Page) CaptureScreenshot() []byte {
	p.Helper()
	image, err := p.driver.captureScreenshot()
	requireNoError(p.TB, err)
	return image
}
