package cluster

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/tier"
)

var logLevel = flag.Int("log-level", int(slog.LevelWarn), "slog level of the nodes under test")

const (
	// gatewayID is the gateway-only node from which tests send requests.
	gatewayID        shard.NodeID = 1000
	conditionTimeout              = 90 * time.Second
)

var (
	accountShard = shard.NewID(shard.KindAccount, 0)
	firstNodes   = []shard.NodeID{1, 2, 3}
)

// testCluster runs real nodes in this process, on loopback sockets behind one
// proxy for each ordered pair, and on disks that lose unsynced writes.
type testCluster struct {
	t        testing.TB
	template Config
	random   *rand.Rand
	machines map[shard.NodeID]*machine
	proxies  map[[2]shard.NodeID]*peertest.Proxy
	// addresses maps a running node to its listen address.
	addresses sync.Map
	gateway   *Node
	// wrapService, if set, applies to each service.
	wrapService func(shard.Service) shard.Service
	archive     *archivetest.Store
}

type machine struct {
	node             *Node // nil while stopped
	disk             *vfs.MemFS
	wrapDisk         func(vfs.FS) vfs.FS
	runtimeDirectory string
	ledgerDirectory  string             // optional
	archive          *archivetest.Store // replaces that of the cluster
	zone             string
	replicas         *sync.Map // shard.ID to shard.Replica
}

// startTestCluster starts nodes 1 to nodeCount. Up to two more can be added.
func startTestCluster(t testing.TB, nodeCount int, configure ...func(*Config)) *testCluster {
	c := newTestCluster(t, nodeCount, configure...)
	c.startInitialMembers()
	return c
}

func newTestCluster(t testing.TB, nodeCount int, configure ...func(*Config)) *testCluster {
	tier.SkipIfShort(t)
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(1, 1)), machines: map[shard.NodeID]*machine{},
		proxies: map[[2]shard.NodeID]*peertest.Proxy{}, archive: archivetest.NewStore(),
	}
	c.template = Config{
		TLS: peertest.NewTLSConfig(t.Name()), DataDirectory: "/data", Layout: shard.Layout{AccountShardCount: 1, GroupShardCount: 3},
		Tuning: rafthost.Tuning{
			TickInterval: 40 * time.Millisecond, LogRetentionBytes: 256 << 10, MemTableBytes: 1 << 20, BlockCacheBytes: 8 << 20,
		},
	}
	c.machines[gatewayID] = &machine{}
	for id := shard.NodeID(1); int(id) <= nodeCount+2; id++ {
		c.machines[id] = &machine{disk: vfs.NewCrashableMem(), runtimeDirectory: t.TempDir(), zone: fmt.Sprint("zone-", id%3)}
		if int(id) <= nodeCount {
			c.template.InitialMembers = append(c.template.InitialMembers, Member{ID: id, Zone: c.machines[id].zone})
		}
	}
	for _, apply := range configure {
		apply(&c.template)
	}
	t.Cleanup(func() {
		for id := range c.machines {
			c.killNode(id)
		}
	})
	return c
}

func (c *testCluster) startInitialMembers() {
	for _, member := range c.template.InitialMembers {
		c.startNode(member.ID)
	}
	c.gateway = c.startNode(gatewayID)
	c.waitUntilHealthy()
}

func (c *testCluster) getProxy(from, to shard.NodeID) *peertest.Proxy {
	key := [2]shard.NodeID{from, to}
	if c.proxies[key] == nil {
		c.proxies[key] = peertest.NewProxy(c.t, func() string {
			value, _ := c.addresses.Load(to)
			address, _ := value.(string)
			return address
		})
	}
	return c.proxies[key]
}

func (c *testCluster) buildConfig(id shard.NodeID) Config {
	m, config := c.machines[id], c.template
	config.NodeID, config.Zone, config.GatewayOnly, config.AddressOverrides = id, m.zone, id == gatewayID, map[shard.NodeID]string{}
	config.NewMachine = func(shard.ID) shard.StateMachine { return &ledgerService{} }
	config.LedgerDirectory, config.Archive = m.ledgerDirectory, cmp.Or(m.archive, c.archive).Open()
	if config.DataFS, config.RuntimeDirectory = m.disk, m.runtimeDirectory; m.wrapDisk != nil {
		config.DataFS = m.wrapDisk(m.disk)
	}
	for other := range c.machines {
		config.AddressOverrides[other] = c.getProxy(id, other).Address
	}
	config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.Level(*logLevel)})).With("node", id)
	return config
}

