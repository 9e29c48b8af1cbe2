package engine_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (h *harness) requireReaders(group engine.GroupID, expected ...*fixture.Device) {
	h.Helper()
	h.requireNoError(expected[0].SyncGroup(h.ctx, group))
	users, err := expected[0].ListReaders(group)
	if err != nil || !slices.EqualFunc(users, expected, func(user string, d *fixture.Device) bool { return user == d.User() }) {
		h.Fatalf("the readers are %q with error %v, expected the users of %d devices", users, err, len(expected))
	}
}

func (h *harness) requireNotMember(_ any, err error) {
	h.Helper()
	if !errors.Is(err, engine.ErrNotMember) {
		h.Fatalf("got error %v, expected ErrNotMember", err)
	}
}

func TestReplacementDoesNotAddARemovedUser(t *testing.T) {
	h := newHarness(t)
	replacer, remover, removed := h.enrolUser(), h.enrolUser(), h.enrolUser()
	group := h.createGroup(replacer, remover, removed)
	keyPackage, err := replacer.ClaimKeyPackage(h.ctx, removed.User())
	h.requireNoError(err)
	h.requireSuccess(remover.RemoveMembers(h.ctx, group, removed.User()))
	change := engine.Change{Add: []*engine.KeyPackage{keyPackage}, Remove: []string{removed.User()}}
	h.requireNotMember(replacer.Commit(h.ctx, group, change))
	h.requireReaders(group, replacer, remover)
}

func TestReplacementClaimsAgainAfterAConcurrentLeafUpdate(t *testing.T) {
	h := newHarness(t)
	p, replaced := h.startProxy(), h.enrolUser()
	replacer := h.enrolUser(p.configureDevice)
	group := h.createGroup(replacer, replaced)
	submitted, updated, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	delayCommit := sync.OnceFunc(func() { close(submitted); <-updated })
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetCommit() != nil {
			delayCommit()
		}
	}))
	go func() { result <- getError(replacer.ReplaceMembers(h.ctx, group, replaced.User())) }()
	<-submitted
	_, err := h.linkDevice(replaced).UpdateLeaf(h.ctx, group)
	close(updated)
	h.requireNoError(errors.Join(err, <-result))
}

func TestRemovalOfAFormerMemberIsRefused(t *testing.T) {
	h := newHarness(t)
	remover, leaver := h.enrolUser(), h.enrolUser()
	group := h.createGroup(remover, leaver)
	h.requireNoError(leaver.LeaveGroup(h.ctx, group))
	h.receiveEvent(leaver, engine.EventRemoved)
	h.requireNotMember(remover.RemoveMembers(h.ctx, group, leaver.User()))
}

func TestRefusedChangeKeepsAnEvictedUser(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague, member := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, member, phone)
	evictedPackage, err := colleague.ClaimKeyPackage(h.ctx, phone.User())
	h.requireNoError(err)
	memberPackage, err := colleague.ClaimKeyPackage(h.ctx, member.User())
	h.requireNoError(err)
	h.evictUser(group, colleague, laptop, phone)
	for _, change := range []engine.Change{
		{Remove: []string{phone.User(), "unknown"}},
		{Remove: []string{phone.User()}, Add: []*engine.KeyPackage{evictedPackage}},
		{Remove: []string{phone.User()}, Add: []*engine.KeyPackage{memberPackage}},
	} {
		_, err := colleague.Commit(h.ctx, group, change)
		if !errors.Is(err, engine.ErrNotMember) && !errors.Is(err, engine.ErrAlreadyMember) {
			t.Fatalf("Commit returned %v, expected ErrNotMember or ErrAlreadyMember", err)
		}
		h.requireReaders(group, colleague, member, phone)
	}
}

