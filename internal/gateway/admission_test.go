package gateway

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var smallLimits = Limits{MaxRequestBytes: 512 * requestOverheadBytes}

// sendUntilRefused sends to the groups that selectGroup returns, whose shards must not reply.
func (s *testSession) sendUntilRefused(selectGroup func() groupID) *korvelv1.Response {
	for {
		id := s.sendRequest(buildSend(selectGroup(), 1))
		synctest.Wait()
		s.mutex.Lock()
		response := s.responses[id]
		s.mutex.Unlock()
		if response != nil {
			s.expectResponseCode(id, korvelv1.Error_OVERLOADED)
			return response
		}
	}
}

func newGroupGenerator() func() groupID {
	index := 100
	return func() groupID {
		index++
		return buildGroupID(index)
	}
}

func TestOneSessionOrGroupCannotStarveOthers(t *testing.T) {
	for scope, selectGroup := range map[string]func() groupID{"session": newGroupGenerator(), "group": func() groupID { return testGroup }} {
		runWithGateway(t, smallLimits, func(t *testing.T, b *backend, g *Gateway) {
			client := connectClient(t, g)
			heavy, light := client.openSession("heavy"), client.openSession("light")
			b.holdReplies(servicepb.MethodDeviceRequest)
			if refusal := heavy.sendUntilRefused(selectGroup).GetError(); !strings.Contains(refusal.Message, scope) || refusal.RetryAfterMs == 0 {
				t.Errorf("the refusal is %v, expected the limit of a %s and a retry delay", refusal, scope)
			}
			b.interceptReply.Store(nil)
			light.expectCode(buildSend(buildGroupID(2), 1), codeSuccess)
		})
	}
}

func TestRevocationAndRefreshPassSaturatedNode(t *testing.T) {
	runWithGateway(t, smallLimits, func(t *testing.T, b *backend, g *Gateway) {
		client, selectGroup := connectClient(t, g), newGroupGenerator()
		var sessions []*testSession
		for index := range 60 {
			sessions = append(sessions, client.openSession(fmt.Sprint("user", index)))
		}
		phone := client.openSession("kofi")
		b.holdReplies(servicepb.MethodDeviceRequest)
		for _, s := range sessions {
			s.sendUntilRefused(selectGroup)
		}
		b.interceptReply.Store(nil)
		phone.expectCode(buildCommit(testGroup, 1), korvelv1.Error_OVERLOADED)
		reconnecting := client.newSession("reconnecting")
		reconnecting.expectCode(reconnecting.buildAuthentication(), korvelv1.Error_OVERLOADED)
		phone.expectCode(buildPing(), codeSuccess)
		phone.expectCode(&korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}}, codeSuccess)

		publishStatus := func(isDone bool) {
			update := &korvelv1.AccountUpdate{RevocationCount: 1, Revocations: []*korvelv1.RevocationStatus{{Done: isDone}}}
			b.publisher.PublishAccountUpdate(servicepb.LocateAccount(testLayout, "kofi"), "kofi", update)
			synctest.Wait()
		}
		publishStatus(false)
		phone.expectCode(buildCommit(testGroup, 1), codeSuccess)
		phone.expectCode(buildSend(testGroup, 1), korvelv1.Error_OVERLOADED)
		publishStatus(true)
		phone.expectCode(buildCommit(testGroup, 1), korvelv1.Error_OVERLOADED)
	})
}

func TestDefaultLimitsAdmitRefreshOfLargeAccount(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const groupCount = 3000
		s := connectClient(t, g).openSession("kofi")
		b.holdReplies(servicepb.MethodDeviceRequest)
		for index := range groupCount {
			s.sendRequest(buildCommit(buildGroupID(index), 4<<10))
		}
		if synctest.Wait(); len(b.listServed()) != groupCount {
			t.Fatalf("%d commits are in flight, expected %d", len(b.listServed()), groupCount)
		}
	})
}

func TestSessionLimits(t *testing.T) {
	runWithGateway(t, Limits{MaxSessions: maxSessionsPerDevice + 1}, func(t *testing.T, _ *backend, g *Gateway) {
		client := connectClient(t, g)
		first := client.openSession("kofi")
		for range maxSessionsPerDevice {
			client.newSession("kofi").expectCode(first.buildAuthentication(), codeSuccess)
		}
		first.expectCode(buildFetch(testGroup), korvelv1.Error_OVERLOADED)
		other := client.openSession("ama")
		last := client.newSession("yaw")
		last.expectCode(last.buildAuthentication(), korvelv1.Error_OVERLOADED)
		other.expectCode(&korvelv1.Request{Body: &korvelv1.Request_CloseSession{CloseSession: &korvelv1.CloseSessionRequest{}}}, codeSuccess)
		last.expectCode(last.buildAuthentication(), codeSuccess)
	})
}

func TestUnenrolledKeysCannotExhaustSessions(t *testing.T) {
	runWithGateway(t, Limits{MaxSessions: 3}, func(t *testing.T, _ *backend, g *Gateway) {
		client := connectClient(t, g)
		client.openSession(unenrolledUser)
		second := client.newSession(unenrolledUser)
		second.expectCode(second.buildAuthentication(), korvelv1.Error_OVERLOADED)
		client.openSession("kofi")
		client.openSession("ama")
	})
}

// The shards serve 1,000 requests a second in arrival order, and clients offer 3,000.
func TestOverloadKeepsSharedQueueShort(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		client, selectGroup := connectClient(t, g), newGroupGenerator()
		var sessions []*testSession
		for index := range 30 {
			sessions = append(sessions, client.openSession(fmt.Sprint("user", index)))
		}
		const stepCount, servedPerStep = 1000, 10
		queue, servedCount, maxQueueLength := b.holdReplies(servicepb.MethodDeviceRequest), 0, 0
		for range stepCount {
			for _, s := range sessions {
				s.sendRequest(buildSend(selectGroup(), 1))
			}
			time.Sleep(10 * time.Millisecond)
			maxQueueLength = max(maxQueueLength, len(queue))
			for range min(servedPerStep, len(queue)) {
				(<-queue)()
				servedCount++
			}
		}
		t.Logf("served %d requests with a queue of at most %d", servedCount, maxQueueLength)
		if servedCount < stepCount*servedPerStep*95/100 || maxQueueLength > 1000 {
			t.Error("expected 95% utilisation with at most one second of queue")
		}
	})
}

func TestWindowRecoversAfterCongestion(t *testing.T) {
	a := &admission{maxBytes: Limits{}.WithDefaults().MaxRequestBytes}
	w := a.addWindow(otherLatencyTarget)
	runIntervals := func(latency time.Duration, usage int64) int64 {
		for range 12 {
			w.usage.Store(usage)
			now := readClock()
			w.recordCompletion(now, now+latency)
			w.adjustLimit(a.getMaxWindowBytes())
		}
		return w.limit.Load()
	}
	if limit := runIntervals(time.Second, maxWindowCostBytes); limit != a.getMaxWindowBytes() {
		t.Errorf("single slow requests reduced the limit to %d", limit)
	}
	if limit := runIntervals(time.Second, minWindowBytes); limit != minWindowBytes {
		t.Errorf("the limit under congestion is %d, expected %d", limit, minWindowBytes)
	}
	if limit := runIntervals(0, minWindowBytes); limit != a.getMaxWindowBytes() {
		t.Errorf("the limit after congestion is %d, expected %d", limit, a.getMaxWindowBytes())
	}
}
