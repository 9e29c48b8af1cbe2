//go:build faulttest

package storage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
)

// TestFaultUnavailableAccountShardBlocksEveryEnrolment checks O1. With one replica of each shard, a stopped node
// makes one of three account shards unavailable, so about 20 of the 30 users belong to available ones.
func TestFaultUnavailableAccountShardBlocksEveryEnrolment(t *testing.T) {
	for name, stopsNode := range map[string]bool{"one shard is down": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{accountShards: 3, replicationFactor: 1})
			if stopsNode {
				c.stopNode(2, syscall.SIGKILL)
			}
			var calls sync.WaitGroup
			var enrolledCount atomic.Int32
			for index := range 30 {
				a := c.installApplication(fmt.Sprint("user", index), "phone")
				a.dialCluster()
				calls.Go(func() {
					var err error
					a.Device, err = device.Enrol(a.createContext(), a.config)
					if err == nil {
						enrolledCount.Add(1)
					}
				})
			}
			calls.Wait()
			if enrolledCount.Load() == 0 {
				t.Error("none of 30 users could enrol")
			}
		})
	}
}
