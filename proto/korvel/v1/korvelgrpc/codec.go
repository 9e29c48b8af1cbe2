// Package korvelgrpc has the gRPC services of package korvelv1. It is separate so that a program that
// uses only the messages does not link gRPC.
package korvelgrpc

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Codec is a gRPC codec for the standard protobuf encoding that uses generated, reflection-free
// methods where a message has them. Install it with grpc.ForceCodecV2 or grpc.ForceServerCodecV2.
type Codec struct{}

var _ encoding.CodecV2 = Codec{}

// Name returns the content subtype of standard protobuf.
func (Codec) Name() string { return proto.Name }

// Marshal encodes value.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	message, ok := value.(interface{ MarshalVT() ([]byte, error) })
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	encoded, err := message.MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// Unmarshal decodes data into value, which does not alias data afterwards.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(interface{ UnmarshalVT([]byte) error })
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	if HasList(value) {
		if err := checkRowCount(buffer.ReadOnlyData()); err != nil {
			return err
		}
	}
	return message.UnmarshalVT(buffer.ReadOnlyData())
}

// HasList reports whether request is one of the Admin service with up to korvelv1.MaxListRows elements in field 1.
func HasList(request any) bool {
	switch request.(type) {
	case *korvelv1.ResolveDevicesRequest, *korvelv1.StartRevocationJobRequest, *korvelv1.ApproveRecoveriesRequest:
		return true
	}
	return false
}

// checkRowCount precedes the decoding of a list, which allocates 50 times the size of an empty row.
func checkRowCount(encoded []byte) error {
	for rowCount := 0; len(encoded) > 0; {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		} else if number == 1 {
			rowCount++
		}
		if encoded = encoded[size:]; rowCount > korvelv1.MaxListRows {
			return fmt.Errorf("the list has more than %d elements", korvelv1.MaxListRows)
		}
	}
	return nil
}
