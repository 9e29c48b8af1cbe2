package flowcontrol

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/bubble"
)

type recordedRequest struct {
	Ticket
	isStarted, isExpired, hasLostCaller atomic.Bool
}

func (r *recordedRequest) StartRequest()     { r.isStarted.Store(true) }
func (r *recordedRequest) IsAbandoned() bool { return r.hasLostCaller.Load() }
func (r *recordedRequest) ExpireRequest()    { r.isExpired.Store(true) }

// fillWindow returns a function that submits a request to a full window, and one of its active requests.
func fillWindow(kind traffic.Kind) (submit func(request Request) *recordedRequest, active *recordedRequest) {
	controller := NewController(Config{Layout: modelLayout, MaxBytes: 256 << 20})
	submit = func(request Request) *recordedRequest {
		r := new(recordedRequest)
		request.Kind, request.Session, request.Shard = kind, new(Usage), shard.NewID(shard.KindGroup, 0)
		controller.Admit(&r.Ticket, request)
		r.Submit(r)
		return r
	}
	for range traffic.InitialWindowCount {
		active = submit(Request{})
	}
	return submit, active
}

func TestRequestDoesNotStartAfterItsTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		submit, active := fillWindow(traffic.KindWrite)
		short, long := submit(Request{Timeout: time.Second}), submit(Request{Timeout: 2 * time.Second})
		time.Sleep(time.Second)
		active.Release(false)
		synctest.Wait()
		if short.isStarted.Load() || !short.isExpired.Load() || !long.isStarted.Load() {
			t.Error("expected the request with the short timeout to expire, and the other to take its slot")
		}
	})
}

func TestRequestOfAnEndedSessionTakesNoSlot(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		submit, active := fillWindow(traffic.KindRead)
		abandoned, awaited := submit(Request{}), submit(Request{})
		abandoned.hasLostCaller.Store(true)
		active.Release(false)
		synctest.Wait()
		if !abandoned.isExpired.Load() || !awaited.isStarted.Load() {
			t.Error("expected the abandoned request to be dropped, and the other to take its slot")
		}
	})
}

func TestOldestCallsStartFirstButCannotExcludeOthers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		submit, active := fillWindow(traffic.KindMessage)
		recent := submit(Request{})
		var expectedOrder []*recordedRequest
		for index := range time.Duration(traffic.NewestShareDivisor) {
			expectedOrder = slices.Insert(expectedOrder, 0, submit(Request{Waited: (10 + index) * time.Second}))
		}
		for index, expected := range slices.Insert(expectedOrder, traffic.NewestShareDivisor-1, recent) {
			wasStarted := expected.isStarted.Load()
			active.Release(false)
			synctest.Wait()
			if active = expected; wasStarted || !expected.isStarted.Load() {
				t.Fatalf("start %d went to another request", index)
			}
		}
	})
}

func TestQueuedMessageDoesNotStartJustBeforeItsTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		submit, active := fillWindow(traffic.KindMessage)
		late := submit(Request{Waited: 59 * time.Second, Timeout: time.Second})
		active.Release(false)
		synctest.Wait()
		if !late.isExpired.Load() {
			t.Error("a message started with 1 s of 60 left")
		}
	})
}

// The shard has unlimited capacity, and a disk whose syncs take 10 to 210 ms.
func TestVariableLatencyDoesNotLimitThroughput(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const requestCount, requestInterval = 6000, 5 * time.Millisecond
		controller, random := NewController(Config{Layout: modelLayout, MaxBytes: 256 << 20}), rand.New(rand.NewPCG(1, 2))
		for range requestCount {
			latency := time.Duration(10+random.IntN(200)) * time.Millisecond
			r := &delayedRequest{getLatency: func() time.Duration { return latency }}
			controller.Admit(&r.Ticket, Request{Kind: traffic.KindMessage, Session: new(Usage), Shard: shard.NewID(shard.KindGroup, 0)})
			r.Submit(r)
			time.Sleep(requestInterval)
		}
		if count := controller.CountBytes() / traffic.RequestOverheadBytes; count > int64(time.Second/requestInterval) {
			t.Errorf("%d of %d requests are unanswered, expected those of at most 1 s", count, requestCount)
		}
		time.Sleep(time.Minute)
	})
}

// The shard has unlimited capacity. Its syncs suddenly take long, and each covers the requests that started before it.
func TestSlowSyncsDoNotLimitThroughput(t *testing.T) {
	const requestInterval, healthyDuration, slowDuration = 8 * time.Millisecond, 4 * time.Second, 12 * time.Second
	const syncDuration = 400 * time.Millisecond
	bubble.RunTest(t, func(t *testing.T) {
		controller, startTime := NewController(Config{Layout: modelLayout, MaxBytes: 256 << 20}), time.Now()
		getLatency := func() time.Duration {
			if elapsed := time.Since(startTime); elapsed > healthyDuration {
				return 2*syncDuration - elapsed%syncDuration
			}
			return 30 * time.Millisecond
		}
		for time.Since(startTime) < healthyDuration+slowDuration {
			r := &delayedRequest{getLatency: getLatency}
			controller.Admit(&r.Ticket, Request{Kind: traffic.KindMessage, Session: new(Usage), Shard: shard.NewID(shard.KindGroup, 0)})
			r.Submit(r)
			time.Sleep(requestInterval)
		}
		if count := controller.CountBytes() / traffic.RequestOverheadBytes; count > int64(2*time.Second/requestInterval) {
			t.Errorf("%d requests are unanswered after %v of slow syncs, expected those of at most 2 s", count, slowDuration)
		}
		time.Sleep(time.Minute)
	})
}

type delayedRequest struct {
	Ticket
	getLatency func() time.Duration
}

func (r *delayedRequest) StartRequest()     { time.AfterFunc(r.getLatency(), func() { r.Release(true) }) }
func (r *delayedRequest) IsAbandoned() bool { return false }
func (r *delayedRequest) ExpireRequest()    { r.Release(false) }
