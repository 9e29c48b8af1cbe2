package cluster

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// reserveOnlyBytes is less than the default reserve, and more than its unusable part.
const reserveOnlyBytes = 900 << 20

func (c *testCluster) setAvailableBytes(available uint64, ids ...shard.NodeID) {
	for _, id := range ids {
		c.machines[id].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: available, TotalBytes: 1 << 40})
	}
}

func TestReserveRefusesOnlyOrdinaryCommandsAndDeletionsFreeSpace(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, useOneGroupShard)
	c.storeUnreadValues()
	waitForCheck := func(description string, expected error) {
		waitUntil(t, description, func() (bool, any) {
			_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerCheckDiskSpace, nil)
			return errors.Is(err, expected), err
		})
	}
	first := c.findLeader(accountShard)
	c.setAvailableBytes(reserveOnlyBytes, first)
	waitUntil(t, "another leader", func() (bool, any) { return c.findLeader(accountShard) != first, nil })
	waitForCheck("ordinary commands beside one low disk", nil)
	c.setAvailableBytes(reserveOnlyBytes, first%3+1)
	waitForCheck("a refusal with two low disks", shard.ErrOverloaded)

	c.setAvailableBytes(reserveOnlyBytes, firstNodes...)
	for index := range byte(100) {
		_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, []byte{ledgerValuePrefix, index, 7: 0})
		requireNoError(t, err)
	}
	for _, id := range firstNodes {
		waitUntil(t, "the deletion of the blob files", func() (bool, any) {
			liveBytes := c.machines[id].node.host.GetStoreStatistics().LiveBytes
			return liveBytes < 300<<10, liveBytes
		})
	}
	c.setAvailableBytes(1<<39, firstNodes...)
	waitForCheck("ordinary commands", nil)
}
