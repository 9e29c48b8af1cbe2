package cluster

import (
	"context"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

// copyWaitCountKey is the entry of machine.replicas that counts the calls of WaitForCopies, and fails the first.
type copyWaitCountKey struct{}

func (s *ledgerService) WaitForCopies(context.Context) error {
	count, isCounted := s.replicas.Load(copyWaitCountKey{})
	if isCounted && s.replica.ShardID() == accountShard && count.(*atomic.Int64).Add(1) == 1 {
		return shard.ErrOutcomeUnknown
	}
	return nil
}

func TestBackupRepeatsAnExportUntilTheCopiesAreCurrent(t *testing.T) {
	c := startClusterWithSegments(t, 3)
	var waitCount atomic.Int64
	for _, id := range firstNodes {
		c.machines[id].replicas.Store(copyWaitCountKey{}, &waitCount)
	}
	c.createBackup()
	if actual := waitCount.Load(); actual < 2 {
		t.Errorf("the backup has waited %d times, expected at least 2", actual)
	}
}
