package web_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/browsertest"
	"korvel.example/korvel/internal/localcluster"
)

const configTemplate = `export const addresses = %s;
export const signIn = async (nonce, user = "abena") =>
  (await fetch("/token?user=" + user, { method: "POST", body: nonce })).text();`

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
	if err := os.CopyFS(siteDirectory, os.DirFS("example")); err != nil {
		return err
	}
	if err := runNPM(".", "pack", "--pack-destination", siteDirectory); err != nil {
		return err
	}
	archives := requireValue(filepath.Glob(filepath.Join(siteDirectory, "*.tgz")))
	return runNPM(siteDirectory, "install", "--prefix", siteDirectory, archives[0])
})

// chatPage is the example page, with a cluster on which abena has a laptop and the colleague kwame.
type chatPage struct {
	browsertest.Page
	ctx               context.Context
	url               string
	cluster           *localcluster.Cluster
	laptop, colleague *device.Device
}

func startChatPage(t testing.TB, openPage browsertest.OpenFunc) chatPage {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("npm is not on PATH")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	cluster := requireValue(localcluster.Start(ctx, localcluster.Options{}))
	t.Cleanup(func() { cluster.Close() })
	p := chatPage{Page: openPage(ctx, cluster.ClientTLSConfig(), cluster.ClientAddresses()...), ctx: ctx, cluster: cluster}
	if err := installSite(); err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(siteDirectory)))
	mux.Handle("/testdata/", http.FileServer(http.Dir(".")))
	mux.HandleFunc("/empty", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><body>") })
	mux.HandleFunc("/config.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprintf(w, configTemplate, requireValue(json.Marshal(cluster.ClientAddresses())))
	})
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		nonce := string(requireValue(io.ReadAll(r.Body)))
		fmt.Fprint(w, requireValue(cluster.SignIn(r.URL.Query().Get("user"))(r.Context(), nonce)))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	p.url, p.laptop, p.colleague = server.URL, p.enrolDevice("abena"), p.enrolDevice("kwame")
	return p
}

func (p chatPage) enrolDevice(user string) *device.Device {
	client := transport.Dial(transport.Config{Addresses: p.cluster.ClientAddresses(), TLS: p.cluster.ClientTLSConfig()})
	config := device.Config{User: user, Name: "laptop", Client: client, SignIn: p.cluster.SignIn(user)}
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
	p.WaitForText("#status", "Approve this code")
	return p.EvaluateScript(`document.querySelector("#status").innerText.split(": ")[1]`)
}

func (p chatPage) approveLink(code string) device.ID {
	id := requireValue(p.laptop.ApproveLink(p.ctx, code))
	p.WaitForText("#status", "Signed in as abena")
	return id
}
