package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// coldRouter delays each query of a group shard beyond the timeout of a call that has no deadline.
type coldRouter struct{ shard.Router }

func (r coldRouter) CallAsync(ctx context.Context, id shard.ID, method shard.Method, payload []byte, callback func([]byte, error)) {
	if method != servicepb.MethodFollowTopics || id.Kind() != shard.KindGroup {
		r.Router.CallAsync(ctx, id, method, payload, callback)
		return
	}
	go func() {
		if !shard.SleepContext(ctx, 8*time.Second) || traffic.GetDeadline(ctx) == 0 {
			callback(nil, context.DeadlineExceeded)
		} else {
			r.Router.CallAsync(ctx, id, method, payload, callback)
		}
	}()
}

func TestIndexLoadsFromLeadersWithColdCaches(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		b := newBackend(t)
		g := Start(Config{Router: coldRouter{b.Router(gatewayNode)}, BuildHello: func() *korvelv1.Hello { return &korvelv1.Hello{} }})
		t.Cleanup(g.Close)
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi")
		s.sendRequest(buildSubscribe(testGroup))
		time.Sleep(20 * time.Second)
		head := b.appendRecord(testGroup, nil, nil, nil)
		waitUntil(t, "the record is pushed", func() bool { return s.getPushes().head == head })
	})
}

// newSlowLink returns a Link whose window stays at its minimum once it has carried some traffic.
func newSlowLink(t *testing.T) (link *traffic.Link) {
	const delay = 150 * time.Millisecond
	return traffic.NewLink(traffic.KindNodeLink, func(probe traffic.Probe) {
		if t.Context().Err() == nil {
			time.AfterFunc(delay, func() { link.AcknowledgeProbe(probe, delay) })
		}
	})
}

// The backlog is many times as large as the record cache, and the node's link is full.
func TestCatchUpOnFullLinkReadsEachRecordAboutOnce(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const sessionCount, groupsPerSession, recordBytes = 20, 20, 20 << 10
		b := newBackend(t)
		g := b.startGateway(t, Config{Link: newSlowLink(t), Limits: Limits{MaxOutputBytes: 128 << 10},
			ExchangePushLag: func(time.Duration) time.Duration { return 0 }})
		var sessions []*testSession
		var ids []groupID
		for index := range sessionCount {
			user := fmt.Sprint("user", index)
			own := b.createGroups(groupsPerSession, user)
			sessions, ids = append(sessions, connectClient(t, g).openSession(user, own...)), append(ids, own...)
		}
		var readCount atomic.Int64
		b.interceptReply.Store(new(func(request shard.Request, send func()) {
			if request.Method == servicepb.MethodReadRecords {
				var input servicepb.ReadRecordsRequest
				_ = input.UnmarshalVT(request.Payload)
				readCount.Add(int64(len(input.Cursors)))
			}
			send()
		}))
		for _, id := range ids {
			b.appendRecord(id, make([]byte, recordBytes), nil, nil)
		}
		time.Sleep(2 * time.Minute)
		for _, s := range sessions {
			if count := len(s.getPushes().sequences); count < groupsPerSession {
				t.Fatalf("%s received %d records, expected %d", s.user, count, groupsPerSession)
			}
		}
		if count := int(readCount.Load()); count == 0 || count > len(ids)*3/2 {
			t.Errorf("the gateway made %d reads for %d records, expected about one for each", count, len(ids))
		}
		t.Logf("%d reads for %d records", readCount.Load(), len(ids))
	})
}

