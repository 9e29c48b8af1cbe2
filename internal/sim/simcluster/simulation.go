package simcluster

import (
	"cmp"
	"context"
	"net"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/localcluster/network"
	"korvel.example/korvel/internal/sim/simnet"
)

const nodeLatency, deviceLatency = 250 * time.Microsecond, 5 * time.Millisecond

// The costs follow the measurements of journal/sizing.md. journal/virtual-time.md derives them.
var (
	gatewayCosts = simnet.Costs{
		Handshake: 1100 * time.Microsecond, SentSegment: 20 * time.Microsecond, SentKiB: 3 * time.Microsecond,
		ReceivedSegment: 20 * time.Microsecond, ReceivedKiB: 10 * time.Microsecond,
	}
	// A data node reads what it sends from its store, and validates and stores what it receives.
	dataNodeCosts = simnet.Costs{
		Handshake: 1100 * time.Microsecond, SentSegment: 20 * time.Microsecond, SentKiB: 10 * time.Microsecond,
		ReceivedSegment: 20 * time.Microsecond, ReceivedKiB: 50 * time.Microsecond,
	}
)

// simulation implements runner.Simulation. All machines are added before the first starts.
type simulation struct {
	// Process is on a host that no fault affects.
	*simnet.Process
	scenario Scenario
	network  *simnet.Network
	devices  *simnet.Process
	// hosts is indexed by network.Endpoint, and machines by node ID minus one.
	hosts    []*simnet.Host
	machines []*machine
	usage    []NodeUsage
	archive  *archiveVolume
}

func newSimulation(scenario Scenario) *simulation {
	s := &simulation{scenario: scenario, network: simnet.NewNetwork(uint64(scenario.Workload.Seed))}
	s.archive = newArchiveVolume()
	s.hosts = []*simnet.Host{
		network.Clients: s.network.AddHost(simnet.HostConfig{Latency: cmp.Or(scenario.DeviceLatency, deviceLatency)}),
	}
	s.Process, s.devices = s.network.AddHost(simnet.HostConfig{}).StartProcess(), s.hosts[network.Clients].StartProcess()
	return s
}

func (s *simulation) AddMachine(_ shard.NodeID, isGatewayOnly bool) localcluster.Machine {
	config := simnet.HostConfig{
		Latency: nodeLatency, Backlog: s.scenario.Backlog, CoreCount: s.scenario.DataNodeCores, Costs: dataNodeCosts,
	}
	if isGatewayOnly {
		config.CoreCount, config.Costs = s.scenario.GatewayCores, gatewayCosts
	}
	m := newMachine(s.network.AddHost(config), s.archive, func(config *node.Config) {
		config.Limits, config.Storage.SegmentAge.Duration = s.scenario.Limits, s.scenario.SegmentAge
		config.Storage.MemTableBytes = 8 << 20
	})
	s.hosts, s.machines = append(s.hosts, m.host), append(s.machines, m)
	return m
}

func (s *simulation) DialAsDevice(ctx context.Context, address string) (net.Conn, error) {
	return s.devices.DialContext(ctx, "tcp", address)
}

func (s *simulation) StartPhone(roundTrip time.Duration, mbitPerSecond float64) *simnet.Process {
	config := simnet.HostConfig{Latency: roundTrip / 2, BytesPerSecond: mbitPerSecond * 1e6 / 8}
	config.Side = s.hosts[network.Clients]
	return s.network.AddHost(config).StartProcess()
}

func (s *simulation) SetBlocking(blocking network.Blocking, _ *bool) error {
	for _, link := range blocking.Links {
		s.network.SetBlocked(s.hosts[link.From], s.hosts[link.To], blocking.IsBlocked)
	}
	return nil
}

func (s *simulation) SetBandwidth(bandwidth network.Bandwidth, _ *bool) error {
	s.hosts[bandwidth.Endpoint].Configure(func(c *simnet.HostConfig) { c.BytesPerSecond = bandwidth.BytesPerSecond })
	return nil
}

func (s *simulation) SetJitter(jitter network.Jitter, _ *bool) error {
	s.hosts[jitter.Endpoint].Configure(func(c *simnet.HostConfig) { c.Jitter = jitter.MaxDelay })
	return nil
}

func (s *simulation) CountSentBytes(endpoint network.Endpoint, byteCount *int64) error {
	*byteCount = s.hosts[endpoint].GetStatistics().SentBytes
	return nil
}
