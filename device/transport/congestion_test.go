package transport

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestOnlyPushesThatDelayAPingAreCongestion(t *testing.T) {
	records := []*korvelv1.Record{{Body: make([]byte, congestionProbeBytes)}}
	push := &korvelv1.ServerFrame{GroupUpdates: []*korvelv1.GroupUpdate{{Records: records}}}
	fetched := &korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: &korvelv1.FetchResponse{Records: records}}}
	for name, test := range map[string]struct {
		responses            []*korvelv1.Response
		isAnswered, expected bool
	}{
		"answered":                {isAnswered: true},
		"behind a large response": {responses: []*korvelv1.Response{fetched}},
		"behind pushes":           {expected: true},
	} {
		var detector congestionDetector
		reply := make(chan *korvelv1.Response, 1)
		sendPing := func() <-chan *korvelv1.Response { return reply }
		if detector.observeFrame(push, 0, sendPing); test.isAnswered {
			reply <- nil
		}
		detector.countResponses(test.responses)
		if actual := detector.observeFrame(push, maxPushQueueDelay, sendPing); actual != test.expected {
			t.Errorf("%s: congestion is %t, expected %t", name, actual, test.expected)
		}
	}
}
