package gateway

import (
	"errors"
	"testing"
	"testing/synctest"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestInvalidFragmentEndsConnectionAndReleasesItsMemory(t *testing.T) {
	const fragmentBytes = 2 * freeInputBytes
	for secondOffset, expected := range map[uint32]error{1: errMalformedFrame, fragmentBytes: errInputExhausted} {
		runWithGateway(t, Limits{MaxInputBytes: 1}, func(t *testing.T, _ *backend, g *Gateway) {
			client := connectClient(t, g)
			for _, offset := range []uint32{0, secondOffset} {
				fragment := &korvelv1.Fragment{Offset: offset, Data: make([]byte, fragmentBytes)}
				frame, _ := (&korvelv1.ClientFrame{Fragment: fragment}).MarshalVT()
				client.input <- frame
			}
			err := <-client.serveError
			synctest.Wait()
			if !errors.Is(err, expected) || g.inputBytes.Load() != 0 {
				t.Errorf("the connection ended with %v and holds %d bytes, expected %v", err, g.inputBytes.Load(), expected)
			}
		})
	}
}
