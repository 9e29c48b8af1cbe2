package e2e

import (
	"testing"

	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/restore"
)

// No device is connected, so no receipt reveals the rollback.
func TestArchiveKeepsARevocationThatAllVolumesHaveLost(t *testing.T) {
	s := newHistoryScenario(t)
	rollBack := s.copyNodeVolumes(func(string, string) error { return nil })
	s.revokeAsAdministrator(s.laptop)
	rollBack()
	s.requireFence()
	s.resumeAndVerifyLockout(restore.Options{})
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	rollBack() // The volumes now precede the resume too.
	s.requireFence()
	s.resumeAndVerifyLockout(restore.Options{Policy: restore.TrustNewestCopy})
}

func TestNodesRebootAfterTheirArchiveWasEmptied(t *testing.T) {
	s := newHistoryScenario(t)
	s.requireNoError(s.Cluster.RestartDataNodes((*localcluster.Node).EraseArchive))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	s.requireNoError(s.Cluster.RollBackDisks((*localcluster.Node).SaveDisk))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
}
