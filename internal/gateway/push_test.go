package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

func (s *testSession) expectPushes(head uint64, sequences ...uint64) {
	s.t.Helper()
	time.Sleep(2 * streamPollInterval)
	if pushes := s.getPushes(); pushes.head != head || !slices.Equal(pushes.sequences, sequences) {
		s.t.Fatalf("%s has head %d and records %v, expected %d and %v", s.user, pushes.head, pushes.sequences, head, sequences)
	}
}

func TestOnlyMembersReceiveRecords(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"member", "removed"}, nil)
		client := connectClient(t, g)
		member, removed, outsider := client.openSession("member", testGroup), client.openSession("removed", testGroup), client.openSession("outsider", testGroup)
		member.expectCode(buildSubscribe(testGroup), codeSuccess)
		b.appendRecord(testGroup, nil, nil, []string{"removed"})
		b.appendRecord(testGroup, nil, nil, nil)
		b.appendRecord(testGroup, make([]byte, maxPushedRecordBytes), nil, nil)
		member.expectPushes(4, 2, 3)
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
		b.interceptPush.Store(new(func(func()) {}))
		b.appendRecord(testGroup, nil, nil, []string{"removed"})
		b.interceptPush.Store(nil)
		b.appendRecord(testGroup, nil, nil, nil)
		member.expectPushes(3)
		removed.expectPushes(2)

		b.interceptPush.Store(new(func(func()) {}))
		b.appendRecord(testGroup, nil, nil, nil) // no later record exposes this loss
		b.interceptPush.Store(nil)
		member.expectPushes(4)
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
			b.ChangeLeader(id)
		}
		waitUntil(t, "the account's head is pushed", func() bool { return s.getPushes().accountUpdateCount > 0 })
		time.Sleep(streamPollInterval)
		b.appendRecord(testGroup, nil, nil, nil)
		s.expectPushes(2, 2)
	})
}

// createGroupsOfOneShard creates groups of the user kofi on the shard of testGroup.
func createGroupsOfOneShard(b *backend, g *Gateway, count int) (ids []groupID) {
	for selectGroup := newGroupGenerator(); len(ids) < count; {
		if id := selectGroup(); g.getGroupTable(id[:]) == g.getGroupTable(testGroup[:]) {
			ids = append(ids, id)
			b.appendRecord(id, nil, []string{"kofi"}, nil)
		}
	}
	return ids
}

// The new stream carries pushes before the gateway has compared all heads, which takes several requests.
func TestRecordsMissedInLeaderChangeArePushed(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.returnsMissedRecords = true
		ids := createGroupsOfOneShard(b, g, 3*maxBatchSize)
		s := connectClient(t, g).openSession("kofi", ids...)
		b.appendRecord(ids[0], nil, nil, nil)
		s.expectPushes(2, 2)
		b.interceptReply.Store(new(func(request shard.Request, send func()) {
			if heads := new(servicepb.HeadsRequest); request.Method == servicepb.MethodGetHeads && heads.UnmarshalVT(request.Payload) == nil && heads.CountTopics() >= maxBatchSize {
				b.appendRecord(groupID(heads.GroupIds), nil, nil, nil)
			}
			time.AfterFunc(time.Millisecond, send)
		}))
		b.ChangeLeader(servicepb.LocateGroup(testLayout, testGroup[:]))
		for _, id := range ids {
			b.appendRecord(id, nil, nil, nil)
		}
		time.Sleep(4 * streamPollInterval)
		if count, expected := len(s.getPushes().sequences), 1+len(ids)+3; count != expected {
			t.Fatalf("the session received %d records, expected %d", count, expected)
		}
	})
}

func TestSubscriptionThatOvertakesAPushCausesNoFetch(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.returnsMissedRecords = true
		b.appendRecord(testGroup, nil, []string{"kofi", "ama"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		b.interceptPush.Store(new(func(send func()) { time.AfterFunc(streamPollInterval/2, send) }))
		b.appendRecord(testGroup, nil, nil, nil)
		connectClient(t, g).openSession("ama", testGroup)
		s.expectPushes(2, 2)

		b.appendRecord(testGroup, nil, nil, []string{"ama"})
		removed, second := s.openSession("ama", testGroup), s.openSession("kofi", testGroup)
		b.appendRecord(testGroup, nil, nil, nil)
		s.expectPushes(4, 2, 3, 4)
		removed.expectPushes(3)
		second.expectPushes(4, 4)
	})
}

func TestBlockedReadersDoNotDelayBatchedPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 5 * flushInterval
		b := newBackend(t)
		g := b.startGateway(t, Config{})
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		for range 10 {
			connectClient(t, g).openSession("kofi", testGroup).pauseReading()
		}
		reader := connectClient(t, g).openSession("kofi", testGroup)
		g.pushDelay.current.Store(int64(delay))
		b.appendRecord(testGroup, nil, nil, nil)
		time.Sleep(delay - 2*flushInterval)
		earlyCount := len(reader.getPushes().sequences)
		time.Sleep(4 * flushInterval)
		if count := len(reader.getPushes().sequences); earlyCount != 0 || count != 1 {
			t.Fatalf("the reader had %d records before the delay and %d after it, expected 0 and 1", earlyCount, count)
		}
	})
}

func TestOnlySustainedPushesToOneDeviceAreBatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, recordInterval = 200, flushInterval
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
			t.Errorf("batch counts are %v, expected at most %d for the device and %d for the shared connection", batchCounts, maxBatchCount, recordCount)
		}
	})
}

func TestSlowReaderGetsNotification(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const recordCount, recordBytes = 500, 32 << 10
		b.appendRecord(testGroup, nil, []string{"slow", "fast"}, nil)
		slow, fast := connectClient(t, g).openSession("slow", testGroup), connectClient(t, g).openSession("fast", testGroup)
		slow.pauseReading()
		for range recordCount {
			b.appendRecord(testGroup, make([]byte, recordBytes), nil, nil)
			time.Sleep(10 * time.Millisecond)
		}
		if queued := g.outputBytes.Load(); queued > pushBacklogBytes+2*recordBytes || len(fast.getPushes().sequences) != recordCount {
			t.Fatalf("%d bytes are queued and the fast reader has %d records", queued, len(fast.getPushes().sequences))
		}
		slow.resumeReading()
		waitUntil(t, "the slow reader knows the head", func() bool { return slow.getPushes().head == recordCount+1 })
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
		time.Sleep(2 * streamPollInterval)
		for _, id := range testLayout.ListShards(shard.KindAccount, shard.KindGroup) {
			service := b.publisher.lockService(id)
			if len(service.topics.masks) > 0 {
				t.Errorf("shard %s still has %d topics", id, len(service.topics.masks))
			}
			service.mutex.Unlock()
		}
		if counters := [...]int64{g.sessionCount.Load(), g.outputBytes.Load(), g.flow.CountBytes()}; counters != [3]int64{} {
			t.Errorf("sessions, output bytes and request bytes are %v, expected zeros", counters)
		}
	})
}

// Pushes are lost and reordered, replies are late and leaders change, while members come and go.
func TestPushUnderRandomFaults(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
				b.returnsMissedRecords = seed >= 40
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
	b.interceptPush.Store(new(func(send func()) {
		if delay := drawDelay(); delay < 18*time.Millisecond {
			send()
		} else if delay < 19*time.Millisecond {
			time.AfterFunc(drawDelay(), send)
		}
	}))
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
			b.ChangeLeader(servicepb.LocateGroup(testLayout, testGroup[:]))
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
	time.Sleep(10 * streamPollInterval)
	for s, sequences := range readable {
		pushes := s.getPushes()
		if expected := slices.Max(sequences); pushes.head != expected {
			t.Errorf("%s has head %d, expected %d", s.user, pushes.head, expected)
		}
		for index, sequence := range pushes.sequences {
			if !slices.Contains(sequences, sequence) || index > 0 && sequence <= pushes.sequences[index-1] {
				t.Errorf("%s received record %d out of order or outside its memberships", s.user, sequence)
			}
		}
	}
}
