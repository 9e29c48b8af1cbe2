// Package browsertest drives Chromium for tests.
package browsertest

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// StartChromium returns the context of a browser that reaches only loopback addresses, and trusts the
// keys that config accepts at addresses. It skips the test if Chromium is not installed.
func StartChromium(ctx context.Context, t *testing.T, config *tls.Config, addresses ...string) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	var keyDigests []string
	for _, address := range addresses {
		connection, err := tls.Dial("tcp", address, config)
		if err != nil {
			t.Fatal(err)
		}
		digest := sha256.Sum256(connection.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
		keyDigests = append(keyDigests, base64.StdEncoding.EncodeToString(digest[:]))
		connection.Close()
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 900),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"),
		chromedp.Flag("ignore-certificate-errors-spki-list", strings.Join(keyDigests, ",")))
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	return ctx
}

// WaitForText fails the test unless the element at selector comes to contain expected.
func WaitForText(ctx context.Context, t *testing.T, selector, expected string) {
	t.Helper()
	condition := fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, expected)
	if _, err := chromedp.Run(ctx, chromedp.Poll[bool](condition, chromedp.WithPollingTimeout(2*time.Minute))); err != nil {
		text, _ := chromedp.Run(ctx, chromedp.Evaluate[string]("document.body.innerText"))
		t.Fatalf("%s does not contain %q: %v\n%s", selector, expected, err, text)
	}
}
