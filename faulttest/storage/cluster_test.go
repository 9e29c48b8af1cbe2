//go:build faulttest

package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	portsPerNode     = 4
	callTimeout      = 20 * time.Second
	segmentDirectory = "config/archive/objects/segments"
)

var portBlockCount atomic.Int32

type clusterOptions struct {
	// nodeCount (3), accountShards (1), groupShards (1) and replicationFactor (3) have defaults.
	nodeCount, accountShards, groupShards, replicationFactor int
	// clusterKeys, storageKeys and serviceKeys are lines of those tables of node.toml.
	clusterKeys, storageKeys, serviceKeys string
}

type node struct {
	id, port int
	command  *exec.Cmd
	exited   chan struct{}
	// commandPrefix starts the node's command, for example in another network namespace.
	commandPrefix []string
}

func (n *node) isRunning() bool {
	if n.command == nil {
		return false
	}
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

type cluster struct {
	t         *testing.T
	options   clusterOptions
	binary    string
	directory string
	tls       *tls.Config
	provider  *harness.Provider
	nodes     map[int]*node
	// observeAttempt, if set, receives each transmission of each application.
	observeAttempt func(transport.Attempt)
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	c := createCluster(t, options)
	c.startNodes()
	return c
}

func createCluster(t *testing.T, options clusterOptions) *cluster {
	c := &cluster{t: t, options: options, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), provider: harness.StartProvider(t), nodes: map[int]*node{}}
	if c.binary == "" {
		t.Fatal("set KORVEL_BINARY to the korvel binary")
	}
	arguments := []string{"cluster", "create", c.buildPath("config"), "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", harness.ClientID, "--load-test-quotas",
		"--account-shards", fmt.Sprint(cmp.Or(options.accountShards, 1)), "--group-shards", fmt.Sprint(cmp.Or(options.groupShards, 1)),
		"--replication-factor", fmt.Sprint(cmp.Or(options.replicationFactor, 3))}
	for range cmp.Or(options.nodeCount, 3) {
		arguments = append(arguments, fmt.Sprintf("127.0.0.1:%d", c.allocateNode().port))
	}
	_, err := c.runCommand(callTimeout, arguments...)
	harness.RequireSuccess(t, "create the cluster", err)
	for id := range c.nodes {
		c.applyOptions(id)
	}
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tls.RootCAs.AppendCertsFromPEM(harness.ReadFile(t, c.buildPath("config/ca.pem")))
	return c
}

func (c *cluster) allocateNode() *node {
	n := &node{id: len(c.nodes) + 1, port: 18000 + int(portBlockCount.Add(1))%250*portsPerNode}
	c.nodes[n.id] = n
	return n
}

func (c *cluster) applyOptions(id int) {
	c.setDirectories(id)
	c.editConfig(id, "[cluster]\n", fmt.Sprintf("[storage]\n%s\n[service]\n%s\n[cluster]\n%s\n", c.options.storageKeys, c.options.serviceKeys, c.options.clusterKeys))
}

var directoryKeyPattern = regexp.MustCompile(`(?m)^(data|runtime|ledger)_directory = .*\n`)

func (c *cluster) setDirectories(id int) {
	path := c.buildPath("config/node-%d/node.toml", id)
	harness.WriteFile(c.t, path, fmt.Appendf(nil, "data_directory = %q\nruntime_directory = %q\nledger_directory = %q\n%s",
		c.buildPath("disk-%d/data", id), c.buildPath("runtime/%d", id), c.buildPath("ledger-%d", id), directoryKeyPattern.ReplaceAll(harness.ReadFile(c.t, path), nil)))
}

func (c *cluster) editConfig(id int, oldText, newText string) {
	path := c.buildPath("config/node-%d/node.toml", id)
	harness.WriteFile(c.t, path, []byte(strings.Replace(string(harness.ReadFile(c.t, path)), oldText, newText, 1)))
}

// addNode writes the files of one more node and returns its ID.
func (c *cluster) addNode(flags ...string) int {
	n := c.allocateNode()
	_, err := c.runCommand(callTimeout, append([]string{"cluster", "add-node", c.buildPath("config"), fmt.Sprintf("127.0.0.1:%d", n.port)}, flags...)...)
	harness.RequireSuccess(c.t, "add a node", err)
	c.setDirectories(n.id)
	return n.id
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

func (c *cluster) listAddresses() (addresses []string) {
	for id := 1; id <= len(c.nodes); id++ {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", c.nodes[id].port))
	}
	return addresses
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
		err = fmt.Errorf("%w: %s", cmp.Or(ctx.Err(), err), bytes.TrimSpace(errorOutput.Bytes()))
	}
	return strings.TrimSpace(string(output)), err
}

func (c *cluster) runOperator(timeout time.Duration, arguments ...string) (string, error) {
	id := len(c.nodes)
	for strings.Contains(string(harness.ReadFile(c.t, c.buildPath("config/node-%d/node.toml", id))), "gateway_only = true") {
		id--
	}
	return c.runCommand(timeout, append(arguments, "--config", c.buildPath("config/node-%d/node.toml", id))...)
}

