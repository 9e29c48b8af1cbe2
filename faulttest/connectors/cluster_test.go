//go:build faulttest

// Package connectors tests sign-in, names, the wake webhook, the transports and korvel admin against
// node processes of the binary that KORVEL_BINARY names. A TestFault test fails until its bug is fixed.
package connectors

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	nodeCount   = 3
	callTimeout = 30 * time.Second
)

type commandResult struct {
	output, errorOutput string
	exitCode            int
}

func (r commandResult) String() string {
	return fmt.Sprintf("exit code %d\n%.1200s\n%.1200s", r.exitCode, r.output, r.errorOutput)
}

func findBinary(t *testing.T) string {
	path := os.Getenv("KORVEL_BINARY")
	if path == "" {
		t.Fatal("set KORVEL_BINARY to the korvel binary")
	}
	return path
}

func runKorvel(t *testing.T, environment []string, arguments ...string) commandResult {
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(harness.CreateContext(t, 5*time.Minute), findBinary(t), arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), &output, &errorOutput
	_ = command.Run() // The exit code reports a failure.
	return commandResult{strings.TrimSpace(output.String()), strings.TrimSpace(errorOutput.String()), command.ProcessState.ExitCode()}
}

type clusterOptions struct {
	// signInKeys is added to the table [sign_in], and tables to the end of each node.toml.
	signInKeys, tables string
	// hasPeerProxies routes the peer traffic of the last node through cluster.peerProxies.
	hasPeerProxies bool
}

type cluster struct {
	t           *testing.T
	directory   string
	ports       []int
	addresses   []string
	tls         *tls.Config
	provider    *harness.Provider
	nodes       []*exec.Cmd
	peerProxies []*tcpProxy
}

// startCluster marks t as parallel and runs three nodes until it ends. The user claim is "email".
func startCluster(t *testing.T, options clusterOptions) *cluster {
	t.Parallel()
	c := &cluster{t: t, directory: t.TempDir(), provider: harness.StartProvider(t)}
	for range nodeCount {
		c.ports = append(c.ports, harness.FindFreePorts())
		c.addresses = append(c.addresses, formatAddress(c.ports[len(c.ports)-1]))
	}
	arguments := []string{"cluster", "create", c.buildPath("config"), "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", harness.ClientID,
		"--administrator-group", harness.AdministratorGroup, "--account-shards", "2", "--group-shards", "2"}
	if result := runKorvel(t, nil, append(arguments, c.addresses...)...); result.exitCode != 0 {
		t.Fatalf("korvel cluster create: %s", result)
	}
	c.editConfigs(func(id int, text string) string {
		if strings.Contains(options.signInKeys, "required_acr") {
			text = strings.Replace(text, "required_acr = ['any']\n", "", 1)
		}
		text = strings.Replace(text, "[sign_in]\n", "[sign_in]\nuser_claim = 'email'\n"+options.signInKeys+"\n", 1)
		for peerID := 1; peerID <= nodeCount; peerID++ {
			if options.hasPeerProxies && (id == nodeCount) != (peerID == nodeCount) {
				proxy := startTCPProxy(t, formatAddress(c.ports[peerID-1]+1))
				c.peerProxies = append(c.peerProxies, proxy)
				text += fmt.Sprintf("\n[[cluster.address_overrides]]\nid = %d\naddress = %q\n", peerID, proxy.address)
			}
		}
		return "log_level = 'debug'\n" + text + "\n" + options.tables + "\n"
	})
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tls.RootCAs.AppendCertsFromPEM(harness.ReadFile(t, c.buildPath("config/ca.pem")))
	c.writeProfile(c.addresses)
	t.Cleanup(c.stopNodes)
	c.startNodes()
	return c
}

func (c *cluster) editConfigs(edit func(id int, text string) string) {
	for id := 1; id <= nodeCount; id++ {
		path := c.buildPath("config/node-%d/node.toml", id)
		harness.WriteFile(c.t, path, edit(id, string(harness.ReadFile(c.t, path))))
	}
}

