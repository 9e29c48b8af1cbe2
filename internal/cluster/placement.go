package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/iolock"
)

// The methods of the placement shard. Requests and replies are JSON.
const (
	placementReport         shard.Method = iota + 1 // nodeReport to topologyUpdate
	placementEditNode                               // nodeEdit to null
	placementGetStatus                              // null to placementStatus
	placementFinalize                               // null to shard.Version
	placementSetMaintenance                         // maintenanceEdit to []shard.NodeID
)

// suspectReportCount is the number of missed reports that makes a node suspect.
const suspectReportCount = 3

var topologyKey = []byte("topology/v1")

// nodeReport is a node's periodic heartbeat, which also registers it.
type nodeReport struct {
	Member
	Version          string                           `json:"version"`
	Versions         VersionRange                     `json:"versions"`
	ClusterVersion   shard.Version                    `json:"cluster_version"`
	GatewayOnly      bool                             `json:"gateway_only,omitempty"`
	IsDiskFull       bool                             `json:"is_disk_full,omitempty"`
	TopologyVersion  uint64                           `json:"topology_version"`
	TopologyRevision uint64                           `json:"topology_revision"`
	LedShards        map[shard.ID]rafthost.Membership `json:"led_shards,omitempty"`
	// SegmentShards are those of which the node has yet to move segments to the archive.
	SegmentShards []shard.ID `json:"segment_shards,omitempty"`
	receiveTime   time.Time
}

func (n *Node) callPlacement(ctx context.Context, method shard.Method, request, response any) error {
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = n.router.Call(traffic.WithClass(ctx, traffic.Control), placementShard, method, payload)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, response)
}

// placementService is the placement shard's service. A command is a whole Topology.
type placementService struct {
	node    *Node
	replica shard.Replica
	leader  atomic.Pointer[placementLeader]
}

func (n *Node) newPlacementService(replica shard.Replica, _ shard.Router) shard.Service {
	return &placementService{node: n, replica: replica}
}

func (s *placementService) Apply(store shard.Store, command []byte) any {
	store.Set(topologyKey, command)
	return nil
}

func (s *placementService) ResetCaches() {}

func (s *placementService) ObserveApplied([]any) {}

func (s *placementService) RunLeader(ctx context.Context) {
	leader := &placementLeader{
		config: &s.node.config, replica: s.replica, ctx: ctx, startTime: time.Now(), reports: map[shard.NodeID]nodeReport{},
		readTime: s.node.ReadMajorityTime,
	}
	err := s.replica.View(func(reader shard.Reader) error {
		if encoded, found := reader.Get(topologyKey); found {
			return json.Unmarshal(encoded, &leader.topology)
		}
		leader.topology = s.node.topology.Load()
		return nil
	})
	if err != nil {
		s.node.config.Logger.Error("reading the topology failed", "error", err)
		return
	}
	s.leader.Store(leader)
	s.node.placementLeader.Store(leader)
	leader.runPlanner()
}

// runPlanner plans whenever the topology or the observations have changed.
func (l *placementLeader) runPlanner() {
	var plannedVersion uint64
	var plannedFor observations
	for shard.SleepContext(l.ctx, l.config.getReportInterval()/2) {
		if err := l.updateTopology(func(next *Topology, observed observations) error {
			if next.Version != plannedVersion || !reflect.DeepEqual(observed, plannedFor) {
				planMoves(next, observed)
			}
			plannedVersion, plannedFor = next.Version, observed
			return nil
		}); err != nil {
			plannedVersion = 0
		}
	}
}

func (s *placementService) HandleRequest(request shard.Request) {
	leader := s.leader.Load()
	switch {
	case leader == nil || leader.ctx.Done() != request.Context.Done():
		request.Reply(nil, shard.ErrNotLeader)
	case request.Method == placementReport:
		serveJSON(request, func(report nodeReport) (any, error) {
			if err := leader.checkReport(&report, request.Sender); err != nil {
				return nil, err
			}
			return leader.receiveReport(report)
		})
	case request.Method == placementEditNode:
		serveJSON(request, leader.editNode)
	case request.Method == placementGetStatus:
		serveJSON(request, func(any) (any, error) { return leader.buildStatus(), nil })
	case request.Method == placementFinalize:
		serveJSON(request, leader.finalizeUpgrade)
	case request.Method == placementSetMaintenance:
		serveJSON(request, leader.setMaintenance)
	default:
		request.Reply(nil, fmt.Errorf("unknown placement method %d", request.Method))
	}
}

