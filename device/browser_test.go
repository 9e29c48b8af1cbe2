package device_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/test/browsertest"
)

// runGo returns the output of the go command for the target goos and goarch.
func runGo(t *testing.T, goos, goarch string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Env, command.Stderr = append(os.Environ(), "GOOS="+goos, "GOARCH="+goarch), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go %v: %v", arguments, err)
	}
	return strings.TrimSpace(string(output))
}

// serveBrowserDevice builds testdata/browser and returns the URL of its page.
func serveBrowserDevice(t *testing.T) string {
	outputDirectory := t.TempDir()
	runGo(t, "js", "wasm", "build", "-buildvcs=false", "-o", filepath.Join(outputDirectory, "device.wasm"), "./testdata/browser")
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
	mux.Handle("/device.wasm", http.FileServer(http.Dir(outputDirectory)))
	mux.Handle("/wasm_exec.js", http.FileServer(http.Dir(filepath.Join(runGo(t, "js", "wasm", "env", "GOROOT"), "lib/wasm"))))
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		nonce := requireValue(io.ReadAll(r.Body))
		requireValue(io.WriteString(w, requireValue(cluster.SignIn("abena")(r.Context(), string(nonce)))))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/?" + url.Values{"address": cluster.ClientAddresses()}.Encode()
}

func TestBrowserDeviceLinksReceivesAndRevokes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	page := browsertest.OpenChromium(ctx, t, cluster.ClientTLSConfig(), cluster.ClientAddresses()...)
	client := dialService()
	defer client.Close()
	laptop := requireValue(device.Enrol(ctx, buildConfig(client, "abena", "laptop")))
	defer laptop.Close()
	colleague := requireValue(device.Enrol(ctx, buildConfig(client, "kwame", "phone")))
	defer colleague.Close()
	var group device.GroupID
	for range 3 {
		group = requireValue(laptop.CreateGroup(ctx))
		requireValue(laptop.AddMembers(ctx, group, "kwame"))
	}

	page.NavigateTo(serveBrowserDevice(t))
	page.WaitForText("#code", "-")
	code := page.EvaluateScript(`document.getElementById("code").innerText`)
	requireValue(laptop.ApproveLink(ctx, code))
	requireValue(colleague.Send(ctx, group, []byte(strings.Repeat("long ", 40_000))))
	page.WaitForText("#log", "message kwame: long long long long  (200000 bytes)")

	requireValue(colleague.Send(ctx, group, []byte("revoke")))
	page.WaitForText("#log", "revoked laptop, refreshed 3 groups")
	if _, err := laptop.Send(ctx, group, []byte("text")); !errors.Is(err, device.ErrRevoked) {
		t.Errorf("the laptop's Send returned %v, expected %v", err, device.ErrRevoked)
	}

	// The browser's node becomes silent without closing the connection.
	node := cluster.Nodes()[0]
	if err := node.Pause(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := node.Resume(); err != nil {
			t.Error(err)
		}
	}()
	requireValue(colleague.Send(ctx, group, []byte("after the failover")))
	page.WaitForText("#log", "message kwame: after the failover")
}
