package rafthost

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

func TestBacklogBetweenDiskMeasurementsLeavesTheHeadroom(t *testing.T) {
	const entryCount, entryBytes = 64, 64 << 10
	disk := vfs.NewMem()
	host, _ := startTestHost(t, disk, t.TempDir(), testVoters)
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: maxFlushHeadroomBytes + entryBytes, TotalBytes: 1 << 40})
	for deadline := time.Now().Add(time.Minute); !host.disk.isLow.Load(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout waiting for the disk measurement")
		}
	}
	data := make([]byte, entryBytes)
	sendBacklog := func() (storedCount int) {
		_ = host.runOnLoop(func() error {
			r := host.getReplicas()[followerShard]
			for range entryCount {
				index := r.log.getLastIndex() // Entry 1 has term 1, and all later entries have term 2.
				r.receiveMessage(&raftpb.Message{
					Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), LogTerm: new(min(index, 2)), Index: &index,
					Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(index + 1), Data: data}},
				})
				r.processReady()
				storedCount += int(r.log.getLastIndex() - index)
			}
			return nil
		})
		return storedCount
	}
	start := time.Now()
	storedCount := sendBacklog()
	if measurementCount := 2 + int(time.Since(start)/diskCheckInterval); storedCount == 0 || storedCount > measurementCount {
		t.Fatalf("the follower stored %d entries, expected 1 to %d, one for each measurement", storedCount, measurementCount)
	}
	for ; sendBacklog() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the follower stored no entry after a later measurement")
		}
	}
}
