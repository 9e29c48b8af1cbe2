package e2e

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// copyVolumes is copyDirectories for the data, the ledgers and the archive together. Only receipts reveal that rollback.
func (s *restoreScenario) copyVolumes() (rollBack func()) {
	directory := s.Cluster.GetArchiveDirectory()
	return s.copyNodeVolumes(func(from, to string) error { return replaceDirectory(directory+from, directory+to) })
}

// copyNodeVolumes is copyDirectories for the data and the ledgers together. It calls copyOthers with the suffixes of the
// source and the destination.
func (s *restoreScenario) copyNodeVolumes(copyOthers func(from, to string) error) (rollBack func()) {
	copyLedger := func(from, to string) func(*localcluster.Node) error {
		return func(n *localcluster.Node) error {
			return errors.Join(replaceDirectory(n.DataDirectory+"-ledger"+from, n.DataDirectory+"-ledger"+to), copyOthers(from, to))
		}
	}
	s.requireNoError(s.Cluster.RollBackDisks((*localcluster.Node).SaveDisk, copyLedger("", ".saved")))
	s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
	return func() { s.requireNoError(s.Cluster.RollBackDisks(copyLedger(".saved", ""))) }
}

func replaceDirectory(source, destination string) error {
	return errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(source)))
}

// sumMetric adds the values of all nodes.
func (s *restoreScenario) sumMetric(name string) (sum float64) {
	for _, n := range s.Cluster.Nodes() {
		body, _ := n.FetchEndpoint(s.ctx, "/metrics")
		for _, match := range regexp.MustCompile(`(?m)^`+name+` (\S+)$`).FindAllSubmatch(body, 1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			s.requireNoError(err)
			sum += value
		}
	}
	return sum
}

func (s *restoreScenario) waitForLostHistory() {
	s.t.Helper()
	s.waitUntil("a receipt has fenced all shards", func() bool {
		status, err := s.Cluster.Nodes()[0].GetStatus(s.ctx)
		return err == nil && s.sumMetric("korvel_fenced_shards") == 4 &&
			!slices.ContainsFunc(status.Shards, func(listed cluster.ShardStatus) bool {
				return listed.ID.Kind() != shard.KindPlacement && !strings.Contains(listed.WaitReason, "receipt")
			})
	})
}

// reopenClosed starts a closed device from its store.
func (s *restoreScenario) reopenClosed(d *fixture.Device) *fixture.Device {
	open := func(_ context.Context, config engine.Config) (*engine.Device, error) {
		config.Store = d.Config.Store
		return engine.Open(config)
	}
	return s.startDevice(open, d.User(), d.Config.Name, nil)
}

// revokeAfterVolumeCopy returns a closed phone, whose receipt covers a revocation that rollBack loses.
func (s *restoreScenario) revokeAfterVolumeCopy() (phone *fixture.Device, rollBack func()) {
	phone = s.linkDevice("phone")
	s.createGroups(1)
	s.stealLaptop()
	s.colleague.Disconnect()
	rollBack = s.copyVolumes()
	s.revokeUntilAcknowledged(phone, s.laptop)
	s.requireNoError(phone.Close())
	return phone, rollBack
}

func TestReceiptFencesAClusterRolledBackWithItsLedgers(t *testing.T) {
	s := newRestoreScenario(t)
	phone, rollBack := s.revokeAfterVolumeCopy()
	rollBack()
	s.enrolUsers(40) // The shards pass the positions of the phone's receipts.

	s.reopenClosed(phone)
	s.waitForLostHistory()
	s.requireFence()
	s.requireUnverifiedLedger(restore.Options{})
	s.revokeAllDevicesAndRecover()
}

