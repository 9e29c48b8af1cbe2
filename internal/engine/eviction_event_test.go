package engine_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// drainChangeKinds empties the inbox of d, and returns the kinds of the changes of user.
func (h *harness) drainChangeKinds(d *fixture.Device, user string) (kinds []engine.MemberChangeKind) {
	cancelled, cancel := context.WithCancel(h.ctx)
	cancel()
	for event, err := d.Receive(cancelled); err == nil; event, err = d.Receive(cancelled) {
		h.requireNoError(d.Acknowledge(event))
		for _, change := range event.Changes {
			if change.User == user {
				kinds = append(kinds, change.Kind)
			}
		}
	}
	return kinds
}

// The sender verifies the eviction from an attestation, and applies a commit before that arrives.
func TestCommitDuringTheFirstDepositCausesNoFalseEvent(t *testing.T) {
	tier.SkipIfShort(t)
	for name, expected := range map[string]engine.MemberChangeKind{
		"removal of another user": engine.MemberEvicted,
		"removal of the user":     engine.MemberRemoved,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p, laptop, colleague, other := h.startProxy(), h.enrolUser(), h.enrolUser(), h.enrolUser()
			phone, sender := h.linkDevice(laptop), h.enrolUser(p.configureDevice, withoutBackgroundCommits)
			group := h.createGroup(colleague, phone, other)
			h.evictUser(group, colleague, laptop, phone)
			position, err := colleague.AddMembers(h.ctx, group, sender.User())
			h.requireNoError(err)
			epoch := position.Epoch + 1
			h.waitForAttestation(colleague, group, epoch)
			body := &korvelv1.Request_GetEvictions{GetEvictions: &korvelv1.GetEvictionsRequest{Epoch: epoch}}
			evidence, err := h.copyDevice(colleague, group).session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: body})
			h.requireNoError(errors.Join(err, sender.SyncGroup(h.ctx, group)))

			var requestID atomic.Uint64
			isRequested := make(chan struct{})
			p.observeRequest.Store(new(func(request *korvelv1.Request) {
				if request.GetGetEvictions() != nil && requestID.CompareAndSwap(0, request.Id) {
					close(isRequested)
				}
			}))
			var isReleased atomic.Bool
			p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
				frame.Responses = slices.DeleteFunc(frame.Responses, func(r *korvelv1.Response) bool { return r.Id == requestID.Load() })
				if isReleased.CompareAndSwap(true, false) {
					frame.Responses = append(frame.Responses, &korvelv1.Response{Id: requestID.Swap(math.MaxUint64), Body: evidence.Body})
				}
			})
			sendResult := make(chan error, 1)
			go func() { _, err := sender.Send(h.ctx, group, []byte("text")); sendResult <- err }()
			<-isRequested
			removed := map[bool]*fixture.Device{true: phone, false: other}[expected == engine.MemberRemoved]
			h.requireSuccess(colleague.RemoveMembers(h.ctx, group, removed.User()))
			h.requireNoError(sender.SyncGroup(h.ctx, group))
			isReleased.Store(true)
			h.requireNoError(errors.Join(sender.SyncGroup(h.ctx, group), <-sendResult))
			if kinds := h.drainChangeKinds(sender, phone.User()); len(kinds) != 1 || kinds[0] != expected {
				t.Errorf("the user's changes are %v, expected only %v", kinds, expected)
			}
			if expected != engine.MemberRemoved {
				phone.Connect()
				h.requireTexts(phone, group, "text")
			}
		})
	}
}

func TestEndOfAnEvictionWithoutANamingCommitIsReported(t *testing.T) {
	tier.SkipIfShort(t)
	for _, name := range []string{"cancel_rejoin", "restart before the answer", "false answer"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
			phone, sender := h.linkDevice(laptop), h.enrolUser(p.configureDevice)
			group := h.createGroup(colleague, phone, sender)
			h.evictUser(group, sender, laptop, phone)
			h.requireNoError(colleague.SyncGroup(h.ctx, group))
			h.drainChangeKinds(sender, phone.User())
			var isHonest atomic.Bool
			p.setResponseEditor(func(response *korvelv1.Response) {
				switch listed := response.GetEvictions(); {
				case listed == nil || isHonest.Load():
				case name == "restart before the answer":
					response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "injected")}
				case name == "false answer":
					listed.FirstEpochs, listed.RejoiningUsers = nil, nil
				}
			})
			if name != "false answer" {
				body := &korvelv1.Request_CancelRejoin{CancelRejoin: &korvelv1.CancelRejoinRequest{User: phone.User()}}
				_, err := h.copyDevice(colleague, group).session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: body})
				h.requireNoError(err)
			}
			h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
			h.requireNoError(sender.SyncGroup(h.ctx, group))
			if name == "restart before the answer" {
				sender = h.reopenDevice(sender, sender.Config.Store)
				isHonest.Store(true)
				h.requireSuccess(colleague.Send(h.ctx, group, []byte("text")))
			}
			var kinds []engine.MemberChangeKind
			h.waitUntil("the sender reports a change", func() bool {
				kinds = h.drainChangeKinds(sender, phone.User())
				return len(kinds) > 0
			})
			h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
			expected := []engine.MemberChangeKind{engine.MemberRemovedByService}
			if name == "false answer" { // The next deposit reports the reader again.
				expected = append(expected, engine.MemberEvicted)
			}
			if kinds = append(kinds, h.drainChangeKinds(sender, phone.User())...); !slices.Equal(kinds, expected) {
				t.Errorf("the user's changes are %v, expected %v", kinds, expected)
			}
		})
	}
}
