package cluster

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/slowness"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/resourceusage"
)

const (
	maxComparedPeers = 4
	maxPeerSpeedsAge = 2 * time.Second
)

// speedMonitor gives a slowness.Detector its inputs, and moves the leaderships of a slow node.
type speedMonitor struct {
	node           *Node
	verdict        atomic.Pointer[slowness.Verdict]
	usesProcessors atomic.Bool
	peerSpeeds     sync.Map // shard.NodeID to peerSpeeds
}

type peerSpeeds struct {
	speeds    slowness.Speeds
	replyTime time.Duration
}

func newSpeedMonitor(node *Node) *speedMonitor {
	m := &speedMonitor{node: node}
	m.verdict.Store(new(slowness.Verdict))
	return m
}

// IsSlowForClients is gateway.Config.IsSlow. A gateway does not use the disk.
func (n *Node) IsSlowForClients() (isSlow, isOverloaded bool) {
	verdict := n.speed.verdict.Load()
	return verdict.IsSlow[slowness.Link] || verdict.IsSlow[slowness.Processor],
		verdict.IsOverloaded[slowness.Link] || verdict.IsOverloaded[slowness.Processor]
}

// GetProcessorDelay is gateway.Config.GetProcessorDelay.
func (n *Node) GetProcessorDelay() time.Duration {
	return n.transport.GetProcessorMeter().GetDelay()
}

func (m *speedMonitor) runChecks() {
	var detector slowness.Detector
	for previous := m.takeSample(); shard.SleepContext(m.node.ctx, slowness.CheckInterval); {
		current := m.takeSample()
		usage := slowness.ComputeUsage(previous, current)
		m.usesProcessors.Store(slowness.UsesProcessors(previous, current))
		var peers []slowness.Speeds
		if usage.HasBusyResource() {
			peers = m.pollPeers()
		}
		m.publishVerdict(detector.CheckUsage(usage, peers))
		previous = current
	}
}

func (m *speedMonitor) takeSample() slowness.Sample {
	link := m.node.GetLink().GetStatistics()
	sample := slowness.Sample{
		Time: traffic.ReadClock(), LinkWaitDuration: link.TotalWaitDuration,
		SentBytes:     link.GrantedBytes + int64(m.node.transport.GetStatistics().UnlimitedBytes),
		RunDuration:   m.node.config.Environment.ReadRunDuration(),
		StallDuration: m.node.transport.GetProcessorMeter().GetStallDuration(),
		CoreCount:     m.node.config.Environment.CountCores(), CalibrationDuration: resourceusage.TimeCalibration(),
	}
	if m.node.host != nil {
		host := m.node.host.GetStatistics()
		sample.SyncCount, sample.SyncDuration = host.LogSyncCount, host.LogSyncDuration
		sample.ReadCount, sample.ReadDuration = host.StateReadCount, host.StateReadDuration
	}
	return sample
}

func (m *speedMonitor) publishVerdict(verdict slowness.Verdict) {
	previous := m.verdict.Swap(&verdict)
	for resource := range slowness.ResourceCount {
		if verdict.IsSlow[resource] && !previous.IsSlow[resource] {
			m.node.config.Logger.Warn("the node is slower than its peers and moves work to them", "resource", resource.String())
		}
	}
	if m.node.host != nil {
		m.node.host.SetSlow(verdict.HasSlowResource())
	}
}

// pollPeers requests the speeds of the node's peers, and returns their recent replies to earlier requests.
func (m *speedMonitor) pollPeers() (peers []slowness.Speeds) {
	topology := m.node.topology.Load()
	if topology == nil {
		return nil
	}
	for _, id := range topology.listComparedPeers(m.node.config.NodeID) {
		m.node.transport.Call(id, peer.LaneControl, peer.Message{Method: methodGetSpeeds}, func(payload []byte, _ error) {
			reply := peerSpeeds{replyTime: traffic.ReadClock()}
			if _, err := binary.Decode(payload, binary.LittleEndian, &reply.speeds); err == nil {
				m.peerSpeeds.Store(id, reply)
			}
		})
		value, _ := m.peerSpeeds.Load(id)
		if reply, found := value.(peerSpeeds); found && traffic.ReadClock()-reply.replyTime < maxPeerSpeedsAge {
			peers = append(peers, reply.speeds)
		}
	}
	return peers
}

func (m *speedMonitor) handleGetSpeeds(_ shard.NodeID, _ peer.Message, reply peer.ReplyFunc) {
	reply(binary.Append(nil, binary.LittleEndian, m.verdict.Load().Speeds))
}

// listComparedPeers returns the nodes that follow local in cyclic order of IDs and have its role, because
// only those can take its work and are likely to have the same hardware.
func (t *Topology) listComparedPeers(local shard.NodeID) []shard.NodeID {
	ids := slices.DeleteFunc(t.listNodeIDs(), func(id shard.NodeID) bool {
		return id == local || t.Nodes[id].GatewayOnly != t.Nodes[local].GatewayOnly
	})
	index, _ := slices.BinarySearch(ids, local)
	return slices.Concat(ids[index:], ids[:index])[:min(len(ids), maxComparedPeers)]
}
