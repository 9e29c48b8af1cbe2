//go:build faulttest

// Package sdk tests the public SDK and the device commands against the binary that KORVEL_BINARY names.
// Each node and each device is a separate process, and each device has an SQLite store.
package sdk

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	nodeCount    = 3
	portsPerNode = 4
	portCount    = 248
	callTimeout  = 30 * time.Second
)

var (
	storeKey       = bytes.Repeat([]byte{7}, 32)
	portBlockCount atomic.Int32
)

type cluster struct {
	t                              *testing.T
	binary, directory, providerURL string
	addresses                      []string
	nodes                          [nodeCount]*exec.Cmd
}

// startCluster runs three nodes until t ends. serviceSettings are lines of the table [service].
func startCluster(t *testing.T, serviceSettings ...string) *cluster {
	c := &cluster{t: t, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir()}
	if c.binary == "" {
		t.Fatal("set KORVEL_BINARY to the korvel binary")
	}
	c.providerURL = harness.StartProvider(t).URL
	for range nodeCount {
		c.addresses = append(c.addresses, findFreeAddress())
	}
	_, err := c.runCommand(append([]string{"cluster", "create", c.buildPath("config"), "--required-acr", "any", "--issuer-url", c.providerURL,
		"--client-id", harness.ClientID, "--administrator-group", "help-desk", "--account-shards", "2", "--group-shards", "2"}, c.addresses...)...)
	harness.RequireSuccess(t, "create the cluster", err)
	profile, _ := json.Marshal(map[string]any{
		"addresses": c.addresses, "ca_file": "config/ca.pem", "issuer_url": c.providerURL, "client_id": harness.ClientID, "development": true,
	})
	harness.WriteFile(t, c.buildPath("profile.json"), profile)
	harness.WriteFile(t, c.buildPath("store.key"), storeKey)
	for index := range nodeCount {
		path := c.buildPath("config/node-%d/node.toml", index+1)
		harness.WriteFile(t, path, fmt.Appendf(harness.ReadFile(t, path), "\n[service]\n%s\n", strings.Join(serviceSettings, "\n")))
		c.startNode(index)
		t.Cleanup(func() { c.killNode(index) })
	}
	waitUntil(t, "a healthy cluster", 2*callTimeout, func() bool {
		_, err := c.runCommand("membership", "status", "--config", c.buildPath("config/node-1/node.toml"))
		return err == nil
	})
	return c
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

func (c *cluster) openLog(name string) *os.File {
	output, err := os.OpenFile(c.buildPath("%s.log", name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	harness.RequireSuccess(c.t, "open a log", err)
	return output
}

func (c *cluster) startNode(index int) {
	node := exec.Command(c.binary, "node", "--config", c.buildPath("config/node-%d/node.toml", index+1),
		"--data-directory", c.buildPath("data/%d", index+1), "--runtime-directory", c.buildPath("runtime/%d", index+1))
	output := c.openLog(fmt.Sprint("node-", index+1))
	defer output.Close()
	node.Stderr, node.SysProcAttr = output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	harness.RequireSuccess(c.t, "start a node", node.Start())
	c.nodes[index] = node
}

func (c *cluster) killNode(index int) {
	_ = c.nodes[index].Process.Kill()
	_ = c.nodes[index].Wait()
}

// runCommand returns the standard output of the binary. An error includes the standard error.
func (c *cluster) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*callTimeout)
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

func (c *cluster) buildDeviceArguments(storeName string, arguments ...string) []string {
	return append([]string{"device", "--profile", c.buildPath("profile.json"), "--key-file", c.buildPath("store.key"),
		"--store", c.buildPath("%s.db", storeName), "--timeout", callTimeout.String()}, arguments...)
}

func (c *cluster) runDeviceCommand(storeName string, arguments ...string) (string, error) {
	return c.runCommand(c.buildDeviceArguments(storeName, arguments...)...)
}

func (c *cluster) requireDeviceCommand(storeName string, arguments ...string) string {
	c.t.Helper()
	output, err := c.runDeviceCommand(storeName, arguments...)
	harness.RequireSuccess(c.t, fmt.Sprint(storeName, ": korvel device ", arguments), err)
	return output
}

// findFreeAddress returns the first of portsPerNode free loopback ports among the portCount from FIRST_PORT (20000).
func findFreeAddress() string {
	base, err := strconv.Atoi(os.Getenv("FIRST_PORT"))
	if err != nil {
		base = 20000
	}
	for {
		first, isFree := base+int(portBlockCount.Add(1))*portsPerNode%portCount, true
		for port := first; isFree && port < first+portsPerNode; port++ {
			// A concurrent fork would keep a probing listener bound until its exec.
			connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
			if isFree = err != nil; !isFree {
				connection.Close()
			}
		}
		if isFree {
			return fmt.Sprint("127.0.0.1:", first)
		}
	}
}

func pollCondition(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func waitUntil(t *testing.T, description string, timeout time.Duration, condition func() bool) {
	t.Helper()
	if !pollCondition(timeout, condition) {
		t.Fatalf("timeout after %v waiting for %s", timeout, description)
	}
}
