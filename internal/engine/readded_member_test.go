package engine_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func listAccountUpdates(frame *korvelv1.ServerFrame) []*korvelv1.AccountUpdate {
	updates := slices.Clone(frame.AccountUpdates)
	for _, response := range frame.Responses {
		if update := response.GetAccount(); update != nil {
			updates = append(updates, update)
		}
	}
	return updates
}

func TestCallThatAppliesARemovalFindsTheNextAddition(t *testing.T) {
	h := newHarness(t)
	owner := h.enrolUser()
	for name, call := range map[string]func(*fixture.Device, engine.GroupID) error{
		"SyncGroup":  func(d *fixture.Device, id engine.GroupID) error { return d.SyncGroup(h.ctx, id) },
		"Send":       func(d *fixture.Device, id engine.GroupID) error { return getError(d.Send(h.ctx, id, nil)) },
		"UpdateLeaf": func(d *fixture.Device, id engine.GroupID) error { return getError(d.UpdateLeaf(h.ctx, id)) },
		"AddMembers": func(d *fixture.Device, id engine.GroupID) error {
			return getError(d.AddMembers(h.ctx, id, h.enrolUser().User()))
		},
		"RemoveMembers": func(d *fixture.Device, id engine.GroupID) error {
			return getError(d.RemoveMembers(h.ctx, id, owner.User()))
		},
		"ResyncGroup": func(d *fixture.Device, id engine.GroupID) error { return d.ResyncGroup(h.ctx, id) },
	} {
		p := h.startProxy()
		member := h.enrolUser(p.configureDevice)
		p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
			for _, update := range listAccountUpdates(frame) { // The index lags behind the group.
				update.Memberships, update.MembershipVersion = nil, update.AfterMembershipVersion
			}
			frame.GroupUpdates = nil
		})
		group, err := owner.CreateGroup(h.ctx)
		h.requireNoError(err)
		h.requireSuccess(owner.AddMembers(h.ctx, group, member.User()))
		h.requireNoError(member.SyncGroup(h.ctx, group))
		h.requireSuccess(owner.RemoveMembers(h.ctx, group, member.User()))
		h.requireSuccess(owner.AddMembers(h.ctx, group, member.User()))
		if err := call(member, group); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A membership can end without a record, so the index can show a removal at the sequence of the join.
func TestRemovalAtTheSequenceOfTheJoinIsReportedOnce(t *testing.T) {
	h := newHarness(t)
	p, owner := h.startProxy(), h.enrolUser()
	member := h.enrolUser(p.configureDevice)
	otherGroup, group := h.createGroup(owner, member), engine.NewGroupID()
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, update := range listAccountUpdates(frame) {
			for _, membership := range update.Memberships {
				if engine.GroupID(membership.GroupId) == group {
					membership.State = korvelv1.Membership_REMOVED
				}
			}
		}
	})
	h.requireNoError(owner.CreateGroupWithID(h.ctx, group))
	h.requireSuccess(owner.AddMembers(h.ctx, group, member.User()))
	h.receiveEvent(member, engine.EventRemoved)
	h.requireNotMember(nil, member.SyncGroup(h.ctx, group))
	h.requireSuccess(owner.Send(h.ctx, otherGroup, nil))
	for event, err := member.Receive(h.ctx); event.Kind != engine.EventMessage; event, err = member.Receive(h.ctx) {
		if err != nil || event.Group == group {
			t.Fatalf("Receive returned a %v event and error %v, expected the message of the other group", event.Kind, err)
		}
	}
}

func TestRemovalAcceptsTheNumberOfAFirstHolder(t *testing.T) {
	h := newHarness(t)
	owner, member := h.enrolUser(), h.enrolUser()
	group, err := owner.CreateGroup(h.ctx)
	h.requireNoError(err)
	h.requireSuccess(owner.AddMembers(h.ctx, group, member.User()+"#1"))
	h.requireNotMember(owner.RemoveMembers(h.ctx, group, member.User()+"#2"))
	h.requireSuccess(owner.RemoveMembers(h.ctx, group, member.User()+"#1"))
	h.requireReaders(group, owner)
}

func TestCallThatAppliesAnEvictionWaitsForTheIndex(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	// Only the call rejoins the group.
	phone := h.linkDevice(laptop, p.configureDevice, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	group := h.createGroup(colleague, phone)
	h.waitUntil("the index lists the join", func() bool {
		h.requireNoError(laptop.Sync(h.ctx))
		return slices.Contains(laptop.ListGroups(), group)
	})
	h.requireNoError(phone.Sync(h.ctx))
	h.evictUser(group, colleague, laptop, phone)

	const laggingReadCount = 10
	var readCount atomic.Int32 // Reads of the account after the device has applied the eviction.
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		isRead := slices.ContainsFunc(frame.Responses, func(response *korvelv1.Response) bool { return response.GetAccount() != nil })
		if isRead && !slices.Contains(phone.ListGroups(), group) {
			readCount.Add(1)
		}
		for _, update := range listAccountUpdates(frame) {
			if readCount.Load() <= laggingReadCount {
				update.Memberships, update.MembershipVersion = nil, update.AfterMembershipVersion
			}
		}
	})
	phone.Connect()
	h.requireNoError(phone.SyncGroup(h.ctx, group))
}