func TestReplyToWritePassesDownloadsOnFullLink(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const readerCount = 16
		b := newBackend(t)
		g := b.startGateway(t, Config{Link: newSlowLink(t), ExchangePushLag: func(time.Duration) time.Duration { return 0 }})
		for index := range readerCount {
			reader := connectClient(t, g).openSession(fmt.Sprint("user", index))
			reader.expectCode(buildSend(testGroup, 1), korvelv1.Error_UNSPECIFIED)
			for range 8 {
				reader.sendRequest(buildFetch(testGroup))
			}
		}
		sender := connectClient(t, g).openSession("kofi")
		time.Sleep(time.Second)
		b.interceptReply.Store(new(func(request shard.Request, send func()) {
			if request.Method != servicepb.MethodDeviceRequest {
				send()
				return
			}
			refusal := korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "%*s", 2*maxUnmeteredResponseBytes, "")
			request.Reply(wirefield.EncodeMessage(servicepb.NewErrorResponse(refusal)), nil)
		}))
		start := time.Now()
		sender.expectCode(buildSend(testGroup, 1), korvelv1.Error_WRONG_EPOCH)
		elapsed, downloadWait := time.Since(start), g.link.GetStatistics().WaitDurations[traffic.QueueDownload]
		if elapsed > time.Second/2 || downloadWait < time.Second/2 {
			t.Errorf("the refusal took %v and a download has waited for %v, expected at most and at least 0.5s",
				elapsed, downloadWait)
		}
	})
}

func TestDownloadOfASenderPassesThoseOfOtherDevices(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const readerCount = 64
		g := newBackend(t).startGateway(t, Config{Link: newSlowLink(t), ExchangePushLag: func(time.Duration) time.Duration { return 0 }})
		for index := range readerCount {
			connectClient(t, g).openSession(fmt.Sprint("user", index)).sendRequest(buildFetch(testGroup))
		}
		sender := connectClient(t, g).openSession("kofi")
		sender.expectCode(buildSend(testGroup, 1), korvelv1.Error_UNSPECIFIED)
		sender.expectCode(buildFetch(testGroup), korvelv1.Error_UNSPECIFIED)
		if g.link.GetStatistics().WaitDurations[traffic.QueueCatchUp] == 0 {
			t.Error("the sender's download was the last")
		}
	})
}

// startOverloadedGateway returns once 40 connections have been offered several times the capacity of its link for
// 20 s. That continues until stopLoad is called.
func startOverloadedGateway(t *testing.T, b *backend) (g *Gateway, stopLoad func()) {
	const connectionCount, recordBytes = 40, 8 << 10
	g = b.startGateway(t, Config{Link: newSlowLink(t), ExchangePushLag: func(time.Duration) time.Duration { return 0 }})
	var users []string
	for index := range connectionCount {
		users = append(users, fmt.Sprint("user", index))
	}
	id := b.createGroups(1, users...)[0]
	for _, user := range users {
		connectClient(t, g).openSession(user, id)
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	go func() {
		for shard.SleepContext(ctx, time.Second) {
			b.appendRecord(id, make([]byte, recordBytes), nil, nil)
		}
	}()
	time.Sleep(20 * time.Second)
	return g, stopLoad
}

func TestLightConnectionKeepsUpOnOverloadedLink(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const recordCount, recordBytes, interval, maxMeanDelay = 480, 400, 250 * time.Millisecond, 2 * time.Second
		b := newBackend(t)
		id := b.createGroups(1, "kofi")[0]
		g, stopLoad := startOverloadedGateway(t, b)
		defer stopLoad()
		s := connectClient(t, g).openSession("kofi", id)
		var totalDelay time.Duration
		for range recordCount {
			head := b.appendRecord(id, make([]byte, recordBytes), nil, nil)
			time.Sleep(interval)
			totalDelay += time.Duration(head-s.getPushes().head) * interval
		}
		if mean := totalDelay / recordCount; mean > maxMeanDelay {
			t.Errorf("the mean delay of the light connection's pushes is %v, expected at most %v", mean, maxMeanDelay)
		}
	})
}

func TestMoveIsRefusedWhileCatchUpWaitsForTheLink(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		g, stopLoad := startOverloadedGateway(t, newBackend(t))
		expectLimit := func(state, expected string) {
			if limit, _ := g.admitConnection([]string{korvelv1.OptionalProtocol}); limit != expected {
				t.Errorf("%s the overload, a move met the limit %q, expected %q", state, limit, expected)
			}
		}
		expectLimit("during", "moves")
		stopLoad()
		time.Sleep(2 * time.Minute)
		expectLimit("after", "")
	})
}
