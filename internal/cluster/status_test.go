package cluster

import (
	"testing"

	"korvel.example/korvel/internal/cluster/rafthost"
)

func TestShardIsHealthyOnlyWhenEveryVoterHasAppliedItsMembership(t *testing.T) {
	current := rafthost.Membership{Version: 4, Voters: []rafthost.ReplicaID{1, 2, 3}}
	previous := rafthost.Membership{Version: 3, Voters: []rafthost.ReplicaID{2, 3}, Learners: []rafthost.ReplicaID{1}}
	for _, applied := range []rafthost.Membership{previous, current} {
		replicas := []rafthost.ReplicaStatus{
			{ID: 1, Membership: current}, {ID: 2, Membership: current, IsLeader: true, Term: 1}, {ID: 3, Membership: applied},
		}
		if reason := describeShard(accountShard, firstNodes, replicas).WaitReason; (reason == "") != (applied.Version == current.Version) {
			t.Errorf("with a voter at version %d of %d, WaitReason is %q", applied.Version, current.Version, reason)
		}
	}
}
