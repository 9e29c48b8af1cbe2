package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/gateway/session"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var smallLimits = Limits{MaxRequestBytes: 512 * traffic.RequestOverheadBytes}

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

func openSessions(t *testing.T, g *Gateway, count int) (sessions []*testSession) {
	client := connectClient(t, g)
	for index := range count {
		sessions = append(sessions, client.openSession(fmt.Sprint("user", index)))
	}
	return sessions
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
		sessions := openSessions(t, g, 60)
		phone := client.openSession("kofi")
		b.holdReplies(servicepb.MethodDeviceRequest)
		for _, s := range sessions {
			s.sendUntilRefused(selectGroup)
		}
		b.interceptReply.Store(nil)
		phone.expectCode(buildCommit(testGroup, 1), korvelv1.Error_OVERLOADED)
		reporter := client.openSession("cold reporter")
		reporter.expectCode(&korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}}, codeSuccess)
		reporter.expectCode(buildFetch(testGroup), korvelv1.Error_OVERLOADED)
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

func TestPipelinedAccountReadsCannotStarveOthers(t *testing.T) {
	runWithGateway(t, smallLimits, func(t *testing.T, b *backend, g *Gateway) {
		client := connectClient(t, g)
		light := client.openSession("light")
		b.holdReplies(servicepb.MethodDeviceRequest)
		for range 8 {
			heavy := client.openSession("heavy")
			for range 200 {
				heavy.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}})
			}
		}
		synctest.Wait()
		b.interceptReply.Store(nil)
		light.expectCode(buildSend(testGroup, 1), codeSuccess)
	})
}

func TestDefaultLimitsAdmitRefreshOfLargeAccount(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const groupCount = 3000
		s := connectClient(t, g).openSession("kofi")
		b.revokeDevice("kofi", []byte("stolen"))
		synctest.Wait()
		b.holdReplies(servicepb.MethodDeviceRequest)
		for index := range groupCount {
			s.sendRequest(buildCommit(buildGroupID(index), 4<<10))
		}
		synctest.Wait()
		if len(b.listServed()) != groupCount {
			t.Fatalf("%d commits are in flight, expected %d", len(b.listServed()), groupCount)
		}
	})
}

func TestRefreshesPipelinedBehindAuthenticationHavePriority(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const commitCount = 4 * traffic.InitialWindowCount
		b.revokeDevice("kofi", []byte("stolen"))
		for user, expectedCount := range map[string]int64{"kofi": commitCount, "ama": 0} {
			s := connectClient(t, g).newSession(user)
			held := b.holdReplies(servicepb.MethodGetDeviceState)
			authenticationID := s.sendRequest(s.buildAuthentication())
			for range commitCount {
				s.sendRequest(buildCommit(testGroup, 1))
			}
			synctest.Wait()
			var priorityCount atomic.Int64
			b.interceptReply.Store(new(func(request shard.Request, send func()) {
				if request.Method != servicepb.MethodDeviceRequest {
					send()
				} else if request.Class == traffic.Revocation {
					priorityCount.Add(1)
				}
			}))
			(<-held)()
			s.expectResponseCode(authenticationID, codeSuccess)
			synctest.Wait()
			if count := priorityCount.Load(); count != expectedCount {
				t.Errorf("%d commits of %s are in flight with priority, expected %d", count, user, expectedCount)
			}
		}
	})
}

func TestSessionLimits(t *testing.T) {
	runWithGateway(t, Limits{MaxSessions: session.MaxSessionsPerDevice + 1}, func(t *testing.T, _ *backend, g *Gateway) {
		client := connectClient(t, g)
		first := client.openSession("kofi")
		for range session.MaxSessionsPerDevice {
			client.newSession("kofi").expectCode(first.buildAuthentication(), codeSuccess)
		}
		first.expectCode(buildFetch(testGroup), korvelv1.Error_OVERLOADED)
		other := client.openSession("ama")
		last := client.newSession("yaw")
		last.expectCode(last.buildAuthentication(), korvelv1.Error_OVERLOADED)
		last.expectCode(buildFetch(testGroup), korvelv1.Error_OVERLOADED)
		other.expectCode(&korvelv1.Request{Body: &korvelv1.Request_CloseSession{CloseSession: &korvelv1.CloseSessionRequest{}}}, codeSuccess)
		last.expectCode(last.buildAuthentication(), codeSuccess)
	})
}

func TestUnenrolledKeysCannotExhaustSessions(t *testing.T) {
	runWithGateway(t, Limits{MaxSessions: 3}, func(t *testing.T, _ *backend, g *Gateway) {
		client := connectClient(t, g)
		oldest := client.openSession(unenrolledUser)
		for range 3 {
			client.openSession(unenrolledUser)
		}
		oldest.expectCode(&korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}}, korvelv1.Error_OVERLOADED)
		client.openSession("kofi")
		client.openSession("ama")
	})
}

// The shards serve 1,000 requests a second in arrival order, and clients offer 3,000.
func TestOverloadKeepsSharedQueueShort(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, selectGroup := openSessions(t, g, 30), newGroupGenerator()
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

// The shards have unlimited capacity, and a latency that depends only on the time.
func TestNothingIsShedBelowCapacity(t *testing.T) {
	const normalLatency = 5 * time.Millisecond
	for name, getLatency := range map[string]func(elapsed time.Duration) time.Duration{
		"distant replicas": func(time.Duration) time.Duration { return 400 * time.Millisecond },
		"failovers": func(elapsed time.Duration) time.Duration {
			return max(normalLatency, 2*time.Second-(elapsed+2*time.Second)%(3*time.Second))
		},
		"latency spikes": func(elapsed time.Duration) time.Duration {
			return normalLatency + elapsed/time.Second%2*300*time.Millisecond
		},
	} {
		runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
			sessions, selectGroup, start := openSessions(t, g, 30), newGroupGenerator(), time.Now()
			b.interceptReply.Store(new(func(_ shard.Request, send func()) { time.AfterFunc(getLatency(time.Since(start)), send) }))
			var ids []uint64
			for ; time.Since(start) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
				for _, s := range sessions {
					ids = append(ids, s.sendRequest(buildSend(selectGroup(), 1)))
				}
			}
			for _, id := range ids {
				if refusal := sessions[0].waitForResponse(id).GetError(); refusal != nil {
					t.Fatalf("%s: request %d was refused: %v", name, id, refusal)
				}
			}
		})
	}
}

