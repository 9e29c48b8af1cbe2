package deviceengine_test

import (
	"context"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
)

func TestWokenDeviceFindsItsMessagesInAFewRequests(t *testing.T) {
	// Three of the requests are needed only if the gateway does not follow all groups yet.
	const groupCount, maxRequestCount = 200, 10
	h := newHarness(t)
	phone, colleague, groups := h.enrolUser(), h.enrolUser(), make([]deviceengine.GroupID, groupCount)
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
		phone = h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), func(config *deviceengine.Config) { config.Client = client })
		h.requireNoError(phone.Sync(h.ctx))
		phone.Disconnect()
		if requestCount.Load() > maxRequestCount || fetchCount.Load() > 0 {
			t.Errorf("%d changed groups took %d requests with %d fetches, expected at most %d and none",
				changedCount, requestCount.Load(), fetchCount.Load(), maxRequestCount)
		}
		for range changedCount {
			h.receiveEvent(phone, deviceengine.EventMessage)
		}
	}
}
