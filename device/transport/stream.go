package transport

import (
	"context"
	"crypto/tls"
	"net"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Stream is the Exchange stream to one node. When Send fails, Recv returns the cause.
type Stream interface {
	Send(*korvelv1.ClientFrame) error
	Recv() (*korvelv1.ServerFrame, error)
}

// OpenStreamFunc starts TLS and a Stream on socket, which is connected to address. The Stream lasts
// until ctx ends, when the Client closes socket.
type OpenStreamFunc func(ctx context.Context, socket net.Conn, address string, config *tls.Config) (Stream, error)
