package cluster

import (
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
)

// findMajorityZones returns the zone of each shard that has most of its targets in one. It returns none if the zones of
// the data nodes allow no better placement. Dead and draining nodes count until they are removed, because their
// replicas are rebuilt in other zones.
func (t *Topology) findMajorityZones() map[shard.ID]string {
	maxPerZone, placeableCount, nodeCounts := t.ReplicationFactor/2, 0, map[string]int{}
	for _, node := range t.Nodes {
		if !node.GatewayOnly && nodeCounts[node.Zone] < maxPerZone {
			nodeCounts[node.Zone]++
			placeableCount++
		}
	}
	if placeableCount < t.ReplicationFactor {
		return nil
	}
	majorityZones := map[shard.ID]string{}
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
