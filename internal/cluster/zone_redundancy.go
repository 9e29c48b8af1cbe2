package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
)

const defaultReplicationFactor = 3

func (t *Topology) getMaxReplicasPerZone() int { return t.ReplicationFactor / 2 }

// hasEnoughZones reports whether the data nodes allow a placement that survives the loss of any zone. Dead and draining
// nodes count until they are removed.
func (t *Topology) hasEnoughZones() bool {
	nodeCounts := map[string]int{}
	for _, node := range t.Nodes {
		if !node.GatewayOnly {
			nodeCounts[node.Zone]++
		}
	}
	return t.canSpreadReplicas(nodeCounts)
}

func (t *Topology) canSpreadReplicas(nodeCountsByZone map[string]int) bool {
	placeableCount := 0
	for _, nodeCount := range nodeCountsByZone {
		placeableCount += min(nodeCount, t.getMaxReplicasPerZone())
	}
	return placeableCount >= t.ReplicationFactor
}

// CheckInitialZones takes the zone of each initial member, and Config.ReplicationFactor. It returns an error if there are
// several zones and replicas, and one zone would hold a majority of each shard's replicas.
func CheckInitialZones(zones []string, replicationFactor int) error {
	nodeCounts := map[string]int{}
	for _, zone := range zones {
		nodeCounts[zone]++
	}
	t := &Topology{ReplicationFactor: min(cmp.Or(replicationFactor, defaultReplicationFactor), len(zones))}
	if len(nodeCounts) > 1 && t.ReplicationFactor > 1 && !t.canSpreadReplicas(nodeCounts) {
		return fmt.Errorf("the node counts by zone are %v, so one zone would hold a majority of each shard's %d replicas",
			nodeCounts, t.ReplicationFactor)
	}
	return nil
}

// checkDrainZones refuses the drain of a node if a shard of it has no destination outside a zone's majority.
func checkDrainZones(topology *Topology, observed observations, id shard.NodeID) error {
	p := newPlanner(topology, observed.getLiveness)
	source := p.nodes[id]
	for _, shardID := range listAllShards(topology.Layout) {
		targets := topology.Targets[shardID]
		if !slices.Contains(targets, id) {
			continue
		}
		zones := p.listOtherZones(shardID, id)
		isDestination := func(candidate shard.NodeID) bool {
			node := p.nodes[candidate]
			return !node.mustBeEvacuated() && !slices.Contains(targets, candidate) && p.permitsMove(source, node.Zone, countZone(zones, node.Zone))
		}
		if !slices.ContainsFunc(topology.listNodeIDs(), isDestination) {
			return fmt.Errorf("draining node %d would give one zone a majority of shard %s; add a node to zone %q first, "+
				"or pass --allow-zone-majority", id, shardID, source.Zone)
		}
	}
	return nil
}

// findMajorityZones returns the zone of each shard that has most of its targets in one, unless the cluster has too few zones.
func (t *Topology) findMajorityZones() map[shard.ID]string {
	if !t.hasEnoughZones() {
		return nil
	}
	maxPerZone, majorityZones, nodeCounts := t.getMaxReplicasPerZone(), map[shard.ID]string{}, map[string]int{}
	for id, targets := range t.Targets {
		clear(nodeCounts)
		for _, node := range targets {
			zone := t.Nodes[node].Zone
			if nodeCounts[zone]++; nodeCounts[zone] > maxPerZone {
				majorityZones[id] = zone
			}
		}
	}
	return majorityZones
}

// markMajorityZones makes the shards that would not survive the loss of a zone unhealthy.
func markMajorityZones(topology *Topology, shards []ShardStatus) {
	majorityZones := topology.findMajorityZones()
	for index := range shards {
		status := &shards[index]
		if zone, found := majorityZones[status.ID]; found {
			if status.WaitReason != "" {
				status.WaitReason += ". "
			}
			status.WaitReason += fmt.Sprintf("degraded: zone %q holds a majority of the replicas", zone)
		}
	}
}
