package gateway

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// createGroups returns count new groups of users.
func (b *backend) createGroups(count int, users ...string) (ids []groupID) {
	for range count {
		ids = append(ids, buildGroupID(len(b.groups)+2))
		b.appendRecord(ids[len(ids)-1], nil, users, nil)
	}
	return ids
}

// buildResume returns the request of a device that has the first record of each of groups.
func buildResume(groups []groupID, isLinearizable bool) *korvelv1.Request {
	subscribe := &korvelv1.SubscribeRequest{Summary: korvelv1.NewGroupSummary(7, len(groups)), IsLinearizable: isLinearizable}
	for _, id := range groups {
		subscribe.Summary.AddCursor(id, 1)
	}
	return &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: subscribe}}
}

// expectChangedGroups checks that the response id lists the heads of expected, and of no other changed group.
func (s *testSession) expectChangedGroups(id uint64, expected ...groupID) *korvelv1.SubscribeResponse {
	s.t.Helper()
	s.expectResponseCode(id, codeSuccess)
	response := s.waitForResponse(id).GetSubscribe()
	var changed []groupID
	for _, head := range response.Heads {
		if head.Sequence != 1 {
			changed = append(changed, groupID(head.GroupId))
		}
	}
	if !slices.Equal(changed, expected) {
		s.t.Fatalf("the changed groups are %x, expected %x", changed, expected)
	}
	return response
}

// countGroupShardCalls counts the later calls other than the reads of open streams.
func (b *backend) countGroupShardCalls() *atomic.Int64 {
	count := new(atomic.Int64)
	b.SetInterceptor(func(id shard.ID, method shard.Method, _ []byte) shardtest.Fault {
		if id.Kind() == shard.KindGroup && method != servicepb.MethodReadStream {
			count.Add(1)
		}
		return shardtest.NoFault
	})
	return count
}

func TestDeviceResumesAtAnotherHomeWithoutGroupShards(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		other := b.startGatewayOnNode(t, gatewayNode+1, Config{})
		ids := b.createGroups(3000, "kofi")
		connectClient(t, other).openSession("ama")
		s := connectClient(t, g).openSession("kofi")
		s.expectChangedGroups(s.sendRequest(buildResume(ids, false)))
		time.Sleep(10 * time.Second)
		s.disconnect()
		time.Sleep(3 * time.Minute)
		ids = append(ids, b.createGroups(1, "kofi")...)
		time.Sleep(time.Second)

		callCount, changed := b.countGroupShardCalls(), ids[len(ids)-1]
		b.appendRecord(changed, nil, nil, nil)
		s = connectClient(t, other).openSession("kofi")
		request := buildResume(ids, false)
		response := s.expectChangedGroups(s.sendRequest(request), changed)
		if byteCount := request.SizeVT() + response.SizeVT(); byteCount > 2048 {
			t.Errorf("the request and its response have %d bytes, expected at most 2048", byteCount)
		}
		if callCount.Load() != 0 {
			t.Errorf("the gateways made %d calls to group shards, expected none", callCount.Load())
		}
		expectMetric(t, other, "record_cache_bytes", 0)
		time.Sleep(push.ReadTimeout)
		request = buildSubscribeAfter(1, 1000)
		request.GetSubscribe().Groups[0].GroupId = changed[:]
		s.expectCode(request, codeSuccess)
		b.appendRecord(changed, nil, nil, nil)
		s.expectPushes(3, 2, 3)
		expectMetric(t, other, "record_reads_total", 1) // Record 2 came without its body, and record 3 with it.
	})
}

func TestOnlyLinearizableComparisonWaitsForTheStreams(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		ids := b.createGroups(50, "kofi")
		s := connectClient(t, g).openSession("kofi")
		s.expectChangedGroups(s.sendRequest(buildResume(ids, false)))
		release := b.holdStreams()
		b.appendRecord(ids[9], nil, nil, nil)
		id := s.sendRequest(buildResume(ids, true))
		s.expectChangedGroups(s.sendRequest(buildResume(ids, false)))
		time.Sleep(time.Second)
		release()
		s.expectChangedGroups(id, ids[9])

		b.SetAvailable(servicepb.LocateGroup(testLayout, ids[0][:]), false)
		s.expectCode(buildResume(ids, true), korvelv1.Error_UNAVAILABLE)
		s.expectChangedGroups(s.sendRequest(buildResume(ids, false)), ids[9])
	})
}

