//go:build faulttest

package scenarios

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

var buildDirectory string

func TestMain(m *testing.M) {
	// As on an office network, only the proxy resolves names. Loopback addresses bypass both.
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("this network has no DNS")
	}}
	proxy := startServer(serveTunnel)
	defer proxy.Close()
	os.Setenv("HTTPS_PROXY", proxy.URL)

	var err error
	if buildDirectory, err = os.MkdirTemp("", "scenarios"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// shiftClock returns a korvel whose wall clock is ahead by offset.
func shiftClock(t *testing.T, offset time.Duration) program {
	if offset == 0 {
		return findProgram(t)
	}
	path, err := buildShiftedBinary()
	harness.RequireSuccess(t, "build korvel with a shifted clock", err)
	return program{path: path, environment: []string{"CLOCK_OFFSET=" + offset.String()}}
}

// buildShiftedBinary compiles the unchanged product with an overlay that adds CLOCK_OFFSET to time.Now.
var buildShiftedBinary = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time", "korvel.example/korvel/device").Output()
	if err != nil {
		return "", err
	}
	timeDirectory, deviceDirectory, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	original, patched := filepath.Join(timeDirectory, "time.go"), filepath.Join(buildDirectory, "time.go")
	source, err := os.ReadFile(original)
	const anchor = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if err != nil || !bytes.Contains(source, []byte(anchor)) {
		return "", errors.Join(err, errors.New("time.Now has an unknown form"))
	}
	text := strings.Replace(string(source), anchor, anchor+"\tsec += clockOffset\n", 1)
	text = strings.Replace(text, "import (\n", "import (\n\t\"syscall\"\n", 1) + `
var clockOffset = func() int64 {
	text, _ := syscall.Getenv("CLOCK_OFFSET")
	offset, _ := ParseDuration(text)
	return int64(offset / Second)
}()
`
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: patched}})
	overlayPath, binary := filepath.Join(buildDirectory, "overlay.json"), filepath.Join(buildDirectory, "korvel")
	if err := errors.Join(os.WriteFile(patched, []byte(text), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-C", filepath.Dir(deviceDirectory), "-overlay", overlayPath, "-o", binary, "./cmd/korvel")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return binary, nil
})
