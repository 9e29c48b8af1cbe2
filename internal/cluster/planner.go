package cluster

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// maxMovesPerNode limits the replicas that one node receives at a time.
const maxMovesPerNode = 8

// Liveness is the placement leader's view of a node.
type Liveness string

// The values of Liveness.
const (
	LivenessLive Liveness = "live"
	// LivenessDiskFull nodes report, but accept no log entries.
	LivenessDiskFull Liveness = "disk_full"
	// LivenessSuspect nodes keep their replicas and receive no new ones.
	LivenessSuspect Liveness = "suspect"
	// LivenessDead nodes have been silent for Config.DeadNodeTimeout.
	LivenessDead Liveness = "dead"
	// LivenessUnknown is reported while the placement shard has no leader.
	LivenessUnknown Liveness = "unknown"
)

// observations are what the nodes have recently reported.
type observations struct {
	liveness map[shard.NodeID]Liveness
	// memberships and leaders have an entry for each shard with a leader.
	memberships map[shard.ID]rafthost.Membership
	leaders     map[shard.ID]shard.NodeID
}

func (o observations) getLiveness(id shard.NodeID) Liveness { return o.liveness[id] }

// nodeLoad counts shards by kind, because the kinds differ in cost. Index 0
// holds the total.
type nodeLoad [shard.KindGroup + 1]int

func (l *nodeLoad) add(id shard.ID, delta int) {
	l[0] += delta
	l[id.Kind()] += delta
}

type plannedNode struct {
	NodeRecord
	liveness          Liveness
	replicas, leaders nodeLoad
	incomingCount     int
	// sharedCounts holds the number of shards that this node has in common with each other one.
	sharedCounts map[shard.NodeID]int
}

func (n *plannedNode) isEligible() bool {
	return n.liveness == LivenessLive && !n.GatewayOnly && !n.Draining && n.MaintenanceEndUnixMs == 0
}

func (n *plannedNode) isReporting() bool {
	return n.liveness == LivenessLive || n.liveness == LivenessDiskFull
}

// rankAsSource is highest for the node from which shard id should move first: one with a low disk, and then by count.
func (n *plannedNode) rankAsSource(id shard.ID) int {
	if n.liveness == LivenessDiskFull {
		return math.MaxInt32/2 + n.replicas[id.Kind()]
	}
	return n.replicas[id.Kind()]
}

func (n *plannedNode) mustBeEvacuated() bool {
	return n.liveness == LivenessDead || n.GatewayOnly || n.Draining
}

// planner updates Topology.Targets. It is deterministic and does no I/O.
type planner struct {
	topology       *Topology
	nodes          map[shard.NodeID]*plannedNode
	eligible       []*plannedNode // in ID order
	hasEnoughZones bool
}

func newPlanner(topology *Topology, getLiveness func(shard.NodeID) Liveness) *planner {
	p := &planner{topology: topology, nodes: map[shard.NodeID]*plannedNode{}, hasEnoughZones: topology.hasEnoughZones()}
	for _, id := range topology.listNodeIDs() {
		p.nodes[id] = &plannedNode{NodeRecord: topology.Nodes[id], liveness: getLiveness(id), sharedCounts: map[shard.NodeID]int{}}
		if p.nodes[id].isEligible() {
			p.eligible = append(p.eligible, p.nodes[id])
		}
	}
	for id := range topology.Targets {
		p.addLoad(id, 1)
	}
	return p
}

func (p *planner) addLoad(id shard.ID, delta int) {
	for index, node := range p.topology.Targets[id] {
		p.nodes[node].replicas.add(id, delta)
		if index == 0 {
			p.nodes[node].leaders.add(id, delta)
		}
		for _, other := range p.topology.Targets[id] {
			p.nodes[node].sharedCounts[other] += delta
		}
	}
}

func (p *planner) setTargets(id shard.ID, targets []shard.NodeID) {
	p.addLoad(id, -1)
	p.topology.Targets[id] = targets
	p.addLoad(id, 1)
}

