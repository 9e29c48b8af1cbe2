package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestUnacknowledgedOutputIsBoundedAndPassedByRevocation(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		frame, _ := (&korvelv1.ClientFrame{AcknowledgedOffset: new(uint64)}).MarshalVT()
		s.input <- frame
		for range 3 {
			s.sendRequest(buildFetch(testGroup))
		}
		synctest.Wait()
		s.expectCode(&korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}}, codeSuccess)
		if byteCount, limit := s.receivedBytes.Load(), traffic.KindDeviceLink.GetPolicy().Window.InitialSize*3/2; byteCount > limit {
			t.Errorf("the client was sent %d bytes, expected at most %d", byteCount, limit)
		}
		err := <-s.serveError
		synctest.Wait()
		if !errors.Is(err, errSlowReader) || g.outputBytes.Load() != 0 {
			t.Errorf("the connection ended with %v and holds %d bytes, expected %v", err, g.outputBytes.Load(), errSlowReader)
		}
	})
}

func TestFullReadQueueDoesNotWaitForAcknowledgementsBehindIt(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		frame, _ := (&korvelv1.ClientFrame{AcknowledgedOffset: new(uint64)}).MarshalVT()
		s.input <- frame
		start := time.Now()
		for range 2 * maxQueuedReadBytes / queuedReadOverheadBytes {
			s.sendRequest(buildFetch(testGroup))
		}
		s.expectCode(buildPing(), codeSuccess)
		if time.Since(start) >= writeTimeout {
			t.Error("the gateway stopped reading until its write timeout")
		}
	})
}
