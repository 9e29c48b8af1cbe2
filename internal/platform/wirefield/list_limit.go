package wirefield

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// An encoding may have freeListElements elements in all its lists, and one more for each bytesPerListElement bytes.
const (
	freeListElements    = 1 << 15
	bytesPerListElement = 32
	minElementBytes     = 2
)

// CheckListElements bounds the memory that decoding encoded as message allocates, because an element of
// minElementBytes becomes a slice or a struct. The type of message must not be recursive.
func CheckListElements(encoded []byte, message proto.Message) error {
	if len(encoded) <= minElementBytes*freeListElements {
		return nil
	}
	limit := freeListElements + len(encoded)/bytesPerListElement
	if count := countListElements(encoded, message.ProtoReflect().Descriptor()); count > limit {
		return fmt.Errorf("%d bytes encode %d list elements, the limit is %d", len(encoded), count, limit)
	}
	return nil
}

func countListElements(encoded []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 { // A more lenient decoder could find elements in the rest.
			return count + len(encoded)/minElementBytes
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			if field.IsList() {
				count++
			}
			if field.Message() != nil {
				_, _, tagSize := protowire.ConsumeTag(encoded)
				value, _ := protowire.ConsumeBytes(encoded[tagSize:])
				count += countListElements(value, field.Message())
			}
		}
		encoded = encoded[size:]
	}
	return count
}
