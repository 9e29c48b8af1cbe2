package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/shard"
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
				var nodes []shard.NodeID
				for _, index := range random.Perm(5) {
					nodes = append(nodes, shard.NodeID(index+1))
				}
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
