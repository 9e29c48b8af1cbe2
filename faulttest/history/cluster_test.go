//go:build faulttest

// Package history runs real "korvel node" processes under faults, records what clients send and
// receive, and checks that history. KORVEL_BINARY names the unchanged program.
package history

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	firstPort, portCount = 17000, 1000
	portsPerNode         = 4
	deadNodeTimeout      = 10 * time.Second
	healthTimeout        = 60 * time.Second
	callTimeout          = 30 * time.Second
)

type clusterOptions struct {
	dataNodeCount, gatewayCount, replicaCount int
	// serviceSettings is the content of the table [service].
	serviceSettings string
}

type cluster struct {
	clusterOptions
	t                 *testing.T
	binary, directory string
	provider          *harness.Provider
	addresses         []string
	tls               *tls.Config
	nodes             []*node
	history           *history
	// isCut stalls the bytes between two nodes and closes nothing, as packet loss does.
	isCut atomic.Pointer[func(from, to int) bool]
}

type node struct {
	cluster   *cluster
	port      int
	directory string
	process   *exec.Cmd
	admin     korvelgrpc.AdminClient
}

var portCursor atomic.Int32

// allocatePorts returns the first of count consecutive free ports.
func allocatePorts(count int) int {
	for {
		first, isFree := firstPort+(int(portCursor.Add(int32(count)))-count)%(portCount-portsPerNode), true
		for port := first; isFree && port < first+count; port++ {
			// A concurrent fork would keep a probing listener bound until its exec.
			connection, err := net.Dial("tcp", formatAddress(port))
			if isFree = err != nil; !isFree {
				connection.Close()
			}
		}
		if isFree {
			return first
		}
	}
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// retryCall repeats call until it succeeds, and returns its last error after timeout.
func retryCall(timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *cluster) openListener() net.Listener {
	var listener net.Listener
	harness.RequireSuccess(c.t, "listen", retryCall(callTimeout, func() (err error) {
		listener, err = net.Listen("tcp", formatAddress(allocatePorts(1)))
		return err
	}))
	c.t.Cleanup(func() { listener.Close() })
	return listener
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	c := &cluster{clusterOptions: options, t: t, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), history: &history{origin: time.Now()}}
	if c.binary == "" {
		t.Fatal("set KORVEL_BINARY to the korvel binary")
	}
	listener := c.openListener()
	c.provider = harness.StartProvider(t)
	go func() { _ = http.Serve(listener, http.HandlerFunc(c.serveWebhook)) }()
	root := filepath.Join(c.directory, "cluster")
	commands := [][]string{{"cluster", "create", root, "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", "korvel", "--administrator-group", "help-desk",
		"--account-shards", "3", "--group-shards", "4", "--load-test-quotas", "--replication-factor", fmt.Sprint(c.replicaCount)}}
	for index := range c.dataNodeCount + c.gatewayCount {
		n := &node{cluster: c, port: allocatePorts(portsPerNode), directory: filepath.Join(root, fmt.Sprint("node-", index+1))}
		c.nodes, c.addresses = append(c.nodes, n), append(c.addresses, formatAddress(n.port))
		if index < c.dataNodeCount {
			commands[0] = append(commands[0], formatAddress(n.port))
		} else {
			commands = append(commands, []string{"cluster", "add-node", root, formatAddress(n.port), "--gateway-only"})
		}
	}
	for _, arguments := range commands {
		harness.RequireSuccess(t, "create the cluster", c.runCommand(arguments...))
	}
	authority, err := os.ReadFile(filepath.Join(root, "ca.pem"))
	harness.RequireSuccess(t, "read ca.pem", err)
	c.tls = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tls.RootCAs.AppendCertsFromPEM(authority)
	t.Cleanup(func() {
		c.isCut.Store(nil)
		if err := applyToNodes(c.nodes, (*node).killProcess); err != nil {
			t.Error(err)
		}
	})
	for from, n := range c.nodes {
		config, err := os.ReadFile(n.getPath("node.toml"))
		// The operator's commands bypass the proxies.
		err = errors.Join(err, os.WriteFile(n.getPath("operator.toml"), config, 0o600))
		config = bytes.Replace(config, []byte("[cluster]\n"), fmt.Appendf(nil, "[cluster]\ndead_node_timeout = %q\n", deadNodeTimeout), 1)
		for to, other := range c.nodes {
			if other != n {
				config = fmt.Appendf(config, "\n[[cluster.address_overrides]]\nid = %d\naddress = %q\n", to+1, c.startProxy(from, to))
			}
		}
		config = fmt.Appendf(config, "\n[storage]\nsegment_age = \"10s\"\n[service]\nwake_webhook_url = %q\n%s\n", "http://"+listener.Addr().String(), c.serviceSettings)
		harness.RequireSuccess(t, "start a node", errors.Join(err, os.WriteFile(n.getPath("node.toml"), config, 0o600), n.startProcess()))
		connection, err := grpc.NewClient(formatAddress(n.port), grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.tls)),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Second / 4, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 2 * time.Second}))
		harness.RequireSuccess(t, "dial a node", err)
		t.Cleanup(func() { connection.Close() })
		n.admin = korvelgrpc.NewAdminClient(connection)
	}
	harness.RequireSuccess(t, "wait for the cluster", c.waitUntilHealthy())
	return c
}

func (c *cluster) serveWebhook(_ http.ResponseWriter, request *http.Request) {
	var post struct{ Wakes []*wake }
	_ = json.NewDecoder(request.Body).Decode(&post)
	for _, entry := range post.Wakes {
		entry.time = c.history.getTime()
		appendEntry(c.history, &c.history.wakes, entry)
	}
}

var adminCallCount atomic.Uint32

