package servicepb

import (
	"reflect"
	"testing"
)

func TestGroupTopicsRoundTrip(t *testing.T) {
	topics := []GroupTopic{{ID: [16]byte{1}, KnownSequence: 7}, {ID: [16]byte{2}, User: "kofi"}, {User: "kofi"}, {}, {User: "ama"}}
	request := NewGroupHeadsRequest(topics)
	if decoded, err := request.ListGroupTopics(); err != nil || !reflect.DeepEqual(decoded, topics) || len(request.Users) != 2 {
		t.Fatalf("request {%v} has topics %v and error %v, expected %v", request, decoded, err, topics)
	}
	for _, malformed := range []*HeadsRequest{{GroupIds: []byte{1}}, {GroupIds: make([]byte, 16), KnownSequences: []uint64{0}, UserNumbers: []uint32{1}}} {
		if _, err := malformed.ListGroupTopics(); err == nil {
			t.Errorf("request {%v} was accepted", malformed)
		}
	}
}

func TestGroupHeadsRoundTrip(t *testing.T) {
	heads := []GroupHead{{4, 2, UnlimitedSequence}, {9, 1, 8}}
	response := NewGroupHeadsResponse(heads)
	if decoded, err := response.ListGroupHeads(len(heads)); err != nil || !reflect.DeepEqual(decoded, heads) {
		t.Fatalf("response {%v} has heads %v and error %v, expected %v", response, decoded, err, heads)
	}
	if _, err := response.ListGroupHeads(len(heads) + 1); err == nil {
		t.Error("a response with too few heads was accepted")
	}
}
