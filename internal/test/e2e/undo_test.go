package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// addAndSync returns when the user of added has joined group.
func (s *scenario) addAndSync(adder, added *fixture.Device, group engine.GroupID) {
	s.t.Helper()
	s.requireSuccess(adder.AddMembers(s.ctx, group, added.User()))
	s.requireNoError(added.SyncGroup(s.ctx, group))
}

func (s *scenario) requireListedChanges(client undo.Client, expected ...string) []*korvelv1.MembershipChange {
	s.t.Helper()
	changes, err := client.ListChanges(s.ctx)
	s.requireNoError(err)
	var listed []string
	for _, change := range changes {
		listed = append(listed, fmt.Sprint(change.Kind, change.State))
	}
	slices.Sort(listed)
	if !slices.Equal(listed, expected) {
		s.t.Fatalf("the changes are %q, expected %q", listed, expected)
	}
	return changes
}

func TestUndoExcludesAccomplicesWithNoMemberOnline(t *testing.T) {
	s := newScenario(t, nil)
	phone, accomplice, second := s.linkDevice("phone"), s.enrolUser("accomplice"), s.enrolUser("second")
	removed, invited := s.enrolUser("removed"), s.enrolUser("invited")
	s.createGroups(2, removed.User())
	group, leftGroup := s.groups[0], s.groups[1]
	s.requireNoError(phone.SyncGroup(s.ctx, group))
	s.addAndSync(phone, invited, group)
	s.addAndSync(s.laptop, accomplice, group)
	s.requireSuccess(s.laptop.RemoveMembers(s.ctx, group, removed.User()))
	s.requireNoError(s.laptop.LeaveGroup(s.ctx, leftGroup))
	s.waitForEvent(s.laptop, engine.EventRemoved)
	if _, err := s.laptop.NewUndoClient(phone.ID(), time.Time{}).UndoAllChanges(s.ctx); err == nil {
		t.Fatal("the changes of an active device were undone")
	}

	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.colleague.Disconnect()
	invited.Disconnect()
	s.addAndSync(accomplice, second, group)
	s.requireSuccess(accomplice.RemoveMembers(s.ctx, group, s.user))
	s.waitUntil("the status counts the laptop's 3 changes", func() bool {
		status, err := phone.GetRevocation(s.ctx, s.laptop.ID())
		s.requireNoError(err)
		return status.GetMembershipChangeCount() == 3
	})
	if _, err := accomplice.NewUndoClient(s.laptop.ID(), time.Time{}).ListChanges(s.ctx); err == nil {
		t.Fatal("another user listed the laptop's changes")
	}

	client := phone.NewUndoClient(s.laptop.ID(), time.Time{})
	others := []string{"LEFT NEEDS_ADD", "REMOVED NEEDS_ADD", "REMOVED NEEDS_ADD"}
	changes := s.requireListedChanges(client, append([]string{"ADDED UNDOABLE", "ADDED UNDOABLE"}, others...)...)
	s.requireNoError(s.VerifyExclusion(s.ctx, accomplice, s.colleague, group, func() error {
		s.requireSuccess(client.UndoChanges(s.ctx, changes))
		_, err := second.RemoveMembers(s.ctx, group, s.colleague.User())
		s.requireErrorIs(err, engine.ErrNotMember)
		s.waitForEvent(second, engine.EventRemoved)
		s.colleague.Connect()
		return nil
	}))
	s.requireListedChanges(client, append([]string{"ADDED UNDONE", "ADDED UNDONE"}, others...)...)

	s.groups = s.groups[:1]
	s.addAndSync(s.colleague, removed, group)
	invited.Connect()
	s.verifyDelivery(s.colleague, removed, invited)
	s.requireListedChanges(client, "ADDED UNDONE", "ADDED UNDONE", others[0], others[1], "REMOVED SUPERSEDED")
}

func TestUndoInMoreGroupsThanFitOneRequest(t *testing.T) {
	const batchSize = korvelv1.MaxChangesPerUndo
	s := newScenario(t, nil)
	// The longest name makes the largest Admin request.
	s.laptop = s.startDevice(engine.Enrol, fmt.Sprintf("%0255s", rand.Text()), "laptop", nil)
	s.user = s.laptop.User()
	accomplices := []string{s.enrolUser("first").User(), s.enrolUser("second").User()}
	s.createGroups(2*batchSize + 2)
	s.requireNoError(fixture.RunParallel(s.ctx, len(s.groups), func(ctx context.Context, index int) error {
		_, err := s.laptop.AddMembers(ctx, s.groups[index], accomplices...)
		return err
	}))
	s.revokeAsAdministrator(s.laptop)
	ctx, adminClient := s.dialAdmin()
	laptopID := s.laptop.ID()
	client := admin.NewUndoClient(adminClient, s.user, laptopID[:], time.Time{})
	changes, err := client.ListChanges(ctx)
	s.requireNoError(err)
	isSecond := func(change *korvelv1.MembershipChange) bool { return change.User == accomplices[1] }
	changes, err = client.UndoChanges(ctx, slices.DeleteFunc(changes, isSecond))
	s.requireNoError(err)
	for _, change := range changes {
		if isSecond(change) != (change.State == korvelv1.MembershipChange_UNDOABLE) {
			t.Fatalf("change is %v, expected only those of %s to be undoable", change, accomplices[1])
		}
	}
	changes, err = client.UndoAllChanges(ctx)
	s.requireNoError(err)
	if count := len(undo.SelectByState(changes, korvelv1.MembershipChange_UNDONE)); count != 2*len(s.groups) {
		t.Fatalf("%d changes are undone, expected %d", count, 2*len(s.groups))
	}
}

func TestRollbackReversesNoUndo(t *testing.T) {
	s := newRestoreScenario(t)
	accomplice, removed := s.enrolUser("accomplice"), s.enrolUser("removed")
	s.createGroups(2, removed.User())
	for _, group := range s.groups {
		s.addAndSync(s.laptop, accomplice, group)
	}
	s.colleague.Disconnect()
	removed.Disconnect()
	s.revokeAsAdministrator(s.laptop)
	ctx, adminClient := s.dialAdmin()
	s.ctx = ctx
	laptopID := s.laptop.ID()
	client := admin.NewUndoClient(adminClient, s.user, laptopID[:], time.Time{})
	changes := s.requireListedChanges(client, "ADDED UNDOABLE", "ADDED UNDOABLE")

	// The backup has one undo that no member has committed. The other one, and a removal, are lost.
	s.requireSuccess(client.UndoChanges(s.ctx, changes[:1]))
	rollBack := s.createBackup()
	s.requireSuccess(accomplice.RemoveMembers(s.ctx, engine.GroupID(changes[1].GroupId), removed.User()))
	s.requireSuccess(client.UndoChanges(s.ctx, changes[1:]))
	rollBack()
	s.resumeShards(restore.Options{})

	_, adminClient = s.dialAdmin()
	client = admin.NewUndoClient(adminClient, s.user, laptopID[:], time.Time{})
	s.requireListedChanges(client, "ADDED UNDONE", "ADDED UNDONE", "REMOVED NEEDS_ADD")
	s.colleague.Connect()
	for _, group := range s.groups {
		_, err := accomplice.RemoveMembers(s.ctx, group, s.colleague.User())
		s.requireErrorIs(err, engine.ErrNotMember)
		s.sendMessages(s.colleague, group, "after the restore", 1)
		members, err := s.colleague.ListMembers(group)
		if err != nil || slices.Contains(members, accomplice.User()) {
			t.Fatalf("the members are %q with error %v, expected no leaf of %q", members, err, accomplice.User())
		}
	}
}
