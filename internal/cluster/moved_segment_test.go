package cluster

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// reclaimPassTicks covers two of the passes in which a node deletes the segments of moved shards.
const reclaimPassTicks = 200

// A node returns after it has been replaced, and has the only copy of the segments.
func TestFormerMemberKeepsAndServesSegmentsThatReplicasLack(t *testing.T) {
	c := startClusterWithSegments(t, 4)
	nodes := []shard.NodeID{1, 2, 3, 4}
	former := c.getShardStatus(accountShard).Replicas[0]
	others := rafthost.SubtractNodes(nodes, []shard.NodeID{former})
	c.requireSegments(former)
	c.template.Tuning.SnapshotBytesPerSecond = 1 << 10 // Copying takes minutes.
	c.killNode(former)
	for _, id := range others {
		c.killNode(id)
		requireNoError(t, c.machines[id].disk.RemoveAll("/data/segments/account-0"))
	}
	for _, id := range others {
		c.startNode(id)
	}
	c.findLeader(placementShard)
	requireNoError(t, c.gateway.callPlacement(t.Context(), placementEditNode, nodeEdit{ID: former, Draining: true}, new(int)))
	waitUntil(t, "the replacement of the stopped node", func() (bool, any) {
		status := c.getShardStatus(accountShard)
		return status.Leader != 0 && !slices.Contains(status.Replicas, former), status
	})
	host := c.startNode(former).host
	waitUntil(t, "the deletion of the removed replicas", func() (bool, any) {
		statistics := host.GetStatistics()
		return statistics.ReplicaCount == 0, statistics
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(reclaimPassTicks)*c.template.Tuning.TickInterval)
	defer cancel()
	err := c.gateway.DrainNode(ctx, former)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("draining the node with the only copy returned %v, expected a timeout", err)
	}
	<-ctx.Done()
	if paths := c.listFiles(former, segmentPattern); len(paths) != testSegmentCount {
		t.Fatalf("the former member has the segments %v, expected %d", paths, testSegmentCount)
	}
	for number := byte(1); number <= testSegmentCount; number++ {
		// On a busy machine, the many remote pages of one call can outlast the router's timeout.
		waitUntil(t, "a read from the former member", func() (bool, any) {
			reply, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerReadSegment, []byte{number})
			if err == nil && !bytes.Equal(reply, buildSegmentValue(uint64(number))) {
				t.Fatalf("segment %d has a wrong value of %d bytes", number, len(reply))
			}
			return err == nil, err
		})
	}

	c.template.Tuning.SnapshotBytesPerSecond = 0
	for _, id := range nodes {
		c.killNode(id)
	}
	for _, id := range nodes {
		c.startNode(id)
	}
	c.findLeader(placementShard)
	requireNoError(t, c.gateway.DrainNode(t.Context(), former))
	c.waitUntilHealthy()
	for _, id := range others {
		c.requireSegments(id)
	}
	waitUntil(t, "the deletion of the moved segments", func() (bool, any) {
		paths := c.listFiles(former, segmentPattern)
		return len(paths) == 0, paths
	})
}