// setLeader makes node, one of the shard's targets, its preferred leader.
func (p *planner) setLeader(id shard.ID, node shard.NodeID) {
	targets := slices.Clone(p.topology.Targets[id])
	index := slices.Index(targets, node)
	targets[0], targets[index] = targets[index], targets[0]
	p.setTargets(id, targets)
}

func placeInitialReplicas(topology *Topology) {
	p := newPlanner(topology, func(shard.NodeID) Liveness { return LivenessLive })
	for _, id := range listAllShards(topology.Layout) {
		for range topology.ReplicationFactor {
			destination, _ := p.selectDestination(id, p.listZones(topology.Targets[id]), nil)
			p.setTargets(id, append(topology.Targets[id], destination.ID))
		}
		p.balanceLeader(id)
	}
	p.balanceLeaders()
}

// planMoves changes at most one target of each shard. A shard is moved only
// while it has a leader, and its targets always include a quorum of its voters,
// so a router can find the leader from the targets alone.
func planMoves(topology *Topology, observed observations) {
	p := newPlanner(topology, observed.getLiveness)
	incoming := map[shard.ID][]shard.NodeID{}
	for id, membership := range observed.memberships {
		incoming[id] = rafthost.SubtractNodes(topology.Targets[id], rafthost.ListNodes(membership.Voters))
		for _, node := range incoming[id] {
			p.nodes[node].incomingCount++
		}
	}
	// Repairs take the free destinations before rebalancing does.
	var settled []shard.ID
	for _, id := range listAllShards(topology.Layout) {
		switch membership, hasLeader := observed.memberships[id]; {
		case !hasLeader:
		case len(incoming[id]) > 0:
			p.evacuateReplica(id, incoming[id])
		case !p.evacuateReplica(id, topology.Targets[id]) && len(membership.Voters) == len(topology.Targets[id]):
			settled = append(settled, id)
		}
	}
	minimum := p.findMinimumReplicas()
	for _, id := range settled {
		p.rebalanceReplica(id, minimum)
	}
	p.balanceLeaders()
}

// evacuateReplica replaces the first of sources that must be evacuated and has a destination. It reports whether any must be.
func (p *planner) evacuateReplica(id shard.ID, sources []shard.NodeID) (found bool) {
	for _, node := range sources {
		if !p.nodes[node].mustBeEvacuated() {
			continue
		}
		if destination, _ := p.selectDestination(id, p.listOtherZones(id, node), p.nodes[node]); destination != nil {
			p.moveReplica(id, node, destination)
			return true
		}
		found = true
	}
	return found
}

// permitsMove reports whether a replica may move from source to a zone that has overlap other replicas of its shard.
// Unasked, it enters only a zone without one, so the loss of one of three zones or regions copies nothing.
func (p *planner) permitsMove(source *plannedNode, zone string, overlap int) bool {
	if !p.hasEnoughZones || zone == source.Zone || source.AllowsZoneMajority {
		return true
	} else if source.liveness == LivenessDead && !source.Draining {
		return overlap == 0
	}
	return overlap < p.topology.getMaxReplicasPerZone()
}

// findMinimumReplicas returns the lowest count of each kind on an eligible node.
func (p *planner) findMinimumReplicas() (minimum nodeLoad) {
	for index, node := range p.eligible {
		for kind, count := range node.replicas {
			if index == 0 || count < minimum[kind] {
				minimum[kind] = count
			}
		}
	}
	return minimum
}

// rebalanceReplica makes a move that improves the spread over zones, or that
// keeps it and evens out the replica counts.
func (p *planner) rebalanceReplica(id shard.ID, minimum nodeLoad) {
	sources := slices.Clone(p.topology.Targets[id])
	if slices.ContainsFunc(sources, func(node shard.NodeID) bool {
		return !p.nodes[node].isReporting() || p.nodes[node].MaintenanceEndUnixMs != 0
	}) {
		return
	}
	slices.SortStableFunc(sources, func(a, b shard.NodeID) int { return p.nodes[b].rankAsSource(id) - p.nodes[a].rankAsSource(id) })
	for _, node := range sources {
		source, zones := p.nodes[node], p.listOtherZones(id, node)
		if countZone(zones, source.Zone) == 0 && computeGain(id, source.replicas, minimum) <= 0 {
			continue // no destination can be better, which saves a search of all nodes
		}
		destination, overlap := p.selectDestination(id, zones, source)
		if destination != nil &&
			cmp.Or(countZone(zones, source.Zone)-overlap, computeGain(id, source.replicas, destination.replicas)) > 0 {
			p.moveReplica(id, node, destination)
			return
		}
	}
}

