package wirefield

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Decoder is a generated message.
type Decoder interface{ UnmarshalVT([]byte) error }

// DecodeExcept decodes encoded into message, except for the length-delimited fields with the given numbers. It passes
// each of those to decodeField without the copy that UnmarshalVT would make, so value aliases encoded.
func DecodeExcept(
	message Decoder, encoded []byte, decodeField func(number protowire.Number, value []byte) error, numbers ...protowire.Number,
) error {
	for offset := 0; offset < len(encoded); {
		number, wireType, size := protowire.ConsumeField(encoded[offset:])
		if size < 0 {
			return protowire.ParseError(size)
		} else if wireType != protowire.BytesType || !slices.Contains(numbers, number) {
			offset += size
			continue
		}
		if err := message.UnmarshalVT(encoded[:offset]); err != nil { // It merges.
			return err
		}
		_, _, tagBytes := protowire.ConsumeTag(encoded[offset:])
		value, _ := protowire.ConsumeBytes(encoded[offset+tagBytes:])
		if err := decodeField(number, slices.Clip(value)); err != nil {
			return err
		}
		encoded, offset = encoded[offset+size:], 0
	}
	return message.UnmarshalVT(encoded)
}
