//go:build browsertest || faulttest

// Package web_test installs the packed npm package beside a copy of the example chat, and drives that in browsers.
package web_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/browsertest"
)

var siteDirectory string

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	siteDirectory = requireValue(os.MkdirTemp("", "korvel-web"))
	defer os.RemoveAll(siteDirectory)
	m.Run()
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func runNPM(directory string, arguments ...string) error {
	command := exec.Command("npm", append(arguments, "--offline", "--no-audit", "--no-update-notifier")...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("npm %v: %w\n%s", arguments, err, output)
	}
	return nil
}

// installSite puts the example and the packed package in siteDirectory.
var installSite = sync.OnceValue(func() error {
	exampleErr := os.CopyFS(siteDirectory, os.DirFS("../examples/chat"))
	if err := errors.Join(exampleErr, os.CopyFS(filepath.Join(siteDirectory, "testdata"), os.DirFS("testdata"))); err != nil {
		return err
	}
	if err := runNPM(".", "pack", "--pack-destination", siteDirectory); err != nil {
		return err
	}
	archives := requireValue(filepath.Glob(filepath.Join(siteDirectory, "*.tgz")))
	return runNPM(siteDirectory, "install", "--prefix", siteDirectory, archives[0])
})

// startProgram returns the lines of a program's output. The program is interrupted when the test ends.
func startProgram(t testing.TB, arguments ...string) *bufio.Scanner {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(os.Interrupt) }
	output := requireValue(command.StdoutPipe())
	requireValue(0, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return bufio.NewScanner(output)
}

func waitForLine(t testing.TB, lines *bufio.Scanner, prefix string) string {
	for lines.Scan() {
		if strings.HasPrefix(lines.Text(), prefix) {
			return lines.Text()
		}
	}
	t.Fatalf("the output ended before a line that starts with %q", prefix)
	return ""
}

// serveSite runs the example's server, and returns its URL.
func serveSite(t testing.TB, profilePath string) string {
	if err := installSite(); err != nil {
		t.Fatal(err)
	}
	return waitForLine(t, startProgram(t, "node", filepath.Join(siteDirectory, "serve.js"), profilePath, "0"), "http://")
}

// chatPage is the example page, with a cluster on which abena has a laptop and the colleague kwame.
type chatPage struct {
	browsertest.Page
	ctx               context.Context
	url               string
	cluster           *localcluster.Cluster
	laptop, colleague *device.Device
}

func startChatPage(t testing.TB, openPage browsertest.OpenFunc) chatPage {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	cluster := requireValue(localcluster.Start(ctx, localcluster.Options{}))
	t.Cleanup(func() { cluster.Close() })
	p := chatPage{Page: openPage(ctx, cluster.ClientTLSConfig(), cluster.ClientAddresses()...), ctx: ctx, cluster: cluster}
	p.url, p.laptop, p.colleague = serveSite(t, cluster.ProfilePath()), p.enrolDevice("abena"), p.enrolDevice("kwame")
	return p
}

func startChromiumPage(t testing.TB) chatPage {
	return startChatPage(t, func(ctx context.Context, config *tls.Config, addresses ...string) browsertest.Page {
		return browsertest.OpenChromium(ctx, t, config, addresses...)
	})
}

func (p chatPage) enrolDevice(user string, edits ...func(*device.Config)) *device.Device {
	client := transport.Dial(transport.Config{Addresses: p.cluster.ClientAddresses(), TLS: p.cluster.ClientTLSConfig()})
	config := device.Config{User: user, Name: "laptop", Client: client, DisableStore: true, SignIn: p.cluster.SignIn(user)}
	for _, edit := range edits {
		edit(&config)
	}
	enrolled := requireValue(device.Enrol(p.ctx, config))
	p.Cleanup(func() {
		enrolled.Close()
		client.Close()
	})
	return enrolled
}

func (p chatPage) createGroup(users ...string) device.GroupID {
	group := requireValue(p.laptop.CreateGroup(p.ctx))
	requireValue(p.laptop.AddMembers(p.ctx, group, users...))
	return group
}

func (p chatPage) submitForm(selector, text string) {
	p.ClickElement(selector + " input")
	p.PressKeys(text)
	p.WaitUntil("document.querySelector(%q).value == %q", selector+" input", text)
	p.PressKeys("\r")
}

func (p chatPage) beginLink() (code string) {
	p.NavigateTo(p.url)
	p.submitForm("#start", "abena")
	return p.readLinkCode()
}

// signInUntil confirms a sign-in, and waits until the element at selector shows expected. The SDK asks again if the
// sign-in did not name the account's latest revocation.
func (p chatPage) signInUntil(selector, expected string) {
	p.Helper()
	isShown := fmt.Sprintf("(e => e.checkVisibility() && e.innerText.includes(%q))(document.querySelector(%q))", expected, selector)
	for isDone := false; !isDone; isDone = p.EvaluateScript(`document.querySelector("#sign-in").open`) == "false" {
		p.ClickElement(`#sign-in [value="continue"]`)
		p.WaitUntil(`document.querySelector("#sign-in").open || %s`, isShown)
	}
}

func (p chatPage) readLinkCode() string {
	p.signInUntil("#status", "Approve this code")
	return p.EvaluateScript(`document.querySelector("#status").innerText.split(": ")[1]`)
}

func (p chatPage) approveLink(code string) device.ID {
	id := requireValue(p.laptop.ApproveLink(p.ctx, code))
	p.WaitForText("#status", "Signed in as abena")
	return id
}

// revokeLaptop returns the time from the confirmation of the sign-in until the page shows that the revocation is done.
func (p chatPage) revokeLaptop(groupCount int) time.Duration {
	p.ClickElement("#devices button")
	p.ClickElement(`#sign-in [value="continue"]`)
	start := time.Now()
	p.WaitForText("#revocation", fmt.Sprintf("laptop is revoked: %d of %[1]d groups", groupCount))
	return time.Since(start)
}
