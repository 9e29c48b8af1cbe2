package browsertest

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"os/exec"
	"strings"
	"testing"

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
	Page{t, ctx, chromiumDriver{ctx}}.WaitForText(selector, expected)
}

type chromiumDriver struct{ ctx context.Context }

func startChromiumDriver(ctx context.Context, t *testing.T, config *tls.Config, address string) driver {
	return chromiumDriver{StartChromium(ctx, t, config, address)}
}

func (d chromiumDriver) navigateTo(url string) error {
	return chromedp.Do(d.ctx, chromedp.Navigate(url))
}

func (d chromiumDriver) evaluateScript(expression string) (string, error) {
	return chromedp.Run(d.ctx, chromedp.Evaluate[string](expression))
}

func (d chromiumDriver) pressKeys(keys string) error {
	return chromedp.Do(d.ctx, chromedp.KeyEvent(keys))
}

func (d chromiumDriver) clickPoint(x, y int) error {
	return chromedp.Do(d.ctx, chromedp.MouseClickXY(float64(x), float64(y)))
}

func (d chromiumDriver) setViewport(width, height int) error {
	return chromedp.Do(d.ctx, chromedp.EmulateViewport(int64(width), int64(height)))
}

func (d chromiumDriver) captureScreenshot() ([]byte, error) {
	return chromedp.Run(d.ctx, chromedp.CaptureScreenshot())
}
