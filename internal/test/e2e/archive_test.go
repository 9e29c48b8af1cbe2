package e2e

import (
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/sim/localcluster"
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
	s.resumeAndVerifyLockout(restore.Options{})
}

func TestNodesRebootAfterTheirArchiveWasEmptied(t *testing.T) {
	s := newHistoryScenario(t)
	s.requireNoError(s.Cluster.RestartDataNodes((*localcluster.Node).EraseArchive))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	s.requireNoError(s.Cluster.RollBackDisks((*localcluster.Node).SaveDisk))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
}

// The revocation is acknowledged by the cluster that an earlier restore of the same backup has created.
func TestRestoreOnNewMachinesReplaysTheArchivesOfEarlierRestores(t *testing.T) {
	s := newHistoryScenario(t)
	rollBack, options := s.createBackup(), restore.Options{}
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeShards(options)
	s.revokeAsAdministrator(s.laptop)
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeAndVerifyLockout(options)
}

func TestCloneGetsLaterRevocationsAndLeavesProductionUnfenced(t *testing.T) {
	s, directory := newHistoryScenario(t), t.TempDir()
	s.requireNoError(s.Cluster.CreateBackup(s.ctx, directory))
	s.revokeAsAdministrator(s.laptop)
	s.requireNoError(s.Cluster.RestoreClone(s.ctx, directory, (*localcluster.Node).SaveDisk, (*localcluster.Node).EraseLedger))
	s.resumeAndVerifyLockout(restore.Options{})
	s.requireNoError(s.Cluster.RollBackDisks((*localcluster.Node).EraseLedger))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
}
