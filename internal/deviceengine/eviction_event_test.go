package deviceengine_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// drainChangeKinds empties the inbox of d, and returns the kinds of the changes of user.
func (h *harness) drainChangeKinds(d *fixture.Device, user string) (kinds []deviceengine.MemberChangeKind) {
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
	for name, expected := range map[string]deviceengine.MemberChangeKind{
		"removal of another user": deviceengine.MemberEvicted,
		"removal of the user":     deviceengine.MemberRemoved,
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
			removed := map[bool]*fixture.Device{true: phone, false: other}[expected == deviceengine.MemberRemoved]
			h.requireSuccess(colleague.RemoveMembers(h.ctx, group, removed.User()))
			h.requireNoError(sender.SyncGroup(h.ctx, group))
			isReleased.Store(true)
			h.requireNoError(errors.Join(sender.SyncGroup(h.ctx, group), <-sendResult))
			if kinds := h.drainChangeKinds(sender, phone.User()); len(kinds) != 1 || kinds[0] != expected {
				t.Errorf("the user's changes are %v, expected only %v", kinds, expected)
			}
			if expected != deviceengine.MemberRemoved {
				phone.Connect()
				h.requireTexts(phone, group, "text")
			}
		})
	}
}