func serveJSON[T any](request shard.Request, serve func(T) (any, error)) {
	request.ServeInGoroutine(func(_ context.Context, payload []byte) ([]byte, error) {
		var decoded T
		if err := json.Unmarshal(payload, &decoded); err != nil {
			return nil, err
		}
		response, err := serve(decoded)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})
}

// placementLeader is the placement service's state for one term. Liveness is
// kept in memory only, so reports cause no log entries.
type placementLeader struct {
	config      *Config
	replica     shard.Replica
	ctx         context.Context
	startTime   time.Time
	readTime    func() time.Time
	updateMutex iolock.Mutex // serializes updateTopology

	mutex    sync.Mutex
	topology *Topology
	deltas   []topologyDelta // the latest changes, oldest first
	reports  map[shard.NodeID]nodeReport
}

func (l *placementLeader) getTopology() *Topology {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.topology
}

func (l *placementLeader) copyReports() map[shard.NodeID]nodeReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.reports)
}

func (l *placementLeader) receiveReport(report nodeReport) (any, error) {
	if err := validateNodeID(report.ID); err != nil {
		return nil, err
	}
	report.receiveTime = time.Now()
	l.mutex.Lock()
	l.reports[report.ID] = report
	l.mutex.Unlock()
	var err error
	if l.getTopology().Nodes[report.ID].Member != report.Member {
		err = l.updateTopology(func(*Topology, observations) error { return nil })
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return buildUpdate(l.topology, l.deltas, report), err
}

// updateTopology registers the nodes that have reported, applies edit, and
// commits the result if it differs from the current topology.
func (l *placementLeader) updateTopology(edit func(next *Topology, observed observations) error) error {
	l.updateMutex.Lock()
	defer l.updateMutex.Unlock()
	current, reports := l.getTopology(), l.copyReports()
	next := current.buildNextVersion()
	next.expireMaintenance(l.readTime())
	for id, report := range reports {
		record := next.Nodes[id]
		record.Member, record.GatewayOnly = report.Member, report.GatewayOnly
		next.Nodes[id] = record
		// A node is ahead only after an unsafe recovery of the placement shard.
		next.Version = max(next.Version, report.TopologyVersion+1)
		next.ClusterVersion = max(next.ClusterVersion, report.ClusterVersion)
	}
	if err := edit(next, l.summarizeReports(next, reports)); err != nil {
		return err
	}
	delta := computeDelta(current, next)
	if delta.isEmpty() {
		return nil
	}
	command, err := json.Marshal(next)
	if err == nil {
		_, err = l.replica.Propose(l.ctx, command)
	}
	if err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.topology, l.deltas = next, append(l.deltas[max(0, len(l.deltas)+1-maxRetainedDeltas):], delta)
		maps.DeleteFunc(l.reports, func(id shard.NodeID, _ nodeReport) bool { return current.Nodes[id].ID != 0 && next.Nodes[id].ID == 0 })
	}
	return err
}

func (l *placementLeader) summarizeReports(topology *Topology, reports map[shard.NodeID]nodeReport) observations {
	observed := observations{map[shard.NodeID]Liveness{}, map[shard.ID]rafthost.Membership{}, map[shard.ID]shard.NodeID{}}
	for id, record := range topology.Nodes {
		report, hasReported := reports[id]
		silence := min(time.Since(report.receiveTime), time.Since(l.startTime))
		switch {
		case silence > l.config.DeadNodeTimeout && (record.MaintenanceEndUnixMs == 0 || record.Draining):
			observed.liveness[id] = LivenessDead
			continue
		case !hasReported || silence > suspectReportCount*l.config.getReportInterval():
			observed.liveness[id] = LivenessSuspect
			continue
		case report.IsDiskFull:
			observed.liveness[id] = LivenessDiskFull
		default:
			observed.liveness[id] = LivenessLive
		}
		for led, membership := range report.LedShards {
			if report.receiveTime.After(reports[observed.leaders[led]].receiveTime) {
				observed.leaders[led], observed.memberships[led] = id, membership
			}
		}
	}
	return observed
}
