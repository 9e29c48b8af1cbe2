//go:build faulttest

package storage

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultSlowLedgerWritesDelayRequests checks B5 and D12. Each write of a commit mark blocks on the group shard's
// leader, as on a volume without a write cache, and commits arrive faster than that volume writes.
func TestFaultSlowLedgerWritesDelayRequests(t *testing.T) {
	const messageCount, messageInterval, latencyLimit = 400, 10 * time.Millisecond, 5 * time.Second
	for name, delay := range map[string]string{"slow writes": "100ms", "control": "1us"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			sender, phone := c.enrolUser("alice"), c.enrolUser("kofi")
			groups := sender.createGroups(messageCount)
			phone.createGroups(10)
			laptop := phone.linkDevice("laptop")
			laptopID := laptop.ID()
			laptop.closeDevice()
			slowNode := c.waitForPreferredLeader("group-0")
			c.injectSystemCallFault(slowNode, "pwrite64,fsync,fdatasync", "delay_enter="+delay, "-P", c.buildPath("ledger-%d/commit-marks", slowNode))
			var sends sync.WaitGroup
			latencies, errs := make([]time.Duration, messageCount), make([]error, messageCount)
			for index, group := range groups {
				sends.Go(func() {
					start := time.Now()
					_, err := sender.sendMessage(latencyLimit, group, fmt.Sprint(index), 0)
					latencies[index] = time.Since(start)
					errs[index] = err
				})
				time.Sleep(messageInterval)
			}
			start, ctx := time.Now(), harness.CreateContext(t, latencyLimit)
			_, err := phone.Revoke(ctx, laptopID)
			if err == nil {
				_, err = phone.WatchRevocation(ctx, laptopID, nil)
			}
			harness.ExpectSuccess(t, fmt.Sprintf("finish the revocation within %v", latencyLimit), err)
			t.Logf("the revocation ended after %v", time.Since(start))
			sends.Wait()
			t.Logf("the slowest send took %v", slices.Max(latencies))
			if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
				t.Errorf("%d of %d sends failed within %v, the first with: %v", len(errs), messageCount, latencyLimit, errs[0])
			}
		})
	}
}
