//go:build faulttest

// Package robustness sends extreme but well-formed API requests to real node processes of the
// binary that KORVEL_BINARY names. Each TestFault function asserts the documented behavior, and has a
// control subtest that omits the trigger. The tests use ports 27000 to 27999 of the loopback interface.
package robustness

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	nodeCount    = 3
	portsPerNode = 4
	callTimeout  = 20 * time.Second

	// memoryCapBytes and cappedSettings are the tested configuration of docs/limits.md#memory.
	memoryCapBytes = 1 << 30
	cappedSettings = `
[limits]
max_connections = 2000
max_sessions = 5000
max_request_bytes = 33_554_432
max_input_bytes = 67_108_864
max_output_bytes = 33_554_432

[storage]
group_cache_bytes = 33_554_432
block_cache_bytes = 67_108_864
memtable_bytes = 8_388_608
`
)

type clusterOptions struct {
	// hasMemoryCap selects cappedSettings, their environment variables, and an RLIMIT_DATA of
	// memoryCapBytes, as internal/service/node/limitstest does.
	hasMemoryCap bool
}

type cluster struct {
	clusterOptions
	t         *testing.T
	binary    string
	directory string
	addresses []string
	tls       *tls.Config
	provider  *harness.Provider
	nodes     [nodeCount]*node
}

type node struct {
	command *exec.Cmd
	exited  chan struct{}
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	c := &cluster{clusterOptions: options, t: t, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), provider: harness.StartProvider(t)}
	if c.binary == "" {
		t.Fatal("set KORVEL_BINARY to the korvel binary")
	}
	for range nodeCount {
		c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", harness.FindFreePorts()))
	}
	arguments := []string{"cluster", "create", c.buildPath("config"), "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", harness.ClientID,
		"--administrator-group", harness.AdministratorGroup, "--account-shards", "1", "--group-shards", "1"}
	_, err := c.runCommand(callTimeout, append(arguments, c.addresses...)...)
	harness.RequireSuccess(t, "create the cluster", err)
	for index := 0; index < nodeCount && options.hasMemoryCap; index++ {
		path := c.buildPath("config/node-%d/node.toml", index+1)
		harness.RequireSuccess(t, "write node.toml", os.WriteFile(path, append(requireValue(os.ReadFile(path)), cappedSettings...), 0o600))
	}
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tls.RootCAs.AppendCertsFromPEM(requireValue(os.ReadFile(c.buildPath("config/ca.pem"))))
	profile := requireValue(json.Marshal(map[string]any{
		"addresses": c.addresses, "ca_file": "config/ca.pem", "issuer_url": c.provider.URL, "client_id": harness.ClientID, "development": true,
	}))
	harness.RequireSuccess(t, "write the profile", os.WriteFile(c.buildPath("profile.json"), profile, 0o600))
	t.Cleanup(c.stopNodes)
	for index := range nodeCount {
		c.startNode(index)
	}
	harness.RequireSuccess(t, "wait for the cluster", retryCall(2*callTimeout, c.checkHealth))
	return c
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

// runCommand returns the standard output. An error includes the standard error.
func (c *cluster) runCommand(timeout time.Duration, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return strings.TrimSpace(string(output)), err
}

func (c *cluster) runAdmin(timeout time.Duration, arguments ...string) (string, error) {
	return c.runCommand(timeout, append([]string{"admin", "--profile", c.buildPath("profile.json")}, arguments...)...)
}

func (c *cluster) checkHealth() error {
	_, err := c.runCommand(callTimeout, "membership", "status", "--config", c.buildPath("config/node-1/node.toml"))
	return err
}

func (c *cluster) startNode(index int) {
	id := index + 1
	command := exec.Command(c.binary, "node", "--config", c.buildPath("config/node-%d/node.toml", id),
		"--data-directory", c.buildPath("data/%d", id), "--runtime-directory", c.buildPath("runtime/%d", id))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if c.hasMemoryCap {
		command.Env = append(os.Environ(), "GOMEMLIMIT=400MiB", "GOMAXPROCS=4")
	}
	output := requireValue(os.OpenFile(c.buildPath("node-%d.log", id), os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600))
	defer output.Close()
	command.Stderr = output
	harness.RequireSuccess(c.t, "start a node", command.Start())
	if c.hasMemoryCap {
		limit := &unix.Rlimit{Cur: memoryCapBytes, Max: memoryCapBytes}
		harness.RequireSuccess(c.t, "set RLIMIT_DATA", unix.Prlimit(command.Process.Pid, unix.RLIMIT_DATA, limit, nil))
	}
	started := &node{command, make(chan struct{})}
	c.nodes[index] = started
	go func() {
		_ = command.Wait()
		close(started.exited)
	}()
}

func (n *node) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (c *cluster) stopNodes() {
	for _, n := range c.nodes {
		if n != nil {
			_ = n.command.Process.Kill()
			<-n.exited
		}
	}
}

var (
	crashPattern   = regexp.MustCompile(`(?m)^(fatal error|panic|runtime/cgo|WARNING: DATA RACE).*$`)
	framePattern   = regexp.MustCompile(`(?m)^korvel\.example/korvel/(\S+)\(`)
	peakRSSPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)
)

// listCrashes describes each node that has exited or has logged a data race.
func (c *cluster) listCrashes() (crashes []string) {
	for index, n := range c.nodes {
		hasExited, log := n.hasExited(), string(requireValue(os.ReadFile(c.buildPath("node-%d.log", index+1))))
		location := crashPattern.FindStringIndex(log)
		if location == nil {
			if hasExited {
				crashes = append(crashes, fmt.Sprintf("node %d exited: %s", index+1, log[max(0, len(log)-300):]))
			}
			continue
		}
		var frames []string
		for _, match := range framePattern.FindAllStringSubmatch(log[location[0]:], 6) {
			frames = append(frames, match[1])
		}
		if strings.HasPrefix(log[location[0]:], "WARNING") {
			frames = []string{log[location[0]:min(len(log), location[0]+4000)]}
		}
		crashes = append(crashes, fmt.Sprintf("node %d: %s in %s", index+1, log[location[0]:location[1]], strings.Join(frames, " < ")))
	}
	return crashes
}

// listPeakRSSMiB returns the peak resident memory of each node, or 0 for one that has exited.
func (c *cluster) listPeakRSSMiB() (sizes [nodeCount]int) {
	for index, n := range c.nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.command.Process.Pid))
		if match := peakRSSPattern.FindSubmatch(status); match != nil && !n.hasExited() {
			sizes[index] = requireValue(strconv.Atoi(string(match[1]))) >> 10
		}
	}
	return sizes
}

// runWithControl runs scenario without its trigger, and then with it.
func runWithControl(t *testing.T, scenario func(t *testing.T, hasTrigger bool)) {
	t.Run("control", func(t *testing.T) { scenario(t, false) })
	t.Run("trigger", func(t *testing.T) { scenario(t, true) })
}

// retryCall repeats call until it succeeds, and returns its last error after timeout.
func retryCall(timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// expectWithin logs the duration of call, and fails the test if call returns an error.
func expectWithin(t *testing.T, timeout time.Duration, step string, call func(context.Context) error) {
	t.Helper()
	start := time.Now()
	if err := call(harness.CreateContext(t, timeout)); err != nil {
		t.Errorf("%s: failed after %v: %.400v", step, time.Since(start).Round(time.Millisecond), err)
	} else {
		t.Logf("%s: succeeded in %v", step, time.Since(start).Round(time.Millisecond))
	}
}

// requireValue returns value, and panics if err is not nil.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
