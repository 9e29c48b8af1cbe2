package e2e

import (
	"context"
	"sync"
	"testing"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestCopyThatLacksARevocationNeverServesTheDeviceUnlessTrusted(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	s.stealLaptop()
	rollBack := s.createBackup()
	options := restore.Options{Sources: []ledger.Source{s.copyLedgers()}}
	s.revokeAsAdministrator(s.laptop)
	rollBack((*localcluster.Node).EraseLedger, (*localcluster.Node).EraseArchive)
	for range 2 { // The first run's replay must not make the new nodes' ledgers count as a majority.
		_, err := s.Cluster.ResumeShards(s.ctx, options)
		s.requireErrorIs(err, restore.ErrUnverifiedLedger)
		s.requireFence()
	}
	options.Policy = restore.RevokeAllDevices
	s.resumeShards(options)
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
}

func TestFollowedCopyGetsARevocationWithoutAPeriodicCopy(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	s.stealLaptop()
	rollBack, copied := s.createBackup(), s.copyLedgers()
	sources := []ledger.Source{copied}
	s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
		var follower sync.WaitGroup
		defer follower.Wait()
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		firstResult := make(chan error, 1)
		follower.Go(func() {
			defer close(firstResult)
			restore.FollowLedgers(ctx, s.Cluster.RunAsOperator, copied, func(err error) {
				firstResult <- err
				<-ctx.Done() // Only the long polls continue.
			})
		})
		s.requireNoError(<-firstResult)
		s.revokeAsAdministrator(s.laptop)
		id := servicepb.LocateAccount(client.Router().Layout(), s.user)
		expected := ledger.FindCopies(ctx, id, []ledger.Source{s.copyLedgers()}).GetNewestHead().LastIndex
		s.waitUntil("the followed copy has the revocation", func() bool {
			return ledger.FindCopies(ctx, id, sources).GetNewestHead().Position >= expected
		})
		return nil
	}))
	rollBack((*localcluster.Node).EraseLedger, (*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Sources: sources, Policy: restore.TrustNewestCopy})
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
}

func TestSiblingRepeatsAnInnerRemoveThatTheCopyLacks(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	s.stealLaptop()
	phone.Disconnect()
	s.revokeAsAdministrator(s.laptop)
	rollBack, copied := s.createBackup(), s.copyLedgers()
	phone.Connect()
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	rollBack((*localcluster.Node).EraseLedger, (*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Sources: []ledger.Source{copied}, Policy: restore.TrustNewestCopy})
	s.verifyConvergence(s.groups[0], phone, s.colleague)
	s.verifyRevocation(phone)
}
