//go:build faulttest

package storage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// delaySyncs delays each sync of the files that are now in directory.
func (c *cluster) delaySyncs(id int, directory string, delay time.Duration) {
	harness.DelaySyncs(c.t, c.nodes[id].command.Process.Pid, directory, delay)
}

// TestFaultSlowLedgerVolumeDelaysRevocation checks B5, O1 and D12. The ledger volume of one node in three is slow.
func TestFaultSlowLedgerVolumeDelaysRevocation(t *testing.T) {
	c := startCluster(t, clusterOptions{accountShards: 3, groupShards: 6})
	phone := c.enrolUser("kofi")
	groups := phone.createGroups(harness.ReadIntegerVariable("GROUP_COUNT", 150))
	laptop := phone.linkDevice("laptop")
	laptopID := laptop.ID()
	laptop.closeDevice()
	slowNode := c.waitForPreferredLeader("account-0")
	delay := time.Duration(harness.ReadIntegerVariable("SYNC_DELAY_MS", 1400)) * time.Millisecond
	c.delaySyncs(slowNode, c.buildPath("ledger-%d", slowNode), delay)
	var latencies []time.Duration
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
		sendStart := time.Now()
		_, err := phone.sendMessage(time.Minute, groups[len(latencies)%len(groups)], "message", 0)
		harness.ExpectSuccess(t, "send", err)
		latencies = append(latencies, time.Since(sendStart))
	}
	slices.Sort(latencies)
	t.Logf("%d sends in 30 s, maximum %v", len(latencies), latencies[len(latencies)-1])
	fastCount, _ := slices.BinarySearch(latencies, time.Second)
	if slowCount := len(latencies) - fastCount; slowCount > 2 {
		t.Errorf("%d sends took over 1 s, expected at most 2", slowCount)
	}
	start, ctx := time.Now(), harness.CreateContext(t, time.Minute)
	_, err := phone.Revoke(ctx, laptopID)
	harness.RequireSuccess(t, "revoke the laptop", err)
	status, err := phone.WatchRevocation(ctx, laptopID, nil)
	t.Logf("the revocation ended after %v", time.Since(start))
	if err != nil {
		t.Errorf("the revocation is not done after 60 s: {%.300v}: %v", status, err)
	}
}

// TestFaultSlowLedgerVolumesStopShards checks B5. The ledger volumes of all nodes are slow.
func TestFaultSlowLedgerVolumesStopShards(t *testing.T) {
	nodeCount := harness.ReadIntegerVariable("NODE_COUNT", 3)
	c := startCluster(t, clusterOptions{nodeCount: nodeCount, replicationFactor: nodeCount, accountShards: 3, groupShards: 6})
	phone := c.enrolUser("kofi")
	groups := phone.createGroups(harness.ReadIntegerVariable("GROUP_COUNT", 150))
	laptop := phone.linkDevice("laptop")
	laptopID := laptop.ID()
	laptop.closeDevice()
	delay := time.Duration(harness.ReadIntegerVariable("SYNC_DELAY_MS", 2000)) * time.Millisecond
	for id := 1; id <= nodeCount; id++ {
		c.delaySyncs(id, c.buildPath("ledger-%d", id), delay)
	}
	var sends sync.WaitGroup
	errs := make([]error, 100)
	for index := range errs {
		sends.Go(func() {
			_, errs[index] = phone.sendMessage(30*time.Second, groups[index%len(groups)], fmt.Sprint(index), 0)
		})
		time.Sleep(100 * time.Millisecond)
	}
	start, ctx := time.Now(), harness.CreateContext(t, time.Minute)
	status, err := phone.Revoke(ctx, laptopID)
	if err == nil {
		status, err = phone.WatchRevocation(ctx, laptopID, nil)
	}
	duration := time.Since(start)
	sends.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	t.Logf("the revocation ended after %v, and %d sends failed", duration, len(errs))
	if err != nil {
		t.Errorf("the revocation is not done after 60 s: {%.200v}: %.200v\n%v", status, err, c.getStatus())
	}
}

// TestFaultSlowLedgerVolumeBesideADownNodeStopsShards checks B5. The leader of the account's shard is killed, so its
// successor needs the slow ledger directory for a majority. The other shards keep that directory busy.
func TestFaultSlowLedgerVolumeBesideADownNodeStopsShards(t *testing.T) {
	c := startCluster(t, clusterOptions{groupShards: 6})
	phone, colleague := c.enrolUser("kofi"), c.enrolUser("ama")
	phone.createGroups(10)
	groups := colleague.createGroups(30)
	laptop := phone.linkDevice("laptop")
	laptopID := laptop.ID()
	laptop.closeDevice()
	downNode := c.waitForPreferredLeader("account-0")
	slowNode := downNode%3 + 1
	c.delaySyncs(slowNode, c.buildPath("ledger-%d", slowNode), 1500*time.Millisecond)
	loadContext, stopLoad := context.WithCancel(t.Context())
	var sends sync.WaitGroup
	defer sends.Wait()
	defer stopLoad()
	for _, group := range groups {
		sends.Go(func() {
			for ; loadContext.Err() == nil; time.Sleep(500 * time.Millisecond) {
				_, _ = colleague.Send(loadContext, group, []byte("load")) // Only its write to the ledger matters.
			}
		})
	}
	time.Sleep(2 * time.Second)
	c.stopNode(downNode, syscall.SIGKILL)
	start, ctx := time.Now(), harness.CreateContext(t, time.Minute)
	status, err := phone.Revoke(ctx, laptopID)
	if err == nil {
		status, err = phone.WatchRevocation(ctx, laptopID, nil)
	}
	t.Logf("the revocation ended after %v", time.Since(start))
	if err != nil {
		t.Errorf("the revocation is not done after 60 s: {%.200v}: %.200v\n%v", status, err, c.getStatus())
	}
}
