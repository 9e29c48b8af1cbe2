package transport

import (
	"testing"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/proto"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestCompressedGroupUpdatesFollowTheOthersAndAreBounded(t *testing.T) {
	compress := func(update *korvelv1.GroupUpdate) []byte {
		encoded, _ := (&korvelv1.ServerFrame{GroupUpdates: []*korvelv1.GroupUpdate{update}}).MarshalVT()
		return snappy.Encode(nil, encoded)
	}
	first, second := &korvelv1.GroupUpdate{HeadSequence: 1}, &korvelv1.GroupUpdate{HeadSequence: 2}
	frame := &korvelv1.ServerFrame{GroupUpdates: []*korvelv1.GroupUpdate{first}, CompressedGroupUpdates: compress(second)}
	expected := &korvelv1.ServerFrame{GroupUpdates: []*korvelv1.GroupUpdate{first, second}}
	if err := expandGroupUpdates(frame); err != nil || !proto.Equal(frame, expected) {
		t.Errorf("the frame is %v with error %v, expected %v", frame, err, expected)
	}
	for name, block := range map[string][]byte{
		"oversized": compress(&korvelv1.GroupUpdate{GroupId: make([]byte, korvelv1.MaxDecompressedBytes)}),
		"truncated": compress(second)[:2],
	} {
		if expandGroupUpdates(&korvelv1.ServerFrame{CompressedGroupUpdates: block}) == nil {
			t.Errorf("the %s block was accepted", name)
		}
	}
}

func TestOnlyTrailingCommitsAreCompressed(t *testing.T) {
	buildCommit := func(byteCount int) *korvelv1.Request {
		return &korvelv1.Request{Body: &korvelv1.Request_Commit{Commit: &korvelv1.CommitRequest{Commit: make([]byte, byteCount)}}}
	}
	commit, revoke := buildCommit(100), &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}}
	for name, test := range map[string]struct {
		requests          []*korvelv1.Request
		uncompressedCount int
	}{
		"commits":      {[]*korvelv1.Request{commit, commit}, 0},
		"token":        {[]*korvelv1.Request{commit, revoke, commit, commit}, 2},
		"large commit": {[]*korvelv1.Request{commit, buildCommit(korvelv1.MaxDecompressedBytes)}, 2},
	} {
		frame := buildFrame(test.requests)
		if len(frame.Requests) != test.uncompressedCount {
			t.Errorf("%s: %d requests are uncompressed, expected %d", name, len(frame.Requests), test.uncompressedCount)
		}
		restored := (&korvelv1.ClientFrame{Requests: frame.Requests}).CloneVT()
		encoded, _ := snappy.Decode(nil, frame.CompressedRequests)
		if err := restored.UnmarshalVT(encoded); err != nil || !proto.Equal(restored, &korvelv1.ClientFrame{Requests: test.requests}) {
			t.Errorf("%s: the decompressed requests differ (error %v)", name, err)
		}
	}
}
