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

	"korvel.example/korvel/internal/cluster/archive/objectstore"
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

// addSegments prepares a test. A new leader refuses segments until its archive is confirmed, so the idempotent call is
// repeated after a refusal, as the group service does.
func (c *testCluster) addSegments(numbers ...byte) {
	c.t.Helper()
	for _, number := range numbers {
		var err error
		waitUntil(c.t, "a leader with a confirmed archive", func() (bool, any) {
			_, err = c.gateway.Router().Call(c.createSlowCallContext(), accountShard, ledgerAddSegment, []byte{number})
			return !errors.Is(err, shard.ErrNotApplied) && !errors.Is(err, shard.ErrOutcomeUnknown), err
		})
		requireNoError(c.t, err)
	}
}

func (c *testCluster) requireServedSegments(numbers ...byte) {
	c.t.Helper()
	for _, number := range numbers {
		reply, err := c.gateway.Router().Call(c.t.Context(), accountShard, ledgerReadSegment, []byte{number})
		requireNoError(c.t, err)
		if !bytes.Equal(reply, buildSegmentValue(uint64(number))) {
			c.t.Fatalf("segment %d has a wrong value of %d bytes", number, len(reply))
		}
	}
}

func startClusterWithSegments(t *testing.T, nodeCount int, configure ...func(*Config)) *testCluster {
	t.Parallel()
	c := startTestCluster(t, nodeCount, append(configure, useOneGroupShard)...)
	c.addSegments(1, 2, 3)
	return c
}

// requireSegments checks that a node can read every segment.
func (c *testCluster) requireSegments(id shard.NodeID) {
	c.t.Helper()
	replica, _ := c.machines[id].replicas.Load(accountShard)
	service := &ledgerService{replica: replica.(shard.Replica)}
	for number := uint64(1); number <= testSegmentCount; number++ {
		waitUntil(c.t, "a listed segment", func() (isListed bool, err any) {
			err = service.replica.View(func(reader shard.Reader) error {
				_, isListed = shard.FindSegment(reader, number)
				return nil
			})
			return isListed, err
		})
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

func (c *testCluster) listSegmentObjects() []string {
	keys, err := c.archive.List(c.t.Context(), "segments/", "", objectstore.MaxListedKeys)
	requireNoError(c.t, err)
	return keys
}

func (c *testCluster) requireUnavailableSegment(number byte) {
	c.t.Helper()
	_, err := c.gateway.Router().Call(c.t.Context(), accountShard, ledgerReadSegment, []byte{number})
	if err == nil || !strings.Contains(err.Error(), shard.ErrSegmentUnavailable.Error()) {
		c.t.Fatalf("reading segment %d returned %v, expected ErrSegmentUnavailable", number, err)
	}
}

func TestRebuiltReplicaCopiesNoSegment(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	c.cutPower(2)
	c.machines[2].disk = vfs.NewCrashableMem()
	segments := c.startNode(2).host.GetSegmentStore()
	c.waitUntilHealthy()
	if paths, statistics := c.listFiles(2, segmentPattern), segments.GetStatistics(); len(paths) > 0 || statistics.ReadCount > 0 {
		t.Errorf("the rebuilt node has the files %v and the statistics %+v, expected no file and no read", paths, statistics)
	}
	c.requireSegments(2)
}

// The second recovery inherits segments from both earlier clusters. A directory backup has its own files.
func TestRecoveredClustersReadTheSegmentsOfTheirPredecessors(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for number := byte(1); number <= testSegmentCount; number++ {
		if number > 1 {
			c = c.recoverOnNewMachines(c.waitForBackup(), 1)
		}
		c.addSegments(number)
	}
	c.requireSegments(1)
	source, _ := c.createBackup()
	startRestoredCluster(t, source, 1).requireSegments(1)
}

func TestLostSegmentIsUnavailableAndBlocksNoBackup(t *testing.T) {
	c := startClusterWithSegments(t, 1)
	requireNoError(t, c.archive.Delete(t.Context(), c.listSegmentObjects()[1]))
	c.killNode(1) // It has cached the file.
	c.startNode(1)
	c.waitUntilHealthy()
	source, directory := c.createBackup()
	requireNoError(t, source.VerifyShards(t.Context(), source.ListShards(), ignoreProgress))
	for _, cluster := range []*testCluster{c, startRestoredCluster(t, source, 1)} {
		cluster.requireUnavailableSegment(2)
		cluster.requireServedSegments(1, 3)
	}
	requireNoError(t, flipMiddleBit(vfs.Default, filepath.Join(directory, "account-0", source.Shards["account-0"].Segments[0].FileName())))
	if err := source.VerifyShards(t.Context(), source.ListShards(), ignoreProgress); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("verifying a damaged segment returned %v, expected ErrDamaged", err)
	}
}

// A restore leaves the files in the data directory, as earlier releases did.
func TestNodeIsUnhealthyAndUndrainedUntilItsSegmentsAreInTheArchive(t *testing.T) {
	source, _ := startClusterWithSegments(t, 1).createBackup()
	c := newTestCluster(t, 1, useOneGroupShard)
	c.archive.RefusedPrefix.Store(new("segments/"))
	requireNoError(t, c.restoreNode(1, source))
	c.startNode(1)
	c.gateway = c.startNode(gatewayID)
	c.waitUntilStatus("a report of the files", func(status Status) bool {
		return strings.Contains(fmt.Sprint(status.Shards), "moving 3 segments to the archive: archive: create segments/")
	})
	c.requireSegments(1)
	requireNoError(t, c.startNode(2).WaitReady(t.Context()))
	c.setDraining(1, true)
	waitUntil(t, "a node without replicas", func() (bool, any) {
		return c.machines[1].node.host.GetStatistics().ReplicaCount == 0, lazyStatus{c}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*c.template.getReportInterval())
	defer cancel()
	if err := c.gateway.DrainNode(ctx, 1); err == nil {
		t.Fatal("the node with the only files is drained")
	}
	c.archive.RefusedPrefix.Store(nil)
	requireNoError(t, c.gateway.DrainNode(t.Context(), 1))
	if paths := c.listFiles(1, segmentPattern); len(paths) > 0 {
		t.Errorf("the drained node keeps %v", paths)
	}
	c.killNode(1)
	c.requireSegments(2)
}

// A tool such as cp does not sync the files that it restores, and until their migration they are the only copies.
func TestCopiedSegmentsSurviveAPowerLossBeforeTheirMigration(t *testing.T) {
	source, _ := startClusterWithSegments(t, 1).createBackup()
	c := newTestCluster(t, 1, useOneGroupShard)
	c.archive.RefusedPrefix.Store(new("segments/"))
	requireNoError(t, c.restoreNode(1, source))
	copied := vfs.NewCrashableMem()
	_, err := vfs.Clone(c.machines[1].disk, copied, "/data", "/data")
	requireNoError(t, err)
	c.machines[1].disk = copied
	c.startNode(1)
	c.gateway = c.startNode(gatewayID)
	c.waitUntilStatus("a failed migration", func(status Status) bool {
		return strings.Contains(fmt.Sprint(status.Shards), "segments to the archive: archive: create segments/")
	})
	paths, syncedDisk := c.listFiles(1, segmentPattern), copied.CrashClone(vfs.CrashCloneCfg{})
	if len(paths) != testSegmentCount {
		t.Fatalf("the node has the files %v, expected %d", paths, testSegmentCount)
	}
	for _, path := range paths {
		if info, err := syncedDisk.Stat(path); err != nil || info.Size() == 0 {
			t.Errorf("%s is empty or absent after a power loss; error %v", path, err)
		}
	}
}
