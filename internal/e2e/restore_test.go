package e2e

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/backup"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/ledger/ledgerpb"
	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/restore"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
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
		lastKept := s.waitForMatch(phone, kept[1], func(event deviceengine.Event) bool {
			return string(event.Plaintext) == kept[1]
		})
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
	s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
		return restore.CopyLedgers(s.ctx, client, store)
	}))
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

// The tablet can get the derivation epoch of the phone's inner resync only from the phone, which has used it by then.
func TestSiblingThatResyncsItsInnerGroupLaterReadsTheNewMessages(t *testing.T) {
	s := newRestoreScenario(t)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(1)
	s.stealLaptop()
	s.revokeLaptop(phone)
	rollBack, copied := s.createBackup(), s.copyLedgers()
	s.startDevice(phone.LinkSibling, s.user, "watch", nil)
	s.updateLeaves(phone, 1)
	s.requireNoError(tablet.Sync(s.ctx))
	tablet.Disconnect()
	s.colleague.Disconnect() // The phone must rebuild the group.
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeShards(restore.Options{Sources: []ledger.Source{copied}, Policy: restore.TrustNewestCopy})

	later := s.sendMessages(phone, s.groups[0], "later", 1)
	tablet.Connect()
	s.waitForTexts(later, tablet)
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

// mixBackups returns a backup whose shards of olderKind come from older, and the others from newer.
func (s *restoreScenario) mixBackups(older, newer string, olderKind shard.Kind) string {
	olderBackup, olderErr := backup.Open(older)
	newerBackup, newerErr := backup.Open(newer)
	s.requireNoError(errors.Join(olderErr, newerErr))
	directory := s.t.TempDir()
	writer, err := backup.Create(directory, olderBackup.Layout)
	s.requireNoError(err)
	for _, id := range olderBackup.ListShards() {
		source := newerBackup
		if id.Kind() == olderKind {
			source = olderBackup
		}
		s.requireSuccess(writer.WriteShard(id, func(visit shard.RowFunc) error { return source.ReadRows(id, visit) }))
	}
	s.requireNoError(writer.Commit())
	return directory
}

// testPartialRollback changes the devices and members of a group between recordState and its rollBack, which
// rolls back either the user's account or the group.
func testPartialRollback(s *restoreScenario, kind shard.Kind, recordState func() (rollBack func())) {
	phone, removed, added := s.linkDevice("phone"), s.enrolUser("removed"), s.enrolUser("added")
	s.createGroups(1, removed.User())
	group := s.groups[0]
	s.stealLaptop()
	rollBack := recordState()
	s.revokeLaptop(phone)
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, removed.User()))
	s.requireSuccess(s.colleague.AddMembers(s.ctx, group, added.User()))
	s.verifyConvergence(group, added, phone)
	rollBack()
	s.resumeShards(restore.Options{})

	members := []*fixture.Device{s.colleague, phone}
	if kind == shard.KindAccount {
		members = append(members, added)
	} else {
		s.waitForKind(added, group, deviceengine.EventRemoved)
	}
	s.verifyConvergence(group, members...)
	s.waitForKind(removed, group, deviceengine.EventRemoved)
	s.requireErrorIs(removed.SyncGroup(s.ctx, group), deviceengine.ErrNotMember)
	s.verifyRevocation(phone)
	// An index that lacked a leaf would report this revocation as done at once (I5).
	readStatus := s.revokeAsAdministrator(added)
	if status := readStatus(); int(status.PendingCount) != len(members)-2 {
		s.t.Fatalf("the status is %v, expected %d pending groups", status, len(members)-2)
	}
}

func TestRestoreOfShardsFromDifferentMoments(t *testing.T) {
	t.Parallel()
	for _, olderKind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		t.Run("older "+olderKind.String(), func(t *testing.T) {
			s, older, newer := newRestoreScenario(t), t.TempDir(), t.TempDir()
			testPartialRollback(s, olderKind, func() func() {
				s.requireNoError(s.Cluster.CreateBackup(s.ctx, older))
				return func() {
					s.requireNoError(s.Cluster.CreateBackup(s.ctx, newer))
					s.requireNoError(s.Cluster.RestoreBackup(s.ctx, s.mixBackups(older, newer, olderKind)))
				}
			})
		})
	}
}

// TestRestoreOfOneFencedShard fences one shard while the others, and all gateways, keep running.
func TestRestoreOfOneFencedShard(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone")
			s.createGroups(4)
			s.stealLaptop()
			s.revokeLaptop(phone)
			s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
				key := map[shard.Kind][]byte{shard.KindAccount: []byte(s.user), shard.KindGroup: s.groups[0][:]}[kind]
				fence := &ledgerpb.Command{Body: &ledgerpb.Command_Fence{Fence: string(shard.CauseUnsafeRecovery)}}
				_, err := ledger.Control.Call(s.ctx, client.Router(), client.Router().Layout().LocateKey(kind, key), fence)
				return err
			}))
			s.resumeShards(restore.Options{})
			for _, group := range s.groups {
				s.verifyConvergence(group, s.colleague, phone)
			}
			s.verifyRevocation(phone)
		})
	}
}

