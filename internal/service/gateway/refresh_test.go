package gateway

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/klauspost/compress/snappy"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const recordAuthor = "author"

func TestOwnCommitsAreAnnouncedDuringARevocation(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{recordAuthor, "member"}, nil)
		author, member := connectClient(t, g).openSession(recordAuthor, testGroup), connectClient(t, g).openSession("member", testGroup)
		for _, isDone := range []bool{false, true} {
			for _, user := range []string{recordAuthor, "member"} {
				update := &korvelv1.AccountUpdate{RevocationCount: 1, Revocations: []*korvelv1.RevocationStatus{{Done: isDone}}}
				b.publisher.PublishAccountUpdate(servicepb.LocateAccount(testLayout, user), user, update)
			}
			synctest.Wait()
			b.appendRefresh(testGroup, recordAuthor)
			b.appendRecord(testGroup, nil, nil, nil)
			synctest.Wait()
		}
		author.expectPushes(5, 3, 4, 5)
		member.expectPushes(5, 2, 3, 4, 5)
	})
}

func encodeCompressedPing(paddingBytes int) []byte {
	ping := buildPing()
	ping.Id, ping.GroupId = 1, make([]byte, paddingBytes)
	return snappy.Encode(nil, wirefield.EncodeMessage(&korvelv1.ClientFrame{Requests: []*korvelv1.Request{ping}}))
}

func TestCompressedRequests(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		sendCompressed := func(compressed []byte) *testClient {
			client := connectClient(t, g)
			client.input <- wirefield.EncodeMessage(&korvelv1.ClientFrame{CompressedRequests: compressed})
			return client
		}
		valid := encodeCompressedPing(0)
		if refusal := sendCompressed(valid).waitForResponse(1).GetError(); refusal != nil {
			t.Errorf("a compressed ping returned %v", refusal)
		}
		for name, compressed := range map[string][]byte{
			"incomplete length": {0x80}, "truncated": valid[:len(valid)-1], "oversized": encodeCompressedPing(korvelv1.MaxDecompressedBytes),
		} {
			if err := <-sendCompressed(compressed).serveError; !errors.Is(err, errMalformedFrame) {
				t.Errorf("%s: the connection ended with %v, expected errMalformedFrame", name, err)
			}
		}
	})
}
