//go:build faulttest

// Package operator tests the operator's commands on separate processes of the binary that
// KORVEL_BINARY names. Each TestFault function fails because of a defect, and its subtest "control"
// passes. The upgrade tests are skipped unless KORVEL_PREVIOUS_BINARY names a build of commit 169307f.
// The tests listen on loopback ports 22000 to 22999.
package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	firstPort    = 22000
	portCount    = 1000
	portsPerNode = 4
	callTimeout  = 25 * time.Second
)

type clusterOptions struct {
	// nodeCount is 3 by default. shardCount, for each kind of shard, is 2.
	nodeCount, shardCount, replicationFactor int
	// zoneCount is the number of zones, to which the nodes are assigned in turn. The default is none.
	zoneCount int
	// extraConfig is appended to each node.toml.
	extraConfig string
	// archiveURL replaces the directory.
	archiveURL string
	// binary replaces KORVEL_BINARY.
	binary string
}

type cluster struct {
	t                 *testing.T
	binary, directory string
	// site names a set of machines. Each has its own data, ledger and runtime directories.
	site string
	// isClone adds --clone to the loading of a backup.
	isClone   bool
	addresses []string
	provider  *harness.Provider
	processes map[int]*exec.Cmd
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	c := &cluster{
		t: t, binary: cmp.Or(options.binary, os.Getenv("KORVEL_BINARY")), directory: t.TempDir(), site: "primary",
		provider: harness.StartProvider(t), processes: map[int]*exec.Cmd{},
	}
	if c.binary == "" {
		t.Fatal("KORVEL_BINARY is not set")
	}
	for range cmp.Or(options.nodeCount, 3) {
		c.addresses = append(c.addresses, reserveAddress(t))
	}
	shardCount := strconv.Itoa(cmp.Or(options.shardCount, 2))
	arguments := slices.Clone(c.addresses)
	for index := range arguments {
		if options.zoneCount > 0 {
			arguments[index] += fmt.Sprint("@zone-", index%options.zoneCount)
		}
	}
	if c.binary == os.Getenv("KORVEL_BINARY") { // Earlier releases have no such value.
		arguments = append([]string{"--required-acr", "any"}, arguments...)
	}
	if options.archiveURL != "" {
		arguments = append([]string{"--archive", options.archiveURL}, arguments...)
	}
	c.requireCommand(append([]string{"cluster", "create", c.buildPath("config"), "--issuer-url", c.provider.URL, "--client-id", harness.ClientID,
		"--administrator-group", harness.AdministratorGroup, "--account-shards", shardCount, "--group-shards", shardCount,
		"--replication-factor", strconv.Itoa(options.replicationFactor)}, arguments...)...)
	for _, id := range c.listNodes() {
		harness.WriteFile(t, c.getConfigPath(id), fmt.Appendf(harness.ReadFile(t, c.getConfigPath(id)), "\n%s\n", options.extraConfig))
	}
	c.writeProfile()
	harness.WriteFile(t, c.buildPath("store.key"), storeKey)
	t.Cleanup(func() { c.signalNodes(syscall.SIGKILL, c.listNodes()...) })
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
	return c
}

func (c *cluster) writeProfile() {
	profile, _ := json.Marshal(map[string]any{
		"addresses": c.addresses, "ca_file": "config/ca.pem", "issuer_url": c.provider.URL, "client_id": harness.ClientID, "development": true,
	})
	harness.WriteFile(c.t, c.buildPath("profile.json"), profile)
}

func (c *cluster) buildTLSConfig() *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AppendCertsFromPEM(harness.ReadFile(c.t, c.buildPath("config/ca.pem")))
	return config
}

// addNode writes the files of one more node and returns its ID.
func (c *cluster) addNode(options ...string) int {
	c.addresses = append(c.addresses, reserveAddress(c.t))
	c.t.Cleanup(func() { c.signalNodes(syscall.SIGKILL, c.listNodes()...) })
	c.requireCommand(append([]string{"cluster", "add-node", c.buildPath("config"), c.addresses[len(c.addresses)-1]}, options...)...)
	c.writeProfile()
	return len(c.addresses)
}

func (c *cluster) listNodes() (ids []int) {
	for index := range c.addresses {
		ids = append(ids, index+1)
	}
	return ids
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

func (c *cluster) getConfigPath(id int) string { return c.buildPath("config/node-%d/node.toml", id) }

func (c *cluster) getDataDirectory(id int) string { return c.buildPath("%s/data-%d", c.site, id) }

func (c *cluster) getLedgerDirectory(id int) string { return c.getDataDirectory(id) + "-ledger" }

func (c *cluster) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (c *cluster) startNodes(ids ...int) {
	for _, id := range ids {
		process := c.buildCommand(context.Background(), "node", "--config", c.getConfigPath(id),
			"--data-directory", c.getDataDirectory(id), "--runtime-directory", c.buildPath("%s/runtime-%d", c.site, id))
		output, err := os.OpenFile(c.buildPath("node-%d.log", id), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		harness.RequireSuccess(c.t, "open a log", err)
		process.Stderr = output
		harness.RequireSuccess(c.t, "start a node", process.Start())
		output.Close()
		c.processes[id] = process
	}
}

// signalNodes waits until the nodes have exited.
func (c *cluster) signalNodes(signal syscall.Signal, ids ...int) {
	for _, id := range ids {
		if process := c.processes[id]; process != nil {
			_ = process.Process.Signal(signal)
		}
	}
	for _, id := range ids {
		if process := c.processes[id]; process != nil {
			_ = process.Wait()
			delete(c.processes, id)
		}
	}
}

func (c *cluster) stopAllNodes() { c.signalNodes(syscall.SIGTERM, c.listNodes()...) }

// runCommand returns the standard output and standard error.
func (c *cluster) runCommand(arguments ...string) (string, error) {
	output, err := c.buildCommand(harness.CreateContext(c.t, 3*callTimeout), arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (c *cluster) requireCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	harness.RequireSuccess(c.t, fmt.Sprint("korvel ", arguments), err)
	return output
}

// findOperatorConfig returns the configuration of the newest data node, which lists the most seeds.
func (c *cluster) findOperatorConfig() string {
	id := len(c.addresses)
	for strings.Contains(string(harness.ReadFile(c.t, c.getConfigPath(id))), "gateway_only = true") {
		id--
	}
	return c.getConfigPath(id)
}

func (c *cluster) runOperator(arguments ...string) (string, error) {
	return c.runCommand(append(arguments, "--config", c.findOperatorConfig())...)
}

func (c *cluster) requireOperator(arguments ...string) string {
	c.t.Helper()
	return c.requireCommand(append(arguments, "--config", c.findOperatorConfig())...)
}

func (c *cluster) runAdmin(arguments ...string) (string, error) {
	return c.runCommand(append([]string{"admin", "--profile", c.buildPath("profile.json")}, arguments...)...)
}

func (c *cluster) requireAdmin(arguments ...string) string {
	c.t.Helper()
	output, err := c.runAdmin(arguments...)
	harness.RequireSuccess(c.t, fmt.Sprint("korvel admin ", arguments), err)
	return output
}

func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for a healthy cluster", retryCall(2*callTimeout, func() error {
		_, err := c.runOperator("membership", "status")
		return err
	}))
}

