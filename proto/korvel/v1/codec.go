package korvelv1

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// WebSocketPath is the HTTP/1.1 path, on a node's client port, of the WebSocket form of
// Delivery.Exchange. Each binary message is one ClientFrame or ServerFrame.
const WebSocketPath = "/v1/exchange"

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
