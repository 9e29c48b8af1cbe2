// Package korvelgrpc has the gRPC services of package korvelv1. It is separate so that a program that
// uses only the messages does not link gRPC.
package korvelgrpc

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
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
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
