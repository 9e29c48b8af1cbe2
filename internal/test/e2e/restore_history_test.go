package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/sim/localcluster"
)

// newHistoryScenario has a stolen laptop and no connected device, so no receipt reveals a lost history.
func newHistoryScenario(t *testing.T) *restoreScenario {
	s := newRestoreScenario(t)
	s.createGroups(1)
	s.stealLaptop()
	s.laptop.Disconnect()
	s.colleague.Disconnect()
	return s
}

// moveLedger returns an edit that replaces one directory beside a node's data directory by another.
func moveLedger(fromSuffix, toSuffix string) func(*localcluster.Node) error {
	return func(n *localcluster.Node) error {
		return errors.Join(os.RemoveAll(n.DataDirectory+toSuffix), os.Rename(n.DataDirectory+fromSuffix, n.DataDirectory+toSuffix))
	}
}

func (s *restoreScenario) openMovedLedgers(suffix string) (sources []ledger.Source) {
	for _, n := range s.Cluster.Nodes() {
		store, err := ledger.OpenStoreForReading(vfs.Default, n.DataDirectory+suffix)
		s.requireNoError(err)
		s.t.Cleanup(func() { s.requireNoError(store.Close()) })
		sources = append(sources, store)
	}
	return sources
}

func (s *restoreScenario) requireUnverifiedLedger(options restore.Options) {
	s.t.Helper()
	_, err := s.Cluster.ResumeShards(s.ctx, options)
	s.requireErrorIs(err, restore.ErrUnverifiedLedger)
}

func (s *restoreScenario) resumeAndVerifyLockout(options restore.Options) {
	s.t.Helper()
	s.resumeShards(options)
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
}

// startOnEmptyVolumes returns when each shard of the new history has a ledger.
func (s *restoreScenario) startOnEmptyVolumes() {
	s.requireNoError(s.Cluster.RestartDataNodes((*localcluster.Node).EraseDisk, (*localcluster.Node).EraseLedger))
	s.requireSuccess(s.Cluster.ResumeShards(s.ctx, restore.Options{}))
}

func TestRestoresWithoutLedgersUseDistinctIncarnations(t *testing.T) {
	s := newRestoreScenario(t)
	rollBack, previous := s.createBackup(), uint64(0)
	for range 2 {
		rollBack((*localcluster.Node).EraseLedger, (*localcluster.Node).EraseArchive)
		incarnation, err := s.Cluster.ResumeShards(s.ctx, restore.Options{Policy: restore.TrustNewestCopy})
		if err != nil || incarnation <= previous {
			t.Fatalf("Resume returned incarnation %d and error %v, expected one above %d", incarnation, err, previous)
		}
		previous = incarnation
	}
}

func TestLedgersOfAStartOnEmptyVolumesDoNotCount(t *testing.T) {
	s := newHistoryScenario(t)
	rollBack := s.createBackup()
	s.revokeAsAdministrator(s.laptop)
	s.startOnEmptyVolumes()
	rollBack()
	s.requireUnverifiedLedger(restore.Options{})
	s.resumeAndVerifyLockout(restore.Options{Policy: restore.RevokeAllDevices})
}

func TestLedgersOfATrialRestoreHideNoRevocation(t *testing.T) {
	s := newHistoryScenario(t)
	archive := s.Cluster.GetArchiveDirectory()
	copyArchive := func(from, to string) func(*localcluster.Node) error {
		return func(*localcluster.Node) error { return replaceDirectory(archive+from, archive+to) }
	}
	// The trial has an archive of its own.
	s.createBackup()(
		(*localcluster.Node).SaveDisk, moveLedger("-ledger", "-primary"), copyArchive("", "-primary"), (*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})
	s.requireNoError(s.Cluster.RollBackDisks(
		moveLedger("-ledger", "-standby"), moveLedger("-primary", "-ledger"), copyArchive("-primary", "")))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	rollBack := s.createBackup()
	s.revokeAsAdministrator(s.laptop)

	rollBack(moveLedger("-ledger", "-primary"), moveLedger("-standby", "-ledger"), (*localcluster.Node).EraseArchive)
	primaryLedgers := s.openMovedLedgers("-primary")
	s.requireUnverifiedLedger(restore.Options{})
	s.requireUnverifiedLedger(restore.Options{Sources: primaryLedgers[:1]})
	s.resumeAndVerifyLockout(restore.Options{Sources: primaryLedgers})
	rollBack()
	s.resumeAndVerifyLockout(restore.Options{})
}

