package engine_test

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Background work can apply the end of the membership between a Send's check of the status and its fetch.
func TestFetchAfterARestoreHasEndedTheMembership(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	var err error
	h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1})
	h.requireNoError(err)
	defer h.Close()
	owner, member, directory := h.enrolUser(), h.enrolUser(), t.TempDir()
	group := h.createGroup(owner, member)
	member.Disconnect()
	h.requireNoError(h.Cluster.CreateBackup(h.ctx, directory))
	h.requireSuccess(owner.RemoveMembers(h.ctx, group, member.User()))
	h.requireNoError(h.Cluster.RestoreBackup(h.ctx, directory))
	owner.Disconnect()
	h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{}))
	member.Connect()
	for event := (engine.Event{}); event.Kind != engine.EventRemoved; {
		event, err = member.Receive(h.ctx)
		h.requireNoError(err)
	}
	h.requireNoError(member.FetchRecords(h.ctx, group))
}

func TestSendAcrossARestoreThatTheAccountsIndexHasNotShownYet(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	var err error
	h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1})
	h.requireNoError(err)
	defer h.Close()
	p := h.startProxy()
	owner, member, directory := h.enrolUser(), h.enrolUser(p.configureDevice), t.TempDir()
	group := h.createGroup(owner, member)
	h.requireNoError(h.Cluster.CreateBackup(h.ctx, directory))
	h.requireDelivery(group, owner, member)
	h.requireNoError(member.Close())
	h.requireSuccess(owner.RemoveMembers(h.ctx, group, member.User()))
	h.requireNoError(h.Cluster.RestoreBackup(h.ctx, directory))
	owner.Disconnect()
	h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{}))

	hasFetched := false
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		updates := slices.Clone(frame.AccountUpdates)
		for _, response := range frame.Responses {
			hasFetched = hasFetched || response.GetFetch() != nil
			if update := response.GetAccount(); update != nil && !hasFetched {
				updates = append(updates, update)
			}
		}
		for _, update := range updates {
			update.Memberships, update.MembershipVersion = nil, update.AfterMembershipVersion
		}
	})
	// The first Send after Open reads the group's head.
	member = h.startDevice(openDevice, member.User(), withStore(member.Config.Store), p.configureDevice)
	if _, err := member.Send(h.ctx, group, nil); !errors.Is(err, engine.ErrNotMember) {
		t.Fatalf("Send returned %v, expected %v", err, engine.ErrNotMember)
	}
}
