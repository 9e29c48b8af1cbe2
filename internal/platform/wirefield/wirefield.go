// Package wirefield builds protobuf encodings from parts that are already encoded. Concatenating
// encodings merges their fields, so a shared message gets each recipient's fields as a suffix. It also
// decodes large fields without copying them.
package wirefield

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// FindNumber returns the number of the field name of message.
func FindNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// EncodeMessage returns the encoding of message. Generated MarshalVT methods never fail.
func EncodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}

// AppendVarint appends an integer field.
func AppendVarint(output []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(output, number, protowire.VarintType), value)
}

// AppendMessage appends the message field whose encoding is body followed by suffix.
func AppendMessage(output []byte, number protowire.Number, body, suffix []byte) []byte {
	output = protowire.AppendTag(output, number, protowire.BytesType)
	output = protowire.AppendVarint(output, uint64(len(body)+len(suffix)))
	return append(append(output, body...), suffix...)
}

// FindBytes returns the value of the first length-delimited field of message with the given number, or nil.
func FindBytes(message []byte, number protowire.Number) []byte {
	for len(message) > 0 {
		found, wireType, tagSize := protowire.ConsumeTag(message)
		if tagSize < 0 {
			break
		} else if message = message[tagSize:]; found == number && wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(message)
			return value
		}
		size := protowire.ConsumeFieldValue(found, wireType, message)
		if size < 0 {
			break
		}
		message = message[size:]
	}
	return nil
}
