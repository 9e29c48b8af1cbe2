//go:build faulttest

package storage

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/operator/profile"
)

const (
	// clientHost is the host of the test and its devices. Any other host has its node's ID.
	clientHost = 0
	zoneCount  = 3
	issuerURL  = "http://127.0.0.1:7999"
)

// hostCluster has one network namespace for each node. A bridge in the test's namespace, which has no other link, joins them.
type hostCluster struct{ *cluster }

func getHostAddress(host int) string { return fmt.Sprint("192.0.2.", 100+host) }

func getNamespace(host int) string { return fmt.Sprint("host-", host) }

// createHostCluster assigns the nodes to the zones in turn, and trusts the development issuer. The gateway-only nodes
// follow the data nodes. If USE_SECOND_RELEASE is set, the nodes and the simulator are those of release 0.2.0.
func createHostCluster(t *testing.T, options clusterOptions, gatewayCount, coresPerNode int) hostCluster {
	c := hostCluster{&cluster{t: t, options: options, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), nodes: map[int]*node{}}}
	sourceDirectory := "../.."
	if os.Getenv("USE_SECOND_RELEASE") != "" {
		c.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		sourceDirectory = filepath.Join(filepath.Dir(c.binary), "second")
	}
	runProgram(t, "go", "build", "-C", sourceDirectory, "-o", c.buildPath("korvel-sim"), "./cmd/korvel-sim")
	c.createBridge()
	c.startIssuer()
	var hosts []string
	for range options.nodeCount + gatewayCount {
		n := c.allocateNode()
		c.createHost(n.id)
		// "ip netns exec" would copy the mounts, and so keep each volume mounted through a power loss.
		n.commandPrefix = []string{"nsenter", "--net=/run/netns/" + getNamespace(n.id), "env", fmt.Sprint("GOMAXPROCS=", coresPerNode)}
		c.startIssuer(n.commandPrefix...)
		hosts = append(hosts, fmt.Sprintf("%s:%d@%d", getHostAddress(n.id), n.port, (n.id-1)%zoneCount+1))
	}
	arguments := hosts[:options.nodeCount:options.nodeCount]
	if os.Getenv("USE_SECOND_RELEASE") == "" {
		harness.RequireSuccess(t, "create the archive", os.MkdirAll(c.buildPath("archive/objects"), 0o700))
		arguments = append(arguments, "--archive", c.buildPath("archive"))
	}
	runProgram(t, c.binary, append([]string{"cluster", "create", c.buildPath("config"), "--allow-development-issuer", "--issuer-url", issuerURL,
		"--client-id", "korvel", "--administrator-group", "korvel-administrators", "--load-test-quotas",
		"--account-shards", fmt.Sprint(options.accountShards), "--group-shards", fmt.Sprint(options.groupShards)}, arguments...)...)
	for _, host := range hosts[options.nodeCount:] {
		runProgram(t, c.binary, "cluster", "add-node", c.buildPath("config"), host, "--gateway-only")
	}
	for id := range c.nodes {
		c.applyOptions(id)
	}
	return c
}

// setClientAddresses lists the nodes from firstID on in the clients' profile.
func (c hostCluster) setClientAddresses(firstID int) {
	path := c.buildPath("config/profile.json")
	clientProfile, err := profile.Load(path)
	harness.RequireSuccess(c.t, "load the profile", err)
	clientProfile.Addresses = nil
	for id := firstID; id <= len(c.nodes); id++ {
		clientProfile.Addresses = append(clientProfile.Addresses, fmt.Sprintf("%s:%d", getHostAddress(id), c.nodes[id].port))
	}
	harness.RequireSuccess(c.t, "save the profile", clientProfile.Save(path))
}

func (c hostCluster) runScript(format string, values ...any) {
	c.t.Helper()
	runProgram(c.t, "sh", "-ec", fmt.Sprintf(format, values...))
}

func (c hostCluster) createBridge() {
	// The mount hides the names of the namespaces from other processes.
	c.runScript(`mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns
		ip link add name cluster up type bridge; ip address add %s/24 dev cluster`, getHostAddress(clientHost))
	c.t.Cleanup(func() { c.runScript("umount -l /run/netns; ip link delete cluster") })
}

