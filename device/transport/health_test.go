package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/bubble"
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

func (s *echoStream) receiveHeartbeat(pingDelay time.Duration) {
	s.receiveData()
	s.conn.deliverResponses(&korvelv1.ServerFrame{PingDelayMs: uint32(pingDelay.Milliseconds())})
}

func TestClientPingsOnlyWhenAHeartbeatIsLate(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		stream, random := startEchoStream(t), rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			delay := time.Duration(1+random.IntN(20)) * time.Second
			stream.receiveHeartbeat(delay)
			time.Sleep(delay - time.Millisecond)
		}
		if count := stream.requestCount.Load(); count != 0 {
			t.Errorf("the client sent %d pings, expected none", count)
		}
		stream.receiveHeartbeat(time.Second)
		stream.isSilent.Store(true)
		start := time.Now()
		<-stream.conn.suspected
		if delay, expected := time.Since(start), time.Second+minReadTimeout/suspectDivisor; delay != expected {
			t.Errorf("the node was suspect after %v, expected %v", delay, expected)
		}
	})
}

func TestReturnToTheForegroundChecksTheNodeAtOnce(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		stream := startEchoStream(t)
		stream.conn.setBackground(true)
		stream.receiveHeartbeat(maxIdlePingDelay)
		stream.isSilent.Store(true)
		time.Sleep(time.Second)
		start := time.Now()
		stream.conn.setBackground(false)
		<-stream.conn.suspected
		if delay := time.Since(start); delay > time.Second {
			t.Errorf("the node was suspect after %v, expected at most 1s", delay)
		}
	})
}

func TestSilentNodeBecomesSuspectAndTimesOut(t *testing.T) {
	for hasRequest, maxDelay := range map[bool]time.Duration{true: time.Second, false: maxIdlePingDelay + time.Second} {
		bubble.RunTest(t, func(t *testing.T) {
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

func TestBusyNodeIsSuspectLaterForALimitedTime(t *testing.T) {
	const openDuration = 900 * time.Millisecond
	for uptime, expected := range map[time.Duration]time.Duration{
		time.Second:      3 * openDuration,
		busyNodeDuration: minBusyPingDelay + minReadTimeout/suspectDivisor,
	} {
		bubble.RunTest(t, func(t *testing.T) {
			stream := startEchoStream(t)
			stream.conn.mutex.Lock()
			stream.conn.health.busyOpenDuration = openDuration
			stream.conn.mutex.Unlock()
			time.Sleep(uptime)
			stream.receiveHeartbeat(maxIdlePingDelay)
			stream.isSilent.Store(true)
			start := time.Now()
			stream.conn.enqueue(t.Context(), buildPing(), callOptions{})
			<-stream.conn.suspected
			if delay := time.Since(start); delay != expected {
				t.Errorf("after an uptime of %v the node was suspect after %v, expected %v", uptime, delay, expected)
			}
		})
	}
}

// backgroundStream reports each ClientFrame.is_background.
type backgroundStream struct {
	Stream
	values chan<- bool
}

func (s backgroundStream) Send(frame *korvelv1.ClientFrame) error {
	if frame.IsBackground != nil {
		s.values <- *frame.IsBackground
	}
	return s.Stream.Send(frame)
}

func TestBackgroundStateReachesEachConnection(t *testing.T) {
	config, values := startFakeNode(t, fakeNode{}), make(chan bool, 100)
	config.OpenStream = func(ctx context.Context, raw net.Conn, address string, tlsConfig *tls.Config) (Stream, error) {
		stream, err := OpenGRPCStream(ctx, raw, address, tlsConfig)
		return backgroundStream{stream, values}, err
	}
	client := Dial(config)
	defer client.Close()
	client.OpenSession("kofi", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Handler{})
	if <-values {
		t.Error("a new client is in the background")
	}
	client.SetBackground(true)
	for !<-values {
	}
	client.Reconnect()
	if !<-values {
		t.Error("the next connection is in the foreground")
	}
}
