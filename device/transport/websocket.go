//go:build !js

package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/gorilla/websocket"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// readBufferBytes is small because TLS already buffers each record, and a larger read bypasses this buffer.
const readBufferBytes = 256

var (
	writeBufferPool sync.Pool
	readBufferPool  = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func openWebSocket(ctx context.Context, raw net.Conn, address string, config *tls.Config) (Stream, error) {
	dialer := websocket.Dialer{
		TLSClientConfig: config, WriteBufferSize: 2 * targetFrameBytes, WriteBufferPool: &writeBufferPool,
		ReadBufferSize: readBufferBytes,
		NetDialContext: func(context.Context, string, string) (net.Conn, error) { return raw, nil },
	}
	socket, _, err := dialer.DialContext(ctx, "wss://"+address+korvelv1.WebSocketPath, nil)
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
