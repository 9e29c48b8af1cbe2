package gateway

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c *testClient) setBackground(isBackground bool) {
	c.input <- wirefield.EncodeMessage(&korvelv1.ClientFrame{IsBackground: &isBackground})
	synctest.Wait()
}

// meanSilence is the time from a node's failure until the ping. For active devices its limits are those of 0.2.0.
func TestHeartbeatsAreRareAtAnyRateOfPushes(t *testing.T) {
	for _, test := range []struct{ pushRate, maxHeartbeatRate, maxMeanSilence float64 }{
		{0.001, 0.056, 10}, {0.34, 0.055, 5.1}, {1, 0.1, 3}, {2.8, 0.15, 1.22},
	} {
		h, random := heartbeat{slot: &heartbeatSlot{}, pingDelay: initialPingDelay}, rand.New(rand.NewPCG(1, 2))
		var frameTime time.Duration
		var heartbeatCount, silenceIntegral float64
		writeFrame := func(frame []byte, now time.Duration) {
			gap := (now - frameTime).Seconds()
			silenceIntegral, frameTime = silenceIntegral+gap*(h.pingDelay.Seconds()-gap/2), now
			h.stampFrame(frame, now)
		}
		for now := time.Duration(0); now < 24*time.Hour; {
			now += time.Duration(random.ExpFloat64() / test.pushRate * float64(time.Second))
			for ; h.slot.isDue(now); heartbeatCount++ {
				writeFrame(nil, time.Duration(h.slot.dueTime.Load()))
			}
			h.hasPushes = true
			writeFrame([]byte{}, now)
		}
		rate, meanSilence := heartbeatCount/frameTime.Seconds(), silenceIntegral/frameTime.Seconds()
		t.Logf("%g pushes and %.3f heartbeats a second, mean silence %.2f s", test.pushRate, rate, meanSilence)
		if rate > test.maxHeartbeatRate || meanSilence > test.maxMeanSilence {
			t.Errorf("%+v: %.3f heartbeats a second and a mean silence of %.2f s", test, rate, meanSilence)
		}
	}
}

func TestEachFrameArrivesWithinTheAnnouncedDelay(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s, unaware := connectClient(t, g).openSession("kofi", testGroup), connectClient(t, g).openSession("kofi")
		unawareBytes, deadline := unaware.receivedBytes.Load(), time.Now().Add(initialPingDelay)
		s.mutex.Lock()
		s.observeFrame = func(frame *korvelv1.ServerFrame) {
			if time.Until(deadline) < heartbeatMargin-controlInterval {
				t.Errorf("a frame arrived only %v before the client's ping", time.Until(deadline))
			}
			deadline = time.Now().Add(time.Duration(frame.PingDelayMs) * time.Millisecond)
		}
		s.mutex.Unlock()
		random := rand.New(rand.NewPCG(1, 2))
		for range 40 {
			s.setBackground(random.IntN(3) == 0)
			b.appendRecord(testGroup, nil, nil, nil)
			time.Sleep(time.Duration(random.ExpFloat64() * float64(10*time.Second)))
		}
		time.Sleep(activeDuration + 2*korvelv1.MaxPingDelay)
		s.disconnect()
		synctest.Wait()
		if time.Now().After(deadline) || unaware.receivedBytes.Load() != unawareBytes {
			t.Error("the heartbeats stopped, or went to a client that did not ask for them")
		}
		if outboxes := g.heartbeats.listDueOutboxes(readClock() + time.Hour); len(outboxes) != 0 {
			t.Errorf("%d closed connections still have a heartbeat", len(outboxes))
		}
	})
}

// runInBackground passes a session in the background, for which three messages have waited for 9 s.
func runInBackground(t *testing.T, test func(*backend, *testSession)) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi", "amara"}, nil)
		s := connectClient(t, g).openSession("kofi")
		s.expectCode(buildResume([]groupID{testGroup}, false), codeSuccess)
		s.setBackground(true)
		time.Sleep(initialPingDelay)
		for range 3 {
			b.appendRecord(testGroup, nil, nil, nil)
			time.Sleep(3 * time.Second)
		}
		if pushes := s.getPushes(); pushes.head != 0 {
			t.Fatalf("the device has %+v, expected nothing yet", pushes)
		}
		test(b, s)
		expectMetric(t, g, "deferred_pushes_total", 0)
	})
}

func TestOnlyMessagesWaitInTheBackground(t *testing.T) {
	for name, act := range map[string]func(*backend, *testSession){
		"timeout":    func(*backend, *testSession) { time.Sleep(time.Second) },
		"foreground": func(_ *backend, s *testSession) { s.setBackground(false) },
		"request":    func(_ *backend, s *testSession) { s.sendRequest(buildPing()) },
		"commit":     func(b *backend, _ *testSession) { b.appendRefresh(testGroup, "amara") },
		"full batch": func(b *backend, _ *testSession) { b.appendRecord(testGroup, make([]byte, 8<<10), nil, nil) },
		"account update": func(b *backend, _ *testSession) {
			b.publisher.PublishAccountUpdate(servicepb.LocateAccount(testLayout, "kofi"), "kofi", &korvelv1.AccountUpdate{HeadSequence: 1})
		},
		"invitation": func(b *backend, s *testSession) {
			request := &servicepb.MemberPushRequest{Update: &korvelv1.GroupUpdate{GroupId: testGroup[:]}}
			b.publisher.PushToOneMember(s.ctx, testGroupShard, request, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBackground(t, func(b *backend, s *testSession) {
				act(b, s)
				synctest.Wait()
				if sequences := s.getPushes().sequences; len(sequences) < 3 || sequences[0] != 2 || sequences[2] != 4 {
					s.t.Errorf("the device has the records %v, expected 2, 3 and 4 at once", sequences)
				}
			})
		})
	}
}

func TestRevokedDeviceInTheBackgroundLosesItsBatch(t *testing.T) { // P6
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		s.setBackground(true)
		time.Sleep(initialPingDelay)
		b.appendRecord(testGroup, nil, nil, nil)
		synctest.Wait()
		b.revokeDevice("kofi", s.getPublicKey())
		synctest.Wait()
		endCode := s.getPushes().endCode
		time.Sleep(korvelv1.MaxPingDelay)
		if sequences := s.getPushes().sequences; endCode != korvelv1.Error_DEVICE_REVOKED || len(sequences) != 0 {
			t.Errorf("the session ended with %v and has the records %v, expected DEVICE_REVOKED at once and none",
				endCode, sequences)
		}
	})
}
