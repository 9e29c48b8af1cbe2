package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAuthenticationWaitsForTheCorrectedClock(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const correctedUnixMs = 1234
		var unixMs atomic.Int64
		g := Start(Config{
			Router: newBackend(t).Router(gatewayNode), BuildHello: func() *korvelv1.Hello { return &korvelv1.Hello{} },
			ReadTime: func() time.Time { return time.UnixMilli(unixMs.Load()) },
			RunAfterClockPoll: func(run func()) {
				time.AfterFunc(250*time.Millisecond, func() {
					unixMs.Store(correctedUnixMs)
					run()
				})
			},
		})
		t.Cleanup(g.Close)
		s := connectClient(t, g).newSession("kofi")
		response := s.waitForResponse(s.sendRequest(s.buildAuthentication()))
		if response.GetAuthenticate().GetUnixMs() != correctedUnixMs {
			t.Errorf("the response is %v, expected the time %d", response, correctedUnixMs)
		}
	})
}
