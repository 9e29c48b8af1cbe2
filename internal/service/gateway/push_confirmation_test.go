package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/session"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// delayedEnd postpones HandleEnd until canEnd is closed, as a busy node's scheduler can.
type delayedEnd struct {
	session.Owner
	canEnd chan struct{}
}

func (d delayedEnd) HandleEnd() {
	<-d.canEnd
	d.Owner.HandleEnd()
}

func TestAcknowledgementConfirmsOnlySessionsThatReceivePushes(t *testing.T) {
	for name, test := range map[string]struct {
		request             *korvelv1.Request
		expectedReportCount int32
	}{
		"open":   {buildPing(), 0},
		"closed": {&korvelv1.Request{Body: &korvelv1.Request_CloseSession{CloseSession: &korvelv1.CloseSessionRequest{}}}, 1},
		"moved":  {&korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: &korvelv1.SubscribeRequest{EndPushes: true}}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
				s := connectClient(t, g).openSession("kofi")
				var probeOffset atomic.Uint64
				s.mutex.Lock()
				s.observeFrame = func(frame *korvelv1.ServerFrame) { probeOffset.CompareAndSwap(0, frame.ProbeOffset) }
				s.mutex.Unlock()
				acknowledgeProbe := func() {
					s.input <- wirefield.EncodeMessage(&korvelv1.ClientFrame{AcknowledgedOffset: new(probeOffset.Load())})
					synctest.Wait()
				}
				acknowledgeProbe() // Offset 0 enables the probes.
				users := wirefield.EncodeMessage(&servicepb.UserList{Users: []string{"kofi"}})
				if _, err := b.Router(1).CallNode(t.Context(), gatewayNode, servicepb.NodeMethodConfirmPushes, users); err != nil {
					t.Fatal(err)
				}
				waitUntil(t, "the probe arrives", func() bool { return probeOffset.Load() != 0 })

				canEnd := make(chan struct{})
				for served := range g.sessions.VisitSessions {
					served.Owner = delayedEnd{served.Owner, canEnd}
				}
				s.expectCode(test.request, codeSuccess)
				acknowledgeProbe()
				close(canEnd)
				s.disconnect()
				synctest.Wait()
				if count := b.reportCount.Load(); count != test.expectedReportCount {
					t.Errorf("the gateway reported the messages %d times, expected %d", count, test.expectedReportCount)
				}
			})
		})
	}
}
