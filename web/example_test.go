//go:build browsertest

package web_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/test/browsertest"
)

var screenshotDirectory = flag.String("screenshots", "", "save the pages of TestTheftInTheExampleChat in this directory")

var buildKorvel = sync.OnceValue(func() string {
	path := filepath.Join(siteDirectory, "korvel")
	command := exec.Command("go", "build", "-o", path, "../cmd/korvel")
	command.Stderr = os.Stderr
	return requireValue(path, command.Run())
})

func (p chatPage) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		path := filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%s.png", filepath.Base(p.Name()), name))
		requireValue(0, os.WriteFile(path, p.CaptureScreenshot(), 0o644))
	}
}

// startDevice fills the form of a browser without a device, and presses the button whose value is method.
func (p chatPage) startDevice(method, user, deviceName string) {
	p.NavigateTo(p.url)
	p.ClickElement("#start input")
	p.PressKeys(user + "\t" + deviceName)
	p.ClickElement(fmt.Sprintf("#start [value=%q]", method))
}

func (p chatPage) enrolBrowser(user string) {
	p.startDevice("enrolDevice", user, "laptop")
	p.signInUntil("#status", "Signed in as "+user)
}

func (p chatPage) linkBrowser(approver chatPage, user, deviceName string) {
	p.startDevice("linkDevice", user, deviceName)
	approver.submitForm("#approve", p.readLinkCode())
	p.WaitForText("#status", "Signed in as "+user)
}

// Only browsers and "korvel dev" take part. The thief links a tablet, adds mallory to a group and creates another.
func TestTheftInTheExampleChat(t *testing.T) {
	t.Parallel()
	browsertest.RunInEachBrowser(t, func(t *testing.T, openPage browsertest.OpenFunc) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
		t.Cleanup(cancel)
		profilePath := filepath.Join(t.TempDir(), profile.FileName)
		waitForLine(t, startProgram(t, buildKorvel(), "dev", "--directory", filepath.Dir(profilePath)), "The cluster is ready")
		cluster, url := requireValue(profile.Load(profilePath)), serveSite(t, profilePath)
		openBrowser := func() chatPage {
			return chatPage{Page: openPage(ctx, requireValue(cluster.LoadTLSConfig()), cluster.Addresses...), url: url}
		}
		laptop, phone, tablet, ama, mallory := openBrowser(), openBrowser(), openBrowser(), openBrowser(), openBrowser()
		laptop.enrolBrowser("kofi")
		ama.enrolBrowser("ama")
		mallory.enrolBrowser("mallory")
		phone.linkBrowser(laptop, "kofi", "phone")
		phone.submitForm("#create", "ama")
		ama.WaitForText("#messages", "(joined)")
		ama.submitForm("#send", "Lunch at one?")
		laptop.WaitForText("#messages", "ama: Lunch at one?")
		ama.submitForm("#verify", "kofi")
		ama.WaitForText("#safety-number", "kofi: ")
		phone.submitForm("#verify", "ama")
		phone.WaitForText("#safety-number", ama.EvaluateScript(`document.querySelector("#safety-number").textContent.match(/kofi: .*/)[0]`))

		tablet.linkBrowser(laptop, "kofi", "tablet")
		phone.WaitForText("#notices", "The device tablet was linked")
		laptop.submitForm("#add", "mallory")
		ama.WaitForText("#messages", "mallory added")
		ama.WaitUntil(`document.querySelector("#groups").textContent.includes("kofi, ama, mallory")`)
		laptop.submitForm("#create", "mallory")
		mallory.WaitUntil(`document.querySelector("#groups").length == 2`)

		phone.NavigateTo(url)
		phone.WaitForText("#devices", "tablet (active, approved by laptop)")
		phone.EvaluateScript(fmt.Sprintf(`(s => (s.value = %q, s.onchange()))(document.querySelector("#groups"))`,
			ama.EvaluateScript(`document.querySelector("#groups").value`)))
		phone.ClickElement("#devices button")
		phone.WaitForText("#sign-in", "kofi")
		phone.saveScreenshot("sign-in")
		phone.signInUntil("#revocation", "laptop is revoked: 2 of 2 groups have new keys")
		laptop.WaitForText("#status", "was revoked")

		// The review removes the tablet and the first addition, and the undo reverses the other.
		phone.WaitForText("#review", "The device tablet was linked")
		phone.ClickElement("#review-devices input")
		phone.ClickElement("#review-additions input")
		phone.saveScreenshot("review")
		phone.ClickElement("#review button")
		phone.signInUntil("#undo", "(undone)")
		tablet.WaitForText("#status", "was revoked")
		phone.ClickElement("#changes input:enabled")
		phone.saveScreenshot("undo")
		phone.ClickElement("#undo button")
		phone.signInUntil("#changes:not(:has(:enabled))", "(undone)")

		phone.ClickElement("#devices .erase")
		phone.ClickElement("#confirm-erasure [value=erase]")
		phone.signInUntil("#devices", "Erasure")
		laptop.WaitForText("#status", "was revoked, and its data is erased")
		tablet.WaitUntil(`document.querySelector("#status").textContent == "This device was revoked"`)

		phone.submitForm("#send", "My laptop was stolen")
		ama.WaitForText("#messages", "kofi: My laptop was stolen")
		ama.WaitForText("#messages", "mallory removed")
		mallory.WaitForText("#messages", "(removed)")
		phone.saveScreenshot("done")
		if text := mallory.EvaluateScript("document.body.innerText"); strings.Contains(text, "My laptop") {
			t.Errorf("mallory reads the group after her removal:\n%s", text)
		}
	})
}
