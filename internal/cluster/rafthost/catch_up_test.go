package rafthost

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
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

func TestUnansweredProbeCarriesItsEntriesOnce(t *testing.T) {
	const probeCount, follower = 5, uint64(1<<nodeIDBits | 1) // follower is on the local node.
	host, _ := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	appends, r := make(chan *raftpb.Message, 4*probeCount), host.getReplicas()[soleVoterShard]
	host.config.Transport.RegisterHandler(methodRaft, func(_ shard.NodeID, frame peer.Message, reply peer.ReplyFunc) {
		defer reply(nil, nil)
		messages, _ := decodeRaftMessages(frame.Payload)
		for _, m := range messages {
			if m.message.GetType() == raftpb.MsgApp {
				appends <- &m.message
			}
		}
	})
	// respond repeats response, as each heartbeat would, until the leader sends an append.
	respond := func(messageType raftpb.MessageType, index uint64) *raftpb.Message {
		t.Helper()
		for timeout := time.After(30 * time.Second); ; {
			host.events.push(func() {
				l := r.leadership.Swap(nil) // as before the leader's first entry is committed
				defer r.leadership.Store(l)
				r.stepMessage(&raftpb.Message{Type: &messageType, From: new(follower), Term: &l.term, Index: &index})
				r.processReady()
			})
			select {
			case message := <-appends:
				return message
			case <-time.After(time.Second):
			case <-timeout:
				t.Fatalf("timeout waiting for an append after %v", messageType)
			}
		}
	}
	host.events.push(func() {
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(follower)})
	})
	first := respond(raftpb.MsgHeartbeatResp, 0)
	if len(first.Entries) == 0 {
		t.Fatal("the first probe has no entries")
	}
	for range probeCount {
		if entryCount := len(respond(raftpb.MsgHeartbeatResp, 0).Entries); entryCount > 0 {
			t.Fatalf("a repeated probe has %d entries, expected none", entryCount)
		}
	}
	for attemptCount := 0; len(respond(raftpb.MsgAppResp, first.GetIndex()).Entries) == 0; attemptCount++ {
		if attemptCount > cap(appends) {
			t.Fatal("the entries were not sent again after the answer to an empty probe")
		}
	}
}
