package gateway

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The gateway forwards requests and responses without decoding them.
var (
	fieldHello            = wirefield.FindNumber(&korvelv1.ServerFrame{}, "hello")
	fieldResponses        = wirefield.FindNumber(&korvelv1.ServerFrame{}, "responses")
	fieldSessionEnds      = wirefield.FindNumber(&korvelv1.ServerFrame{}, "session_ends")
	fieldIsolation        = wirefield.FindNumber(&korvelv1.ServerFrame{}, "isolation")
	fieldResponseAccount  = wirefield.FindNumber(&korvelv1.Response{}, "account")
	fieldResponseError    = wirefield.FindNumber(&korvelv1.Response{}, "error")
	fieldRevocationCount  = wirefield.FindNumber(&korvelv1.AccountUpdate{}, "revocation_count")
	fieldResponseID       = wirefield.FindNumber(&korvelv1.Response{}, "id")
	fieldRequests         = wirefield.FindNumber(&korvelv1.ClientFrame{}, "requests")
	fieldCompressed       = wirefield.FindNumber(&korvelv1.ClientFrame{}, "compressed_requests")
	fieldRequestID        = wirefield.FindNumber(&korvelv1.Request{}, "id")
	fieldSessionID        = wirefield.FindNumber(&korvelv1.Request{}, "session_id")
	fieldGroupID          = wirefield.FindNumber(&korvelv1.Request{}, "group_id")
	fieldTimeout          = wirefield.FindNumber(&korvelv1.Request{}, "timeout_ms")
	fieldWaited           = wirefield.FindNumber(&korvelv1.Request{}, "waited_ms")
	fieldFollowsConflict  = wirefield.FindNumber(&korvelv1.Request{}, "follows_conflict")
	fieldSubscribeGroups  = wirefield.FindNumber(&korvelv1.SubscribeRequest{}, "groups")
	fieldMaxRecordBytes   = wirefield.FindNumber(&korvelv1.SubscribeRequest{}, "max_record_bytes")
	fieldEndPushes        = wirefield.FindNumber(&korvelv1.SubscribeRequest{}, "end_pushes")
	fieldSummary          = wirefield.FindNumber(&korvelv1.SubscribeRequest{}, "summary")
	fieldIsLinearizable   = wirefield.FindNumber(&korvelv1.SubscribeRequest{}, "is_linearizable")
	fieldDeviceRequest    = wirefield.FindNumber(&servicepb.DeviceRequest{}, "request")
	fieldRequestReceipt   = wirefield.FindNumber(&servicepb.DeviceRequest{}, "log_receipt")
	fieldResponseReceipt  = wirefield.FindNumber(&korvelv1.Response{}, "log_receipt")
	fieldOrganizationHash = wirefield.FindNumber(&servicepb.DeviceRequest{}, "organization_hash")
	fieldCaller           = wirefield.FindNumber(&servicepb.DeviceRequest{}, "caller")
)

// wireField is one field of an encoded message.
type wireField struct {
	number  protowire.Number
	isBytes bool
	varint  uint64
	bytes   []byte
}

// visitFields calls visit for each field of message, and returns the first error.
func visitFields(message []byte, visit func(wireField) error) error {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeTag(message)
		field := wireField{number: number, isBytes: wireType == protowire.BytesType}
		if size >= 0 {
			switch message = message[size:]; wireType {
			case protowire.VarintType:
				field.varint, size = protowire.ConsumeVarint(message)
			case protowire.BytesType:
				field.bytes, size = protowire.ConsumeBytes(message)
			default:
				size = protowire.ConsumeFieldValue(number, wireType, message)
			}
		}
		if size < 0 {
			return fmt.Errorf("field %d: %w", number, protowire.ParseError(size))
		}
		if err := visit(field); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

// findEncodedField returns the last field of message with the given number, or the zero value.
func findEncodedField(message []byte, number protowire.Number) (found wireField) {
	_ = visitFields(message, func(field wireField) error {
		if field.number == number {
			found = field
		}
		return nil
	})
	return found
}

// request is the envelope of a korvelv1.Request. Its slices alias encoded.
type request struct {
	id              uint64
	sessionID       uint32
	groupID         []byte
	timeout         time.Duration
	kind            *requestKind // nil if the body is absent or unknown
	body            []byte
	encoded         []byte
	waited          time.Duration
	followsConflict bool
}

func parseRequest(encoded []byte) (request, error) {
	r := request{encoded: encoded}
	err := visitFields(encoded, func(field wireField) error {
		switch kind := findRequestKind(field.number); {
		case field.number == fieldRequestID:
			r.id = field.varint
		case field.number == fieldSessionID:
			r.sessionID = uint32(field.varint)
		case field.number == fieldTimeout:
			r.timeout = time.Duration(uint32(field.varint)) * time.Millisecond
		case field.number == fieldWaited:
			r.waited = time.Duration(uint32(field.varint)) * time.Millisecond
		case field.number == fieldFollowsConflict:
			r.followsConflict = field.varint != 0
		case field.number == fieldGroupID && field.isBytes:
			r.groupID = field.bytes
		case kind != nil && r.kind != nil:
			return errors.New("a request has more than one body")
		case kind != nil && field.isBytes:
			r.kind, r.body = kind, field.bytes
		}
		return nil
	})
	return r, err
}
