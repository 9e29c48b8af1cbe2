package cluster

import (
	"testing"

	"korvel.example/korvel/internal/shard"
)

func TestShardIsHealthyOnlyWhenEveryVoterHasAppliedItsMembership(t *testing.T) {
	current := shard.Membership{Version: 4, Voters: []shard.ReplicaID{1, 2, 3}}
	previous := shard.Membership{Version: 3, Voters: []shard.ReplicaID{2, 3}, Learners: []shard.ReplicaID{1}}
	for _, applied := range []shard.Membership{previous, current} {
		replicas := []shard.ReplicaStatus{{ID: 1, Membership: current}, {ID: 2, Membership: current, IsLeader: true, Term: 1}, {ID: 3, Membership: applied}}
		if reason := describeShard(accountShard, firstNodes, replicas).WaitReason; (reason == "") != (applied.Version == current.Version) {
			t.Errorf("with a voter at version %d of %d, WaitReason is %q", applied.Version, current.Version, reason)
		}
	}
}
