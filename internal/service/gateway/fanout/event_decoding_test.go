package fanout

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

func TestReleasedResponseKeepsNoField(t *testing.T) {
	full := &servicepb.StreamEvent{Key: []byte("first"), IsMessage: true, AddedUsers: []string{"a"}, Records: [][]byte{{1}, {2}}}
	for _, expected := range []*servicepb.ReadStreamResponse{
		{Position: 1, Cursor: 2, Events: []*servicepb.StreamEvent{full, full}},
		{Events: []*servicepb.StreamEvent{{Key: []byte("key"), Records: [][]byte{{3}}}}},
		{Events: []*servicepb.StreamEvent{{Key: []byte("a")}, {Key: []byte("b")}, full}},
	} {
		response := responsePool.Get().(*servicepb.ReadStreamResponse)
		if err := decodeEvents(response, wirefield.EncodeMessage(expected)); err != nil || !proto.Equal(response, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", response, err, expected)
		}
		releaseResponse(response)
	}
}
