package cluster

import (
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

// refusalCountKey is the entry of machine.replicas that makes HasRecordedVoters refuse, and counts its calls.
type refusalCountKey struct{}

func (s *ledgerService) HasRecordedVoters([]shard.Member) bool {
	count, refuses := s.replicas.Load(refusalCountKey{})
	if refuses && s.replica.ShardID() == accountShard {
		count.(*atomic.Int64).Add(1)
	}
	return !refuses
}

func TestVotersChangeOnlyOnceTheServiceHasRecordedThem(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Layout.GroupShardCount = 1 })
	var refusalCount atomic.Int64
	for _, id := range firstNodes {
		c.machines[id].replicas.Store(refusalCountKey{}, &refusalCount)
	}
	requireNoError(t, c.startNode(4).WaitReady(t.Context()))
	drained := make(chan error, 1)
	go func() { drained <- c.gateway.DrainNode(t.Context(), 1) }()
	waitUntil(t, "repeated refusals", func() (bool, any) {
		if replica, found := c.machines[2].replicas.Load(accountShard); found {
			voters := replica.(interface{ GetMembers() shard.Members }).GetMembers().Voters
			if slices.ContainsFunc(voters, func(voter shard.Member) bool { return voter.NodeID == 4 }) {
				t.Fatalf("the voters are %v, expected no change", voters)
			}
		}
		return refusalCount.Load() > 20, refusalCount.Load()
	})
	for _, id := range firstNodes {
		c.machines[id].replicas.Delete(refusalCountKey{})
	}
	requireNoError(t, <-drained)
}
