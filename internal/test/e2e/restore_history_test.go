package e2e

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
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

// copyArchive returns an edit that replaces the archive's objects by the present ones, or only those of some shards.
func (s *restoreScenario) copyArchive(shardPrefix string) (rollBack func(*localcluster.Node) error) {
	archive, objects := s.Cluster.GetArchiveDirectory(), map[string][]byte{}
	visitObjects := func(visit func(path string) error) error {
		return filepath.WalkDir(archive, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && strings.Contains(strings.TrimPrefix(path, archive), "/"+shardPrefix) {
				err = visit(path)
			}
			if errors.Is(err, fs.ErrNotExist) { // It was a temporary file.
				return nil
			}
			return err
		})
	}
	s.requireNoError(visitObjects(func(path string) error {
		contents, err := os.ReadFile(path)
		if err == nil {
			objects[path] = contents
		}
		return err
	}))
	return func(*localcluster.Node) error {
		err := visitObjects(os.Remove)
		for path, contents := range objects {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, contents, 0o600))
		}
		return err
	}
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

// startOnEmptyVolumes also empties the archive. It returns when each shard of the new history has a ledger there.
func (s *restoreScenario) startOnEmptyVolumes() {
	s.requireNoError(s.Cluster.RestartDataNodes((*localcluster.Node).EraseDisk, (*localcluster.Node).EraseArchive))
	s.requireSuccess(s.Cluster.ResumeShards(s.ctx, restore.Options{}))
}

func TestRestoresWithoutLedgersUseDistinctIncarnations(t *testing.T) {
	s := newRestoreScenario(t)
	rollBack, previous := s.createBackup(), uint64(0)
	for range 2 {
		rollBack((*localcluster.Node).EraseArchive)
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

func TestArchiveOlderThanTheBackupDoesNotCount(t *testing.T) {
	s := newHistoryScenario(t)
	rollBackArchive := s.copyArchive("")
	s.createBackup()()
	s.resumeShards(restore.Options{})
	rollBack := s.createBackup()
	s.revokeAsAdministrator(s.laptop)
	rollBack(rollBackArchive)
	for range 2 { // The first run must not make the archive count.
		s.requireUnverifiedLedger(restore.Options{})
		s.requireFence()
	}
	s.resumeAndVerifyLockout(restore.Options{Policy: restore.RevokeAllDevices})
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
	for range 2 { // The second run finds the merged ledger in the archive.
		rollBack()
		s.resumeAndVerifyLockout(restore.Options{Policy: restore.TrustNewestCopy})
	}
	for _, newcomer := range newcomers {
		newcomer.Connect()
		s.requireNoError(newcomer.Sync(s.ctx))
	}
}

// Only the other shards' chains show that the account shards have served in a later incarnation.
func TestChainsFromBeforeAnEarlierRestoreDoNotCount(t *testing.T) {
	s := newHistoryScenario(t)
	rollBack := s.createBackup()
	rollBackAccounts := s.copyArchive("account-")
	rollBack()
	s.resumeShards(restore.Options{})
	s.revokeAsAdministrator(s.laptop)
	rollBack(rollBackAccounts)
	s.requireUnverifiedLedger(restore.Options{})
}
