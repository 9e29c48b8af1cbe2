package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// lossyLink connects a client to two nodes that answer at once. Only the current connection is ever stalled, as by
// TCP's retransmission timeout, so a new one always opens.
type lossyLink struct {
	client      *Client
	session     *Session
	current     atomic.Pointer[stallingStream]
	openedCount atomic.Int32
	isUrgent    atomic.Bool
	endCause    atomic.Pointer[string]
}

type stallingStream struct {
	ctx          context.Context
	address      string
	frames       chan *korvelv1.ServerFrame
	stallEndTime atomic.Pointer[time.Time]
}

func (s *stallingStream) Send(frame *korvelv1.ClientFrame) error {
	for _, request := range frame.Requests {
		s.frames <- &korvelv1.ServerFrame{Responses: []*korvelv1.Response{{Id: request.Id}}}
	}
	return nil
}

func (s *stallingStream) Recv() (*korvelv1.ServerFrame, error) {
	select {
	case frame := <-s.frames:
		return frame, backoff.Sleep(s.ctx, max(time.Until(*s.stallEndTime.Load()), time.Millisecond))
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func startLossyLink(t *testing.T) *lossyLink {
	link := &lossyLink{}
	link.client = Dial(Config{
		Addresses: []string{"preferred", "other"}, PreferredAddress: "preferred",
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			socket, _ := net.Pipe()
			return socket, nil
		},
		OpenStream: func(ctx context.Context, _ net.Conn, address string, _ *tls.Config) (Stream, error) {
			stream := &stallingStream{ctx: ctx, address: address, frames: make(chan *korvelv1.ServerFrame, 100)}
			stream.frames <- &korvelv1.ServerFrame{Hello: &korvelv1.Hello{}}
			stream.stallEndTime.Store(new(time.Now()))
			link.current.Store(stream)
			link.openedCount.Add(1)
			return stream, nil
		},
		ObserveConnectionEnd: func(end ConnectionEnd) { link.endCause.Store(&end.Cause) },
	})
	t.Cleanup(link.client.Close)
	link.session = link.client.OpenSession("kofi", testKey, Handler{HasPendingRevocation: link.isUrgent.Load})
	time.Sleep(time.Second)
	return link
}

// callDuringStall returns the duration of a call at whose start the connection stalls for stallDuration.
func (l *lossyLink) callDuringStall(t *testing.T, stallDuration time.Duration) time.Duration {
	startTime := time.Now()
	l.current.Load().stallEndTime.Store(new(startTime.Add(stallDuration)))
	if _, err := l.session.Call(t.Context(), sendRequest); err != nil {
		t.Fatal(err)
	}
	defer time.Sleep(10 * time.Millisecond) // The ping's answer follows.
	return time.Since(startTime)
}

// congest stalls the connection as three and four consecutive losses of a segment do.
func (l *lossyLink) congest(t *testing.T) {
	for _, milliseconds := range []time.Duration{1400, 1400, 3000} {
		l.callDuringStall(t, milliseconds*time.Millisecond)
	}
}

func TestConnectionSurvivesRetransmissionTimeoutsOfAFullLink(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		link := startLossyLink(t)
		for range 30 {
			link.congest(t)
		}
		if count := link.openedCount.Load(); count > 4 {
			t.Errorf("the client opened %d connections, expected the first, two replacements and one return", count)
		}
	})
}

func TestSilentNodeIsReplacedAfterCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		quietDuration, maxDuration time.Duration
		isUrgent                   bool
	}{
		"at once":             {0, 5400 * time.Millisecond, false},
		"during a revocation": {0, 2 * time.Second, true},
		"90 s later":          {90 * time.Second, 2 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				link := startLossyLink(t)
				link.congest(t)
				time.Sleep(c.quietDuration + 100*time.Millisecond)
				link.isUrgent.Store(c.isUrgent)
				duration := link.callDuringStall(t, time.Hour)
				if cause := *link.endCause.Load(); duration > c.maxDuration || cause != errNodeSilent.Error() {
					t.Errorf("the call took %v, expected at most %v; the connection ended with %q", duration, c.maxDuration, cause)
				}
			})
		})
	}
}

func TestReturnOverAFullLinkIsPostponedForALimitedTime(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		link := startLossyLink(t)
		for link.congest(t); link.current.Load().address == "preferred"; {
			link.callDuringStall(t, time.Hour)
		}
		startTime := time.Now()
		for link.current.Load().address != "preferred" && time.Since(startTime) < time.Hour {
			link.callDuringStall(t, 1400*time.Millisecond)
		}
		if delay := time.Since(startTime); delay < 25*time.Second || delay > 70*time.Second {
			t.Errorf("the client returned after %v, expected 25 to 70 s", delay)
		}
	})
}

func TestSingleFailuresDoNotDelayTheNextFailover(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		link := startLossyLink(t)
		for range 5 {
			if duration := link.callDuringStall(t, time.Hour); duration > 1400*time.Millisecond {
				t.Fatalf("the call took %v, expected at most 1.4 s", duration)
			}
			time.Sleep(45 * time.Second)
		}
	})
}
