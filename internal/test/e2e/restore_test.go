package e2e

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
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
		s.requireErrorIs(err, engine.ErrNotMember)
		s.waitForKind(removed, group, engine.EventRemoved)
		absent.Connect()
		s.waitForTexts(kept, absent, removed)
		s.waitForKind(absent, group, engine.EventGap)
		later := s.sendMessages(absent, group, "later", 7)
		if members, _ := absent.ListMembers(group); len(members) != 3 || slices.Contains(members, removed.User()) {
			s.t.Fatalf("the members are %v, expected all but %s", members, removed.User())
		}

		s.colleague.Connect()
		phone.Connect()
		s.waitForTexts(later, phone, s.colleague)
		lastKept := s.waitForMatch(phone, kept[1], func(event engine.Event) bool {
			return string(event.Plaintext) == kept[1]
		})
		if event := s.waitForKind(phone, group, engine.EventRestored); event.LastSequence != lastKept.Sequence {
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
		s.waitForKind(newcomer, group, engine.EventRemoved)
		for _, d := range []*fixture.Device{phone, newcomer} {
			s.waitForKind(d, lostGroup, engine.EventRestored)
			s.waitForKind(d, lostGroup, engine.EventRemoved)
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

func TestRollbackOfMessagesAloneIsNoticed(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	group, rollBack := s.groups[0], s.copyDirectories()
	s.waitForTexts(s.sendMessages(s.colleague, group, rand.Text(), 1), s.laptop)
	rollBack()
	s.resumeShards(restore.Options{})
	s.waitForKind(s.laptop, group, engine.EventRestored)
	s.verifyConvergence(group, s.colleague, s.laptop)
}

func TestRestoreWithAnEvictedUser(t *testing.T) {
	t.Parallel()
	for _, evictionTime := range []string{"before the backup", "lost", "lost with its rejoin"} {
		t.Run(evictionTime, func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone")
			s.createGroups(1)
			group := s.groups[0]
			s.stealLaptop()
			s.requireNoError(phone.Sync(s.ctx))
			phone.Disconnect()
			rollBack := s.createBackup()
			readStatus := s.revokeAsAdministrator(s.laptop)
			s.waitUntil("the group is sealed", func() bool { return readStatus().Sealed })
			expected := s.sendMessages(s.colleague, group, "evicting", 2)
			if evictionTime == "before the backup" {
				rollBack = s.createBackup()
			} else {
				expected = nil
			}
			s.updateLeaves(s.colleague, 2)
			if evictionTime == "lost with its rejoin" {
				phone.Connect()
				s.verifyConvergence(group, phone, s.colleague)
				s.waitForKeyPackage()
				phone.Disconnect()
			}
			rollBack()
			s.resumeShards(restore.Options{})
			expected = append(expected, s.sendMessages(s.colleague, group, "later", 2)...)
			phone.Connect()
			s.waitForTexts(expected, phone)
			s.waitForKind(phone, group, engine.EventRestored)
			s.verifyRevocation(phone)
		})
	}
}

// The rebuild of 1,000 leaves takes several commits.
func TestRestoreOfALargeGroupWithOfflineMembers(t *testing.T) {
	s := newRestoreScenario(t)
	members, users := s.enrolUsers(selectSize(1000, 100))
	for _, member := range members {
		member.Disconnect()
	}
	s.createGroups(1, users...)
	rollBack := s.createBackup()
	s.sendMessages(s.colleague, s.groups[0], "lost", 2)
	rollBack()
	s.resumeShards(restore.Options{})

	later := s.sendMessages(s.colleague, s.groups[0], "later", 1)
	for sample := range slices.Chunk(members, 50) {
		sample[0].Connect()
		s.waitForTexts(later, sample[0])
	}
}

// An ordinary commit would give the user a leaf that its old last-resort KeyPackage cannot replace (I3).
func TestRestoreWithACommitBeforeTheRebuildLocksNoSiblingOut(t *testing.T) {
	s := newRestoreScenario(t)
	// The hook also keeps the phone from uploading KeyPackages.
	phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	group := s.groups[0]
	s.verifyConvergence(group, phone, s.laptop, s.colleague)
	phone.Disconnect()
	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.requireNoError(s.laptop.SyncGroup(s.ctx, group))
	s.laptop.Disconnect()
	s.colleague.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})

	phone.Connect()
	s.waitForKind(phone, group, engine.EventRestored)
	s.requireSuccess(phone.UpdateLeaf(s.ctx, group))
	s.colleague.Connect()
	later := s.sendMessages(s.colleague, group, "later", 1)
	s.laptop.Connect()
	s.waitForTexts(later, s.laptop, phone)
}

func TestSecondRestoreRebuildsNoIdleGroupAtOnce(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(10)
	for range 2 {
		s.createBackup()()
		s.resumeShards(restore.Options{})
		for _, group := range s.groups {
			s.waitForKind(s.colleague, group, engine.EventRestored)
		}
		clear(s.events)
	}
	s.requireNoError(s.colleague.Close())
	// A group that is rebuilt has no due time. The others have random ones within a week.
	deferredCount, minDueTime := 0, time.Now().Add(time.Minute)
	s.requireNoError(s.colleague.Config.Store.Scan("progress/", func(_ string, value []byte) error {
		progress := &storepb.Progress{}
		err := progress.UnmarshalVT(value)
		if progress.RepairUnixMs > minDueTime.UnixMilli() {
			deferredCount++
		}
		return err
	}))
	if deferredCount <= len(s.groups)/2 {
		t.Fatalf("%d of %d rebuilds are due after more than a minute, expected most", deferredCount, len(s.groups))
	}
}
