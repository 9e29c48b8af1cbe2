package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// echoStream answers every request after a round trip, unless it is silent.
type echoStream struct {
	Stream
	conn         *connection
	isSilent     atomic.Bool
	requestCount atomic.Int64
}

func startEchoStream(t *testing.T) *echoStream {
	s := &echoStream{conn: newConnection(t.Context())}
	s.conn.stream = s
	s.receiveData()
	s.conn.startHealthChecks(minReadTimeout)
	return s
}

func (s *echoStream) receiveData() { s.conn.health.lastReadTime.Store(int64(traffic.ReadClock())) }

func (s *echoStream) Send(frame *korvelv1.ClientFrame) error {
	for _, request := range frame.Requests {
		s.requestCount.Add(1)
		time.AfterFunc(50*time.Millisecond, func() {
			if !s.isSilent.Load() {
				s.receiveData()
				s.conn.deliverResponses(&korvelv1.ServerFrame{Responses: []*korvelv1.Response{{Id: request.Id}}})
			}
		})
	}
	return nil
}

func TestPingsAreRareAtAnyRateOfPushes(t *testing.T) {
	for pushRate, maxPingRate := range map[float64]float64{0.001: 0.055, 0.34: 0.04, 2.8: 0.1} {
		synctest.Test(t, func(t *testing.T) {
			stream, random, start := startEchoStream(t), rand.New(rand.NewPCG(1, 2)), time.Now()
			for time.Since(start) < time.Hour {
				time.Sleep(time.Duration(random.ExpFloat64() / pushRate * float64(time.Second)))
				stream.receiveData()
				stream.conn.deliverResponses(&korvelv1.ServerFrame{GroupUpdates: []*korvelv1.GroupUpdate{{}}})
			}
			pingRate := float64(stream.requestCount.Load()) / time.Since(start).Seconds()
			t.Logf("%.3f pings a second at %g pushes a second", pingRate, pushRate)
			if err := stream.conn.ctx.Err(); err != nil || pingRate > maxPingRate {
				t.Errorf("expected at most %g pings a second; error %v", maxPingRate, err)
			}
		})
	}
}

func TestSilentNodeBecomesSuspectAndTimesOut(t *testing.T) {
	for hasRequest, maxDelay := range map[bool]time.Duration{true: time.Second, false: maxIdlePingDelay + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			stream := startEchoStream(t)
			time.Sleep(time.Hour)
			stream.isSilent.Store(true)
			start := time.Now()
			if hasRequest {
				stream.conn.enqueue(t.Context(), buildPing(), callOptions{})
			}
			<-stream.conn.suspected
			delay := time.Since(start)
			<-stream.conn.ctx.Done()
			if cause := context.Cause(stream.conn.ctx); delay > maxDelay || !errors.Is(cause, errReadTimeout) {
				t.Errorf("the node was suspect after %v, expected at most %v; cause %v", delay, maxDelay, cause)
			}
		})
	}
}
