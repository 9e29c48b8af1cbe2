package engine_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

func TestUnknownGroupIDLeavesNoEntry(t *testing.T) {
	h := newHarness(t)
	phone, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, phone)
	foreign, err := colleague.CreateGroup(h.ctx)
	h.requireNoError(err)
	if phone.CreateGroupWithID(h.ctx, foreign) == nil {
		t.Error("CreateGroupWithID accepted the ID of another user's group")
	}
	h.requireNoError(fixture.RunParallel(h.ctx, 32, func(ctx context.Context, index int) error {
		id := foreign
		id[0] += byte(index / 4)
		for callIndex, err := range []error{
			getError(phone.Send(ctx, id, nil)), getError(phone.UpdateLeaf(ctx, id)),
			getError(phone.ReplaceMembers(ctx, id, colleague.User())), phone.SyncGroup(ctx, id), phone.ResyncGroup(ctx, id),
		} {
			if !errors.Is(err, engine.ErrNotMember) {
				return fmt.Errorf("call %d: expected ErrNotMember: %w", callIndex, err)
			}
		}
		return nil
	}))
	if count := phone.CountGroupEntries(); count != 1 {
		t.Errorf("the device has %d group entries, expected 1", count)
	}
	h.requireDelivery(group, phone, colleague)
	h.requireSuccess(colleague.AddMembers(h.ctx, foreign, phone.User()))
	h.requireDelivery(foreign, colleague, phone)
}