// Devices that reconnect together fetch 40,000 groups from shards that serve 10,000 a second.
func TestFetchBurstIsNeitherShedNorQueuedAtShards(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		var sessions []*testSession
		for range 50 {
			sessions = append(sessions, connectClient(t, g).openSession(fmt.Sprint("user", len(sessions))))
			for len(sessions)%16 != 0 {
				sessions = append(sessions, sessions[len(sessions)-1].openSession(fmt.Sprint("user", len(sessions))))
			}
		}
		queue, selectGroup, ids := b.holdReplies(servicepb.MethodDeviceRequest), newGroupGenerator(), map[*testSession][]uint64{}
		for _, s := range slices.Repeat(sessions, 50) {
			id := selectGroup()
			ids[s] = append(ids[s], s.sendRequest(buildGetJoin(id)))
		}
		for range 450 {
			time.Sleep(10 * time.Millisecond)
			if len(queue) > 5000 {
				t.Fatalf("%d requests are queued at the shards", len(queue))
			}
			for range min(100, len(queue)) {
				(<-queue)()
			}
		}
		for s, requestIDs := range ids {
			for _, id := range requestIDs {
				s.expectResponseCode(id, codeSuccess)
			}
		}
	})
}

// Windows that share a bottleneck get unequal shares of it, so the reads of one may wait for the whole burst.
func TestReadsAreShedOnlyAtTheirDeadline(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const servedCount = int(6 * time.Second / controlInterval)
		var sessions []*testSession
		for index := range 3 * traffic.InitialWindowCount {
			sessions = append(sessions, connectClient(t, g).openSession(fmt.Sprint("user", index)))
		}
		replies, lastID := b.holdReplies(servicepb.MethodDeviceRequest), uint64(0)
		for _, s := range sessions {
			lastID = s.sendRequest(buildGetJoin(testGroup))
			synctest.Wait()
		}
		for range servedCount {
			time.Sleep(controlInterval)
			(<-replies)()
		}
		synctest.Wait()
		if count := int(g.flow.GetPoolBytes(traffic.KindRead) / traffic.RequestOverheadBytes); count != len(sessions)-servedCount {
			t.Fatalf("%d reads are unanswered, expected %d", count, len(sessions)-servedCount)
		}
		sessions[len(sessions)-1].expectResponseCode(lastID, korvelv1.Error_OVERLOADED)
	})
}

// fillWindow makes heavy occupy every slot of testGroup's window, and queue as many requests again.
func fillWindow(b *backend, heavy *testSession) (replies <-chan func(), lastID uint64) {
	replies = b.holdReplies(servicepb.MethodDeviceRequest)
	for range 2 * traffic.InitialWindowCount {
		lastID = heavy.sendRequest(buildSend(testGroup, 1))
	}
	synctest.Wait()
	return replies, lastID
}

func TestWindowServesLightSessionFirstAndShedsAfterTimeout(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, selectGroup := openSessions(t, g, 2), newGroupGenerator()
		replies, lastID := fillWindow(b, sessions[0])
		otherGroup := selectGroup()
		for servicepb.LocateGroup(testLayout, otherGroup[:]) != servicepb.LocateGroup(testLayout, testGroup[:]) {
			otherGroup = selectGroup()
		}
		sessions[1].sendRequest(buildSend(otherGroup, 1))
		synctest.Wait()
		(<-replies)()
		synctest.Wait()
		if served := b.listServed(); len(served) != traffic.InitialWindowCount+1 || served[traffic.InitialWindowCount].Caller.User != sessions[1].user {
			t.Errorf("%d requests were served, expected the light session's as number %d", len(served), traffic.InitialWindowCount+1)
		}
		sessions[0].expectResponseCode(lastID, korvelv1.Error_OVERLOADED)
	})
}

func TestOnlySomeWritesThatFollowAConflictSkipAFullWindow(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions := openSessions(t, g, 2)
		fillWindow(b, sessions[0])
		for range 2 * traffic.MaxRepeatCount {
			request := buildSend(testGroup, 1)
			request.FollowsConflict = true
			sessions[1].sendRequest(request)
		}
		synctest.Wait()
		if count := len(b.listServed()) - traffic.InitialWindowCount; count != traffic.MaxRepeatCount {
			t.Errorf("%d requests skipped the window, expected %d", count, traffic.MaxRepeatCount)
		}
	})
}

// P6
func TestQueuedRequestOfRevokedDeviceIsNotServed(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		stolen := connectClient(t, g).openSession("kofi")
		replies, lastID := fillWindow(b, stolen)
		b.revokeDevice(stolen.user, stolen.getPublicKey())
		synctest.Wait()
		(<-replies)()
		stolen.expectResponseCode(lastID, korvelv1.Error_DEVICE_REVOKED)
		if count := len(b.listServed()); count != traffic.InitialWindowCount {
			t.Errorf("%d requests were served, expected %d", count, traffic.InitialWindowCount)
		}
	})
}
