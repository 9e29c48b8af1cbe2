package engine_test

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/engine"
)

func TestConcurrentLeafUpdatesOfADeviceShareCommits(t *testing.T) {
	const callCount = 40
	h := newHarness(t)
	colleague, phone := h.enrolUser(), h.enrolUser(h.withRoundTrip(50*time.Millisecond))
	group := h.createGroup(colleague, phone)
	first, err := phone.UpdateLeaf(h.ctx, group)
	h.requireNoError(err)

	var calls errgroup.Group
	positions := make([]engine.Position, callCount)
	for index := range positions {
		calls.Go(func() (err error) {
			positions[index], err = phone.UpdateLeaf(h.ctx, group)
			return err
		})
	}
	h.requireNoError(calls.Wait())

	last, err := phone.UpdateLeaf(h.ctx, group)
	h.requireNoError(err)
	for index, position := range positions {
		if position.Sequence <= first.Sequence || position.Sequence >= last.Sequence {
			t.Errorf("call %d returned %v, expected a position between %v and %v", index, position, first, last)
		}
	}
	if epochCount := last.Epoch - first.Epoch - 1; epochCount > callCount/2 {
		t.Errorf("%d concurrent calls took %d epochs, expected at most %d", callCount, epochCount, callCount/2)
	}
	h.requireDelivery(group, phone, colleague)
}
