package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
)

func (s *testSession) expectPushes(head uint64, sequences ...uint64) {
	s.t.Helper()
	time.Sleep(2 * push.ReadTimeout)
	if pushes := s.getPushes(); pushes.head != head || !slices.Equal(pushes.sequences, sequences) {
		s.t.Fatalf("%s has head %d and records %v, expected %d and %v", s.user, pushes.head, pushes.sequences, head, sequences)
	}
}

var testGroupShard = servicepb.LocateGroup(testLayout, testGroup[:])

// readMetric returns the value of a counter or gauge of g.
func readMetric(t testing.TB, g *Gateway, name string) int {
	t.Helper()
	registry := prometheus.NewRegistry()
	registry.MustRegister(g.ListCollectors()...)
	families, err := registry.Gather()
	for _, family := range families {
		if metric := family.Metric[0]; family.GetName() == metricPrefix+name {
			return int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
		}
	}
	t.Fatalf("metric %s is absent: %v", name, err)
	return 0
}

func expectMetric(t testing.TB, g *Gateway, name string, expected int) {
	t.Helper()
	if value := readMetric(t, g, name); value != expected {
		t.Errorf("%s is %d, expected %d", name, value, expected)
	}
}

// holdStreams blocks further reads of all streams until release is called.
func (b *backend) holdStreams() (release func()) {
	released := make(chan struct{})
	b.SetInterceptor(func(_ shard.ID, method shard.Method, _ []byte) shardtest.Fault {
		if method == servicepb.MethodReadStream {
			<-released
		}
		return shardtest.NoFault
	})
	time.Sleep(2 * push.ReadTimeout)
	return func() { close(released) }
}

func TestOnlyMembersReceiveRecords(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"member", "removed"}, nil)
		client := connectClient(t, g)
		member, removed, outsider := client.openSession("member", testGroup), client.openSession("removed", testGroup), client.openSession("outsider", testGroup)
		member.expectCode(buildSubscribe(testGroup), codeSuccess)
		b.appendRecord(testGroup, nil, nil, []string{"removed"})
		b.appendRecord(testGroup, nil, nil, nil)
		b.appendRecord(testGroup, make([]byte, servicepb.MaxPushedRecordBytes/2), nil, nil)
		b.appendRecord(testGroup, make([]byte, servicepb.MaxPushedRecordBytes), nil, nil)
		member.expectPushes(5, 2, 3, 4)
		removed.expectPushes(2, 2)
		outsider.expectPushes(0)
		client.openSession("removed", testGroup).expectPushes(2)
	})
}

func TestLostRemovalIsDetected(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"member", "removed"}, nil)
		client := connectClient(t, g)
		member, removed := client.openSession("member", testGroup), client.openSession("removed", testGroup)
		b.mutex.Lock()
		b.applyRecord(testGroup, nil, nil, []string{"removed"}) // is not published
		b.mutex.Unlock()
		b.appendRecord(testGroup, nil, nil, nil)
		member.expectPushes(3, 2, 3)
		removed.expectPushes(2)
	})
}

func TestRemovalOvertakesReadAccess(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"member", "removed"}, nil)
		client := connectClient(t, g)
		member, removed := client.openSession("member", testGroup), client.openSession("removed")
		held := b.holdReplies(servicepb.MethodGetHeads)
		id := removed.sendRequest(buildSubscribe(testGroup))
		sendOldAccess := <-held
		b.interceptReply.Store(nil)
		b.appendRecord(testGroup, nil, nil, []string{"removed"})
		synctest.Wait()
		sendOldAccess()
		removed.expectResponseCode(id, codeSuccess)
		b.appendRecord(testGroup, nil, nil, nil)
		member.expectPushes(3, 2, 3)
		removed.expectPushes(2)
	})
}

