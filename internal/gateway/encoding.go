package gateway

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The gateway forwards requests, responses and records without decoding them, and appends the
// fields that differ between recipients. Concatenating protobuf encodings merges their fields.
var (
	fieldHello             = findField(&korvelv1.ServerFrame{}, "hello")
	fieldResponses         = findField(&korvelv1.ServerFrame{}, "responses")
	fieldGroupUpdates      = findField(&korvelv1.ServerFrame{}, "group_updates")
	fieldAccountUpdates    = findField(&korvelv1.ServerFrame{}, "account_updates")
	fieldSessionEnds       = findField(&korvelv1.ServerFrame{}, "session_ends")
	fieldIsolation         = findField(&korvelv1.ServerFrame{}, "isolation")
	fieldResponseAccount   = findField(&korvelv1.Response{}, "account")
	fieldResponseError     = findField(&korvelv1.Response{}, "error")
	fieldRevocationCount   = findField(&korvelv1.AccountUpdate{}, "revocation_count")
	fieldResponseID        = findField(&korvelv1.Response{}, "id")
	fieldGroupSessionIDs   = findField(&korvelv1.GroupUpdate{}, "session_ids")
	fieldAccountSessionIDs = findField(&korvelv1.AccountUpdate{}, "session_ids")
	fieldRequests          = findField(&korvelv1.ClientFrame{}, "requests")
	fieldCompressed        = findField(&korvelv1.ClientFrame{}, "compressed_requests")
	fieldRequestID         = findField(&korvelv1.Request{}, "id")
	fieldSessionID         = findField(&korvelv1.Request{}, "session_id")
	fieldGroupID           = findField(&korvelv1.Request{}, "group_id")
	fieldTimeout           = findField(&korvelv1.Request{}, "timeout_ms")
	fieldSubscribeGroups   = findField(&korvelv1.SubscribeRequest{}, "groups")
	fieldMaxRecordBytes    = findField(&korvelv1.SubscribeRequest{}, "max_record_bytes")
	fieldDeviceRequest     = findField(&servicepb.DeviceRequest{}, "request")
	fieldPushShardID       = findField(&servicepb.Push{}, "shard_id")
	fieldCaller            = findField(&servicepb.DeviceRequest{}, "caller")
)

func findField(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// encodeMessage returns the encoding of message. Generated MarshalVT methods never fail.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}

func appendVarintField(output []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(output, number, protowire.VarintType), value)
}

// appendMessageField appends the message whose encoding is body followed by suffix.
func appendMessageField(output []byte, number protowire.Number, body, suffix []byte) []byte {
	output = protowire.AppendTag(output, number, protowire.BytesType)
	output = protowire.AppendVarint(output, uint64(len(body)+len(suffix)))
	return append(append(output, body...), suffix...)
}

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
	id        uint64
	sessionID uint32
	groupID   []byte
	timeout   time.Duration
	kind      *requestKind // nil if the body is absent or unknown
	body      []byte
	encoded   []byte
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

// groupUpdate is a korvelv1.GroupUpdate without session IDs.
type groupUpdate struct {
	id groupID
	// The records are those in (after, head].
	after, head uint64
	// isUrgent marks commits and notifications. A device that lacks a commit loses its next epoch race.
	isUrgent bool
	encoded  []byte
}

func newGroupUpdate(id groupID, head uint64, records []*korvelv1.Record) groupUpdate {
	update := korvelv1.GroupUpdate{GroupId: id[:], HeadSequence: head, Records: records}
	isUrgent := len(update.Records) == 0 || records[0].Kind != korvelv1.Record_MESSAGE
	return groupUpdate{id, head - uint64(len(records)), head, isUrgent, encodeMessage(&update)}
}
