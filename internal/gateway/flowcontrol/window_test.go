package flowcontrol

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/shard"
)

type recordedRequest struct {
	Ticket
	isStarted, isExpired atomic.Bool
}

func (r *recordedRequest) StartRequest()  { r.isStarted.Store(true) }
func (r *recordedRequest) ExpireRequest() { r.isExpired.Store(true) }

func TestRequestDoesNotStartAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Config{Layout: modelLayout, MaxBytes: 256 << 20})
		submit := func(timeout time.Duration) *recordedRequest {
			r := new(recordedRequest)
			controller.Admit(&r.Ticket, Request{Session: new(Usage), Shard: shard.NewID(shard.KindGroup, 0), Timeout: timeout})
			r.Submit(r)
			return r
		}
		var active *recordedRequest
		for range InitialWindowCount {
			active = submit(0)
		}
		short, long := submit(time.Second), submit(2*time.Second)
		time.Sleep(time.Second)
		active.Release(false)
		synctest.Wait()
		if short.isStarted.Load() || !short.isExpired.Load() || !long.isStarted.Load() {
			t.Error("expected the request with the short timeout to expire, and the other to take its slot")
		}
	})
}
