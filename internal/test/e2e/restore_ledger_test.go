package e2e

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestRestoreWithoutLedgersServesNoDeviceUntilRecovery(t *testing.T) {
	runForEachRollback(t, func(s *restoreScenario, recordState rollbackMethod) {
		phone := s.linkDevice("phone")
		s.createGroups(2)
		s.stealLaptop()
		rollBack := recordState(s)
		s.revokeLaptop(phone)
		newcomer := s.enrolUser("newcomer")
		rollBack((*localcluster.Node).EraseArchive)
		s.requireFence()
		_, err := s.Cluster.ResumeShards(s.ctx, restore.Options{})
		s.requireErrorIs(err, restore.ErrUnverifiedLedger)
		s.requireFence()
		s.resumeShards(restore.Options{Policy: restore.RevokeAllDevices})

		s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
		for _, d := range []*fixture.Device{phone, s.colleague, newcomer} {
			s.waitUntil(d.Config.Name+" has stopped", func() bool { return d.Err() != nil })
			s.requireErrorIs(d.Err(), engine.ErrRevoked)
		}
		phone = s.startDevice(engine.Recover, s.user, "new phone", nil)
		s.colleague = s.startDevice(engine.Recover, s.colleague.User(), "new colleague", nil)
		s.startDevice(enrolAfterRefusedRecovery, newcomer.User(), "new newcomer", nil)
		s.verifyRevocation(phone)
		s.verifyConvergence(s.groups[0], phone, s.colleague)
	})
}

func TestRestoreOnNewMachinesFromAnOlderArchive(t *testing.T) {
	s := newRestoreScenario(t)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(2)
	s.stealLaptop()
	rollBack := s.createBackup()
	s.revokeLaptop(phone)
	rollBackArchive := s.copyArchive("")
	// The copy lacks these inner commits, so the phone and the tablet are ahead of the restored inner group.
	watch := s.startDevice(phone.LinkSibling, s.user, "watch", nil)
	s.startDevice(phone.LinkSibling, s.user, "desktop", nil)
	s.updateLeaves(phone, 2)
	s.requireNoError(tablet.Sync(s.ctx))
	rollBack(rollBackArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})

	s.waitUntil("the device whose link is lost has stopped", func() bool { return watch.Err() != nil })
	for _, group := range s.groups {
		s.verifyConvergence(group, phone, tablet, s.colleague)
	}
	s.verifyRevocation(phone, tablet)
}

// The tablet can get the derivation epoch of the phone's inner resync only from the phone, which has used it by then.
func TestSiblingThatResyncsItsInnerGroupLaterReadsTheNewMessages(t *testing.T) {
	checkLateInnerResync(t, false)
}

// A restart, like the end of 24 hours, makes the phone delete each operation secret at its use again.
func TestSiblingThatResyncsAfterTheRetentionReadsTheNewMessages(t *testing.T) {
	checkLateInnerResync(t, true)
}

func checkLateInnerResync(t *testing.T, restartsPhone bool) {
	s := newRestoreScenario(t)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(1)
	s.stealLaptop()
	s.revokeLaptop(phone)
	rollBack := s.createBackup()
	s.startDevice(phone.LinkSibling, s.user, "watch", nil)
	s.updateLeaves(phone, 1)
	s.requireNoError(tablet.Sync(s.ctx))
	tablet.Disconnect()
	s.colleague.Disconnect() // The phone must rebuild the group.
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})

	later := s.sendMessages(phone, s.groups[0], "later", 1)
	if restartsPhone {
		s.requireNoError(phone.Close())
		phone = s.openDevice("phone", phone.Config.Store)
		s.updateLeaves(phone, 1)
		later = s.sendMessages(phone, s.groups[0], "after the restart", 1)
	}
	tablet.Connect()
	s.waitForTexts(later, tablet)
}

func TestRestoreWithATrustedLedgerThatLacksARemoval(t *testing.T) {
	s := newRestoreScenario(t)
	removed, readded := s.enrolUser("removed"), s.enrolUser("readded")
	phone := s.linkDevice("phone")
	s.createGroups(1, removed.User(), readded.User())
	group := s.groups[0]
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, readded.User()))
	s.requireSuccess(s.colleague.AddMembers(s.ctx, group, readded.User()))
	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, removed.User()))
	s.closeWhenCurrent(phone)
	s.requireNoError(errors.Join(s.laptop.Close(), s.colleague.Close()))
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})

	phone = s.openDevice("phone", phone.Config.Store)
	s.waitForTexts(s.sendMessages(phone, group, "later", 1), readded)
	s.waitUntil("the removed user is out again", func() bool {
		return errors.Is(removed.SyncGroup(s.ctx, group), engine.ErrNotMember)
	})
	if members, _ := phone.ListMembers(group); len(members) != 3 || slices.Contains(members, removed.User()) {
		t.Fatalf("the members are %v, expected all but %s", members, removed.User())
	}
}

func TestDeviceWithoutAStoreRepeatsARemovalThatTheLedgerLacks(t *testing.T) {
	s := newRestoreScenario(t)
	bot := s.enrolUser("bot", func(config *engine.Config) { config.Store = nil })
	group, err := bot.CreateGroupWith(s.ctx, s.colleague.User())
	s.requireNoError(err)
	s.colleague.Disconnect()
	rollBack := s.createBackup()
	s.requireSuccess(bot.RemoveMembers(s.ctx, group, s.colleague.User()))
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})

	s.sendMessages(bot, group, "later", 1)
	if members, _ := bot.ListMembers(group); len(members) != 1 {
		t.Fatalf("the members are %v, expected only %s", members, bot.User())
	}
}

func TestSiblingRepeatsAnInnerRemoveThatTheArchiveLacks(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	s.stealLaptop()
	phone.Disconnect()
	s.revokeAsAdministrator(s.laptop)
	rollBack := s.createBackup()
	phone.Connect()
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	rollBack((*localcluster.Node).EraseArchive)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})
	s.verifyConvergence(s.groups[0], phone, s.colleague)
	s.verifyRevocation(phone)
}