func TestSubscriptionsSurviveLeaderChange(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		for _, id := range testLayout.ListShards(shard.KindAccount, shard.KindGroup) {
			b.changeLeader(id, false)
		}
		waitUntil(t, "the account's head is pushed", func() bool { return s.getPushes().accountUpdateCount > 0 })
		time.Sleep(push.ReadTimeout)
		b.appendRecord(testGroup, nil, nil, nil)
		s.expectPushes(2, 2)
	})
}

// createGroupsOfOneShard creates groups of the user kofi on the shard of testGroup.
func createGroupsOfOneShard(b *backend, count int) (ids []groupID) {
	for selectGroup := newGroupGenerator(); len(ids) < count; {
		if id := selectGroup(); servicepb.LocateGroup(testLayout, id[:]) == testGroupShard {
			ids = append(ids, id)
			b.appendRecord(id, nil, []string{"kofi"}, nil)
		}
	}
	return ids
}

func TestRecordsMissedInLeaderChangeArePushed(t *testing.T) {
	const groupCount = 9000
	for hasRestarted, expectedQueryCount := range map[bool]int{false: groupCount, true: 2 * groupCount} {
		runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
			ids := createGroupsOfOneShard(b, groupCount)
			s := connectClient(t, g).openSession("kofi", ids...)
			release := b.holdStreams()
			for index, id := range ids {
				if index == groupCount/2 {
					b.changeLeader(testGroupShard, hasRestarted)
				}
				b.appendRecord(id, nil, nil, nil)
			}
			release()
			time.Sleep(4 * push.ReadTimeout)
			if count := len(s.getPushes().sequences); count != groupCount {
				t.Errorf("hasRestarted=%t: the session received %d records, expected %d", hasRestarted, count, groupCount)
			}
			expectMetric(t, g, "membership_queries_total", expectedQueryCount)
		})
	}
}

func TestSubscriptionThatOvertakesTheStreamCausesNoFetch(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi", "ama", "yaw"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		removed, second := s.openSession("ama"), s.openSession("yaw")
		release := b.holdStreams()
		b.appendRecord(testGroup, nil, nil, nil)
		b.appendRecord(testGroup, nil, nil, []string{"ama"})
		removed.sendRequest(buildSubscribe(testGroup))
		second.sendRequest(buildSubscribe(testGroup))
		synctest.Wait()
		release()
		second.expectPushes(3)
		b.appendRecord(testGroup, nil, nil, nil)
		s.expectPushes(4, 2, 3, 4)
		removed.expectPushes(3)
		second.expectPushes(4, 4)
	})
}

// The gateway falls behind by more than the leader keeps of the records, so it reads them once.
func TestLaggingGatewayReadsEachRecordOnce(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const recordCount, recordBytes, sessionCount = 400, 40 << 10, 10
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		var sessions []*testSession
		for range sessionCount {
			sessions = append(sessions, connectClient(t, g).openSession("kofi", testGroup))
		}
		release := b.holdStreams()
		var sequences []uint64
		for range recordCount {
			sequences = append(sequences, b.appendRecord(testGroup, make([]byte, recordBytes), nil, nil))
		}
		release()
		for _, s := range sessions {
			s.expectPushes(recordCount+1, sequences...)
		}
		if count := readMetric(t, g, "record_reads_total"); count == 0 || count > recordCount/8 {
			t.Errorf("the gateway made %d reads of 8 records, expected 1 to %d", count, recordCount/8)
		}
	})
}

