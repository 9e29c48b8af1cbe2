package deviceengine_test

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRepairReplacesALeafThatTheMalformedCommitUpdated(t *testing.T) {
	h := newHarness(t)
	repairerProxy, phoneProxy := h.startProxy(), h.startProxy()
	invitations, repaired := make(chan *korvelv1.CommitInvitation, 2), make(chan struct{})
	repairerProxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, update := range frame.GroupUpdates {
			if update.CommitInvitation != nil {
				invitations <- update.CommitInvitation
				update.CommitInvitation = nil
			}
		}
	})
	g := createLockedGroup(h, 2, repairerProxy.configureDevice)
	repairer, laptop := g.members[0], g.members[1]
	phone := h.linkDevice(laptop, phoneProxy.configureDevice, func(config *deviceengine.Config) { config.Hooks.DelegateRefreshes = true })
	h.requireDelivery(g.group, repairer, phone)
	var isAnswered atomic.Bool
	phoneProxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		frame.AccountUpdates = nil // Only the group's log tells the phone that its leaf is refreshed.
		for _, response := range frame.Responses {
			if response.GetCommit() != nil { // The phone must not fall back to its own commit.
				isAnswered.Store(true)
				<-repaired
			}
		}
	})
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))

	func() {
		defer close(repaired)
		h.waitUntil("the invitation has expired", func() bool { return len(invitations) > 0 && isAnswered.Load() })
		update, err := mls.ParseMessage((<-invitations).Proposals[0].Body)
		h.requireNoError(err)
		result := g.createUnusableCommit(g.Config, g.Groups[g.group].Group, mls.CommitOptions{References: []*mls.Message{update}})
		g.submitOuterCommit(result.Message, result.GroupInfo)
		g.waitForEpochCount(repairEpochCount, repairer)
	}()
	g.requireEpochCount(repairEpochCount, repairer, phone)
}

// The phone's leaf is unchanged, but it could not replay to the commit that covers its proposal.
func TestSiblingBehindAMalformedCommitReadsTheMessagesAfterItsRefresh(t *testing.T) {
	h := newHarness(t)
	g := createLockedGroup(h, 2)
	colleague, laptop := g.members[0], g.members[1]
	var resyncCount atomic.Int64
	phone := h.linkDevice(laptop, countRefreshAttempts(&resyncCount, true), func(config *deviceengine.Config) {
		config.Hooks.DelegateRefreshes, config.TakeoverTimeout = true, time.Nanosecond
	})
	reporter := h.linkDevice(laptop, func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
	phone.Disconnect()
	laptop.Disconnect()
	g.acquireRepairLease()
	g.submitMalformedCommit()
	h.requireSuccess(reporter.Revoke(h.ctx, laptop.ID())) // No KeyPackage remains with which to replace the leaf.
	reporter.Disconnect()
	h.requireNoError(colleague.ResyncGroup(h.ctx, g.group))

	phone.Connect()
	h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
	if resyncCount.Load() == 0 {
		t.Error("the refresh was delegated, expected a resync")
	}
	h.requireSuccess(colleague.Send(h.ctx, g.group, nil))
	h.receiveEvent(phone, deviceengine.EventMessage)
}
