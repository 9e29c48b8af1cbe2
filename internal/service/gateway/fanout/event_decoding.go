package fanout

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

var (
	fieldEvents       = wirefield.FindNumber(&servicepb.ReadStreamResponse{}, "events")
	fieldEventRecords = wirefield.FindNumber(&servicepb.StreamEvent{}, "records")
)

// responsePool holds empty responses whose Events have spare elements beyond their length.
var responsePool = sync.Pool{New: func() any { return &servicepb.ReadStreamResponse{} }}

// releaseResponse lets decodeEvents overwrite each event of response, with its Key and its list of Records.
func releaseResponse(response *servicepb.ReadStreamResponse) {
	for _, event := range response.Events {
		clear(event.Records)
		*event = servicepb.StreamEvent{Key: event.Key[:0], Records: event.Records[:0]}
	}
	*response = servicepb.ReadStreamResponse{Events: response.Events[:0], LogReceipt: response.LogReceipt[:0]}
	responsePool.Put(response)
}

// decodeEvents leaves the records in encoded, since newRecordUpdate copies them.
func decodeEvents(response *servicepb.ReadStreamResponse, encoded []byte) error {
	return wirefield.DecodeExcept(response, encoded, func(_ protowire.Number, value []byte) error {
		index := len(response.Events)
		response.Events = slices.Grow(response.Events, 1)[:index+1]
		if response.Events[index] == nil {
			response.Events[index] = &servicepb.StreamEvent{}
		}
		event := response.Events[index]
		return wirefield.DecodeExcept(event, value, func(_ protowire.Number, record []byte) error {
			event.Records = append(event.Records, record)
			return nil
		}, fieldEventRecords)
	}, fieldEvents)
}