// The data and the right archive each have entries that the other lacks, so the operator's word is not enough.
func TestNewArchiveOptionIsRefusedAfterWritesOnRolledBackVolumes(t *testing.T) {
	s := newRestoreScenario(t)
	phone, rollBack := s.revokeAfterVolumeCopy()
	restoreArchive := s.copyArchive("")
	rollBack()
	s.enrolUsers(40) // Each account shard gets an entry.

	s.reopenClosed(phone)
	s.waitForLostHistory()
	// With a backup, a shard could instead continue from the right history.
	s.requireNoError(s.Cluster.RestartDataNodes(restoreArchive, (*localcluster.Node).EraseContinuousBackup))
	s.requireUnverifiedLedger(restore.Options{Policy: restore.TrustNewestCopy})
	s.resumeAndVerifyLockout(restore.Options{Policy: restore.RevokeAllDevices})
}

// revokeAllDevicesAndRecover resumes the cluster, and checks that only recovered devices are served.
func (s *restoreScenario) revokeAllDevicesAndRecover() {
	s.resumeShards(restore.Options{Policy: restore.RevokeAllDevices})
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
	phone := s.startDevice(engine.Recover, s.user, "new phone", nil)
	s.verifyConvergence(s.groups[0], phone, s.startDevice(engine.Recover, s.colleague.User(), "new colleague", nil))
}

func TestReceiptFencesAClusterResumedFromRolledBackLedgers(t *testing.T) {
	s := newRestoreScenario(t)
	phone, rollBack := s.revokeAfterVolumeCopy()
	rollBack()
	s.resumeShards(restore.Options{IncludesAllShards: true})

	s.reopenClosed(phone)
	s.waitForLostHistory()
	_, err := s.Cluster.ResumeShards(s.ctx, restore.Options{})
	s.requireErrorIs(err, restore.ErrUnverifiedLedger)
	s.revokeAllDevicesAndRecover()
}

func TestReceiptOfAGroupRevealsALostRemoval(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	s.laptop.Disconnect()
	s.requireNoError(s.colleague.Sync(s.ctx))
	rollBack := s.copyVolumes()
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, s.groups[0], s.user))
	s.requireNoError(s.colleague.Close())
	s.editReceipts(s.colleague, func(stored *korvelv1.AuthenticateRequest) { stored.HistoryReceipts[0].Reset() })
	rollBack()
	s.reopenClosed(s.colleague)
	s.waitForLostHistory()
}

func (s *restoreScenario) editReceipts(d *fixture.Device, edit func(*korvelv1.AuthenticateRequest)) {
	const key = "history-receipts"
	stored := &korvelv1.AuthenticateRequest{}
	value, err := d.Config.Store.Get(key)
	s.requireNoError(errors.Join(err, stored.UnmarshalVT(value)))
	edit(stored)
	value, err = stored.MarshalVT()
	s.requireNoError(errors.Join(err, d.Config.Store.Write([]store.Change{{Key: key, Value: value}})))
}

func TestDevicesSurviveAStartOnEmptyVolumesAndAnEmptyArchive(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	s.requireNoError(errors.Join(s.laptop.Sync(s.ctx), s.laptop.Close()))
	s.editReceipts(s.laptop, (*korvelv1.AuthenticateRequest).Reset) // A store of release 0.2.0 has none.
	unread := s.sendMessages(s.colleague, s.groups[0], "unread", 1)
	s.colleague.Disconnect()
	mountVolumes := s.copyVolumes()
	s.requireNoError(s.Cluster.RestartDataNodes((*localcluster.Node).EraseDisk, (*localcluster.Node).EraseArchive))
	newcomer, laptop := s.enrolUser("newcomer"), s.reopenClosed(s.laptop)
	waitForRefusal := func(d *fixture.Device) {
		s.waitUntil("the service refuses "+d.Config.Name, func() bool {
			ctx, cancel := context.WithTimeout(s.ctx, 200*time.Millisecond)
			defer cancel()
			err := d.Sync(ctx)
			s.requireErrorIs(err, context.DeadlineExceeded)
			return strings.Contains(err.Error(), "has no record of device")
		})
	}
	waitForRefusal(laptop)
	s.colleague.Connect()
	s.waitForLostHistory()

	mountVolumes()
	waitForRefusal(newcomer) // Its receipt must not fence the original cluster.
	s.waitForTexts(unread, laptop)
	s.verifyConvergence(s.groups[0], laptop, s.colleague)
}
