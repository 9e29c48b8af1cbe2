//go:build faulttest

package storage

import (
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultSlowStateReadsDelayRequests checks D12. Each read of the group shard's leader from its state files is slow,
// and its syncs are not. The small caches stand for a state that exceeds the memory.
func TestFaultSlowStateReadsDelayRequests(t *testing.T) {
	const groupCount, commitInterval, latencyLimit = 400, 50 * time.Millisecond, 10 * time.Second
	for name, delay := range map[string]string{"slow reads": "50ms", "control": "1us"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{storageKeys: "memtable_bytes = 262144\nblock_cache_bytes = 65536\ngroup_cache_bytes = 65536"})
			sender := c.enrolUser("alice")
			groups := sender.createGroups(groupCount)
			slowNode := c.waitForPreferredLeader("group-0")
			c.injectSystemCallFault(slowNode, "pread64", "delay_enter="+delay)
			var commits sync.WaitGroup
			latencies, errs := make([]time.Duration, groupCount), make([]error, groupCount)
			for index, group := range groups {
				commits.Go(func() {
					start := time.Now()
					_, errs[index] = sender.UpdateLeaf(harness.CreateContext(t, latencyLimit), group)
					latencies[index] = time.Since(start)
				})
				time.Sleep(commitInterval)
			}
			commits.Wait()
			t.Logf("the slowest commit took %v; slow node %d, leader %d, status: %v", slices.Max(latencies), slowNode, c.getStatus().findShard("group-0").Leader, c.getStatus())
			if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
				t.Errorf("%d of %d commits failed within %v, the first with: %v", len(errs), groupCount, latencyLimit, errs[0])
			}
		})
	}
}