// writeProfile sets "development", with which the commands request a token without a browser.
func (c *cluster) writeProfile(addresses []string) {
	profile, _ := json.Marshal(map[string]any{
		"addresses": addresses, "ca_file": "config/ca.pem", "issuer_url": c.provider.URL, "client_id": harness.ClientID, "development": true,
	})
	harness.WriteFile(c.t, c.buildPath("profile.json"), string(profile))
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

func (c *cluster) launchNode(id int) *exec.Cmd {
	node := exec.Command(findBinary(c.t), "node", "--config", c.buildPath("config/node-%d/node.toml", id),
		"--data-directory", c.buildPath("data/%d", id), "--runtime-directory", c.buildPath("runtime/%d", id))
	node.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := os.OpenFile(c.buildPath("node-%d.log", id), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	harness.RequireSuccess(c.t, "open a log", err)
	defer output.Close()
	node.Stderr = output
	harness.RequireSuccess(c.t, "start a node", node.Start())
	return node
}

func (c *cluster) startNodes() {
	c.t.Helper()
	for id := 1; id <= nodeCount; id++ {
		c.nodes = append(c.nodes, c.launchNode(id))
	}
	var result commandResult
	if !waitUntil(2*callTimeout, func() bool {
		result = runKorvel(c.t, nil, "membership", "status", "--config", c.buildPath("config/node-1/node.toml"))
		return result.exitCode == 0
	}) {
		c.t.Fatalf("korvel membership status: %s\n%s", result, harness.ReadFile(c.t, c.buildPath("node-1.log")))
	}
}

func (c *cluster) stopNodes() {
	for _, node := range c.nodes {
		_ = node.Process.Kill()
		_ = node.Wait()
	}
	c.nodes = nil
}

// isolateLastNode requires clusterOptions.hasPeerProxies. Clients can still reach the node.
func (c *cluster) isolateLastNode() {
	for _, proxy := range c.peerProxies {
		proxy.isDropping.Store(true)
	}
}

func (c *cluster) pauseNode(id int) {
	harness.RequireSuccess(c.t, "pause a node", c.nodes[id-1].Process.Signal(syscall.SIGSTOP))
}

func (c *cluster) expectLogsWithout(secrets ...string) {
	for id := 1; id <= nodeCount; id++ {
		for _, secret := range secrets {
			if bytes.Contains(harness.ReadFile(c.t, c.buildPath("node-%d.log", id)), []byte(secret)) {
				c.t.Errorf("the log of node %d contains %q", id, secret)
			}
		}
	}
}

func (c *cluster) runAdmin(arguments ...string) commandResult {
	return c.runAdminWithEnvironment(nil, arguments...)
}

func (c *cluster) runAdminWithEnvironment(environment []string, arguments ...string) commandResult {
	return runKorvel(c.t, environment, append([]string{"admin", "--profile", c.buildPath("profile.json")}, arguments...)...)
}

func (c *cluster) runAdminWithToken(token string, arguments ...string) commandResult {
	return c.runAdminWithEnvironment([]string{"KORVEL_ADMIN_TOKEN=" + token}, arguments...)
}

func (c *cluster) requireAdmin(arguments ...string) string {
	c.t.Helper()
	result := c.runAdmin(arguments...)
	if result.exitCode != 0 {
		c.t.Fatalf("korvel admin %q: %s", arguments, result)
	}
	return result.output
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func listenLocally(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", formatAddress(harness.FindFreePorts()))
	harness.RequireSuccess(t, "listen", err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func createServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := &httptest.Server{Listener: listenLocally(t), Config: &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}}
	t.Cleanup(server.Close)
	return server
}

func startServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := createServer(t, handler)
	server.Start()
	return server
}

// runWithControl runs scenario as the subtests "fault" and "control".
func runWithControl(t *testing.T, scenario func(t *testing.T, hasTrigger bool)) {
	t.Parallel()
	t.Run("fault", func(t *testing.T) { scenario(t, true) })
	t.Run("control", func(t *testing.T) { scenario(t, false) })
}

func waitUntil(timeout time.Duration, isMet func() bool) bool {
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
