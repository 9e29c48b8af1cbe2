package e2e

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRestoreOfAnOlderBackupRemovesNoMemberOfANewerOne(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	group, restoreOlder := s.groups[0], s.createBackup()
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, s.user))
	s.requireSuccess(s.colleague.AddMembers(s.ctx, group, s.user))
	s.verifyConvergence(group, s.laptop, s.colleague)
	restoreNewer := s.createBackup()
	restoreOlder()
	s.resumeShards(restore.Options{})
	s.sendMessages(s.colleague, group, "lost", 1)
	restoreNewer()
	s.resumeShards(restore.Options{})
	s.sendMessages(s.colleague, group, "later", 1)
	if members, err := s.colleague.ListMembers(group); !slices.Contains(members, s.user) {
		t.Fatalf("ListMembers returned %v and error %v, expected %s among them", members, err, s.user)
	}
	s.verifyConvergence(group, s.colleague, s.laptop)
}

// The phone's refresh after the restore is a resync, which is not a rebuild.
func TestUserWhoseRemovalARestoreRepeatedCanBeAddedAgain(t *testing.T) {
	for name, isReopened := range map[string]bool{"running": false, "reopened": true} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = isReopened })
			s.createGroups(1)
			group, rollBack := s.groups[0], s.createBackup()
			s.laptop.Disconnect()
			s.requireSuccess(phone.RemoveMembers(s.ctx, group, s.colleague.User()))
			s.revokeUntilAcknowledged(phone, s.laptop)
			rollBack()
			s.resumeShards(restore.Options{})
			s.waitForKind(phone, group, engine.EventRestored)
			if isReopened {
				s.requireNoError(phone.ResyncGroup(s.ctx, group))
				s.requireNoError(phone.Close())
				phone = s.reopenClosed(phone)
			} else {
				s.waitUntil("the removed user has no leaf", func() bool {
					members, _ := phone.ListMembers(group)
					return len(members) == 1
				})
			}
			s.requireSuccess(phone.AddMembers(s.ctx, group, s.colleague.User()))
			s.verifyConvergence(group, phone, s.colleague)
		})
	}
}

func TestRebuildForARemovedLeafSurvivesARestart(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkPhoneWithoutUploads()
	group, rollBack := s.groups[0], s.createBackup()
	phone.Disconnect()
	s.laptop.Connect()
	s.requireSuccess(s.laptop.RemoveMembers(s.ctx, group, s.colleague.User()))
	s.laptop.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	phone.Connect()
	s.waitForKind(phone, group, engine.EventRestored)
	s.requireNoError(phone.Close())
	phone = s.reopenClosed(phone)
	s.waitUntil("the removed user has no leaf", func() bool {
		members, _ := phone.ListMembers(group)
		return len(members) == 1
	})
}

func TestWatchRevocationReturnsAfterASecondRestore(t *testing.T) {
	s := newRestoreScenario(t)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	watcher := s.linkDevice("watcher", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	restoreOlder := s.createBackup()
	s.revokeLaptop(phone)
	s.requireSuccess(phone.Revoke(s.ctx, tablet.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, tablet.ID(), nil))
	restoreNewer := s.createBackup()
	phone.Disconnect()
	restoreOlder()
	s.resumeShards(restore.Options{})
	s.waitForKind(watcher, s.groups[0], engine.EventRestored)
	s.requireNoError(watcher.Sync(s.ctx))
	restoreNewer()
	s.resumeShards(restore.Options{})
	phone.Connect()
	s.requireSuccess(watcher.WatchRevocation(s.ctx, s.laptop.ID(), nil))
}

func TestGroupThatARestoreLostCanBeCreatedAgain(t *testing.T) {
	s := newRestoreScenario(t)
	phone, tablet, rollBack := s.linkDevice("phone"), s.linkDevice("tablet"), s.createBackup()
	group, err := phone.CreateGroupWith(s.ctx, s.colleague.User())
	s.requireNoError(err)
	s.verifyConvergence(group, phone, tablet, s.laptop, s.colleague)
	tablet.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	s.waitForKind(phone, group, engine.EventRemoved)
	s.requireNoError(phone.CreateGroupWithID(s.ctx, group))
	s.requireSuccess(phone.AddMembers(s.ctx, group, s.colleague.User()))
	later := s.sendMessages(phone, group, "later", 1)
	tablet.Connect()
	s.waitForTexts(later, tablet, s.laptop, s.colleague)
}

func TestEventRestoredSplitsAGap(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	s.closeWhenCurrent(s.laptop)
	group, rollBack := s.groups[0], s.createBackup()
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, s.user))
	rollBack()
	s.resumeShards(restore.Options{})
	s.sendMessages(s.colleague, group, "rebuild", 1)
	laptop := s.reopenClosed(s.laptop)
	restored := s.waitForKind(laptop, group, engine.EventRestored)
	for _, event := range s.events[laptop] {
		if event.Kind == engine.EventGap && event.LastSequence >= restored.Sequence {
			t.Fatalf("%+v precedes %+v", event, restored)
		}
	}
}

func TestRebuildDoesNotRemoveAReinstatedUserWhoRejoinsMeanwhile(t *testing.T) {
	s := newRestoreScenario(t)
	var isArmed atomic.Bool
	rejoined := make(chan struct{})
	phone := s.linkDevice("phone", func(config *engine.Config) {
		config.Observe = func(observation engine.Observation) {
			if observation.Kind == engine.ObservedCommitAttempt && !observation.External && isArmed.Swap(false) {
				select {
				case <-rejoined:
				case <-s.ctx.Done():
				}
			}
		}
	})
	s.createGroups(1)
	group, rollBack := s.groups[0], s.createBackup()
	theftTime := s.emptyGroups(true)
	s.revokeLaptop(phone)
	s.colleague.Disconnect()
	s.requireSuccess(phone.NewUndoClient(s.laptop.ID(), theftTime).UndoAllChanges(s.ctx))
	phone.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	isArmed.Store(true)
	phone.Connect()
	sent := make(chan error, 1)
	go func() {
		err := engine.ErrNotMember
		for errors.Is(err, engine.ErrNotMember) && s.ctx.Err() == nil {
			_, err = phone.Send(s.ctx, group, nil)
		}
		sent <- err
	}()
	s.waitUntil("the rebuild has built its Remove", func() bool { return !isArmed.Load() })
	s.colleague.Connect()
	s.waitForMatch(s.colleague, "its rejoin", func(event engine.Event) bool {
		return event.Kind == engine.EventJoined && korvelv1.GetIncarnation(event.Sequence) > 0
	})
	close(rejoined)
	s.requireNoError(<-sent)
	if members, err := phone.ListMembers(group); !slices.Contains(members, s.colleague.User()) {
		t.Fatalf("ListMembers returned %v and error %v, expected the colleague among them", members, err)
	}
}
