package e2e

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// readOutcome returns the event with which d delivers the record at sequence, or reports it as a gap. It returns the
// zero Event if d delivers a later message first.
func (s *scenario) readOutcome(d *fixture.Device, sequence uint64) engine.Event {
	s.t.Helper()
	for {
		event, err := d.Receive(s.ctx)
		s.requireNoError(err)
		isMessage := event.Kind == engine.EventMessage
		isInGap := event.Kind == engine.EventGap && event.Sequence <= sequence && sequence <= event.LastSequence
		if isInGap || isMessage && event.Sequence == sequence {
			return event
		} else if isMessage && event.Sequence > sequence {
			return engine.Event{}
		}
	}
}

func TestEvictedUserWhoIsRemovedAndAddedAgainReportsAGap(t *testing.T) {
	s := newScenario(t, withEvictionDelay(time.Second))
	tablet := s.linkDevice("tablet")
	phone := s.linkDevice("phone")
	s.createGroups(1)
	group := s.groups[0]
	s.verifyDelivery(s.colleague, tablet, phone)
	tablet.Disconnect()
	phone.Disconnect()
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the user is evicted", func() bool { return getStatus().Done })
	missed, err := s.colleague.Send(s.ctx, group, []byte("missed"))
	s.requireNoError(err)
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, s.user))
	phone.Connect()
	s.waitUntil("the user is added again", func() bool {
		_, err := s.colleague.AddMembers(s.ctx, group, s.user)
		return err == nil
	})
	s.requireSuccess(s.colleague.Send(s.ctx, group, []byte("later")))
	tablet.Connect()
	for _, d := range []*fixture.Device{tablet, phone} {
		if event := s.readOutcome(d, missed.Sequence); event.Kind != engine.EventGap {
			t.Errorf("%s reported sequence %d as %+v, expected a gap", d.Config.Name, missed.Sequence, event)
		}
	}
}

// The removal has no record of its own, so its sequence is that of the last message.
func TestDeviceWithoutSecretsReportsTheLastMessageBeforeItsRemovalAsAGap(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	group := s.groups[0]
	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.verifyDelivery(s.colleague, phone)
	phone.Disconnect()
	s.laptop.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	s.revokeAsAdministrator(s.laptop)
	missed, err := s.colleague.Send(s.ctx, group, []byte("missed"))
	s.requireNoError(err)
	// RemoveMembers would make a commit. Release 0.2.0 sends this request instead.
	body := &korvelv1.Request_CancelRejoin{CancelRejoin: &korvelv1.CancelRejoinRequest{User: s.user}}
	session := s.OpenSession(s.colleague.User(), s.colleague.PrivateKey())
	s.requireSuccess(session.Call(s.ctx, &korvelv1.Request{GroupId: group[:], Body: body}))

	phone.Connect()
	s.waitForMatch(phone, "a gap with the last message", func(event engine.Event) bool {
		return event.Kind == engine.EventGap && event.Sequence <= missed.Sequence && missed.Sequence <= event.LastSequence
	})
}

func TestDeactivationRemovesAnEvictedUser(t *testing.T) {
	s := newScenario(t, withEvictionDelay(time.Second))
	colleaguePhone := s.startDevice(s.colleague.LinkSibling, s.colleague.User(), "phone", nil)
	s.createGroups(2)
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the user is evicted", func() bool { return getStatus().Done })
	// The addition of a user is undoable for as long as the group lists the user as a member or as evicted.
	s.requireSuccess(colleaguePhone.Revoke(s.ctx, s.colleague.ID()))
	isListed := func() bool {
		changes, err := colleaguePhone.NewUndoClient(s.colleague.ID(), time.Time{}).ListChanges(s.ctx)
		s.requireNoError(err)
		return slices.ContainsFunc(changes, func(change *korvelv1.MembershipChange) bool {
			return change.State == korvelv1.MembershipChange_UNDOABLE
		})
	}
	if !isListed() {
		t.Fatal("no group lists the evicted user")
	}
	ctx, client := s.dialAdmin()
	s.requireSuccess(client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: s.user}))
	s.waitUntil("no group lists the deactivated user", func() bool { return !isListed() })
}

func withoutBackgroundCommits(config *engine.Config) { config.Hooks.DisableRefresh = true }

// A group learns of a new device only after the link, so an eviction in between would leave it out of a deposit.
func TestLinkFirstRefreshesTheLeavesThatCouldBeEvicted(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone", withoutBackgroundCommits)
	s.createGroups(3)
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	tablet := s.startDevice(phone.LinkSibling, s.user, "tablet", []option{withoutBackgroundCommits})
	for _, group := range s.groups {
		if state, err := tablet.GetGroup(group); err != nil || state.RevocationCount != 1 {
			t.Fatalf("the new device has state %+v and error %v, expected a leaf with revocation count 1", state, err)
		}
	}
	s.verifyDelivery(s.colleague, phone, tablet)
}

func TestRebuildDoesNotEvictAUserWhoHasJustLinkedADevice(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone", withoutBackgroundCommits)
	s.createGroups(1)
	s.verifyDelivery(s.colleague, phone)
	s.colleague.Disconnect()
	s.laptop.Disconnect()
	s.createBackup()()
	s.resumeShards(restore.Options{})

	tablet := s.startDevice(phone.LinkSibling, s.user, "tablet", nil)
	if joined := s.waitForEvent(tablet, engine.EventJoined); joined.Sequence <= korvelv1.ComputeIncarnationStart(1) {
		t.Fatalf("the new device starts at sequence %d, expected one after a join that follows the restore", joined.Sequence)
	}
	s.colleague.Connect()
	s.verifyDelivery(s.colleague, phone, tablet)
}
