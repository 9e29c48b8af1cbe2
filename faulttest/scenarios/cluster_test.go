//go:build faulttest

// Package scenarios tries public bug reports of other systems on Korvel, through its public
// packages and the binary that KORVEL_BINARY names. Each test asserts what a user would expect.
package scenarios

import (
	"bytes"
	"context"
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
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	nodeCount    = 3
	portsPerNode = 4
	callTimeout  = 20 * time.Second
)

// program is a korvel binary with the environment in which it runs.
type program struct {
	path        string
	environment []string
	// user, if set, replaces that of the test.
	user *syscall.Credential
}

func findProgram(t *testing.T) program {
	path := os.Getenv("KORVEL_BINARY")
	if path == "" {
		t.Fatal("set KORVEL_BINARY to the korvel binary")
	}
	return program{path: path}
}

func (p program) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, p.path, arguments...)
	command.Env = append(os.Environ(), p.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: p.user}
	return command
}

// runCommand returns the standard output. An error includes the standard error.
func (p program) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*callTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := p.buildCommand(ctx, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return strings.TrimSpace(string(output)), err
}

type clusterOptions struct {
	userClaim     string
	evictionDelay time.Duration
	// age is how long ago the cluster's certificates were issued.
	age time.Duration
}

type cluster struct {
	t         *testing.T
	korvel    program
	directory string
	addresses []string
	tls       *tls.Config
	provider  *harness.Provider
	nodes     []*exec.Cmd
}

// startCluster marks t as parallel and runs three nodes until it ends.
func startCluster(t *testing.T, options clusterOptions) *cluster {
	c := createCluster(t, options)
	c.startNodes(c.korvel)
	return c
}

func createCluster(t *testing.T, options clusterOptions) *cluster {
	t.Parallel()
	c := &cluster{t: t, korvel: findProgram(t), directory: t.TempDir(), provider: harness.StartProvider(t)}
	for range nodeCount {
		c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", reservePorts(t)))
	}
	arguments := []string{"cluster", "create", c.buildPath("config"), "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", harness.ClientID,
		"--administrator-group", harness.AdministratorGroup, "--account-shards", "2", "--group-shards", "2"}
	_, err := shiftClock(t, -options.age).runCommand(append(arguments, c.addresses...)...)
	harness.RequireSuccess(t, "create the cluster", err)
	for id := 1; id <= nodeCount; id++ {
		path := c.buildPath("config/node-%d/node.toml", id)
		text := string(harness.ReadFile(t, path))
		if options.userClaim != "" {
			text = strings.Replace(text, "[sign_in]\n", fmt.Sprintf("[sign_in]\nuser_claim = %q\n", options.userClaim), 1)
		}
		harness.WriteFile(t, path, fmt.Appendf(nil, "%s\n[service]\neviction_delay = %q\n", text, options.evictionDelay))
	}
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tls.RootCAs.AppendCertsFromPEM(harness.ReadFile(t, c.buildPath("config/ca.pem")))
	profile, _ := json.Marshal(map[string]any{
		"addresses": c.addresses, "ca_file": "config/ca.pem", "issuer_url": c.provider.URL, "client_id": harness.ClientID, "development": true,
	})
	harness.WriteFile(t, c.buildPath("profile.json"), profile)
	harness.WriteFile(t, c.buildPath("store.key"), storeKey)
	t.Cleanup(c.stopNodes)
	return c
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

func (c *cluster) startNodes(korvel program) {
	c.t.Helper()
	c.launchNodes(korvel)
	c.waitUntilHealthy(korvel)
}

func (c *cluster) launchNodes(korvel program) {
	for id := 1; id <= nodeCount; id++ {
		c.nodes = append(c.nodes, c.launchNode(korvel, id))
	}
}

func (c *cluster) launchNode(korvel program, id int) *exec.Cmd {
	node := korvel.buildCommand(context.Background(), "node", "--config", c.buildPath("config/node-%d/node.toml", id),
		"--data-directory", c.buildPath("data/%d", id), "--runtime-directory", c.buildPath("runtime/%d", id))
	node.SysProcAttr.Pdeathsig = syscall.SIGKILL
	output, err := os.OpenFile(c.buildPath("node-%d.log", id), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	harness.RequireSuccess(c.t, "open a log", err)
	defer output.Close()
	node.Stderr = output
	harness.RequireSuccess(c.t, "start a node", node.Start())
	return node
}

func (c *cluster) runOperator(arguments ...string) (string, error) {
	output, err := c.korvel.runCommand(append(arguments, "--config", c.buildPath("config/node-1/node.toml"))...)
	if err != nil {
		err = fmt.Errorf("%w\n%s", err, output)
	}
	return output, err
}

func (c *cluster) waitUntilHealthy(korvel program) {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for the cluster", retryCall(2*callTimeout, func() error {
		output, err := korvel.runCommand("membership", "status", "--config", c.buildPath("config/node-1/node.toml"))
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, output)
		}
		return err
	}))
}

func (c *cluster) stopNodes() {
	for _, node := range c.nodes {
		_ = node.Process.Signal(syscall.SIGTERM)
	}
	for _, node := range c.nodes {
		_ = node.Wait()
	}
	c.nodes = nil
}

func (c *cluster) runAdmin(arguments ...string) (string, error) {
	return c.korvel.runCommand(append([]string{"admin", "--profile", c.buildPath("profile.json")}, arguments...)...)
}

func (c *cluster) requireAdmin(arguments ...string) {
	c.t.Helper()
	_, err := c.runAdmin(arguments...)
	harness.RequireSuccess(c.t, fmt.Sprint("korvel admin ", arguments), err)
}

// buildDeviceArguments addresses the store "USER-DEVICE", which the SDK helpers also use.
func (c *cluster) buildDeviceArguments(storeName string, arguments ...string) []string {
	return append([]string{"device", "--profile", c.buildPath("profile.json"), "--key-file", c.buildPath("store.key"),
		"--store", c.buildPath("%s.db", storeName), "--timeout", callTimeout.String()}, arguments...)
}

func (c *cluster) runDevice(korvel program, storeName string, arguments ...string) (string, error) {
	return korvel.runCommand(c.buildDeviceArguments(storeName, arguments...)...)
}

func (c *cluster) requireDevice(korvel program, storeName string, arguments ...string) string {
	c.t.Helper()
	output, err := c.runDevice(korvel, storeName, arguments...)
	harness.RequireSuccess(c.t, fmt.Sprint(storeName, ": korvel device ", arguments), err)
	return output
}

// The ports are 25000 to 26999. PORT_HALF=0 or 1 selects one half, so that two runs can overlap.

var reservedPorts sync.Map

// reservePorts keeps other tests off the ports while a node is stopped.
func reservePorts(t *testing.T) int {
	first := harness.FindFreePorts()
	reservedPorts.Store(first, true)
	t.Cleanup(func() { reservedPorts.Delete(first) })
	return first
}

func listenLocally() net.Listener {
	for {
		if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", harness.FindFreePorts())); err == nil {
			return listener
		}
	}
}

func createServer(handler http.HandlerFunc) *httptest.Server {
	return &httptest.Server{Listener: listenLocally(), Config: &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}}
}

func startServer(handler http.HandlerFunc) *httptest.Server {
	server := createServer(handler)
	server.Start()
	return server
}

// retryCall repeats call until it succeeds, and returns its last error after timeout.
func retryCall(timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
