package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// Five replicas must survive what I8 refuses with three: a reboot beside a lost disk. Each round ends with a link
// that stays cut while the workload makes progress.
func TestRandomRebootBesideALostDisk(t *testing.T) {
	t.Parallel()
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 5, func(config *Config) { config.ReplicationFactor = 5 })
			random, w := rand.New(rand.NewPCG(uint64(seed), 1)), c.startWorkload()
			for range 2 {
				nodes := c.shuffleMembers(random)
				replacement := []*vfs.MemFS{c.copyDisk(nodes[0]), vfs.NewCrashableMem()}[random.IntN(2)]
				w.waitForProgress()
				c.cutPower(nodes[1])
				c.stopAtRandom(random, nodes[0], true)
				c.machines[nodes[0]].disk = replacement
				for _, index := range random.Perm(2) {
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
					c.startNode(nodes[index])
				}
				c.waitUntilHealthy()
				link := c.getProxy(nodes[random.IntN(4)], nodes[4])
				link.IsBlocked.Store(true)
				w.waitForProgress()
				link.IsBlocked.Store(false)
				c.waitUntilHealthy()
			}
			w.stopAndVerify()
			requireNoError(t, c.gateway.CompareReplicas(t.Context()))
		})
	}
}

func (c *testCluster) shuffleMembers(random *rand.Rand) (nodes []shard.NodeID) {
	for _, index := range random.Perm(len(c.template.InitialMembers)) {
		nodes = append(nodes, c.template.InitialMembers[index].ID)
	}
	return nodes
}

// injectFaultsBesideACutLink requires progress while one link stays cut and each of its ends restarts, except the gateway.
func (c *testCluster) injectFaultsBesideACutLink(w *workload, ends ...shard.NodeID) {
	forward, backward := c.getProxy(ends[0], ends[1]), c.getProxy(ends[1], ends[0])
	forward.IsBlocked.Store(true)
	backward.IsBlocked.Store(true)
	for _, id := range ends {
		if id != gatewayID {
			w.waitForProgress()
			c.killNode(id)
			c.startNode(id)
		}
	}
	w.waitForProgress()
	forward.IsBlocked.Store(false)
	backward.IsBlocked.Store(false)
	c.waitUntilHealthy()
}

// injectRebootBesideALostDisk leaves a rebooted node with the only copy of acknowledged writes. A lagging node and one
// with an old or empty disk start before it, and must not serve without it (I8). Shards may stay unavailable.
func (c *testCluster) injectRebootBesideALostDisk(random *rand.Rand, w *workload) {
	nodes := c.shuffleMembers(random)
	lossy, lagging, rebooted := nodes[0], nodes[1], nodes[2]
	replacement := c.copyDisk(lossy)
	if random.IntN(4) == 0 { // An old disk is the harder case, because it looks like a voter's.
		replacement = vfs.NewCrashableMem()
	}
	c.killNode(lagging)
	w.waitForProgress()
	c.cutPower(rebooted)
	c.stopAtRandom(random, lossy, true)
	c.machines[lossy].disk = replacement
	for _, id := range nodes[:3] {
		c.startNode(id)
		time.Sleep(time.Duration(1500+random.IntN(1500)) * time.Millisecond)
	}
}

// recoverUnavailableShards waits for a healthy cluster, and meanwhile recovers each shard that has no quorum.
func (c *testCluster) recoverUnavailableShards() {
	c.t.Helper()
	c.waitUntilStatus("the recovery of all shards", func(status Status) bool {
		if slices.ContainsFunc(status.Shards, func(listed ShardStatus) bool {
			return listed.Leader == 0 && strings.Contains(listed.WaitReason, "waiting for intact replicas")
		}) {
			c.restartShards()
		}
		return status.Healthy
	})
}

// Each replica of a shard is replaced in turn, in random order.
func TestRandomSuccessiveReplacements(t *testing.T) {
	t.Parallel()
	for seed := range (*faultSeedCount + 1) / 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startClusterWithSegments(t, 4)
			random, w := rand.New(rand.NewPCG(uint64(seed), 2)), c.startWorkload()
			restartNodes := func() {
				for _, id := range c.shuffleMembers(random) {
					c.killNode(id)
					c.startNode(id)
				}
			}
			replicas := c.getShardStatus(accountShard).Replicas
			for _, index := range random.Perm(len(replicas)) {
				c.waitUntilStatus("three voters of each shard", func(status Status) bool { return hasVotersWithout(status, 0) })
				w.waitForProgress()
				c.killNode(replicas[index])
				c.setDraining(replicas[index], true)
				c.waitUntilStatus("the replacement", func(status Status) bool { return hasVotersWithout(status, replicas[index]) })
				c.startWithoutReplicas(replicas[index])
			}
			restartNodes()
			w.stopAndVerify()
			c.requireSegments(c.findLeader(accountShard))
		})
	}
}

// startWithoutReplicas starts a replaced node, and keeps shards off it until it has deleted its replicas.
func (c *testCluster) startWithoutReplicas(id shard.NodeID) {
	host := c.startNode(id).host
	waitUntil(c.t, "the deletion of the removed replicas", func() (bool, any) {
		return host.GetStatistics().ReplicaCount == 0, lazyStatus{c}
	})
	c.setDraining(id, false)
}

func (c *testCluster) setDraining(id shard.NodeID, isDraining bool) {
	waitUntil(c.t, "the edit of the node", func() (bool, any) {
		edit := nodeEdit{ID: id, Draining: isDraining, AllowsZoneMajority: true}
		err := c.gateway.callPlacement(c.t.Context(), placementEditNode, edit, new(int))
		return err == nil, err
	})
}

// hasVotersWithout reports whether each shard has a leader and three voters, none of them on the node excluded.
func hasVotersWithout(status Status, excluded shard.NodeID) bool {
	return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(s ShardStatus) bool {
		return s.Leader == 0 || len(s.Replicas) != 3 || slices.Contains(s.Replicas, excluded)
	})
}
