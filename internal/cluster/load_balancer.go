package cluster

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
)

const (
	// A node sheds load only above both thresholds, the second in commands per second.
	minSourceUtilization = 0.6
	minSourceWork        = 2000
	// A move must leave the destination's utilization this far below what the source's
	// was. Reversing it therefore needs a change of twice the margin.
	leaderMoveMargin  = 0.05
	replicaMoveMargin = 0.08
	// maxLoadMovesPerNode limits the replicas that a node sends or receives in one round.
	maxLoadMovesPerNode = 2
	// maxCostRatio bounds the estimated cost of work on a destination, relative to the source.
	// The utilization of a node with few replicas is mostly that of its gateway.
	maxCostRatio = 2
)

// LoadOffset is the net number of group replicas and leaderships that a node has
// given to less busy nodes. The planner counts them as still there, so balancing
// by count does not undo balancing by load.
type LoadOffset struct {
	Replicas int `json:"replicas"`
	Leaders  int `json:"leaders"`
}

// getMaxOffset returns half the mean number of group replicas on a node, which
// bounds the disk space that a fast node needs.
func (p *planner) getMaxOffset() int {
	return p.topology.ReplicationFactor * p.topology.Layout.GroupShardCount / (2 * max(len(p.eligible), 1))
}

// addOffsets clamps each offset, because the cluster may have grown since it was set.
func (p *planner) addOffsets() {
	limit, groupShard := p.getMaxOffset(), shard.NewID(shard.KindGroup, 0)
	for _, node := range p.nodes {
		node.replicas.add(groupShard, min(max(node.Offset.Replicas, -limit), limit))
		node.leaders.add(groupShard, min(max(node.Offset.Leaders, -limit), limit))
	}
}

// measuredLoad is the smoothed load that live nodes have reported.
type measuredLoad struct {
	utilizations map[shard.NodeID]float64
	commandRates map[shard.ID]float64
	hadFullLink  map[shard.NodeID]bool
}

// loadedNode predicts a node's utilization as proportional to its work: the command
// rates of its group replicas, those that it leads counted twice. That overstates
// the effect of a move, so a round falls short of balance and does not overshoot.
type loadedNode struct {
	*plannedNode
	shards                  []shard.ID // settled group shards
	utilization, work, cost float64
	isSettled, hadFullLink  bool
	outgoingCount           int
}

// loadMove transfers the leadership or a follower replica of one shard.
type loadMove struct {
	id          shard.ID
	destination *loadedNode
	// The utilizations after the move.
	sourceUtilization, destinationUtilization float64
}

type loadBalancer struct {
	*planner
	commandRates map[shard.ID]float64
	loadedNodes  map[shard.NodeID]*loadedNode
	candidates   []*loadedNode // busiest first
}

// balanceLoad moves group shards from busy nodes to less busy ones, whether the cause is
// a slow machine, hot shards or many clients. Account shards stay, because a change of
// their leader interrupts leases. See journal/scale-out.md.
func balanceLoad(topology *Topology, observed observations, load measuredLoad) {
	if resetLeaderOffsets(topology, load) {
		return
	}
	b := &loadBalancer{planner: newPlanner(topology, observed.getLiveness), commandRates: load.commandRates, loadedNodes: map[shard.NodeID]*loadedNode{}}
	for id, node := range b.nodes {
		b.loadedNodes[id] = &loadedNode{plannedNode: node, utilization: load.utilizations[id], isSettled: node.isEligible() && load.utilizations[id] > 0}
		b.loadedNodes[id].hadFullLink = load.hadFullLink[id]
	}
	for _, id := range topology.Layout.ListShards(shard.KindGroup) {
		b.addShard(id, rafthost.ListNodes(observed.memberships[id].Voters))
	}
	for _, node := range b.eligible {
		if loaded := b.loadedNodes[node.ID]; loaded.isSettled {
			loaded.cost = loaded.utilization / max(loaded.work, 1)
			b.candidates = append(b.candidates, loaded)
		}
	}
	slices.SortStableFunc(b.candidates, func(x, y *loadedNode) int { return cmp.Compare(y.utilization, x.utilization) })
	for _, source := range b.candidates {
		for source.work >= minSourceWork && source.utilization >= minSourceUtilization && (b.shedLeadership(source) || b.shedReplica(source)) {
		}
	}
}

