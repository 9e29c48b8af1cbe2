package engine_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestWokenDeviceFindsItsMessagesInAFewRequests(t *testing.T) {
	tier.SkipIfShort(t)
	// Three of the requests are needed only if the gateway does not follow all groups yet.
	const groupCount, maxRequestCount = 200, 10
	h := newHarness(t)
	phone, colleague, groups := h.enrolUser(), h.enrolUser(), make([]engine.GroupID, groupCount)
	h.requireNoError(fixture.RunParallel(h.ctx, groupCount, func(ctx context.Context, index int) (err error) {
		groups[index], err = phone.CreateGroupWith(ctx, colleague.User())
		return err
	}))
	for _, changedCount := range []int{1, groupCount / 2} {
		h.requireNoError(phone.Close())
		for _, group := range groups[:changedCount] {
			h.requireSuccess(colleague.Send(h.ctx, group, []byte("news")))
		}
		var requestCount, fetchCount atomic.Int64
		client := h.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
			requestCount.Add(1)
			if attempt.Request.GetFetch() != nil {
				fetchCount.Add(1)
			}
		}})
		phone = h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), func(config *engine.Config) {
			config.Client = client
		})
		h.requireNoError(phone.Sync(h.ctx))
		phone.Disconnect()
		if requestCount.Load() > maxRequestCount || fetchCount.Load() > 0 {
			t.Errorf("%d changed groups took %d requests with %d fetches, expected at most %d and none",
				changedCount, requestCount.Load(), fetchCount.Load(), maxRequestCount)
		}
		for range changedCount {
			h.receiveEvent(phone, engine.EventMessage)
		}
	}
}

// A gateway with a cold index answers a summary late. It then takes the device to know every head that it has listed.
func TestSummaryReportsHeadOfGroupJoinedSinceItsRequest(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	phone, colleague := h.enrolUser(p.configureDevice), h.enrolUser()
	phone.Disconnect()
	var withheld, released atomic.Pointer[korvelv1.Response]
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetSubscribe().GetSummary() != nil {
			withheld.Store(response)
		}
	})
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		frame.GroupUpdates = nil
		frame.Responses = slices.DeleteFunc(frame.Responses, func(r *korvelv1.Response) bool { return r == withheld.Load() })
		if response := released.Swap(nil); response != nil {
			frame.Responses = append(frame.Responses, response)
		}
	})
	phone.Connect()
	h.waitUntil("the summary is answered", func() bool { return withheld.Load() != nil })
	group := h.createGroup(colleague, phone)
	position, err := colleague.UpdateLeaf(h.ctx, group)
	h.requireNoError(err)

	response := withheld.Load().CloneVT()
	response.GetSubscribe().Heads = []*korvelv1.GroupCursor{{GroupId: group[:], Sequence: position.Sequence}}
	released.Store(response)
	h.requireSuccess(phone.ListDevices(h.ctx)) // Its frame carries the response.
	h.waitUntil("the phone applies the commit", func() bool {
		state, err := phone.GetGroup(group)
		return err == nil && state.Sequence == position.Sequence
	})
}
