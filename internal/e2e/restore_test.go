package e2e

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/restore"
)

func runForEachRollback(t *testing.T, test func(*restoreScenario, rollbackMethod)) {
	t.Parallel()
	for name, method := range rollbackMethods {
		t.Run(name, func(t *testing.T) { test(newRestoreScenario(t), method) })
	}
}

func TestRollbackReversesNoRevocationOrRemoval(t *testing.T) {
	runForEachRollback(t, func(s *restoreScenario, recordState rollbackMethod) {
		phone, removed, absent := s.linkDevice("phone"), s.enrolUser("removed"), s.enrolUser("absent")
		s.createGroups(4, removed.User(), absent.User())
		group := s.groups[0]
		s.stealLaptop()
		s.requireNoError(absent.Sync(s.ctx))
		s.requireNoError(removed.Sync(s.ctx))
		absent.Disconnect()
		removed.Disconnect()
		kept := s.sendMessages(s.colleague, group, "kept", 2)
		rollBack := recordState(s)

		s.revokeLaptop(phone)
		s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, removed.User()))
		s.waitForTexts(s.sendMessages(s.colleague, group, "lost", 5), phone)
		s.colleague.Disconnect()
		phone.Disconnect()
		rollBack()
		s.requireFence()
		s.resumeShards(restore.Options{})

		s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, group))
		status := s.revokeAsAdministrator(s.laptop)()
		if status.Done || !status.Sealed || int(status.PendingCount) != len(s.groups) {
			s.t.Fatalf("the status is %v, expected %d groups pending and sealed", status, len(s.groups))
		}
		// Neither of these two devices has seen the revocation or the removal, and the others are offline.
		removed.Connect()
		_, err := removed.Send(s.ctx, group, []byte("from the removed user"))
		s.requireErrorIs(err, deviceengine.ErrNotMember)
		s.waitForKind(removed, group, deviceengine.EventRemoved)
		absent.Connect()
		s.waitForTexts(kept, absent, removed)
		s.waitForKind(absent, group, deviceengine.EventGap)
		later := s.sendMessages(absent, group, "later", 7)
		if members, _ := absent.ListMembers(group); len(members) != 3 || slices.Contains(members, removed.User()) {
			s.t.Fatalf("the members are %v, expected all but %s", members, removed.User())
		}

		s.colleague.Connect()
		phone.Connect()
		s.waitForTexts(later, phone, s.colleague)
		lastKept := s.waitForMatch(phone, kept[1], func(event deviceengine.Event) bool { return string(event.Plaintext) == kept[1] })
		if event := s.waitForKind(phone, group, deviceengine.EventRestored); event.LastSequence != lastKept.Sequence {
			s.t.Fatalf("the event is %+v, expected LastSequence %d", event, lastKept.Sequence)
		}
		for _, group := range s.groups {
			s.verifyConvergence(group, phone, s.colleague, absent)
		}
		s.verifyRevocation(phone)
	})
}

func TestRollbackKeepsNewDevicesAndUsersAndEndsLostMemberships(t *testing.T) {
	runForEachRollback(t, func(s *restoreScenario, recordState rollbackMethod) {
		s.createGroups(1)
		group, rollBack := s.groups[0], recordState(s)

		phone, newcomer := s.linkDevice("phone"), s.enrolUser("newcomer")
		s.requireSuccess(s.colleague.AddMembers(s.ctx, group, newcomer.User()))
		lostGroup, err := phone.CreateGroupWith(s.ctx, newcomer.User())
		s.requireNoError(err)
		s.verifyConvergence(group, phone, newcomer)
		s.verifyConvergence(lostGroup, phone, newcomer)
		s.stealLaptop()
		s.revokeLaptop(phone)
		rollBack()
		s.resumeShards(restore.Options{})

		s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, group))
		s.waitForKind(newcomer, group, deviceengine.EventRemoved)
		for _, d := range []*fixture.Device{phone, newcomer} {
			s.waitForKind(d, lostGroup, deviceengine.EventRestored)
			s.waitForKind(d, lostGroup, deviceengine.EventRemoved)
		}
		if listed := newcomer.ListGroups(); len(listed) > 0 {
			s.t.Fatalf("the newcomer lists groups %v, expected none", listed)
		}
		s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
		s.requireSuccess(phone.AddMembers(s.ctx, group, newcomer.User()))
		s.verifyConvergence(group, newcomer, phone, s.colleague)

		// The ID of the lost group is free again, and its new log repeats no position.
		s.requireNoError(s.colleague.CreateGroupWithID(s.ctx, lostGroup))
		s.requireSuccess(s.colleague.AddMembers(s.ctx, lostGroup, s.user, newcomer.User()))
		s.verifyConvergence(lostGroup, s.colleague, phone, newcomer)
	})
}

