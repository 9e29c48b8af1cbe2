package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// subscribeAfter subscribes to testGroup as a device does after a change of node.
func (s *testSession) subscribeAfter(cursor uint64, maxRecordBytes uint32) *testSession {
	s.expectCode(buildSubscribeAfter(cursor, maxRecordBytes), codeSuccess)
	return s
}

func buildSubscribeAfter(cursor uint64, maxRecordBytes uint32) *korvelv1.Request {
	request := buildSubscribe(testGroup)
	request.GetSubscribe().Groups[0].Sequence, request.GetSubscribe().MaxRecordBytes = cursor, maxRecordBytes
	return request
}

// With a third of the replicas lost, each write waits for the slower of the other two. The rate for
// each core is that of a remaining node of workloads/peak.toml.
func TestSlowReplicaDoesNotReduceMessageThroughput(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, selectGroup, start := openSessions(t, g, 40), newGroupGenerator(), time.Now()
		b.interceptReply.Store(new(func(_ shard.Request, send func()) {
			if time.Since(start) < 2*time.Second {
				time.AfterFunc(30*time.Millisecond, send)
			} else {
				time.AfterFunc(700*time.Millisecond, send)
			}
		}))
		var ids []uint64
		for ; time.Since(start) < 22*time.Second; time.Sleep(100 * time.Millisecond) {
			for _, s := range sessions {
				ids = append(ids, s.sendRequest(buildSend(selectGroup(), 1)))
			}
		}
		for _, id := range ids {
			sessions[0].expectResponseCode(id, codeSuccess)
		}
	})
}

// The limit and the number of devices are a sixteenth of those of a node of workloads/peak.toml.
func TestSubscriptionBacklogIsNotShedAndDelaysNoOtherRequest(t *testing.T) {
	runWithGateway(t, Limits{MaxRequestBytes: Limits{}.WithDefaults().MaxRequestBytes / 16}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, resident, selectGroup := openSessions(t, g, 11000/16), connectClient(t, g).openSession("kofi"), newGroupGenerator()
		released := make(chan struct{})
		b.interceptReply.Store(new(func(_ shard.Request, send func()) { go func() { <-released; send() }() }))
		var ids []uint64
		for _, s := range sessions {
			groups := make([]groupID, groupsPerDevice)
			for index := range groups {
				groups[index] = selectGroup()
			}
			ids = append(ids, s.sendRequest(buildSubscribe(groups...)))
		}
		const readCount = 3 * congestedReadCount
		for range readCount {
			ids = append(ids, sessions[0].sendRequest(buildSend(testGroup, 1)))
			resident.sendRequest(buildGetJoin(testGroup))
		}
		synctest.Wait()
		if len(b.listServed()) != 2*readCount {
			t.Errorf("%d requests passed the subscriptions, expected %d", len(b.listServed()), 2*readCount)
		}
		close(released)
		for _, id := range ids {
			sessions[0].expectResponseCode(id, codeSuccess)
		}
	})
}

func TestArrivingMemberIsPushedRecentRecords(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const recordBytes, unlimitedBytes = 1000, 1 << 20
		b.appendRecord(testGroup, nil, []string{"kofi", "removed"}, nil)
		client := connectClient(t, g)
		for range 2 {
			client.openSession("kofi", testGroup)
		}
		b.appendRecord(testGroup, nil, nil, nil)
		joinSequence := b.appendRecord(testGroup, make([]byte, recordBytes), []string{"added"}, nil)
		b.appendRecord(testGroup, make([]byte, recordBytes), nil, []string{"removed"})
		b.appendRecord(testGroup, make([]byte, recordBytes), nil, nil)
		synctest.Wait()
		client.openSession("added").subscribeAfter(joinSequence-1, unlimitedBytes).expectPushes(5, 3, 4, 5)
		client.openSession("added").subscribeAfter(joinSequence-2, unlimitedBytes).expectPushes(5)
		client.openSession("removed").subscribeAfter(joinSequence, unlimitedBytes).expectPushes(4)
		client.openSession("outsider").subscribeAfter(joinSequence, unlimitedBytes).expectPushes(0)
		client.openSession("kofi").subscribeAfter(joinSequence, recordBytes*3/2).expectPushes(5, 4)
		client.openSession("kofi").subscribeAfter(joinSequence, 0).expectPushes(5)
	})
}

func TestArrivingSessionsShareOneCopyOfAMissedRecord(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const recordBytes = 32 << 10
		b.appendRecord(testGroup, nil, []string{"kofi", "user0", "user1", "user2"}, nil)
		for range 2 {
			connectClient(t, g).openSession("kofi", testGroup)
		}
		b.appendRecord(testGroup, make([]byte, recordBytes), nil, nil)
		sessions := openSessions(t, g, 3)
		b.interceptReply.Store(new(func(_ shard.Request, send func()) { time.AfterFunc(push.ReadTimeout/2, send) }))
		for _, s := range sessions {
			s.sendRequest(buildSubscribeAfter(1, 2*recordBytes))
			synctest.Wait()
		}
		for _, s := range sessions {
			s.expectPushes(2, 2)
		}
		if byteCount := sessions[0].receivedBytes.Load(); byteCount > 2*recordBytes || len(b.listServed()) > 0 {
			t.Errorf("the connection received %d bytes after %d fetches, expected one copy and none", byteCount, len(b.listServed()))
		}
	})
}

// P6
func TestRecordsOfLapsedLeaseArePushedExceptToRevokedDevice(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.leaseTerm = time.Second
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		phone, stolen := connectClient(t, g).openSession("kofi", testGroup), connectClient(t, g).openSession("kofi", testGroup)
		grants := b.holdReplies(servicepb.MethodRenewLease)
		time.Sleep(2 * b.leaseTerm)
		b.revokeDevice(stolen.user, stolen.getPublicKey())
		b.appendRecord(testGroup, nil, nil, nil)
		b.appendRecord(testGroup, nil, nil, nil)
		phone.expectPushes(1)
		b.interceptReply.Store(nil)
		(<-grants)()
		phone.expectPushes(3, 2, 3)
		stolen.expectPushes(1)
	})
}
