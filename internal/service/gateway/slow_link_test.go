package gateway

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const slowLinkBytesPerSecond = 4 << 20

// Records are appended at eight times the speed of a link that twenty sessions share.
func TestSlowSharedConnectionReceivesEachRecordOnce(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const lastSequence, removalSequence, recordBytes = 600, 400, 32 << 10
		var users []string
		for index := range 20 {
			users = append(users, fmt.Sprint("user", index))
		}
		b.appendRecord(testGroup, nil, users, nil)
		sessions := openSessions(t, g, len(users))
		for _, s := range sessions {
			s.expectCode(buildSubscribe(testGroup), codeSuccess)
		}
		removed, stolen := sessions[0], sessions[1]
		stolen.bytesPerSecond.Store(slowLinkBytesPerSecond)
		var sequences []uint64
		for sequence := 2; sequence <= lastSequence; sequence++ {
			removedUsers := map[int][]string{removalSequence: {removed.user}}[sequence]
			sequences = append(sequences, b.appendRecord(testGroup, make([]byte, recordBytes), nil, removedUsers))
			time.Sleep(time.Millisecond)
			if g.outputBytes.Load() > 2*recordBytes {
				t.Fatalf("%d bytes are queued", g.outputBytes.Load())
			}
		}
		b.revokeDevice(stolen.user, stolen.getPublicKey())
		time.Sleep(5 * time.Second)
		removed.expectPushes(removalSequence, sequences[:removalSequence-1]...)
		for _, s := range sessions[2:] {
			s.expectPushes(lastSequence, sequences...)
		}
		if slices.Contains(stolen.getPushes().sequences, removalSequence) {
			t.Error("a deferred record was pushed to a revoked device")
		}
		if byteCount := stolen.receivedBytes.Load(); byteCount > lastSequence*recordBytes*102/100 {
			t.Errorf("the link carried %d bytes for %d records of %d bytes", byteCount, lastSequence, recordBytes)
		}
	})
}

func TestReadsOnSlowLinkWaitAndDelayNoMessage(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions := openSessions(t, g, 5)
		sessions[0].bytesPerSecond.Store(slowLinkBytesPerSecond)
		var ids []uint64
		for index := range 150 {
			ids = append(ids, sessions[index%len(sessions)].sendRequest(buildFetch(testGroup)))
		}
		sessions[0].expectCode(buildSend(testGroup, 1), codeSuccess)
		if len(b.listServed()) > len(ids)/3 {
			t.Errorf("the message was acknowledged after %d reads", len(b.listServed()))
		}
		for _, id := range ids {
			sessions[0].expectResponseCode(id, codeSuccess)
		}
	})
}

func TestUnansweredReadsDoNotBlockOthers(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		b.holdReplies(servicepb.MethodDeviceRequest)
		for range readBacklogBytes/initialResponseBytes + 1 {
			s.sendRequest(&korvelv1.Request{GroupId: testGroup[:], Body: &korvelv1.Request_GetTree{GetTree: &korvelv1.GetTreeRequest{}}})
		}
		time.Sleep(time.Millisecond)
		b.interceptReply.Store(nil)
		s.expectCode(buildFetch(buildGroupID(2)), codeSuccess)
	})
}

func TestRecordsThatALaggingDeviceReadsAreNotPushedAgain(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"ama"}, nil)
		connectClient(t, g).openSession("ama", testGroup)
		b.appendRecord(testGroup, nil, nil, nil)
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		s.pauseReading()
		for range 8 { // Record 4 is being written, and those up to 10 move to the backlog.
			b.appendRecord(testGroup, make([]byte, 1000), nil, nil)
			time.Sleep(2 * time.Second)
		}
		sendFetch := func(after uint64) uint64 {
			request := buildFetch(testGroup)
			request.Body = &korvelv1.Request_Fetch{
				Fetch: &korvelv1.FetchRequest{AfterSequence: after, MaxBytes: 2500, AllowCached: true},
			}
			return s.sendRequest(request)
		}
		cachedID, send := sendFetch(4), buildSend(testGroup, 1)
		send.GetSend().AfterSequence = 8
		s.sendRequest(send)
		sendFetch(1) // precedes the membership, so only the leader may answer
		synctest.Wait()
		s.resumeReading()
		if records := s.waitForResponse(cachedID).GetFetch().GetRecords(); len(records) != 2 || records[0].Sequence != 5 {
			t.Errorf("the fetch returned %d records, expected records 5 and 6", len(records))
		}
		s.expectPushes(11, 4, 9, 10, 11)
		if count := len(b.listServed()); count != 2 {
			t.Errorf("the leader served %d requests, expected 2", count)
		}
	})
}

func TestWaitsForTurnsDoNotCloseTheCommitWindow(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const commitCount, turnWait = 40, 2 * time.Second
		s := connectClient(t, g).openSession("kofi")
		s.expectCode(buildCommit(testGroup, 1), codeSuccess)
		b.interceptReply.Store(new(func(request shard.Request, send func()) {
			if request.Method == servicepb.MethodDeviceRequest {
				time.AfterFunc(turnWait, send)
			} else {
				send()
			}
		}))
		for round := range 8 {
			start, ids := time.Now(), make([]uint64, commitCount)
			for index := range ids {
				request := buildCommit(testGroup, 1)
				request.GetCommit().CanPropose = true // The backend answers it with a conflict.
				ids[index] = s.sendRequest(request)
			}
			for _, id := range ids {
				s.expectResponseCode(id, codeSuccess)
			}
			if elapsed := time.Since(start); elapsed < turnWait || elapsed > turnWait*3/2 {
				t.Fatalf("round %d took %v, expected all commits to wait in the shard for the same %v", round, elapsed, turnWait)
			}
		}
	})
}