func TestRestoreWithoutLedgersServesNoDeviceUntilRecovery(t *testing.T) {
	runForEachRollback(t, func(s *restoreScenario, recordState rollbackMethod) {
		phone := s.linkDevice("phone")
		s.createGroups(2)
		s.stealLaptop()
		rollBack := recordState(s)
		s.revokeLaptop(phone)
		newcomer := s.enrolUser("newcomer")
		rollBack((*localcluster.Node).EraseLedger)
		s.requireFence()
		_, err := s.Cluster.ResumeShards(s.ctx, restore.Options{})
		s.requireErrorIs(err, restore.ErrUnverifiedLedger)
		s.requireFence()
		s.resumeShards(restore.Options{Policy: restore.RevokeAllDevices})

		s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
		for _, d := range []*fixture.Device{phone, s.colleague, newcomer} {
			s.waitUntil(d.Config.Name+" has stopped", func() bool { return d.Err() != nil })
			s.requireErrorIs(d.Err(), deviceengine.ErrRevoked)
		}
		phone = s.startDevice(deviceengine.Recover, s.user, "new phone", nil)
		s.colleague = s.startDevice(deviceengine.Recover, s.colleague.User(), "new colleague", nil)
		s.startDevice(deviceengine.Recover, newcomer.User(), "new newcomer", nil)
		s.verifyRevocation(phone)
		s.verifyConvergence(s.groups[0], phone, s.colleague)
	})
}

func (s *restoreScenario) copyLedgers() *ledger.Store {
	store, err := ledger.OpenStore(s.t.TempDir(), 0)
	s.requireNoError(err)
	s.t.Cleanup(func() { s.requireNoError(store.Close()) })
	s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error { return restore.CopyLedgers(s.ctx, client, store) }))
	return store
}

func TestRestoreOnNewMachinesFromAnOlderCopyOfTheLedgers(t *testing.T) {
	s := newRestoreScenario(t)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(2)
	s.stealLaptop()
	rollBack := s.createBackup()
	s.revokeLaptop(phone)
	copied := s.copyLedgers()
	// The copy lacks these inner commits, so the phone and the tablet are ahead of the restored inner group.
	watch := s.startDevice(phone.LinkSibling, s.user, "watch", nil)
	s.startDevice(phone.LinkSibling, s.user, "desktop", nil)
	s.updateLeaves(phone, 2)
	s.requireNoError(tablet.Sync(s.ctx))
	rollBack((*localcluster.Node).EraseLedger)

	options := restore.Options{Sources: []ledger.Source{copied}}
	_, err := s.Cluster.ResumeShards(s.ctx, options)
	s.requireErrorIs(err, restore.ErrUnverifiedLedger)
	options.Policy = restore.TrustNewestCopy
	s.resumeShards(options)

	s.waitUntil("the device whose link is lost has stopped", func() bool { return watch.Err() != nil })
	for _, group := range s.groups {
		s.verifyConvergence(group, phone, tablet, s.colleague)
	}
	s.verifyRevocation(phone, tablet)
}

func TestSecondRestoreOfTheSameBackup(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(2)
	s.stealLaptop()
	rollBack := s.createBackup()
	s.updateLeaves(s.colleague, 3)
	rollBack()
	s.resumeShards(restore.Options{})
	s.verifyConvergence(s.groups[0], phone, s.colleague)
	s.revokeLaptop(phone)
	rollBack()
	s.resumeShards(restore.Options{})
	for _, group := range s.groups {
		s.verifyConvergence(group, s.colleague, phone)
	}
	s.verifyRevocation(phone)
}
