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

// startChromium returns the context of a browser that reaches only loopback addresses, and trusts the
// keys that config accepts at addresses. It skips the test if Chromium is not installed.
func startChromium(ctx context.Context, t testing.TB, config *tls.Config, addresses ...string) context.Context {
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
	requireNoError(t, chromedp.Do(ctx)) // The browser ends with the context of its first action.
	return ctx
}

type chromiumDriver struct{ ctx context.Context }

func startChromiumDriver(ctx context.Context, t testing.TB, config *tls.Config, addresses ...string) driver {
	return chromiumDriver{startChromium(ctx, t, config, addresses...)}
}

func runAction[T any](d chromiumDriver, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(d.ctx, replyTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (d chromiumDriver) doAction(action chromedp.Action[chromedp.Void]) error {
	_, err := runAction(d, action)
	return err
}

func (d chromiumDriver) navigateTo(url string) error {
	return d.doAction(chromedp.Navigate(url))
}

func (d chromiumDriver) evaluateScript(expression string) (string, error) {
	return runAction(d, chromedp.Evaluate[string](expression))
}

func (d chromiumDriver) pressKeys(keys string) error {
	return d.doAction(chromedp.KeyEvent(keys))
}

func (d chromiumDriver) setMouse(x, y int, isPressed bool) error {
	eventType := chromedp.MouseReleased
	if isPressed {
		eventType = chromedp.MousePressed
	}
	return d.doAction(chromedp.MouseEvent(eventType, float64(x), float64(y), chromedp.ButtonLeft, chromedp.ClickCount(1)))
}

func (d chromiumDriver) setViewport(width, height int) error {
	return d.doAction(chromedp.EmulateViewport(int64(width), int64(height)))
}

func (d chromiumDriver) captureScreenshot() ([]byte, error) {
	return runAction(d, chromedp.CaptureScreenshot())
}

// OpenChromium is an OpenFunc for a test that needs only Chromium.
func OpenChromium(ctx context.Context, t testing.TB, config *tls.Config, addresses ...string) Page {
	return Page{t, ctx, startChromiumDriver(ctx, t, config, addresses...)}
}