func TestLedgersOlderThanTheBackupDoNotCount(t *testing.T) {
	s := newHistoryScenario(t)
	s.createBackup()(moveLedger("-ledger", "-primary"))
	s.resumeShards(restore.Options{Sources: s.openMovedLedgers("-primary")})
	rollBack := s.createBackup()
	s.revokeAsAdministrator(s.laptop)
	rollBack(moveLedger("-ledger", "-standby"), moveLedger("-primary", "-ledger"), (*localcluster.Node).EraseArchive)
	s.requireUnverifiedLedger(restore.Options{})
	s.resumeAndVerifyLockout(restore.Options{Sources: s.openMovedLedgers("-standby")})
}

// The backup has other entries at the indexes of the revocation, as the survivor of an unsafe recovery may.
func TestResumeKeepsBothBranchesOfALedger(t *testing.T) {
	s := newHistoryScenario(t)
	returnToBranchPoint := s.copyVolumes()
	newcomers, _ := s.enrolUsers(40)
	for _, newcomer := range newcomers {
		newcomer.Disconnect()
	}
	rollBack := s.createBackup()
	returnToBranchPoint()
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	s.revokeAsAdministrator(s.laptop)
	copied := s.copyLedgers()
	rollBack()
	s.resumeAndVerifyLockout(restore.Options{Policy: restore.TrustNewestCopy})

	// The nodes and the copy must have exchanged their branch for the merged ledger.
	s.waitUntil("the copy is current", func() bool { return s.updateCopy(copied) == nil })
	rollBack()
	s.resumeAndVerifyLockout(restore.Options{Sources: []ledger.Source{copied}})
	for _, newcomer := range newcomers {
		newcomer.Connect()
		s.requireNoError(newcomer.Sync(s.ctx))
	}
}

func (s *restoreScenario) updateCopy(copied *ledger.Store) error {
	return s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error { return restore.CopyLedgers(s.ctx, client, copied) })
}

func TestLedgerOfAReplacedMachineDoesNotCount(t *testing.T) {
	s := newHistoryScenario(t)
	rollBack := s.createBackup()
	lost, lagging, replaced := s.Cluster.Nodes()[0], s.Cluster.Nodes()[1], s.Cluster.Nodes()[2]
	s.requireNoError(errors.Join(
		replaced.Kill(), replaced.EraseDisk(), moveLedger("-ledger", "-old")(replaced), replaced.Restart()))
	s.requireNoError(errors.Join(s.Cluster.WaitHealthy(s.ctx), lagging.Stop()))
	s.revokeAsAdministrator(s.laptop)
	s.requireNoError(errors.Join(lost.Kill(), replaced.Kill(), lost.EraseLedger(), moveLedger("-old", "-ledger")(replaced)))
	rollBack()
	s.requireUnverifiedLedger(restore.Options{})
}

func TestCopyOfAnotherHistoryIsNeverCurrent(t *testing.T) {
	s := newHistoryScenario(t)
	mountVolumes := s.copyVolumes()
	s.startOnEmptyVolumes()
	s.requireNoError(s.enrolUser("newcomer").Close())
	copied := s.copyLedgers()
	mountVolumes()
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	s.copyLedgers()
	if err := s.updateCopy(copied); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Fatalf("CopyLedgers returned %v, expected an error that names another history", err)
	}
}

// Only the other shards' ledgers show that the account shards have served in a later incarnation.
func TestLedgersFromBeforeAnEarlierRestoreDoNotCount(t *testing.T) {
	s := newHistoryScenario(t)
	rollBack := s.createBackup()
	rollBack(moveLedger("-ledger", "-primary"))
	s.resumeShards(restore.Options{Sources: s.openMovedLedgers("-primary")})
	s.revokeAsAdministrator(s.laptop)
	rollBack(moveLedger("-ledger", "-standby"), moveLedger("-primary", "-ledger"), (*localcluster.Node).EraseArchive)
	var sources []ledger.Source
	for _, source := range s.openMovedLedgers("-standby") {
		sources = append(sources, sourceWithoutAccounts{source})
	}
	s.requireUnverifiedLedger(restore.Options{Sources: sources})
}

type sourceWithoutAccounts struct{ ledger.Source }

func (s sourceWithoutAccounts) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	if shard.ID(request.ShardId).Kind() == shard.KindAccount {
		return &ledgerpb.ReadResponse{Head: &ledgerpb.Head{}}, nil
	}
	return s.Source.ReadLedger(ctx, request)
}
