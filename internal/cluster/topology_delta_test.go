package cluster

import (
	"encoding/json"
	"reflect"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestUpdateReproducesTheCurrentTopology(t *testing.T) {
	versions := []*Topology{buildTestTopology(100, shard.Layout{AccountShardCount: 200, GroupShardCount: 400})}
	var deltas []topologyDelta
	for index, edit := range []func(*Topology){
		func(next *Topology) { next.Nodes[101] = NodeRecord{Member: buildMember(101)} },
		func(next *Topology) { next.Targets[accountShard] = []shard.NodeID{7, 8, 9} },
		func(next *Topology) { delete(next.Nodes, 101) },
	} {
		next := versions[index].buildNextVersion()
		edit(next)
		versions, deltas = append(versions, next), append(deltas, computeDelta(versions[index], next))
	}
	current, forked := versions[3], versions[0].buildNextVersion()
	for _, reported := range []*Topology{versions[0], versions[1], versions[2], forked} {
		encoded, err := json.Marshal(buildUpdate(current, deltas, nodeReport{
			TopologyVersion: reported.Version, TopologyRevision: reported.Revision,
		}))
		var update topologyUpdate
		requireNoError(t, err, json.Unmarshal(encoded, &update))
		if !reflect.DeepEqual(update.applyTo(reported), current) {
			t.Errorf("the update of version %d gives a different topology", reported.Version)
		}
		if isWhole := len(encoded) > 1000; isWhole != (reported == forked) {
			t.Errorf("the update of version %d has %d bytes", reported.Version, len(encoded))
		}
	}
}