func TestSummaryExposesGroupsThatTheIndexLacks(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		ids := b.createGroups(2, "kofi", "ama")
		b.appendRecord(ids[1], nil, nil, []string{"kofi"})
		b.groupsOfUser["kofi"] = ids[1][:] // The account has yet to learn of either change.
		s := connectClient(t, g).openSession("kofi")
		if response := s.expectChangedGroups(s.sendRequest(buildResume(ids, false))); len(response.ChangedBuckets) != 1 || len(response.Heads) != 0 {
			t.Errorf("the response is %v, expected a changed bucket without heads", response)
		}
	})
}

func TestMalformedSummariesAreRefused(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		for bucketCount, groups := range map[int][]groupID{0: nil, korvelv1.MaxSummaryBuckets + 1: nil, 1: {testGroup}} {
			request := buildSubscribe(groups...)
			request.GetSubscribe().Summary = &korvelv1.GroupSummary{Buckets: make([]uint64, bucketCount)}
			s.expectCode(request, korvelv1.Error_INVALID_ARGUMENT)
		}
	})
}

func TestIndexEvictsUsersWithoutSessionsAtItsLimit(t *testing.T) {
	const maxConnections, groupCount = 4, membershipsPerConnection
	runWithGateway(t, Limits{MaxConnections: maxConnections}, func(t *testing.T, b *backend, g *Gateway) {
		client, ids := connectClient(t, g), b.createGroups(groupCount, "resident")
		resident := client.openSession("resident", ids...)
		for index := range 3 * maxConnections {
			user := fmt.Sprint("user", index)
			connectClient(t, g).openSession(user, b.createGroups(groupCount, user)...).disconnect()
		}
		time.Sleep(10 * time.Second)
		expectMetric(t, g, "memberships", (maxConnections-1)*groupCount)
		b.appendRecord(ids[0], nil, nil, nil)
		resident.expectPushes(2, 2)
	})
}

func TestPresenceIsUnknownAtANewLeader(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s, id := connectClient(t, g).openSession("kofi"), servicepb.LocateAccount(testLayout, "kofi")
		b.changeLeader(id, false)
		if _, isKnown := b.publisher.GetPresence(t.Context(), id, "kofi"); isKnown {
			t.Error("a new leader knows the presence")
		}
		for _, expected := range [][][]byte{{s.getPublicKey()}, nil} {
			time.Sleep(3 * time.Second)
			if keys, isKnown := b.publisher.GetPresence(t.Context(), id, "kofi"); !isKnown || !slices.EqualFunc(keys, expected, slices.Equal) {
				t.Errorf("GetPresence returned %x and %t, expected %x and true", keys, isKnown, expected)
			}
			s.disconnect()
		}
	})
}

func TestSessionThatEndsItsPushesIsStillServed(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s, request := connectClient(t, g).openSession("kofi", testGroup), buildSubscribe()
		request.GetSubscribe().EndPushes = true
		s.expectCode(request, codeSuccess)
		b.appendRecord(testGroup, nil, nil, nil)
		s.expectPushes(1)
		s.expectCode(buildSend(testGroup, 1), codeSuccess)
		s.expectCode(buildResume(nil, false), korvelv1.Error_UNAVAILABLE)
	})
}

func TestAllGatewaysOfASmallClusterFollowUndirectedSessions(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const groupCount = 20
		var others []*Gateway
		for offset := range shard.NodeID(5) {
			others = append(others, b.startGatewayOnNode(t, gatewayNode+1+offset, Config{}))
			connectClient(t, others[offset]).openSession("ama")
		}
		s := connectClient(t, g).openSession("kofi", b.createGroups(groupCount, "kofi")...)
		for _, expected := range []int{groupCount, 0} {
			time.Sleep(4 * time.Minute)
			for _, other := range others {
				expectMetric(t, other, "memberships", expected)
			}
			s.disconnect()
		}
	})
}

func TestRejoinSurvivesTheLossOfItsEventBehindALaggingStream(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		release, body := b.holdStreams(), make([]byte, push.MaxReadBytes*2/3)
		b.appendRecord(testGroup, body, nil, nil)
		b.appendRecord(testGroup, body, nil, []string{"kofi"}) // The next read ends with this event.
		joinSequence := b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s.sendRequest(buildSubscribeAfter(joinSequence, 0))
		releaseLaterReads := b.holdStreams()
		release()
		synctest.Wait()
		b.changeLeader(testGroupShard, true)
		releaseLaterReads()
		time.Sleep(4 * push.ReadTimeout)
		expected := b.appendRecord(testGroup, nil, nil, nil)
		time.Sleep(4 * push.ReadTimeout)
		if head := s.getPushes().head; head != expected {
			t.Errorf("the session has head %d, expected %d", head, expected)
		}
	})
}
