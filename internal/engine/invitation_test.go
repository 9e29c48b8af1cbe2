package engine_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestInvitedMemberFetchesACommitThatTheInvitationOvertook(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	colleagueProxy := h.startProxy()
	var hasCommitted atomic.Bool
	laptop := h.enrolUser()
	colleague := h.enrolUser(colleagueProxy.configureDevice, func(config *engine.Config) {
		config.Observe = func(observation engine.Observation) {
			if observation.Kind == engine.ObservedCommitAttempt {
				hasCommitted.Store(true)
			}
		}
	})
	group := h.createGroup(laptop, colleague)
	colleagueProxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		frame.GroupUpdates = slices.DeleteFunc(frame.GroupUpdates, func(update *korvelv1.GroupUpdate) bool {
			return update.CommitInvitation == nil
		})
	})
	h.requireSuccess(laptop.UpdateLeaf(h.ctx, group))
	// The service reports the group of a slow member as unattended, and the phone's commit would then end the invitation.
	phone := h.linkDevice(laptop, withoutTakeover, func(config *engine.Config) { config.Hooks.IgnoreUnattendedGroups = true })
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.waitUntil("the invited member has sent a commit", hasCommitted.Load)
}