func (c *testCluster) startNode(id shard.NodeID) *Node {
	m, config := c.machines[id], c.buildConfig(id)
	config.AdvertiseAddress = c.getProxy(gatewayID, id).Address // A machine keeps its address across restarts.
	m.replicas = &sync.Map{}
	config.Services = newLedgerServices(m.replicas)
	for kind, factory := range config.Services {
		if c.wrapService != nil {
			config.Services[kind] = func(replica shard.Replica, router shard.Router) shard.Service {
				return c.wrapService(factory(replica, router))
			}
		}
	}
	var err error
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	m.node, err = Start(config)
	requireNoError(c.t, err)
	c.addresses.Store(id, config.Listener.Addr().String())
	return m.node
}

// killNode stops a node without a handover, and keeps the page cache and the
// runtime directory.
func (c *testCluster) killNode(id shard.NodeID) {
	if m := c.machines[id]; m.node != nil {
		c.addresses.Delete(id)
		requireNoError(c.t, m.node.closeOnce())
		m.node = nil
	}
}

// cutPower stops nodes, loses their runtime directories and keeps a random part
// of their unsynced writes.
func (c *testCluster) cutPower(ids ...shard.NodeID) {
	for _, id := range ids {
		m := c.machines[id]
		c.addresses.Delete(id)
		if m.node != nil {
			m.node.transport.Close()
		}
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(2), RNG: c.random})
	}
	for _, id := range ids {
		c.killNode(id)
		requireNoError(c.t, os.RemoveAll(c.machines[id].runtimeDirectory))
	}
}

func (c *testCluster) copyDisk(id shard.NodeID) *vfs.MemFS {
	return c.machines[id].disk.CrashClone(vfs.CrashCloneCfg{})
}

// setBlocked blocks or unblocks the connections from and to a node.
func (c *testCluster) setBlocked(id shard.NodeID, outbound, inbound bool) {
	for other := range c.machines {
		c.getProxy(id, other).IsBlocked.Store(outbound)
		c.getProxy(other, id).IsBlocked.Store(inbound)
	}
}

// createSlowCallContext adds conditionTimeout to the router's timeout, which a large transfer exceeds on a loaded
// machine. Such a call does not leave a partitioned leader.
func (c *testCluster) createSlowCallContext() context.Context {
	return traffic.WithHoldTime(c.t.Context(), conditionTimeout)
}

// getShardStatus waits for the gateway's first topology, without which its status lists no shards.
func (c *testCluster) getShardStatus(id shard.ID) (status ShardStatus) {
	c.t.Helper()
	waitUntil(c.t, "the status of "+id.String(), func() (bool, any) {
		shards := c.gateway.GetStatus(c.t.Context()).Shards
		index := slices.IndexFunc(shards, func(s ShardStatus) bool { return s.ID == id })
		if index >= 0 {
			status = shards[index]
		}
		return index >= 0, shards
	})
	return status
}

func (c *testCluster) findLeader(id shard.ID) (leader shard.NodeID) {
	waitUntil(c.t, "a leader", func() (bool, any) {
		status := c.getShardStatus(id)
		leader = status.Leader
		return leader != 0, status
	})
	return leader
}

func (c *testCluster) waitUntilStatus(description string, isExpected func(Status) bool) {
	c.t.Helper()
	waitUntil(c.t, description, func() (bool, any) {
		status := c.gateway.GetStatus(c.t.Context())
		return isExpected(status), status.Shards
	})
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntilStatus("a healthy cluster", func(status Status) bool { return status.Healthy })
}

func waitUntil(t testing.TB, description string, check func() (isMet bool, actual any)) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); ; time.Sleep(20 * time.Millisecond) {
		if isMet, actual := check(); isMet {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s; actual: %+v", description, actual)
		}
	}
}

func requireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := cmp.Or(errs...); err != nil {
		t.Fatal(err)
	}
}
