package cluster

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestClusterStartsAfterAllAddressesHaveChanged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	listeners, seeds := map[shard.NodeID]net.Listener{}, []Member(nil)
	for _, id := range firstNodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		listeners[id], seeds = listener, append(seeds, Member{ID: id, Address: listener.Addr().String()})
	}
	// Without an earlier address in its topology, a node would dial the seed in any case.
	for _, id := range firstNodes {
		waitUntil(t, "the topology has the addresses of all nodes", func() (bool, any) {
			nodes := c.machines[id].node.topology.Load().Nodes
			return !slices.ContainsFunc(firstNodes, func(peer shard.NodeID) bool { return nodes[peer].Address == "" }), nodes
		})
	}
	for id := range c.machines {
		c.killNode(id)
	}
	for _, id := range firstNodes {
		config := c.buildConfig(id)
		config.Listener, config.SeedMembers, config.AddressOverrides = listeners[id], seeds, nil
		config.Services = newLedgerServices(&sync.Map{})
		node, err := Start(config)
		requireNoError(t, err)
		c.machines[id].node = node
	}
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	for _, id := range firstNodes {
		requireNoError(t, c.machines[id].node.WaitReady(ctx))
	}
}
