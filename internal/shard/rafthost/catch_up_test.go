package rafthost

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/shard"
)

func TestCatchUpLeavesAStalledBulkLaneOnceTheQuorumNeedsIt(t *testing.T) {
	const appendCount, lagging, other = 3, ReplicaID(1<<nodeIDBits | 1), ReplicaID(3) // lagging is on the local node.
	host, _ := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	frames, r := make(chan peer.Message, 2*appendCount), host.getReplicas()[soleVoterShard]
	host.config.Transport.RegisterHandler(methodRaft, func(_ shard.NodeID, frame peer.Message, _ peer.ReplyFunc) {
		frames <- frame
	})
	requireAppend := func(expectedLane peer.Lane, expectedIndex uint64) {
		t.Helper()
		select {
		case frame := <-frames:
			messages, _ := decodeRaftMessages(frame.Payload)
			if index := messages[0].message.GetIndex(); frame.Lane != expectedLane || index != expectedIndex {
				t.Fatalf("got append %d in lane %d, expected %d in lane %d", index, frame.Lane, expectedIndex, expectedLane)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("timeout waiting for append %d in lane %d", expectedIndex, expectedLane)
		}
	}
	host.events.push(func() {
		l := r.leadership.Load()
		r.membership.Voters = []ReplicaID{r.record.ID, lagging, other}
		l.getFollower(lagging).isLagging, l.getFollower(other).silentTickCount = true, 0
		for index := range uint64(appendCount) {
			r.sendAppend(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), To: new(uint64(lagging)), Term: &l.term, Index: &index,
				Entries: []*raftpb.Entry{{Data: make([]byte, maxEntryBytes)}},
			})
		}
	})
	requireAppend(peer.LaneBulk, 0)
	host.events.push(func() { r.leadership.Load().getFollower(other).silentTickCount = electionTicks })
	for index := range uint64(appendCount) {
		requireAppend(peer.LaneReplication, index)
	}
}