func (c hostCluster) createHost(host int) {
	c.runScript(`ip netns add %[1]s; ip link add name %[1]s up master cluster type veth peer name uplink netns %[1]s
		ip -n %[1]s address add %[2]s/24 dev uplink; ip -n %[1]s link set dev uplink up; ip -n %[1]s link set dev lo up`,
		getNamespace(host), getHostAddress(host))
	c.t.Cleanup(func() { c.runScript("ip link delete %s", getNamespace(host)) })
}

// startIssuer runs the development issuer after commandPrefix, and returns once its key file exists.
func (c hostCluster) startIssuer(commandPrefix ...string) {
	keyPath := c.buildPath("issuer.key")
	arguments := append(commandPrefix[:len(commandPrefix):len(commandPrefix)], c.binary, "dev-issuer", "--key-file", keyPath)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	harness.RequireSuccess(c.t, "start an issuer", command.Start())
	c.t.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
	harness.RequireSuccess(c.t, "wait for the issuer's key", retryCall(callTimeout, func() error {
		if key, _ := os.ReadFile(keyPath); len(key) == 0 {
			return fmt.Errorf("%s is absent or empty", keyPath)
		}
		return nil
	}))
}

// dropPackets discards what sources send to destinations, at the destinations, so that the senders see no error.
func (c hostCluster) dropPackets(sources, destinations []int) (heal func()) {
	var addresses []string
	for _, source := range sources {
		addresses = append(addresses, getHostAddress(source))
	}
	table := "from_" + strings.Join(addresses, "_")
	applyRules := func(rules string) {
		for _, destination := range destinations {
			if destination == clientHost {
				runProgram(c.t, "nft", rules)
			} else {
				runProgram(c.t, "ip", "netns", "exec", getNamespace(destination), "nft", rules)
			}
		}
	}
	applyRules(fmt.Sprintf("add table ip %s; add chain ip %[1]s input { type filter hook input priority 0; }; add rule ip %[1]s input ip saddr { %s } drop",
		table, strings.Join(addresses, ", ")))
	return func() { applyRules("delete table ip " + table) }
}

// cutLinks discards the packets in both directions between hosts and otherHosts.
func (c hostCluster) cutLinks(hosts, otherHosts []int) (heal func()) {
	healOutput, healInput := c.dropPackets(hosts, otherHosts), c.dropPackets(otherHosts, hosts)
	return func() { healOutput(); healInput() }
}

// limitBandwidth caps each direction of every node's link, with a queue of 100 ms. Zero removes the cap.
func (c hostCluster) limitBandwidth(mbitPerSecond int) {
	verb, parameters := "replace", fmt.Sprintf("tbf rate %dmbit burst 128kb latency 100ms", mbitPerSecond)
	if mbitPerSecond == 0 {
		verb, parameters = "delete", ""
	}
	for host := range c.nodes {
		c.runScript("tc qdisc %[2]s dev %[1]s root %[3]s; tc -n %[1]s qdisc %[2]s dev uplink root %[3]s", getNamespace(host), verb, parameters)
	}
}

// joinControlGroup moves a running node to a new control group, and writes that group's files. The host uses
// version 1 of control groups if it has a hierarchy for controller.
func (c hostCluster) joinControlGroup(id int, controller string, version1Files, version2Files map[string]string) (leave func()) {
	root, files := "/sys/fs/cgroup/"+controller, version1Files
	if _, err := os.Stat(root); err != nil {
		root, files = filepath.Dir(root), version2Files
	}
	group, err := os.MkdirTemp(root, "korvel-")
	harness.RequireSuccess(c.t, "create a control group", err)
	for name, value := range files {
		harness.WriteFile(c.t, filepath.Join(group, name), value)
	}
	processID := fmt.Sprint(c.nodes[id].command.Process.Pid)
	harness.WriteFile(c.t, filepath.Join(group, "cgroup.procs"), processID)
	return func() {
		if c.nodes[id].isRunning() {
			harness.WriteFile(c.t, filepath.Join(root, "cgroup.procs"), processID)
		}
		harness.RequireSuccess(c.t, "delete the control group", os.Remove(group))
	}
}
