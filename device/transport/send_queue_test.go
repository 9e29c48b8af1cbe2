package transport

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (q *sendQueue) addUpload(ctx context.Context, byteCount int) *korvelv1.Request {
	request := &korvelv1.Request{GroupId: make([]byte, byteCount), Body: sendRequest.Body}
	q.addRequest(queuedRequest{request, callOptions{}, ctx, request.SizeVT()})
	return request
}

func TestRequestsAreSentByUrgencyUnlessAbandoned(t *testing.T) {
	queue := newSendQueue()
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	queue.addUpload(abandoned, 1)
	queue.addUpload(t.Context(), 1)
	for _, ctx := range []context.Context{t.Context(), abandoned, t.Context()} {
		queue.addRequest(queuedRequest{buildPing(), callOptions{}, ctx, 1})
		queue.addRequest(queuedRequest{buildPing(), callOptions{hasPriority: true}, ctx, 1})
	}
	var ids []uint64
	requests, _ := queue.takeFrame()
	for _, request := range requests {
		ids = append(ids, request.Id)
	}
	if expected := []uint64{4, 8, 3, 7, 2}; !slices.Equal(ids, expected) || len(queue.pending) != len(expected) {
		t.Fatalf("the frame has requests %v and %d are pending, expected %v", ids, len(queue.pending), expected)
	}
}

func TestLargeUploadIsSentInAcknowledgedFragments(t *testing.T) {
	queue := newSendQueue()
	queue.acceptsFragments = true
	abandoned, cancel := context.WithCancel(t.Context())
	defer cancel()
	queue.addUpload(abandoned, 250_000)
	expected := queue.addUpload(t.Context(), 100_000)
	var encoded []byte
	for roundCount := 0; len(queue.uploads) > 0; roundCount++ {
		var probes []*korvelv1.Request
		for queue.canSend() {
			requests, fragment := queue.takeFrame()
			probes, encoded = append(probes, requests...), append(encoded[:fragment.Offset], fragment.Data...)
		}
		if len(probes) == 0 && len(queue.uploads) > 0 ||
			roundCount == 0 && len(encoded) > int(traffic.KindDeviceLink.GetPolicy().Window.InitialSize) {
			t.Fatalf("round %d ended after %d bytes and %d probes", roundCount, len(encoded), len(probes))
		}
		cancel()
		for _, probe := range probes {
			queue.deliverResponse(&korvelv1.Response{Id: probe.Id})
		}
	}
	if actual := new(korvelv1.Request); actual.UnmarshalVT(encoded) != nil || !proto.Equal(actual, expected) {
		t.Fatalf("the %d bytes of the fragments are not the second upload", len(encoded))
	}
}

func TestUploadsDoNotWaitForResponsesOfEarlierOnes(t *testing.T) {
	queue := newSendQueue()
	for index := range 100 {
		queue.addUpload(t.Context(), 1000)
		for queue.canSend() {
			requests, _ := queue.takeFrame()
			if last := requests[len(requests)-1]; last.GetPing() != nil {
				queue.deliverResponse(&korvelv1.Response{Id: last.Id})
			}
		}
		if len(queue.uploads) > 0 {
			t.Fatalf("upload %d waits although every ping is answered", index)
		}
	}
}
