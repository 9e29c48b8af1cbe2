//go:build browsertest

package web_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

var buildCurveTests = sync.OnceValue(func() error {
	command := exec.Command("go", "test", "-c", "-o", filepath.Join(siteDirectory, "curve25519.wasm"), "../mls/ciphersuite/internal/curve25519")
	command.Env, command.Stderr = append(os.Environ(), "GOOS=js", "GOARCH=wasm"), os.Stderr
	return command.Run()
})

func TestWebCryptoMatchesTheStandardLibrary(t *testing.T) {
	runInEachBrowser(t, func(p chatPage) {
		requireValue(0, buildCurveTests())
		p.runChecks("curve_checks.js")
	})
}