type shardStatus struct {
	Name     string
	Leader   int
	Replicas []int
	Targets  []int
}

func (c *cluster) listShards() []shardStatus {
	output, _ := c.runOperator("membership", "status", "--json")
	var status struct{ Shards []shardStatus }
	_ = json.NewDecoder(strings.NewReader(output)).Decode(&status)
	return status.Shards
}

// createBackup returns the directory of the backup.
func (c *cluster) createBackup(name string) string {
	c.t.Helper()
	c.requireOperator("backup", "create", c.buildPath("%s", name))
	return c.buildPath("%s", name)
}

// restoreNodes loads a backup on stopped nodes and starts them.
func (c *cluster) restoreNodes(backupDirectory string, ids ...int) {
	c.t.Helper()
	for _, id := range ids {
		c.requireCommand(c.buildLoadArguments(backupDirectory, id)...)
	}
	c.startNodes(ids...)
}

// buildLoadArguments returns the command that loads a backup on a stopped node, for the release that c runs.
func (c *cluster) buildLoadArguments(backupDirectory string, id int) []string {
	arguments := []string{"recover", "--backup"}
	if c.binary != os.Getenv("KORVEL_BINARY") {
		arguments = []string{"backup", "restore"}
	}
	arguments = append(arguments, backupDirectory, "--config", c.getConfigPath(id), "--data-directory", c.getDataDirectory(id))
	if c.isClone {
		arguments = append(arguments, "--clone")
	}
	return arguments
}

// recoverShards runs korvel recover, or the resume of an earlier release.
func (c *cluster) recoverShards(options ...string) string {
	c.t.Helper()
	if c.binary != os.Getenv("KORVEL_BINARY") {
		return c.requireOperator("backup", "resume")
	}
	return c.requireOperator(append([]string{"recover"}, options...)...)
}

// restoreCluster follows docs/restore.md for a cluster whose nodes are all initial members.
func (c *cluster) restoreCluster(backupDirectory string, resumeOptions ...string) string {
	c.t.Helper()
	c.stopAllNodes()
	c.restoreNodes(backupDirectory, c.listNodes()...)
	return c.recoverShards(resumeOptions...)
}

var (
	portBlockCount atomic.Int32
	reservedPorts  sync.Map
)

// reserveAddress returns a loopback address with portsPerNode consecutive free ports.
func reserveAddress(t *testing.T) string {
	for range portCount {
		first, isFree := firstPort+int(portBlockCount.Add(1))*portsPerNode%portCount, true
		if _, isReserved := reservedPorts.LoadOrStore(first, true); isReserved {
			continue
		}
		t.Cleanup(func() { reservedPorts.Delete(first) })
		for port := first; isFree && port < first+portsPerNode; port++ {
			// A concurrent fork would keep a probing listener open.
			connection, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port))
			if isFree = err != nil; !isFree {
				connection.Close()
			}
		}
		if isFree {
			return fmt.Sprintf("127.0.0.1:%d", first)
		}
	}
	t.Fatal("no port is free")
	return ""
}

// runWithControl runs scenario with and without its trigger.
func runWithControl(t *testing.T, scenario func(t *testing.T, hasTrigger bool)) {
	t.Parallel()
	t.Run("trigger", func(t *testing.T) { t.Parallel(); scenario(t, true) })
	t.Run("control", func(t *testing.T) { t.Parallel(); scenario(t, false) })
}

// retryCall repeats call until it succeeds, and returns its last error after timeout.
func retryCall(timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// readMetric returns the value of a metric without labels.
func (c *cluster) readMetric(id int, name string) (value float64) {
	address := regexp.MustCompile(`operations = .(.*).`).FindSubmatch(harness.ReadFile(c.t, c.getConfigPath(id)))[1]
	response, err := http.Get(fmt.Sprintf("http://%s/metrics", address))
	harness.RequireSuccess(c.t, "fetch the metrics", err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	_, text, _ := strings.Cut(string(body), "\n"+name+" ")
	_, scanErr := fmt.Sscan(text, &value)
	harness.RequireSuccess(c.t, "read "+name, errors.Join(err, scanErr))
	return value
}
