package transport

import (
	"bytes"
	"context"
	"net"
	"sync"

	"github.com/gorilla/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const windowBytes = 4 << 20

// frameStream is the Exchange stream over gRPC or WebSocket. When Send fails, Recv returns the cause.
type frameStream interface {
	Send(*korvelv1.ClientFrame) error
	Recv() (*korvelv1.ServerFrame, error)
}

func (c *connection) openGRPCStream(config Config, raw net.Conn) (frameStream, error) {
	channel, err := grpc.NewClient("passthrough:///"+c.address,
		grpc.WithTransportCredentials(credentials.NewTLS(config.TLS)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDisableRetry(),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return raw, nil }))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(c.ctx, func() { _ = channel.Close() })
	return korvelv1.NewDeliveryClient(channel).Exchange(c.ctx,
		grpc.ForceCodecV2(korvelv1.Codec{}), grpc.MaxCallRecvMsgSize(korvelv1.MaxFrameBytes))
}

var (
	writeBufferPool sync.Pool
	readBufferPool  = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func (c *connection) openWebSocketStream(config Config, raw net.Conn) (frameStream, error) {
	dialer := websocket.Dialer{
		TLSClientConfig: config.TLS, WriteBufferSize: 2 * targetFrameBytes, WriteBufferPool: &writeBufferPool,
		NetDialContext: func(context.Context, string, string) (net.Conn, error) { return raw, nil },
	}
	socket, _, err := dialer.DialContext(c.ctx, "wss://"+c.address+korvelv1.WebSocketPath, nil)
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(korvelv1.MaxFrameBytes)
	return webSocketStream{socket}, nil
}

type webSocketStream struct{ socket *websocket.Conn }

func (s webSocketStream) Send(frame *korvelv1.ClientFrame) error {
	encoded, err := frame.MarshalVT()
	if err != nil {
		return err
	}
	return s.socket.WriteMessage(websocket.BinaryMessage, encoded)
}

func (s webSocketStream) Recv() (*korvelv1.ServerFrame, error) {
	_, reader, err := s.socket.NextReader()
	if err != nil {
		return nil, err
	}
	buffer := readBufferPool.Get().(*bytes.Buffer)
	defer readBufferPool.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(reader); err != nil {
		return nil, err
	}
	frame := &korvelv1.ServerFrame{}
	return frame, frame.UnmarshalVT(buffer.Bytes())
}
