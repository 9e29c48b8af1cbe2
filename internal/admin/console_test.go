package admin_test

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"korvel.example/korvel/internal/browsertest"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/signin"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the console")

type browser struct {
	*testing.T
	ctx context.Context
}

// openConsole starts Chromium on the first node's console, trusting only that node's key.
func openConsole(t *testing.T) browser {
	address := shared.Cluster.Nodes()[0].WebAddress
	ctx := browsertest.StartChromium(newTestContext(t), t, shared.Cluster.ClientTLSConfig(), address)
	requireNoError(t, chromedp.Do(ctx, chromedp.Navigate("https://"+address)))
	return browser{t, ctx}
}

func (b browser) clickElement(selector string) {
	b.Helper()
	requireNoError(b.T, chromedp.Do(b.ctx, chromedp.Click(selector)))
}

func (b browser) waitForText(selector, expected string) {
	b.Helper()
	browsertest.WaitForText(b.ctx, b.T, selector, expected)
}

// signInAs signs in at the development issuer and waits until resultSelector is visible.
func (b browser) signInAs(user, resultSelector string) {
	b.Helper()
	b.clickElement("#sign-in")
	requireNoError(b.T, chromedp.Do(b.ctx, chromedp.SendKeys("input[name=user]", user+"\r"), chromedp.WaitVisible(resultSelector)))
}

func (b browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		requireNoError(b.T, err)
		requireNoError(b.T, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

func TestConsoleRevokesDeviceInBrowser(t *testing.T) {
	const user, laptopName = "kofi<b>&co#1", `<img src=x onerror="alert(1)"> laptop`
	b := openConsole(t)
	laptop, err := shared.StartDevice(b.ctx, deviceengine.Enrol, shared.BuildConfig(user, laptopName))
	requireNoError(t, err)
	phone, err := shared.StartDevice(b.ctx, laptop.LinkSibling, shared.BuildConfig(user, "phone"))
	requireNoError(t, err)
	for range 3 {
		_, err := phone.CreateGroup(b.ctx)
		requireNoError(t, err)
	}
	phone.Disconnect()

	b.signInAs("ama", "#error")
	b.waitForText("#error", "not an administrator")
	b.signInAs(signin.DevelopmentAdministrator, "#prefix")
	requireNoError(t, chromedp.Do(b.ctx, chromedp.SendKeys("#prefix", "kofix")))
	b.waitForText("#users", "No user matches")
	requireNoError(t, chromedp.Do(b.ctx, chromedp.SendKeys("#prefix", "\b")))
	b.clickElement("#users a")
	b.waitForText("#user", user)
	b.waitForText("#devices", laptopName)

	b.clickElement("#devices tr:nth-child(2) button")
	b.waitForText("#confirmation", laptopName)
	b.saveScreenshot("confirmation")
	b.clickElement("button#confirm")
	b.waitForText("#revocations", "Locked out and sealed")
	b.waitForText("#revocations", "0 refreshed, 0 evicted, 3 pending")
	b.waitForText("#revocations", "Waiting for another device")
	b.saveScreenshot("pending")

	phone.Connect()
	b.waitForText("#revocations", "3 refreshed, 0 evicted, 0 pending")
	b.waitForText("#revocations", "Done")
	b.waitForText("#audit", "administrator admin")

	b.clickElement("#cluster-link")
	b.waitForText("#cluster-view", "account-0")
	b.saveScreenshot("cluster")
	b.clickElement("#sign-out")
	requireNoError(t, chromedp.Do(b.ctx, chromedp.WaitVisible("#sign-in")))
}