func (c *cluster) startNodes() {
	c.t.Helper()
	for id := range c.nodes {
		c.startNode(id)
	}
	harness.RequireSuccess(c.t, "wait for the cluster", c.waitUntilHealthy(2*callTimeout))
}

// startNode runs the node under a group ID equal to its port, by which a packet filter can select its sockets.
func (c *cluster) startNode(id int) {
	n := c.nodes[id]
	arguments := slices.Concat(n.commandPrefix, []string{c.binary, "node", "--config", c.buildPath("config/node-%d/node.toml", id)})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Credential: &syscall.Credential{Gid: uint32(n.port)}}
	output, err := os.OpenFile(c.buildPath("node-%d.log", id), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	harness.RequireSuccess(c.t, "open a log", err)
	defer output.Close()
	command.Stderr = output
	harness.RequireSuccess(c.t, "start a node", command.Start())
	exited := make(chan struct{})
	go func() { _ = command.Wait(); close(exited) }()
	n.command, n.exited = command, exited
	c.t.Cleanup(func() {
		_ = command.Process.Kill()
		<-exited
		if directory := os.Getenv("KORVEL_LOG_DIRECTORY"); directory != "" {
			name := fmt.Sprintf("%s-node-%d.log", strings.ReplaceAll(c.t.Name(), "/", "-"), id)
			harness.WriteFile(c.t, filepath.Join(directory, name), []byte(c.readLog(id)))
		}
	})
}

func (c *cluster) signalNode(id int, signal syscall.Signal) {
	_ = c.nodes[id].command.Process.Signal(signal)
}

func (c *cluster) stopNode(id int, signal syscall.Signal) {
	c.signalNode(id, signal)
	<-c.nodes[id].exited
}

func (c *cluster) readLog(id int) string {
	return string(harness.ReadFile(c.t, c.buildPath("node-%d.log", id)))
}

type shardStatus struct {
	Name       string
	Leader     int
	Replicas   []int
	Targets    []int
	WaitReason string `json:"wait_reason"`
	IsFenced   bool   `json:"is_fenced"`
}

type clusterStatus struct {
	Healthy bool
	Nodes   []struct {
		ID           int
		Liveness     string
		ReplicaCount int `json:"replica_count"`
		LeaderCount  int `json:"leader_count"`
	}
	Shards []shardStatus
}

func (s clusterStatus) findShard(name string) shardStatus {
	for _, status := range s.Shards {
		if status.Name == name {
			return status
		}
	}
	return shardStatus{}
}

func (s clusterStatus) String() string {
	text := fmt.Sprintf("healthy=%v nodes=%v", s.Healthy, s.Nodes)
	for _, status := range s.Shards {
		if status.WaitReason != "" {
			text += fmt.Sprintf("\n  %+v", status)
		}
	}
	return text
}

func (c *cluster) getStatus() (status clusterStatus) {
	output, _ := c.runOperator(callTimeout, "membership", "status", "--json")
	_ = json.Unmarshal([]byte(output), &status)
	return status
}

func (c *cluster) waitUntilHealthy(timeout time.Duration) error {
	return retryCall(timeout, func() error {
		if status := c.getStatus(); !status.Healthy {
			return fmt.Errorf("status: %v", status)
		}
		return nil
	})
}

// waitForPreferredLeader returns the leader of a shard once it is the first of the shard's targets.
func (c *cluster) waitForPreferredLeader(name string) (leader int) {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for the preferred leader", retryCall(callTimeout, func() error {
		status := c.getStatus().findShard(name)
		if leader = status.Leader; leader == 0 || leader != status.Targets[0] {
			return fmt.Errorf("status: %+v", status)
		}
		return nil
	}))
	return leader
}

// listSegments returns the objects of the segments in the archive.
func (c *cluster) listSegments() []string {
	paths, _ := filepath.Glob(c.buildPath(segmentDirectory + "/*/*/*/[^.]*"))
	return paths
}

// retryCall repeats call until it succeeds, and returns its last error after timeout.
func retryCall(timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(200 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func runProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
}

func (c *cluster) readOperationsPage(id int, path string) string {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get(fmt.Sprintf("http://127.0.0.1:%d%s", c.nodes[id].port+3, path))
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// mountDisk puts the data directory of a node that has not started on a tmpfs with options.
func (c *cluster) mountDisk(id int, options string) {
	path := c.buildPath("disk-%d/data", id)
	harness.RequireSuccess(c.t, "create the mount point", os.MkdirAll(path, 0o700))
	harness.RequireSuccess(c.t, "mount a tmpfs", syscall.Mount("tmpfs", path, "tmpfs", 0, options))
	c.t.Cleanup(func() { _ = syscall.Unmount(path, syscall.MNT_DETACH) })
}

func (c *cluster) getFreeBytes(id int) int64 {
	var statistics syscall.Statfs_t
	harness.RequireSuccess(c.t, "statfs", syscall.Statfs(c.buildPath("disk-%d/data", id), &statistics))
	return int64(statistics.Bavail) * statistics.Bsize
}
