package transport

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// probeStream receives frames once, and records the latest acknowledgement.
type probeStream struct {
	Stream
	frames             chan *korvelv1.ServerFrame
	acknowledgedOffset atomic.Uint64
}

func (s *probeStream) Recv() (*korvelv1.ServerFrame, error) {
	if frame, isOpen := <-s.frames; isOpen {
		return frame, nil
	}
	return nil, io.EOF
}

func (s *probeStream) Send(frame *korvelv1.ClientFrame) error {
	if frame.AcknowledgedOffset != nil {
		s.acknowledgedOffset.Store(*frame.AcknowledgedOffset)
	}
	return nil
}

// An earlier acknowledgement could precede the close_session of a session that then gets no push.
func TestProbeIsAcknowledgedAfterThePushesOfItsFrame(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		stream, conn := &probeStream{frames: make(chan *korvelv1.ServerFrame, 1)}, newConnection(t.Context())
		conn.stream = stream
		handler := Handler{GroupUpdate: func(*korvelv1.GroupUpdate) {
			synctest.Wait()
			if offset := stream.acknowledgedOffset.Load(); offset != 0 {
				t.Errorf("offset %d was acknowledged before the push was delivered", offset)
			}
		}}
		stream.frames <- &korvelv1.ServerFrame{GroupUpdates: []*korvelv1.GroupUpdate{{SessionIds: []uint32{1}}}, ProbeOffset: 7}
		close(stream.frames)
		conn.run(&Client{current: conn, sessions: map[uint32]*Session{1: {handler: handler}}})
		synctest.Wait()
		if offset := stream.acknowledgedOffset.Load(); offset != 7 {
			t.Errorf("offset %d was acknowledged, expected 7", offset)
		}
	})
}
