package cluster

import "testing"

func TestDiscoveryIgnoresATrialRestore(t *testing.T) {
	first, second := Member{ID: 1, Address: "first:1"}, Member{ID: 2, Address: "second:1"}
	seed, initial := Member{ID: 3, Address: "third:1"}, []Member{first, second}
	for name, test := range map[string]struct {
		founders, seeds []Member
		current         *Topology
		isForeign       bool
	}{
		"same founders":            {founders: initial},
		"same founders and a seed": {founders: initial, seeds: []Member{second, seed}},
		"none of the seeds":        {founders: initial, seeds: []Member{seed}, isForeign: true},
		"fewer founders":           {founders: initial[:1], isForeign: true},
		"another address":          {founders: []Member{first, {ID: 2, Address: "trial:1"}}, isForeign: true},
		"after the join":           {founders: initial, current: &Topology{ClusterID: 2}, isForeign: true},
	} {
		node := &Node{config: Config{NodeID: 4, InitialMembers: initial, SeedMembers: test.seeds}}
		node.topology.Store(test.current)
		config := Config{InitialMembers: test.founders}
		config.applyDefaults()
		restored := createTopology(&config, nil)
		restored.Origin = "backup"
		if actual := node.isForeignTopology(restored); actual != test.isForeign {
			t.Errorf("%s: isForeignTopology returned %t, expected %t", name, actual, test.isForeign)
		}
	}
}