// TestRollbackOfSomeShards loses two of five nodes, while a third has missed the latest writes.
func TestRollbackOfSomeShards(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newRestoreScenarioWithNodes(t, 5)
			phone, removed := s.linkDevice("phone"), s.enrolUser("removed")
			s.createGroups(4, removed.User())
			s.stealLaptop()
			placement, err := s.Cluster.FindAccountShard(s.ctx, s.user)
			if kind == shard.KindGroup {
				placement, err = s.Cluster.FindGroupShard(s.ctx, s.groups[0][:])
			}
			s.requireNoError(err)
			s.requireNoError(placement.Leader.Stop())
			s.revokeLaptop(phone)
			for _, group := range s.groups {
				s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, removed.User()))
			}
			if count := s.recoverUnsafely(placement.Leader, placement.Followers); count == 0 || count == 5 {
				t.Fatalf("%d of 5 shards were recovered, expected some but not all", count)
			}
			s.resumeShards(restore.Options{})
			for _, group := range s.groups {
				s.verifyConvergence(group, s.colleague, phone)
				s.requireErrorIs(removed.SyncGroup(s.ctx, group), deviceengine.ErrNotMember)
			}
			s.verifyRevocation(phone)
		})
	}
}

func TestRollbackOfMessagesAloneIsNoticed(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	group, rollBack := s.groups[0], s.copyDirectories()
	readPosition := func() (position uint64) {
		s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
			source := ledger.NodeSource{Router: client.Router(), NodeID: 1}
			id := servicepb.LocateGroup(client.Router().Layout(), group[:])
			position = ledger.FindCopies(s.ctx, id, []ledger.Source{source}).GetNewestHead().GetPosition()
			return nil
		}))
		return position
	}
	// One tick may have been in the copied data and not yet in the ledger.
	for start := readPosition(); readPosition() < start+3; {
		s.waitForTexts(s.sendMessages(s.colleague, group, rand.Text(), 1), s.laptop)
	}
	rollBack()
	s.resumeShards(restore.Options{})
	s.waitForKind(s.laptop, group, deviceengine.EventRestored)
	s.verifyConvergence(group, s.colleague, s.laptop)
}

func TestRestoreWithRebuiltLedgers(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	s.stealLaptop()
	rollBack := s.createBackup()
	s.revokeLaptop(phone)
	// After this loop, no node has its original copy of the revocation.
	for _, n := range s.Cluster.Nodes() {
		manifests, err := filepath.Glob(n.DataDirectory + "-ledger/ledger/MANIFEST-*")
		s.requireNoError(errors.Join(err, n.Stop(), os.WriteFile(manifests[0], []byte("damaged manifest"), 0o600), n.Restart()))
		s.requireNoError(s.Cluster.WaitHealthy(s.ctx))
		s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
			sources := []ledger.Source{ledger.NodeSource{Router: client.Router(), NodeID: n.ID}}
			for _, id := range client.Router().Layout().ListShards(shard.KindAccount, shard.KindGroup) {
				s.waitUntil("the node has a copy again", func() bool {
					return ledger.FindCopies(s.ctx, id, sources).GetNewestHead() != nil
				})
			}
			return nil
		}))
		if quarantined, _ := filepath.Glob(n.DataDirectory + "-ledger/quarantine-*"); len(quarantined) != 1 {
			t.Fatalf("node %d has quarantined %v, expected one directory", n.ID, quarantined)
		}
	}
	rollBack()
	s.resumeShards(restore.Options{})
	s.verifyRevocation(phone)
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
			s.waitForKind(phone, group, deviceengine.EventRestored)
			s.verifyRevocation(phone)
		})
	}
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
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})

	phone = s.openDevice("phone", phone.Config.Store)
	s.waitForTexts(s.sendMessages(phone, group, "later", 1), readded)
	s.waitUntil("the removed user is out again", func() bool {
		return errors.Is(removed.SyncGroup(s.ctx, group), deviceengine.ErrNotMember)
	})
	if members, _ := phone.ListMembers(group); len(members) != 3 || slices.Contains(members, removed.User()) {
		t.Fatalf("the members are %v, expected all but %s", members, removed.User())
	}
}

func TestDeviceWithoutAStoreRepeatsARemovalThatTheLedgerLacks(t *testing.T) {
	s := newRestoreScenario(t)
	bot := s.enrolUser("bot", func(config *deviceengine.Config) { config.Store = nil })
	group, err := bot.CreateGroupWith(s.ctx, s.colleague.User())
	s.requireNoError(err)
	s.colleague.Disconnect()
	rollBack := s.createBackup()
	s.requireSuccess(bot.RemoveMembers(s.ctx, group, s.colleague.User()))
	rollBack((*localcluster.Node).EraseLedger)
	s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})

	s.sendMessages(bot, group, "later", 1)
	if members, _ := bot.ListMembers(group); len(members) != 1 {
		t.Fatalf("the members are %v, expected only %s", members, bot.User())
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
	phone := s.linkDevice("phone", func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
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
	s.waitForKind(phone, group, deviceengine.EventRestored)
	s.requireSuccess(phone.UpdateLeaf(s.ctx, group))
	s.colleague.Connect()
	later := s.sendMessages(s.colleague, group, "later", 1)
	s.laptop.Connect()
	s.waitForTexts(later, s.laptop, phone)
}

func TestSecondRestoreRebuildsNoIdleGroupAtOnce(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(10)
	epochSum := s.sumEpochs()
	for range 2 {
		s.createBackup()()
		s.resumeShards(restore.Options{})
		for _, group := range s.groups {
			s.waitForKind(s.colleague, group, deviceengine.EventRestored)
		}
		clear(s.events)
	}
	time.Sleep(2 * time.Second)
	if current := s.sumEpochs(); current >= epochSum+uint64(len(s.groups)) {
		t.Fatalf("the sum of the epochs rose from %d to %d, expected no commit in most groups", epochSum, current)
	}
}
