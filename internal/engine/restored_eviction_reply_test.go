package engine_test

import (
	"context"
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

func TestUpdateLeafAcrossARestoreThatHasLostTheRejoin(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	var err error
	h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1})
	h.requireNoError(err)
	defer h.Close()
	p, directory := h.startProxy(), t.TempDir()
	laptop, colleague := h.enrolUser(), h.enrolUser(func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone)
	h.receiveEvent(phone, engine.EventJoined)
	phone.Disconnect()
	h.requireNoError(laptop.LeaveGroup(h.ctx, group))
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID())) // The leave becomes an eviction.
	h.requireNoError(colleague.SyncGroup(h.ctx, group))
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	colleague.Disconnect()
	h.requireNoError(h.Cluster.CreateBackup(h.ctx, directory))
	phone.Connect()
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
	h.requireNoError(phone.Close())
	h.requireNoError(h.Cluster.RestoreBackup(h.ctx, directory))
	h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{}))

	// The account's index shows the eviction only after the reply to the first commit.
	hasCommitted := false
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		updates := slices.Clone(frame.AccountUpdates)
		for _, response := range frame.Responses {
			if update := response.GetAccount(); update != nil {
				updates = append(updates, update)
			}
		}
		for _, update := range updates {
			if !hasCommitted {
				update.Memberships, update.MembershipVersion = nil, update.AfterMembershipVersion
			}
		}
	})
	p.setExchangeEditor(func(request *korvelv1.Request, _ *korvelv1.Response) {
		hasCommitted = hasCommitted || request.GetCommit() != nil
	})
	phone = h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), p.configureDevice)
	position, err := phone.UpdateLeaf(h.ctx, group)
	if err != nil || korvelv1.GetIncarnation(position.Sequence) == 0 {
		t.Fatalf("UpdateLeaf returned %v and %v, expected a position after the restore", position, err)
	}
}

func TestInterruptedRestoreCheckIsNotAnInvalidArgument(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	member := h.enrolUser(p.configureDevice)
	group := h.createGroup(member, h.enrolUser())
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	observeRequest := func(request *korvelv1.Request) {
		if commit := request.GetCommit(); commit != nil {
			commit.Commit = nil // The service answers INVALID_ARGUMENT, as for an epoch that a restore has lost.
		}
	}
	p.observeRequest.Store(&observeRequest)
	hasCommitted := false
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if hasCommitted = hasCommitted || request.GetCommit() != nil; hasCommitted && request.GetFetch() != nil {
			response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE}}
			cancel()
		}
	})
	if _, err := member.UpdateLeaf(ctx, group); !errors.Is(err, context.Canceled) || errors.Is(err, engine.ErrInvalidArgument) {
		t.Fatalf("UpdateLeaf returned %v, expected %v", err, context.Canceled)
	}
}