func TestSlowReaderIsServedFromTheCache(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const recordCount, recordBytes = 500, 32 << 10
		b.appendRecord(testGroup, nil, []string{"slow", "fast"}, nil)
		slow, fast := connectClient(t, g).openSession("slow", testGroup), connectClient(t, g).openSession("fast", testGroup)
		slow.pauseReading()
		var sequences []uint64
		for range recordCount {
			sequences = append(sequences, b.appendRecord(testGroup, make([]byte, recordBytes), nil, nil))
			time.Sleep(10 * time.Millisecond)
		}
		if queued := g.outputBytes.Load(); queued > 2*recordBytes || len(fast.getPushes().sequences) != recordCount {
			t.Fatalf("%d bytes are queued and the fast reader has %d records", queued, len(fast.getPushes().sequences))
		}
		slow.bytesPerSecond.Store(recordCount * recordBytes * 2)
		id := slow.sendRequest(buildPing())
		slow.resumeReading()
		slow.expectResponseCode(id, codeSuccess)
		if count := len(slow.getPushes().sequences); count > 4 {
			t.Errorf("a response waited behind %d records", count)
		}
		slow.expectPushes(recordCount+1, sequences...)
		expectMetric(t, g, "record_reads_total", 0)
	})
}

func TestBlockedReadersDoNotDelayBatchedPushes(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const delay = 5 * flushInterval
		b := newBackend(t)
		g := b.startGateway(t, Config{MaxPushDelay: delay, CoreCount: 1})
		busyGroup := buildGroupID(2)
		b.appendRecord(testGroup, nil, []string{"kofi", "quiet"}, nil)
		b.appendRecord(busyGroup, nil, []string{"kofi"}, nil)
		var sessions []*testSession
		for range 11 {
			sessions = append(sessions, connectClient(t, g).openSession("kofi", testGroup, busyGroup))
		}
		reader, quiet := sessions[10], connectClient(t, g).openSession("quiet", testGroup)
		// These records saturate the node, and make the connections of kofi busy.
		const busyCount = 400
		for range busyCount {
			b.appendRecord(busyGroup, nil, nil, nil)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(delay)
		synctest.Wait()
		for _, s := range sessions[:10] {
			s.pauseReading()
		}
		b.appendRecord(testGroup, nil, nil, nil)
		time.Sleep(flushInterval)
		synctest.Wait()
		if len(quiet.getPushes().sequences) != 1 {
			t.Error("the push to a quiet connection waited for more than one tick")
		}
		time.Sleep(delay - 3*flushInterval)
		earlyCount := len(reader.getPushes().sequences) - busyCount
		time.Sleep(4 * flushInterval)
		if count := len(reader.getPushes().sequences) - busyCount; earlyCount != 0 || count != 1 {
			t.Fatalf("the reader had %d records before the delay and %d after it, expected 0 and 1", earlyCount, count)
		}
	})
}

func TestOnlySustainedPushesToOneDeviceAreBatched(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const recordCount, recordInterval = 200, flushInterval
		const pushBurstCount, devicePushInterval = 20, 50 * time.Millisecond
		b := newBackend(t)
		g := b.startGateway(t, Config{MaxPushDelay: devicePushInterval})
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		sharedClient := connectClient(t, g)
		sharedClient.openSession("kofi", testGroup)
		sessions := [2]*testSession{connectClient(t, g).openSession("kofi", testGroup), sharedClient.openSession("kofi", testGroup)}
		var receivedCounts, batchCounts [2]int
		for sentCount := 1; sentCount <= recordCount; sentCount++ {
			b.appendRecord(testGroup, nil, nil, nil)
			time.Sleep(recordInterval)
			synctest.Wait()
			for index, session := range sessions {
				if count := len(session.getPushes().sequences); count > receivedCounts[index] {
					receivedCounts[index] = count
					batchCounts[index]++
				}
			}
			delay := time.Duration(sentCount-receivedCounts[0]) * recordInterval
			if delay > devicePushInterval || delay > 0 && sentCount <= pushBurstCount {
				t.Fatalf("the device has %d of %d records", receivedCounts[0], sentCount)
			}
		}
		maxBatchCount := pushBurstCount + int(recordCount*recordInterval/devicePushInterval)
		if batchCounts[0] > maxBatchCount || batchCounts[1] != recordCount {
			t.Errorf("batch counts are %v, expected at most %d for the device and %d for the shared connection",
				batchCounts, maxBatchCount, recordCount)
		}
	})
}

