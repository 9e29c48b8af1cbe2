package gateway

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func buildLargeFetchResponse() *korvelv1.Response {
	return &korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: &korvelv1.FetchResponse{HeadSequence: 3, Records: []*korvelv1.Record{
		{Sequence: 1, Body: bytes.Repeat([]byte{1}, 411_000)}, {Sequence: 2, Body: []byte("small")}, {Sequence: 3, Body: bytes.Repeat([]byte{3}, minChunkBytes)},
	}}}}
}

func TestLargeFieldsReachEachGatewayOnce(t *testing.T) {
	var sender chunkSender
	expected, caches := wirefield.EncodeMessage(buildLargeFetchResponse()), []*chunkCache{newChunkCache(), newChunkCache()}
	sentBytes := 0
	for index := range 100 {
		node := index % len(caches)
		sender.sendResponse(shard.Request{From: shard.NodeID(node), Method: servicepb.MethodChunkedRequest, Reply: func(encoded []byte, _ error) {
			sentBytes += len(encoded)
			if response, isComplete := caches[node].joinChunks(encoded); !isComplete || !bytes.Equal(response, expected) {
				t.Fatalf("response %d differs from the original", index)
			}
		}}, expected)
	}
	if sentBytes > 3*len(expected) {
		t.Errorf("the leader sent %d bytes for a response of %d bytes and 2 gateways", sentBytes, len(expected))
	}
}

func TestEvictedChunkIsRequestedAgain(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		for index := range 4 {
			if index == 2 {
				g.chunks.chunks.Purge()
			}
			if response := s.waitForResponse(s.sendRequest(buildFetch(testGroup))); !proto.Equal(response.GetFetch(), buildLargeFetchResponse().GetFetch()) {
				t.Fatalf("fetch %d returned other records, and error %v", index, response.GetError())
			}
		}
		if count := len(b.listServed()); count != 5 {
			t.Errorf("the shard served %d requests, expected 4 and one repetition", count)
		}
	})
}

func TestLargeRecordIsPushedOnceToSharedConnection(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi", "ama"}, nil)
		client := connectClient(t, g)
		kofi, ama := client.openSession("kofi", testGroup), client.openSession("ama", testGroup)
		b.appendRecord(testGroup, make([]byte, 411_000), nil, nil)
		kofi.expectPushes(2, 2)
		ama.expectPushes(2, 2)
	})
}