// resetLeaderOffsets returns to balancing by count if the link of a node with extra leaderships was full. A leader
// sends each record to its followers and to the gateways. See journal/zone-failover.md.
func resetLeaderOffsets(topology *Topology, load measuredLoad) (isReset bool) {
	for id, node := range topology.Nodes {
		isReset = isReset || load.hadFullLink[id] && node.Offset.Leaders < 0
	}
	if isReset {
		for id, node := range topology.Nodes {
			node.Offset.Leaders = 0
			topology.Nodes[id] = node
		}
	}
	return isReset
}

// addShard excludes the nodes of a moving shard, whose utilization is about to change.
func (b *loadBalancer) addShard(id shard.ID, voters []shard.NodeID) {
	targets := b.topology.Targets[id]
	isSettled := len(voters) == len(targets) && len(rafthost.SubtractNodes(targets, voters)) == 0
	b.loadedNodes[targets[0]].work += b.commandRates[id]
	for _, target := range targets {
		node := b.loadedNodes[target]
		node.shards, node.work, node.isSettled = append(node.shards, id), node.work+b.commandRates[id], node.isSettled && isSettled
	}
}

// selectBetterMove returns the move of id from source to destination if it keeps
// margin and lowers the higher of the two utilizations more than best does.
func (b *loadBalancer) selectBetterMove(best loadMove, id shard.ID, source, destination *loadedNode, margin float64) loadMove {
	rate := b.commandRates[id]
	move := loadMove{id, destination, source.utilization - rate*source.cost, destination.utilization + rate*min(destination.cost, maxCostRatio*source.cost)}
	if rate == 0 || !destination.isSettled || move.destinationUtilization > source.utilization-margin {
		return best
	}
	if best.destination != nil && cmp.Or(cmp.Compare(move.getPeak(), best.getPeak()), cmp.Compare(move.destinationUtilization, best.destinationUtilization)) >= 0 {
		return best
	}
	return move
}

func (m loadMove) getPeak() float64 { return max(m.sourceUtilization, m.destinationUtilization) }

// shedLeadership lets a node gain only half the maximum offset, because a leader also
// needs network capacity, which is known only once a link is full.
func (b *loadBalancer) shedLeadership(source *loadedNode) bool {
	var best loadMove
	limit := b.getMaxOffset()
	for _, id := range source.shards {
		targets := b.topology.Targets[id]
		for _, follower := range targets[1:] {
			destination := b.loadedNodes[follower]
			hasBandwidth := !destination.hadFullLink || destination.Offset.Leaders > 0
			if targets[0] == source.ID && hasBandwidth && max(source.Offset.Leaders, -2*destination.Offset.Leaders) < limit {
				best = b.selectBetterMove(best, id, source, destination, leaderMoveMargin)
			}
		}
	}
	if best.destination != nil {
		b.setLeader(best.id, best.destination.ID)
		b.recordMove(source, best, LoadOffset{Leaders: 1})
	}
	return best.destination != nil
}

// shedReplica sends no snapshot while links are scarce.
func (b *loadBalancer) shedReplica(source *loadedNode) bool {
	if slices.ContainsFunc(b.candidates, func(node *loadedNode) bool { return node.hadFullLink }) {
		return false
	}
	var best loadMove
	limit := b.getMaxOffset()
	for _, id := range source.shards {
		targets, zones := b.topology.Targets[id], b.listOtherZones(id, source.ID)
		if targets[0] == source.ID || !b.areEligible(targets) || source.outgoingCount >= maxLoadMovesPerNode || source.Offset.Replicas >= limit {
			continue
		}
		for _, destination := range b.candidates {
			if destination.incomingCount < maxLoadMovesPerNode && -destination.Offset.Replicas < limit &&
				!slices.Contains(targets, destination.ID) && countZone(zones, destination.Zone) <= countZone(zones, source.Zone) {
				best = b.selectBetterMove(best, id, source, destination, replicaMoveMargin)
			}
		}
	}
	if best.destination != nil {
		source.outgoingCount++
		b.moveReplica(best.id, source.ID, best.destination.plannedNode)
		b.recordMove(source, best, LoadOffset{Replicas: 1})
	}
	return best.destination != nil
}

func (b *loadBalancer) recordMove(source *loadedNode, move loadMove, moved LoadOffset) {
	source.utilization, move.destination.utilization = move.sourceUtilization, move.destinationUtilization
	delete(b.commandRates, move.id) // a shard moves once in a round
	for node, sign := range map[*loadedNode]int{source: 1, move.destination: -1} {
		node.Offset = LoadOffset{node.Offset.Replicas + sign*moved.Replicas, node.Offset.Leaders + sign*moved.Leaders}
		b.topology.Nodes[node.ID] = node.NodeRecord
	}
}
