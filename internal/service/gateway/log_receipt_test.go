package gateway

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func buildLogReceipt(id shard.ID) []byte {
	receipt := korvelv1.LogReceipt{ShardKey: servicepb.ComputeShardKey(id), Nonce: 1, Index: 1}
	return append(receipt.AppendEncoding(nil), make([]byte, korvelv1.LogReceiptMACBytes)...)
}

func (s *testSession) presentReceipts(receipts ...[]byte) (requestID uint64) {
	request := s.buildAuthentication()
	request.GetAuthenticate().LogReceipts = receipts
	return s.sendRequest(request)
}

func TestSessionGetsNoRecordOfAShardThatHasNotCheckedItsReceipt(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		id, otherGroup := servicepb.LocateGroup(testLayout, testGroup[:]), buildGroupID(1)
		for index := 2; servicepb.LocateGroup(testLayout, otherGroup[:]) == id; index++ {
			otherGroup = buildGroupID(index)
		}
		b.appendRecord(testGroup, nil, []string{"ama", "kofi"}, nil)
		b.appendRecord(otherGroup, nil, []string{"kofi"}, nil)
		connectClient(t, g).openSession("ama", testGroup)
		b.appendRecord(testGroup, nil, nil, nil)
		checks, receipt := b.holdReplies(servicepb.CheckLog.Method), buildLogReceipt(id)
		s := connectClient(t, g).newSession("kofi")
		s.expectResponseCode(s.presentReceipts([]byte("malformed"), buildLogReceipt(shard.NewID(shard.KindGroup, 99)), receipt), codeSuccess)
		subscribe := buildSubscribe(testGroup, otherGroup)
		subscribe.GetSubscribe().MaxRecordBytes = 1 << 20
		s.expectCode(subscribe, codeSuccess)
		b.appendRecord(testGroup, nil, nil, nil)
		time.Sleep(time.Second)
		s.expectPushes(3, 1) // Only the other group's record, and the head of this one.

		fetch := buildFetch(testGroup)
		fetch.Body = &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: 1, AllowCached: true}}
		s.expectCode(fetch, codeSuccess)
		if served := b.listServed(); len(served) != 1 || !bytes.Equal(served[0].LogReceipt, receipt) {
			t.Fatalf("the shard has served %v, expected the fetch with the session's receipt", served)
		}

		(<-checks)()
		synctest.Wait()
		b.appendRecord(testGroup, nil, nil, nil)
		time.Sleep(time.Second)
		s.expectPushes(4, 1, 4)
	})
}

func TestAuthenticationWaitsForTheCheckOfTheAccountsReceipt(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		checks := b.holdReplies(servicepb.CheckLog.Method)
		s, start := connectClient(t, g).newSession("kofi"), time.Now()
		time.AfterFunc(time.Second, func() { (<-checks)() })
		s.expectResponseCode(s.presentReceipts(buildLogReceipt(servicepb.LocateAccount(testLayout, "kofi"))), codeSuccess)
		if elapsed := time.Since(start); elapsed < time.Second {
			t.Fatalf("the authentication took %v, expected the 1 s of the check", elapsed)
		}
	})
}
