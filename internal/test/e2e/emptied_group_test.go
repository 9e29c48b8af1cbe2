package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// emptyGroups has the laptop remove the colleague and otherUsers from every group, and returns the time before that.
func (s *scenario) emptyGroups(leavesGroups bool, otherUsers ...string) time.Time {
	s.t.Helper()
	theftTime := time.Now()
	s.requireNoError(fixture.RunParallel(s.ctx, len(s.groups), func(ctx context.Context, index int) error {
		_, err := s.laptop.RemoveMembers(ctx, s.groups[index], append([]string{s.colleague.User()}, otherUsers...)...)
		if err == nil && leavesGroups {
			err = s.laptop.LeaveGroup(ctx, s.groups[index])
		}
		return err
	}))
	return theftTime
}

// waitForRejoins makes no request, so each of devices must rejoin by itself.
func (s *scenario) waitForRejoins(userCount int, devices ...*fixture.Device) {
	s.t.Helper()
	for _, d := range devices {
		isRemoved, hasRejoined := map[engine.GroupID]bool{}, map[engine.GroupID]bool{}
		for len(hasRejoined) < len(s.groups) {
			event, err := d.Receive(s.ctx)
			switch {
			case err != nil || event.Kind == engine.EventGap:
				s.t.Fatalf("%s got event %+v and error %v after %d rejoins", d.Config.Name, event, err, len(hasRejoined))
			case event.Kind == engine.EventRemoved:
				isRemoved[event.Group] = true
			case event.Kind == engine.EventJoined && isRemoved[event.Group]:
				hasRejoined[event.Group] = true
			}
		}
		s.waitUntil(d.Config.Name+" has every member in every group", func() bool {
			return !slices.ContainsFunc(s.groups, func(group engine.GroupID) bool {
				state, _ := d.GetGroup(group)
				return state.MemberCount != userCount
			})
		})
	}
}

func TestUndoBringsBackEmptiedGroupsAndTheirOfflineMembers(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	offline, unjoined := s.enrolUser("offline"), s.enrolUser("unjoined")
	unjoined.Disconnect()
	s.createGroups(korvelv1.MaxChangesPerUndo+1, offline.User(), unjoined.User())
	s.verifyDelivery(s.colleague, phone, tablet, offline)
	offline.Disconnect()
	tablet.Disconnect()
	theftTime := s.emptyGroups(true, offline.User(), unjoined.User())
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))

	client := phone.NewUndoClient(s.laptop.ID(), theftTime)
	changes, err := client.ListChanges(s.ctx)
	s.requireNoError(err)
	changes, err = client.UndoChanges(s.ctx, changes)
	s.requireNoError(err)
	if count := len(undo.SelectByState(changes, korvelv1.MembershipChange_UNDONE)); count != 4*len(s.groups) {
		t.Fatalf("%d changes are undone, expected %d", count, 4*len(s.groups))
	}
	s.waitForRejoins(2, phone, s.colleague)
	s.verifyDelivery(phone, s.colleague)
	for _, d := range []*fixture.Device{offline, unjoined, tablet} {
		d.Connect()
	}
	s.waitForRejoins(4, offline, unjoined, tablet)
	s.verifyDelivery(offline, phone, tablet, s.colleague, unjoined)
}

func TestQuotaDoesNotLimitAddingRemovedUsersAgain(t *testing.T) {
	s := newScenario(t, withQuotas(node.QuotaConfig{MembershipsPerDay: 30}))
	phone := s.linkDevice("phone")
	creators, users := s.enrolUsers(7)
	for index, creator := range creators {
		group, err := creator.CreateGroupWith(s.ctx, slices.Concat(users[:index], users[index+1:], []string{s.user, s.colleague.User()})...)
		s.requireNoError(err)
		s.requireNoError(s.laptop.SyncGroup(s.ctx, group))
		s.groups = append(s.groups, group)
	}
	s.emptyGroups(false, users...)
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	for _, group := range s.groups {
		s.requireSuccess(phone.AddMembers(s.ctx, group, append([]string{s.colleague.User()}, users...)...))
	}
	s.verifyDelivery(phone, s.colleague)
}

func TestUndoBringsBackAnEmptiedGroupAfterARestore(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(2)
	rollBack := s.createBackup()
	theftTime := s.emptyGroups(true)
	s.revokeLaptop(phone)
	rollBack()
	s.resumeShards(restore.Options{})

	s.requireSuccess(phone.NewUndoClient(s.laptop.ID(), theftTime).UndoAllChanges(s.ctx))
	s.verifyRejoins(phone)
}

func (s *restoreScenario) verifyRejoins(phone *fixture.Device) {
	for _, group := range s.groups {
		s.waitUntil("both users have rejoined", func() bool {
			return phone.SyncGroup(s.ctx, group) == nil && s.colleague.SyncGroup(s.ctx, group) == nil
		})
	}
	s.verifyDelivery(phone, s.colleague)
}

func TestRestoreKeepsTheUndoOfAnEmptiedGroup(t *testing.T) {
	for name, isBackupEmptied := range map[string]bool{"backup before the theft": false, "backup before the undo": true} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone")
			s.createGroups(2)
			rollBack := s.createBackup()
			theftTime := s.emptyGroups(true)
			s.revokeLaptop(phone)
			if isBackupEmptied {
				rollBack = s.createBackup()
			}
			s.colleague.Disconnect()
			s.requireSuccess(phone.NewUndoClient(s.laptop.ID(), theftTime).UndoAllChanges(s.ctx))
			rollBack()
			s.resumeShards(restore.Options{})
			for _, group := range s.groups { // The rebuild removes the old leaf of the colleague, who is offline.
				s.waitUntil("the owner has rejoined", func() bool { return phone.SyncGroup(s.ctx, group) == nil })
				s.requireSuccess(phone.Send(s.ctx, group, nil))
			}
			s.colleague.Connect()
			s.verifyRejoins(phone)
		})
	}
}