// computeGain is positive if moving shard id from source to destination evens
// out its kind, or keeps that and evens out the total.
func computeGain(id shard.ID, source, destination nodeLoad) int {
	return cmp.Or(source[id.Kind()]-destination[id.Kind()]-1, source[0]-destination[0]-1)
}

func (p *planner) moveReplica(id shard.ID, source shard.NodeID, destination *plannedNode) {
	destination.incomingCount++
	p.setTargets(id, append(rafthost.SubtractNodes(p.topology.Targets[id], []shard.NodeID{source}), destination.ID))
}

// selectDestination returns the node, or nil, whose zone occurs least in zones
// and that has the fewest replicas. overlap is that number of occurrences.
// source is nil for a new replica.
// A tie goes to the node that shares most shards with id's other nodes. Nodes thus form fixed
// sets, in which one frame carries a Raft round of all shards. See journal/scale-out.md.
func (p *planner) selectDestination(id shard.ID, zones []string, source *plannedNode) (best *plannedNode, overlap int) {
	targets := p.topology.Targets[id]
	countShared := func(node *plannedNode) (count int) {
		for _, target := range targets {
			count += p.nodes[target].sharedCounts[node.ID]
		}
		return count
	}
	for _, node := range p.eligible {
		if node.incomingCount >= maxMovesPerNode || slices.Contains(targets, node.ID) {
			continue
		}
		count := countZone(zones, node.Zone)
		if source != nil && !p.permitsMove(source, node.Zone, count) {
			continue
		}
		order := -1
		if best != nil {
			order = cmp.Or(count-overlap, node.replicas[id.Kind()]-best.replicas[id.Kind()], node.replicas[0]-best.replicas[0])
		}
		if order == 0 && p.topology.PrefersFixedSets {
			order = countShared(best) - countShared(node)
		}
		if order < 0 || order == 0 && hashPlacement(id, node.ID) < hashPlacement(id, best.ID) {
			best, overlap = node, count
		}
	}
	return best, overlap
}

// hashPlacement breaks the remaining ties differently for each shard.
func hashPlacement(id shard.ID, node shard.NodeID) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(id)<<32|uint64(node)))
}

func (p *planner) listZones(nodes []shard.NodeID) []string {
	zones := make([]string, len(nodes))
	for index, node := range nodes {
		zones[index] = p.nodes[node].Zone
	}
	return zones
}

func (p *planner) listOtherZones(id shard.ID, excluded shard.NodeID) []string {
	return p.listZones(rafthost.SubtractNodes(p.topology.Targets[id], []shard.NodeID{excluded}))
}

func countZone(zones []string, zone string) (count int) {
	for _, other := range zones {
		if other == zone {
			count++
		}
	}
	return count
}

func (p *planner) balanceLeaders() {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, id := range listAllShards(p.topology.Layout) {
			hasChanged = p.balanceLeader(id) || hasChanged
		}
	}
}

// balanceLeader reports whether it changed the shard's preferred leader. A
// suspect node keeps its preferences, so a restart leaves the topology unchanged.
func (p *planner) balanceLeader(id shard.ID) bool {
	targets := p.topology.Targets[id]
	current := p.nodes[targets[0]]
	for _, node := range targets {
		if other := p.nodes[node]; other.isEligible() &&
			(current.mustBeEvacuated() || computeGain(id, current.leaders, other.leaders) > 0) {
			p.setLeader(id, node)
			return true
		}
	}
	return false
}
