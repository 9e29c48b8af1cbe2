package rafthost

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// buildCommittedAppend returns an append from replica 2 that carries and commits entry index of term 1.
func buildCommittedAppend(index uint64) *raftpb.Message {
	term := new(uint64(1))
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: term, LogTerm: term, Index: new(index - 1), Commit: &index,
		Entries: []*raftpb.Entry{{Term: term, Index: &index, Data: []byte("\x04data")}},
	}
}

// replicateEntry makes followerShard apply entry index, and reports replicatedIndex to it.
func replicateEntry(t *testing.T, host *Host, index, replicatedIndex uint64) {
	host.events.push(func() {
		message := buildCommittedAppend(index)
		host.deliverMessage(followerShard, message)
		host.deliverMessage(followerShard, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: message.From, To: message.To, Term: message.Term, Index: &replicatedIndex})
	})
	waitUntil(t, host, "the entry is applied", func() bool { return host.getReplicas()[followerShard].applied.Index == index })
}

// waitUntil polls isSatisfied on the event loop.
func waitUntil(t *testing.T, host *Host, description string, isSatisfied func() bool) {
	t.Helper()
	for isDone, deadline := false, time.Now().Add(time.Minute); !isDone; time.Sleep(time.Millisecond) {
		if err := host.runOnLoop(func() error { isDone = isSatisfied(); return nil }); err != nil || time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s; error %v", description, err)
		}
	}
}

func TestLogRetainsNoSegmentThatEveryReplicaHas(t *testing.T) {
	host, service := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	replicateEntry(t, host, 2, 2)
	for host.storage.log.GetEndMark().Position < uint64(host.config.LogRetentionBytes)*3/4 {
		if _, err := service.Propose(t.Context(), make([]byte, 1<<10)); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, host, "every entry is known to be replicated", func() bool {
			r := host.getReplicas()[service.ShardID()]
			return r.replicatedIndex == r.log.getLastIndex()
		})
	}
	position := uint64(host.config.LogRetentionBytes) / 4
	waitUntil(t, host, "the first segments are truncated", func() bool { return host.storage.log.FindSegmentStart(position) == 0 })
}

func TestRestartedReplicaRetainsTheLogForAnAbsentVoter(t *testing.T) {
	const replicatedIndex, lastIndex = 2, 5
	disk, runtimeDirectory := vfs.NewCrashableMem(), t.TempDir()
	host, service := startTestHost(t, disk, runtimeDirectory, testVoters)
	replicateEntry(t, host, replicatedIndex, replicatedIndex)
	waitUntil(t, host, "the replicated entry is truncated", func() bool {
		service.ProposeAsync(t.Context(), make([]byte, 1<<10), func(any, error) {})
		return host.storage.log.GetEndMark().Position > 100<<10 && host.storage.log.FindSegmentStart(100<<10) == 0
	})
	if _, err := service.Propose(t.Context(), nil); err != nil { // follows the asynchronous proposals
		t.Fatal(err)
	}
	for index := uint64(replicatedIndex + 1); index <= lastIndex; index++ {
		replicateEntry(t, host, index, replicatedIndex)
	}
	if err := errors.Join(host.storage.db.Flush(), host.Close()); err != nil {
		t.Fatal(err)
	}
	host, _ = startTestHost(t, disk.CrashClone(vfs.CrashCloneCfg{}), runtimeDirectory, nil)
	_ = host.runOnLoop(func() error {
		r := host.getReplicas()[followerShard]
		if !r.log.hasEntry(EntryID{1, replicatedIndex}) {
			t.Errorf("the log starts after %v, expected index %d, from which the absent voter continues",
				r.log.base, replicatedIndex)
		}
		if actual, expected := r.findFirstNeededPosition(lastIndex, 0), r.log.entries[0].position; actual != expected {
			t.Errorf("truncation retains the log from position %d, expected %d", actual, expected)
		}
		return nil
	})
}
