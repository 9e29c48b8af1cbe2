package rafthost

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/peer"
)

// A candidate that was partitioned from the leader must learn of the reads that its voter confirmed (P6).
func TestVoteCarriesTheLatestContactWithALeader(t *testing.T) {
	host, _ := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	if err := host.runOnLoop(func() error {
		r, voterContactTime := host.getReplicas()[followerShard], time.Now().Add(-time.Hour)
		r.leaderContactTime = voterContactTime
		r.sendMessage(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(uint64(3)), To: new(uint64(2))})
		sent, err := decodeRaftMessages(host.loop.outbox[outboxKey{2, peer.LaneControl}])
		if err != nil {
			return err
		}
		r.leaderContactTime = voterContactTime.Add(-time.Hour)
		r.receiveMessage(&sent[len(sent)-1].message)
		if excess := r.leaderContactTime.Sub(voterContactTime); excess < 0 || excess > time.Minute {
			t.Errorf("leaderContactTime differs from that of the voter by %v", excess)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}