// callAdmin makes one call of the Admin service, on the next node in turn.
func callAdmin[In, Out any](c *cluster, method func(korvelgrpc.AdminClient, context.Context, *In, ...grpc.CallOption) (*Out, error), request *In) (*Out, error) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+c.provider.SignToken("admin", "")), 3*time.Second)
	defer cancel()
	return method(c.nodes[int(adminCallCount.Add(1))%len(c.nodes)].admin, ctx, request)
}

// retryAdmin repeats callAdmin until it succeeds.
func retryAdmin[In, Out any](c *cluster, method func(korvelgrpc.AdminClient, context.Context, *In, ...grpc.CallOption) (*Out, error), request *In) (response *Out, err error) {
	err = retryCall(healthTimeout, func() error { response, err = callAdmin(c, method, request); return err })
	return response, err
}

func (c *cluster) runCommand(arguments ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("korvel %v: %w\n%s", arguments[:2], err, output)
	}
	return nil
}

func (c *cluster) runOperator(arguments ...string) error {
	return c.runCommand(append(arguments, "--config", c.nodes[0].getPath("operator.toml"))...)
}

func (c *cluster) waitUntilHealthy() error {
	return retryCall(healthTimeout, func() error { return c.runOperator("membership", "status") })
}

func (c *cluster) createBackup() (directory string, err error) {
	directory = filepath.Join(c.directory, fmt.Sprint("backup-", c.history.getTime().Milliseconds()))
	return directory, c.runOperator("backup", "create", directory)
}

// restoreBackup follows docs/restore.md#from-a-backup-directory.
func (c *cluster) restoreBackup(directory string) error {
	loadBackup := func(n *node) error {
		return c.runCommand("recover", "--backup", directory, "--config", n.getPath("operator.toml"), "--data-directory", n.getPath("data"))
	}
	return errors.Join(applyToNodes(c.nodes, (*node).killProcess), applyToNodes(c.nodes[:c.dataNodeCount], loadBackup), applyToNodes(c.nodes, (*node).startProcess),
		retryCall(healthTimeout, func() error { return c.runOperator("recover") }), c.waitUntilHealthy())
}

// recoverUnsafely follows docs/restore.md.
func (c *cluster) recoverUnsafely() error {
	time.Sleep(4 * time.Second)
	return retryCall(healthTimeout, func() error {
		status := c.runOperator("membership", "status")
		if status == nil {
			return nil
		}
		return errors.Join(status, c.runOperator("recover"))
	})
}

func (c *cluster) startProxy(from, to int) (address string) {
	waitForPath := func(from, to int) {
		for isCut := c.isCut.Load(); isCut != nil && (*isCut)(from, to); isCut = c.isCut.Load() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	copyBytes := func(source, target net.Conn, from, to int) {
		defer source.Close()
		defer target.Close()
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			waitForPath(from, to)
			if _, writeErr := target.Write(buffer[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	listener := c.openListener()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				waitForPath(from, to)
				far, err := net.Dial("tcp", formatAddress(c.nodes[to].port+1))
				if err != nil {
					near.Close()
					return
				}
				go copyBytes(near, far, from, to)
				copyBytes(far, near, to, from)
			}()
		}
	}()
	return listener.Addr().String()
}

func applyToNodes(nodes []*node, actions ...func(*node) error) (err error) {
	for _, action := range actions {
		for _, n := range nodes {
			err = errors.Join(err, action(n))
		}
	}
	return err
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) startProcess() error {
	output, err := os.OpenFile(n.getPath("node.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	n.process = exec.Command(n.cluster.binary, "node", "--config", n.getPath("node.toml"), "--data-directory", n.getPath("data"), "--runtime-directory", n.getPath("run"))
	n.process.Stdout, n.process.Stderr, n.process.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return n.process.Start()
}

// killProcess sends SIGKILL. It fails if the node had exited by itself.
func (n *node) killProcess() error {
	process := n.process
	if n.process = nil; process == nil {
		return nil
	}
	_ = process.Process.Kill()
	if _ = process.Wait(); process.ProcessState.Exited() {
		output, _ := os.ReadFile(n.getPath("node.log"))
		return fmt.Errorf("%s had exited with %v:\n%s", n.directory, process.ProcessState, output[max(0, len(output)-6000):])
	}
	return nil
}

func (n *node) terminateProcess() error {
	process := n.process
	n.process = nil
	return errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait())
}

// pauseProcess sends SIGSTOP and returns once every thread has stopped.
func (n *node) pauseProcess() error {
	err := n.process.Process.Signal(syscall.SIGSTOP)
	var status syscall.WaitStatus
	if _, waitErr := syscall.Wait4(n.process.Process.Pid, &status, syscall.WUNTRACED, nil); !status.Stopped() {
		return errors.Join(fmt.Errorf("%s did not stop", n.directory), err, waitErr)
	}
	return err
}

func (n *node) resumeProcess() error { return n.process.Process.Signal(syscall.SIGCONT) }

// copyDisk takes the equivalent of an atomic file system snapshot.
func (n *node) copyDisk() error {
	return errors.Join(n.pauseProcess(), exec.Command("cp", "-a", n.getPath("data"), n.getPath("copy")).Run(), n.resumeProcess())
}

func (n *node) rollBackDisk() error {
	return errors.Join(os.RemoveAll(n.getPath("data")), os.Rename(n.getPath("copy"), n.getPath("data")))
}

func (n *node) deleteData() error { return os.RemoveAll(n.getPath("data")) }

func (n *node) wipeDisk() error {
	return errors.Join(n.deleteData(), os.RemoveAll(n.getPath("data-ledger")))
}

// clearRuntimeDirectory has the effect of a reboot.
func (n *node) clearRuntimeDirectory() error { return os.RemoveAll(n.getPath("run")) }
