package rafthost

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// runWithRebootedReplica calls test on the event loop, with followerShard's replica unverified.
func runWithRebootedReplica(t *testing.T, test func(r *replica)) {
	host, _ := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	if err := host.runOnLoop(func() error {
		r := host.getReplicas()[followerShard]
		r.stopRaft()
		r.record.Trust = TrustUnverified
		test(r)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

func deliverHeartbeat(r *replica, term, commitIndex uint64) {
	r.host.deliverMessage(r.id, &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term, Commit: &commitIndex,
	})
}

// A leader sends a heartbeat for each round of reads too.
func TestReadmissionTimeoutDoesNotDependOnTheReadRate(t *testing.T) {
	runWithRebootedReplica(t, func(r *replica) {
		for tickCount := 1; tickCount <= readmissionTicks+1; tickCount++ {
			r.host.loop.tickCount++
			for range 20 {
				deliverHeartbeat(r, 2, 1)
			}
			if expected := tickCount > readmissionTicks; r.needsReadmission() != expected {
				t.Errorf("needsReadmission is %t after %d ticks, expected %t", !expected, tickCount, expected)
				return
			}
		}
	})
}

func TestOnlyAHeartbeatOfTheCurrentTermMarksAVerifiedReplicaStale(t *testing.T) {
	runWithRebootedReplica(t, func(r *replica) {
		leaderTail := EntryID{Term: 5, Index: 100}
		r.finishPoll(peerPoll{hasNewEpoch: true, membership: r.membership, maxTerm: leaderTail.Term, bestTail: leaderTail})
		deliverHeartbeat(r, leaderTail.Term, leaderTail.Index)
		if r.record.Trust != TrustVerified {
			t.Errorf("the replica is %s after a heartbeat of the deposed leader, expected verified", r.record.Trust)
		}
		deliverHeartbeat(r, r.record.Term, leaderTail.Index)
		if r.record.Trust != TrustStale {
			t.Errorf("the replica is %s after a heartbeat of its own term, expected stale", r.record.Trust)
		}
	})
}

func TestRemovedReplicaStopsOnlyIfAllItsMembersAreReplaced(t *testing.T) {
	runWithRebootedReplica(t, func(r *replica) {
		r.finishPoll(peerPoll{hasNewEpoch: true, membership: r.membership})
		others := excludeReplica(r.membership.Voters, r.record.ID)
		r.checkSuccessors(Membership{Version: r.membership.Version + 4, Voters: []ReplicaID{others[0], 8, 9}})
		if r.record.Trust != TrustVerified {
			t.Errorf("the replica is %s while one of its members remains, expected verified", r.record.Trust)
		}
		r.checkSuccessors(Membership{Version: r.membership.Version + 6, Voters: []ReplicaID{7, 8, 9}})
		if r.record.Trust != TrustUnverified || r.raft != nil {
			t.Errorf("the replica is %s after all its members were replaced, expected unverified", r.record.Trust)
		}
	})
}