func TestDisconnectReleasesAllState(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup, buildGroupID(2))
		if !b.publisher.IsOnline(servicepb.LocateAccount(testLayout, "kofi"), "kofi") {
			t.Fatal("IsOnline is false for a user with a session")
		}
		s.disconnect()
		time.Sleep(2 * push.ReadTimeout)
		if b.publisher.IsOnline(servicepb.LocateAccount(testLayout, "kofi"), "kofi") {
			t.Error("IsOnline is true for a user without a session")
		}
		time.Sleep(2 * time.Minute) // The session ended before the gateway could become a home.
		expectMetric(t, g, "memberships", 0)
		b.SetInterceptor(func(id shard.ID, method shard.Method, _ []byte) shardtest.Fault {
			t.Errorf("the idle gateway called method %d of shard %s", method, id)
			return shardtest.NoFault
		})
		time.Sleep(2 * push.ReadTimeout)
		if counters := [...]int64{g.sessions.CountSessions(), g.outputBytes.Load(), g.flow.CountBytes()}; counters != [3]int64{} {
			t.Errorf("sessions, output bytes and request bytes are %v, expected zeros", counters)
		}
	})
}

// Requests of streams are lost and repeated, replies are late and leaders change, while members come and go.
func TestPushUnderRandomFaults(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
				injectRandomFaults(b, seed)
				checkRandomHistory(t, b, connectClient(t, g), rand.New(rand.NewPCG(seed, 2)))
			})
		})
	}
}

func injectRandomFaults(b *backend, seed uint64) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 1))
	drawDelay := func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		return time.Duration(random.IntN(20)) * time.Millisecond
	}
	b.interceptReply.Store(new(func(_ shard.Request, send func()) { time.AfterFunc(drawDelay(), send) }))
	b.SetInterceptor(func(id shard.ID, _ shard.Method, _ []byte) shardtest.Fault {
		if fault := shardtest.Fault(drawDelay().Milliseconds()); fault <= shardtest.DuplicateRequest && id.Kind() == shard.KindGroup {
			return fault
		}
		return shardtest.NoFault
	})
}

func checkRandomHistory(t *testing.T, b *backend, client *testClient, random *rand.Rand) {
	var sessions []*testSession
	for index := range 4 {
		sessions = append(sessions, client.openSession(fmt.Sprint("user", index)))
	}
	isMember, readable := map[*testSession]bool{}, map[*testSession][]uint64{}
	for range 300 {
		var added, removed []string
		subject, action := sessions[random.IntN(len(sessions))], random.IntN(50)
		switch {
		case action == 0:
			b.changeLeader(testGroupShard, random.IntN(2) == 0)
		case action < 12 && isMember[subject]:
			removed = []string{subject.user}
		case action < 12:
			added, isMember[subject] = []string{subject.user}, true
		}
		sequence := b.appendRecord(testGroup, nil, added, removed)
		for s := range isMember {
			readable[s] = append(readable[s], sequence)
		}
		if removed != nil {
			delete(isMember, subject)
		}
		if added != nil || action > 45 {
			subject.sendRequest(buildSubscribe(testGroup))
		}
		time.Sleep(time.Duration(random.IntN(8)) * time.Millisecond)
	}
	time.Sleep(10 * push.ReadTimeout)
	for s, sequences := range readable {
		pushes := s.getPushes()
		if expected := slices.Max(sequences); pushes.head != expected {
			t.Errorf("%s has head %d, expected %d", s.user, pushes.head, expected)
		}
		for index, sequence := range pushes.sequences {
			if !slices.Contains(sequences, sequence) || index > 0 && sequence <= pushes.sequences[index-1] {
				t.Errorf("%s received record %d out of order or outside its memberships: %v", s.user, sequence,
					pushes.sequences[max(0, index-4):min(len(pushes.sequences), index+4)])
			}
		}
	}
}
