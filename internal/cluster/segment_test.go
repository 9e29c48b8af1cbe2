package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	testSegmentCount = 3
	segmentPattern   = "segments/account-0/*"
)

func buildSegmentValue(number uint64) []byte { return bytes.Repeat([]byte{byte(number)}, 1200<<10) }

// applySegmentCommand adds the segment in command, or removes it if it has no size.
func applySegmentCommand(store shard.Store, command []byte) {
	var segment shard.Segment
	if err := json.Unmarshal(command, &segment); err != nil {
		panic(err)
	} else if segment.Size == 0 {
		shard.RemoveSegment(store, segment.Number)
	} else {
		shard.AddSegment(store, segment)
	}
}

// serveSegmentRequest serves the segment methods of ledgerService, whose payload is a number in one byte.
func (s *ledgerService) serveSegmentRequest(ctx context.Context, method shard.Method, number uint64) (value []byte, err error) {
	var segment shard.Segment
	var isListed bool
	if err := s.replica.View(func(reader shard.Reader) error {
		segment, isListed = shard.FindSegment(reader, number)
		return nil
	}); err != nil {
		return nil, err
	}
	switch {
	case method == ledgerReadSegment:
		err = s.replica.ScanSegment(segment, []byte("key"), nil, func(_, row []byte) bool {
			value = append(value, row...)
			return true
		})
		return value, err
	case method == ledgerRemoveSegment:
		segment = shard.Segment{Number: number}
	case !isListed:
		segment, err = s.replica.WriteSegment(ctx, number, func(writeRow shard.RowFunc) error {
			for index, row := range slices.Collect(slices.Chunk(buildSegmentValue(number), 1000)) {
				if err := writeRow(fmt.Appendf(nil, "key%05d", index), row); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if command, _ := json.Marshal(segment); err == nil {
		_, err = s.replica.Propose(ctx, command)
	}
	return nil, err
}

func (c *testCluster) callForSegments(method shard.Method, numbers ...byte) {
	c.t.Helper()
	ctx := c.t.Context()
	if method == ledgerAddSegment { // It only prepares a test.
		ctx = c.createSlowCallContext()
	}
	for _, number := range numbers {
		reply, err := c.gateway.Router().Call(ctx, accountShard, method, []byte{number})
		requireNoError(c.t, err)
		if method == ledgerReadSegment && !bytes.Equal(reply, buildSegmentValue(uint64(number))) {
			c.t.Fatalf("segment %d has a wrong value of %d bytes", number, len(reply))
		}
	}
}

func startClusterWithSegments(t *testing.T, nodeCount int, configure ...func(*Config)) *testCluster {
	t.Parallel()
	c := startTestCluster(t, nodeCount, append(configure, useOneGroupShard)...)
	c.callForSegments(ledgerAddSegment, 1, 2, 3)
	return c
}

// requireSegments checks that a node stores and can read every segment.
func (c *testCluster) requireSegments(id shard.NodeID) {
	c.t.Helper()
	replica, _ := c.machines[id].replicas.Load(accountShard)
	service := &ledgerService{replica: replica.(shard.Replica)}
	for number := uint64(1); number <= testSegmentCount; number++ {
		var segment shard.Segment
		waitUntil(c.t, "a listed segment", func() (isListed bool, err any) {
			err = service.replica.View(func(reader shard.Reader) error {
				segment, isListed = shard.FindSegment(reader, number)
				return nil
			})
			return isListed, err
		})
		path := "/data/segments/account-0/" + segment.FileName()
		requireNoError(c.t, durable.VerifyFile(c.machines[id].disk, path, durable.GetSegmentDigest(segment)))
		c.requireSegmentValue(id, number)
	}
}

func (c *testCluster) requireSegmentValue(id shard.NodeID, number uint64) {
	c.t.Helper()
	replica, _ := c.machines[id].replicas.Load(accountShard)
	value, err := (&ledgerService{replica: replica.(shard.Replica)}).serveSegmentRequest(c.t.Context(), ledgerReadSegment, number)
	if err != nil || !bytes.Equal(value, buildSegmentValue(number)) {
		c.t.Fatalf("node %d read %d bytes of segment %d, error %v", id, len(value), number, err)
	}
}

func limitTransferRate(config *Config) { config.Tuning.SnapshotBytesPerSecond = 1 << 20 }

func TestRebuiltReplicaVotesBeforeItHasItsSegments(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.cutPower(2)
	c.machines[2].disk = vfs.NewCrashableMem()
	c.setAvailableBytes(reserveOnlyBytes, 2) // suspends the copying
	c.startNode(2)
	waitUntil(t, "a voter without segments", func() (bool, any) {
		status := c.getShardStatus(accountShard)
		missingCount := c.machines[2].node.host.GetStoreStatistics().MissingSegmentCount
		return missingCount == testSegmentCount && status.WaitReason == "node 2: the disk is full, except for its reserve", status
	})
	c.killNode(1)
	_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, make([]byte, 8))
	requireNoError(t, err)
	c.setAvailableBytes(1<<39, 2)
	c.startNode(1)
	c.waitUntilHealthy()
	c.requireSegments(2)
}

func TestReplicaWithoutSegmentsLeadsAndReadsThem(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.waitUntilHealthy()
	preferred := c.getShardStatus(accountShard).Targets[0]
	c.cutPower(firstNodes...)
	paths := c.listFiles(preferred, segmentPattern)
	// The scan of the second file fails after some rows.
	requireNoError(t, deleteFile(c.machines[preferred].disk, paths[0]), flipMiddleBit(c.machines[preferred].disk, paths[1]))
	c.template.Tuning.SnapshotBytesPerSecond = 1 << 10 // Copying takes minutes.
	for _, id := range firstNodes {
		c.startNode(id)
	}
	waitUntil(t, "a leader that lacks segments", func() (bool, any) {
		missingCount := c.machines[preferred].node.host.GetStoreStatistics().MissingSegmentCount
		return missingCount > 0 && c.findLeader(accountShard) == preferred, missingCount
	})
	for number := uint64(1); number <= testSegmentCount; number++ {
		c.requireSegmentValue(preferred, number)
	}
}

func TestDrainWaitsForSegments(t *testing.T) {
	c := startClusterWithSegments(t, 1, limitTransferRate)
	requireNoError(t, c.startNode(2).WaitReady(t.Context()), c.gateway.DrainNode(t.Context(), 1))
	c.requireSegments(2)
	waitUntil(t, "the deletion of the moved segments", func() (bool, any) {
		paths := c.listFiles(1, segmentPattern)
		return len(paths) == 0, paths
	})
}

func TestSegmentsSurvivePowerLossUntilTheyAreRemoved(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.cutPower(firstNodes...)
	for _, id := range firstNodes {
		c.startNode(id)
	}
	c.waitUntilHealthy()
	c.callForSegments(ledgerReadSegment, 1, 2, 3)
	c.callForSegments(ledgerRemoveSegment, 1, 2)
	for _, id := range firstNodes {
		waitUntil(t, "one segment file", func() (bool, any) {
			paths := c.listFiles(id, segmentPattern)
			return len(paths) == 1, paths
		})
	}
	c.callForSegments(ledgerReadSegment, 3)
}

func TestSegmentNeedsAQuorum(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	leader := c.findLeader(accountShard)
	replica, _ := c.machines[leader].replicas.Load(accountShard)
	c.setBlocked(leader, true, true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*c.template.Tuning.TickInterval)
	defer cancel()
	if _, err := replica.(shard.Replica).WriteSegment(ctx, 4, func(shard.RowFunc) error { return nil }); err == nil {
		t.Error("an isolated node wrote a segment")
	}
}

func TestDamagedSegmentIsReplacedWithoutARestart(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.requireSegments(2)
	for index, path := range c.listFiles(2, segmentPattern) {
		requireNoError(t, []damageFunc{flipMiddleBit, truncateFile, deleteFile}[index](c.machines[2].disk, path))
	}
	waitUntil(t, "two quarantined and three stored files", func() (bool, any) {
		paths := append(c.listFiles(2, "quarantine-*.segment"), c.listFiles(2, segmentPattern)...)
		return len(paths) == 5, paths
	})
	c.waitUntilHealthy()
	c.requireSegments(2)
}

func TestLostSegmentIsUnavailableAndUnhealthy(t *testing.T) {
	c := startClusterWithSegments(t, 1)
	c.killNode(1)
	requireNoError(t, flipMiddleBit(c.machines[1].disk, c.listFiles(1, segmentPattern)[1]))
	c.startNode(1)
	waitUntil(t, "a report of the segment", func() (bool, any) {
		status := c.getShardStatus(accountShard)
		return strings.Contains(status.WaitReason, "1 missing or damaged"), status
	})
	_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerReadSegment, []byte{2})
	if err == nil || !strings.Contains(err.Error(), shard.ErrSegmentUnavailable.Error()) {
		t.Errorf("reading the damaged segment returned %v, expected ErrSegmentUnavailable", err)
	}
	c.callForSegments(ledgerReadSegment, 1, 3)
}

func TestBackupHoldsSegments(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	source, directory := c.createBackup()
	restored := startRestoredCluster(t, source, 3)
	for _, id := range firstNodes {
		restored.requireSegments(id)
	}
	requireNoError(t, flipMiddleBit(vfs.Default, filepath.Join(directory, "account-0", source.Shards["account-0"].Segments[1].FileName())))
	if err := source.VerifyShards(t.Context(), source.ListShards(), ignoreProgress); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("verifying a damaged segment returned %v, expected ErrDamaged", err)
	}
}

// The state at a start does not list a segment that a later entry of the log adds.
func TestRestoredSegmentsSurvivePowerLoss(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.waitUntilHealthy()
	c.cutPower(firstNodes...)
	restored := vfs.NewCrashableMem()
	_, err := vfs.Clone(c.machines[1].disk, restored, "/data", "/data")
	requireNoError(t, err)
	const path = "/data/segments/account-0/0000000009-00000000.segment"
	requireNoError(t, restored.MkdirAll(restored.PathDir(path), 0o700))
	file, err := restored.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write([]byte("records"))
	requireNoError(t, err, file.Close())
	c.machines[1].disk = restored
	for _, id := range firstNodes {
		c.startNode(id)
	}
	c.waitUntilHealthy()
	if info, err := c.copyDisk(1).Stat(path); err != nil || info.Size() == 0 {
		t.Errorf("the segment is empty or absent after a power loss; error %v", err)
	}
}
