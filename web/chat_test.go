//go:build browsertest

package web_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/test/browsertest"
)

func runInEachBrowser(t *testing.T, test func(p chatPage)) {
	t.Parallel()
	browsertest.RunInEachBrowser(t, func(t *testing.T, openPage browsertest.OpenFunc) {
		test(startChatPage(t, openPage))
	})
}

// requireMessages waits for the last of expected in window, and compares all messages there.
func (p chatPage) requireMessages(window string, expected []string) {
	p.Helper()
	list := window + `.document.querySelector("#messages")`
	p.WaitUntil("%s.textContent.includes(%q)", list, expected[len(expected)-1])
	actual := p.EvaluateScript(`[...` + list + `.children].map(e => e.textContent).filter(text => text[0] != "(")`)
	if actual != strings.Join(expected, ",") {
		p.Fatalf("the page shows %s, expected %v", actual, expected)
	}
}

func TestLinkReceiveRevokeAndFailOver(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) {
		group := p.createGroup("kwame")
		code := p.beginLink()
		if resumedCode := p.beginLink(); resumedCode != code {
			p.Errorf("a reload changed the link code from %s to %s", code, resumedCode)
		}
		p.approveLink(code)
		requireValue(p.colleague.Send(p.ctx, group, []byte(strings.Repeat("long ", 40_000)+"<b>end")))
		p.WaitForText("#messages", "long <b>end")

		p.NavigateTo(p.url)
		p.ClickElement("#devices button")
		p.signInUntil("#revocation", "laptop is revoked: 1 of 1 groups")
		if _, err := p.laptop.Send(p.ctx, group, []byte("text")); !errors.Is(err, device.ErrRevoked) {
			p.Errorf("the laptop's Send returned %v, expected %v", err, device.ErrRevoked)
		}

		// Each node in turn, and so the browser's, becomes silent without closing its connections.
		for index, node := range p.cluster.Nodes() {
			text := fmt.Sprint("without node ", index)
			requireValue(0, node.Pause())
			requireValue(p.colleague.Send(p.ctx, group, []byte(text)))
			p.WaitForText("#messages", text)
			requireValue(0, node.Resume())
		}
	})
}

// A reload terminates the worker with no chance to save, as a crash does.
func TestReloadsAndSecondTabLoseAndRepeatNothing(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) {
		group := p.createGroup("kwame")
		p.approveLink(p.beginLink())
		var sent, logged []string
		for round := range 6 {
			p.WaitForText("#status", "Signed in")
			for index := range 20 {
				text := fmt.Sprintf("%d-%d.", round, index)
				requireValue(p.colleague.Send(p.ctx, group, []byte(text)))
				sent = append(sent, "kwame: "+text)
			}
			p.submitForm("#send", fmt.Sprint(round))
			sent = append(sent, fmt.Sprint("abena: ", round))
			p.WaitUntil(`document.querySelector("#send input").value == ""`)
			p.NavigateTo(p.url)
		}
		for len(logged) < len(sent) {
			if event := requireValue(p.laptop.Receive(p.ctx)); event.Kind == device.EventMessage {
				logged = append(logged, event.Sender+": "+string(event.Plaintext))
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(sent)), slices.Sorted(slices.Values(logged))) {
			p.Fatalf("the log has %v, expected %v in any order", logged, sent)
		}
		p.requireMessages("window", logged)

		p.EvaluateScript(`void (window.secondTab = open(location.href))`)
		p.WaitUntil(`secondTab.document.querySelector("#status").textContent == "Open in another tab"`)
		requireValue(p.colleague.Send(p.ctx, group, []byte("last")))
		p.EvaluateScript(`secondTab.name = "second"`)
		p.NavigateTo(p.url)
		p.WaitForText("#status", "Open in another tab")
		p.EvaluateScript(`void (window.secondTab = open("", "second"))`)
		p.requireMessages("secondTab", append(logged, "kwame: last"))
		if devices := requireValue(p.laptop.ListDevices(p.ctx)); len(devices) != 2 {
			p.Errorf("abena has %d devices, expected 2", len(devices))
		}
	})
}

func TestRevokedBrowserErasesItsStore(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) {
		id := p.approveLink(p.beginLink())
		requireValue(p.laptop.Revoke(p.ctx, id))
		p.WaitForText("#status", "was revoked")
		p.NavigateTo(p.url) // The store is still there, so the page reports the revocation again.
		p.WaitForText("#status", "was revoked")
		p.ClickElement("#erase button")
		p.WaitForText("#status", "was revoked, and its data is erased")
		id = p.approveLink(p.beginLink())
		requireValue(p.laptop.Revoke(p.ctx, id))
		p.WaitForText("#status", "was revoked")
		requireValue(0, p.laptop.RequestErasure(p.ctx, id))
		p.WaitForText("#status", "was revoked, and its data is erased")
		if p.approveLink(p.beginLink()) == id {
			p.Error("the new device has the ID of the revoked one")
		}
	})
}
