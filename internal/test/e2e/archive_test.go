package e2e

import (
	"testing"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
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
	s.resumeAndVerifyLockout(restore.Options{Policy: restore.TrustNewestCopy})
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
	rollBack, options := s.createBackup(), restore.Options{Policy: restore.TrustNewestCopy}
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeShards(options)
	s.revokeAsAdministrator(s.laptop)
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeAndVerifyLockout(options)
}

// A trial restore beside the running cluster names a successor too.
func TestServingLeaderRemovesTheNameOfASuccessor(t *testing.T) {
	s := newHistoryScenario(t)
	s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
		clusterID, _ := client.GetClusterIDs()
		for _, id := range client.Router().Layout().ListShards(shard.KindAccount, shard.KindGroup) {
			s.waitUntil("the chain has a successor", func() bool { return client.ReplaceChain(s.ctx, clusterID, id) == nil })
			s.waitUntil("the leader has removed it", func() bool {
				head, err := client.OpenChainReader(clusterID, id).ReadHead(s.ctx)
				return err == nil && head.SuccessorClusterId == 0
			})
		}
		return nil
	}))
	s.requireNoError(s.Cluster.RestartDataNodes((*localcluster.Node).EraseRuntimeDirectory))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
}

func TestTrialRestoreLeavesStoppedProductionUnfenced(t *testing.T) {
	s := newHistoryScenario(t)
	s.createBackup()((*localcluster.Node).SaveDisk, moveLedger("-ledger", "-primary"))
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy, IsTrial: true})
	s.requireNoError(s.Cluster.RollBackDisks(moveLedger("-primary", "-ledger")))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
}
