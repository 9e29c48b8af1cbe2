package engine_test

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requireChange checks that receiver's next EventMembersChanged says that sender did kind to users.
func (h *harness) requireChange(
	receiver *fixture.Device, sender string, kind engine.MemberChangeKind, users ...string,
) engine.Event {
	h.Helper()
	var expected []engine.MemberChange
	for _, user := range users {
		expected = append(expected, engine.MemberChange{User: user, Kind: kind})
	}
	event := h.receiveEvent(receiver, engine.EventMembersChanged)
	if event.Sender != sender || !slices.Equal(event.Changes, expected) {
		h.Fatalf("event is %+v, expected sender %q and changes %v", event, sender, expected)
	}
	return event
}

// receiveOtherEvent returns d's next event that is not an EventMembersChanged.
func (h *harness) receiveOtherEvent(d *fixture.Device) (engine.Event, error) {
	for {
		if event, err := h.receiveGroupEvent(d); event.Kind != engine.EventMembersChanged {
			return event, err
		}
	}
}

func TestEveryMembershipChangeIsAnEvent(t *testing.T) {
	shared := engine.NewShared(1024)
	for name, configure := range map[string]option{
		"with a store": func(*engine.Config) {},
		"with a cache": func(config *engine.Config) { config.Shared, config.Store = shared, nil },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			start := time.Now().Truncate(time.Millisecond)
			requireTime := func(event engine.Event) {
				if event.Time.Before(start) || event.Time.After(time.Now()) {
					t.Fatalf("event is %+v, expected a time between %s and now", event, start)
				}
			}
			owner, observer, ama, yaw := h.enrolUser(configure), h.enrolUser(configure), h.enrolUser(configure), h.enrolUser(configure)
			group := h.createGroup(owner, observer)
			joined := h.receiveEvent(observer, engine.EventJoined)
			requireTime(joined)
			if joined.Sender != owner.User() {
				t.Errorf("EventJoined has sender %q, expected %q", joined.Sender, owner.User())
			}
			requireTime(h.requireChange(owner, owner.User(), engine.MemberAdded, observer.User()))

			h.requireSuccess(owner.UpdateLeaf(h.ctx, group))
			h.requireSuccess(owner.AddMembers(h.ctx, group, ama.User(), yaw.User()))
			requireTime(h.requireChange(observer, owner.User(), engine.MemberAdded, ama.User(), yaw.User()))

			// The observer fetches the remaining records.
			observer.Disconnect()
			h.requireSuccess(owner.ReplaceMembers(h.ctx, group, ama.User()))
			h.requireNoError(ama.ResyncGroup(h.ctx, group))
			h.requireSuccess(ama.RemoveMembers(h.ctx, group, owner.User()))
			h.requireNoError(yaw.LeaveGroup(h.ctx, group))
			h.receiveEvent(yaw, engine.EventRemoved)
			h.requireSuccess(ama.RemoveMembers(h.ctx, group, observer.User()))
			observer.Connect()
			requireTime(h.requireChange(observer, owner.User(), engine.MemberReplaced, ama.User()))
			h.requireChange(observer, ama.User(), engine.MemberResynced, ama.User())
			h.requireChange(observer, ama.User(), engine.MemberRemoved, owner.User())
			h.requireChange(observer, ama.User(), engine.MemberRemovedByService, yaw.User())
			h.requireChange(observer, ama.User(), engine.MemberRemoved, observer.User())
			requireTime(h.receiveEvent(observer, engine.EventRemoved))
		})
	}
}

// The proxy plays a service that admits a stranger, and labels the commit as a member's.
func TestExternalCommitOfAStrangerIsAnEvent(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	colleague, phone := h.enrolUser(), h.enrolUser(p.configureDevice)
	group := h.createGroup(colleague, phone)
	secrets, err := colleague.ExportSecrets()
	h.requireNoError(err)
	info, err := secrets.Groups[group].Group.SignGroupInfo(mls.GroupInfoOptions{IncludeTree: true})
	h.requireNoError(err)
	public, err := mls.NewPublicGroup(secrets.Config, info, nil)
	h.requireNoError(err)
	issuer, err := credential.NewIssuer(h.loadServiceKeys().Issuer)
	h.requireNoError(err)
	result, err := public.CommitExternally(mls.ExternalCommitOptions{Leaf: h.certifyLeaf(issuer, "stranger")})
	h.requireNoError(err)
	p.setRecordEditor(func(record *korvelv1.Record) {
		if record.Kind == korvelv1.Record_MESSAGE {
			record.Kind, record.Body = korvelv1.Record_COMMIT, result.Message.Marshal()
		}
	})
	h.requireSuccess(colleague.Send(h.ctx, group, nil))
	h.requireChange(phone, "stranger", engine.MemberJoinedExternally, "stranger")
}

func TestMalformedCommitDoesNotHideItsChanges(t *testing.T) {
	h := newHarness(t)
	laptop, colleague, removed := h.enrolUser(), h.enrolUser(), h.enrolUser()
	group := h.createGroup(removed, laptop, colleague)
	c := h.stealDevice(laptop, group)
	options := mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewRemoveProposal(0)}}
	result := c.createUnusableCommit(c.Config, c.Groups[group].Group, options)
	c.submitOuterCommit(result.Message, result.GroupInfo)
	h.requireChange(colleague, laptop.User(), engine.MemberRemoved, removed.User())
	h.receiveEvent(colleague, engine.EventMalformedCommit)
}
