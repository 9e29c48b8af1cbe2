//go:build faulttest

package storage

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultUnavailableAccountShardBlocksEveryEnrolment checks O1. With one replica of each shard, a stopped node
// makes one of three account shards unavailable, so about 13 of the 30 users have their name and subject on available ones.
func TestFaultUnavailableAccountShardBlocksEveryEnrolment(t *testing.T) {
	for name, stopsNode := range map[string]bool{"one shard is down": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{accountShards: 3, replicationFactor: 1})
			c.waitForDirectoryKeys(3)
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

// waitForDirectoryKeys returns once the account shards of a new cluster have exchanged their keys, which follows the first elections.
func (c *cluster) waitForDirectoryKeys(shardCount int) {
	harness.RequireSuccess(c.t, "wait for the directory keys", retryCall(callTimeout, func() error {
		var logs strings.Builder
		for id := range c.nodes {
			logs.WriteString(c.readLog(id))
		}
		for index := range shardCount {
			if !regexp.MustCompile(fmt.Sprintf(`"directory keys copied".*"account-%d"`, index)).MatchString(logs.String()) {
				return fmt.Errorf("account-%d has not copied its keys", index)
			}
		}
		return nil
	}))
}
