package engine_test

import (
	"context"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
)

func TestOnlyCommitsForAnotherUserAreDelayed(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	var delayCount atomic.Int32
	laptop, colleague := h.enrolUser(), h.enrolUser(func(config *engine.Config) {
		config.DisableSharedRefresh = true // Only its Send commits the eviction.
		config.Hooks.DelayInvitedRequest = func(context.Context, int) { delayCount.Add(1) }
	})
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone)
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	previousCount := delayCount.Load()
	h.evictUser(group, colleague, laptop, phone)
	if count := delayCount.Load(); previousCount != 0 || count == 0 {
		t.Errorf("%d requests were delayed before the eviction and %d after it, expected 0 and more", previousCount, count)
	}
}