func TestOneCommitRemovesEvictedUserAndMemberInAnySpelling(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague, member := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, member, phone)
	h.evictUser(group, colleague, laptop, phone)
	position, err := colleague.RemoveMembers(h.ctx, group, strings.ToLower(phone.User()), strings.ToLower(member.User()))
	h.requireNoError(err)
	h.requireReaders(group, colleague)
	if event := h.receiveEvent(member, engine.EventRemoved); event.Sequence != position.Sequence {
		t.Errorf("the member was removed at sequence %d, expected %d", event.Sequence, position.Sequence)
	}
	phone.Connect()
	h.requireNotMember(nil, phone.SyncGroup(h.ctx, group))
}

func TestRemovalOfAnEvictedUserHasOneEvent(t *testing.T) {
	tier.SkipIfShort(t)
	for name, removesLeaf := range map[string]bool{"alone": false, "with a member": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, colleague, member, observer := h.enrolUser(), h.enrolUser(), h.enrolUser(), h.enrolUser()
			phone := h.linkDevice(laptop)
			group := h.createGroup(colleague, member, observer, phone)
			h.evictUser(group, colleague, laptop, phone)
			users := []string{phone.User()}
			if removesLeaf {
				users = []string{member.User(), phone.User()}
			}
			var expected []engine.MemberChange
			for _, user := range users {
				expected = append(expected, engine.MemberChange{User: user, Kind: engine.MemberRemoved})
			}
			h.requireSuccess(colleague.RemoveMembers(h.ctx, group, users...))
			for _, receiver := range []*fixture.Device{colleague, observer} {
				var event engine.Event
				for !slices.Contains(event.Changes, expected[0]) {
					event = h.receiveEvent(receiver, engine.EventMembersChanged)
				}
				if event.Sender != colleague.User() || !slices.Equal(event.Changes, expected) {
					t.Errorf("got the changes %v by %q, expected %v by %q", event.Changes, event.Sender, expected, colleague.User())
				}
			}
		})
	}
}

func TestRemovalOfEvictedUsersExceedsOneCancellation(t *testing.T) {
	h := newHarness(t)
	colleague := h.enrolUser()
	var laptops []*fixture.Device
	for _, letter := range "abcdef" {
		laptops = append(laptops, h.startDevice(engine.Enrol, colleague.User()+strings.Repeat(string(letter), 200)))
	}
	group := h.createGroup(colleague, laptops...)
	var users []string
	for _, laptop := range laptops { // No device survives, so these users get no deposit.
		users = append(users, laptop.User())
		h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))
	}
	h.waitUntil("all users are evicted", func() bool {
		h.requireSuccess(colleague.Send(h.ctx, group, nil))
		members, err := colleague.ListMembers(group)
		return err == nil && len(members) == 1
	})
	position, err := colleague.Commit(h.ctx, group, engine.Change{Remove: users, UpdateLeaf: true})
	if err != nil || position.Sequence == 0 {
		t.Fatalf("Commit returned %+v and error %v, expected the position of the leaf's update", position, err)
	}
	for _, user := range users {
		h.requireNotMember(colleague.RemoveMembers(h.ctx, group, user))
	}
}

func TestDelayedLeaveDoesNotEndTheNextMembership(t *testing.T) {
	h := newHarness(t)
	p, colleague := h.startProxy(), h.enrolUser()
	leaver := h.enrolUser(p.configureDevice)
	group := h.createGroup(colleague, leaver)
	var firstLeave atomic.Pointer[korvelv1.Request]
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetLeave() != nil && !firstLeave.CompareAndSwap(nil, request.CloneVT()) {
			request.Body = firstLeave.Load().Body
		}
	}))
	h.requireNoError(leaver.LeaveGroup(h.ctx, group))
	h.receiveEvent(leaver, engine.EventRemoved)
	h.requireSuccess(colleague.AddMembers(h.ctx, group, leaver.User()))
	leaveAndCommit := func() {
		h.requireNoError(errors.Join(leaver.LeaveGroup(h.ctx, group), colleague.SyncGroup(h.ctx, group)))
		h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	}
	leaveAndCommit() // The proxy substitutes the first request.
	h.requireReaders(group, colleague, leaver)
	p.observeRequest.Store(nil)
	leaveAndCommit()
	h.requireReaders(group, colleague)
}
