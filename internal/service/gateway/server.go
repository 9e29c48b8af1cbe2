package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	handshakeTimeout = 10 * time.Second
	// A connection that is silent for keepaliveInterval is probed with TCP keepalives.
	keepaliveInterval = time.Minute
	// unreachableTimeout closes the socket of a vanished client. An unacknowledged heartbeat or push suspends the
	// keepalives, and the kernel would retransmit it for 15 minutes.
	unreachableTimeout = 2 * time.Minute
	acceptRetryDelay   = 50 * time.Millisecond
	maxHeaderBytes     = 64 << 10
)

// Server serves a Gateway on one TLS port. ALPN selects gRPC (HTTP/2) or WebSocket (HTTP/1.1).
type Server struct {
	// GRPC has the Delivery service. Register other services before calling Serve.
	GRPC *grpc.Server

	gateway    *Gateway
	listener   net.Listener
	tlsConfig  *tls.Config
	httpServer *http.Server
	// The queues pass connections on after their TLS handshake.
	grpcQueue, httpQueue *queueListener
}

// NewServer returns a Server that takes ownership of listener.
func NewServer(g *Gateway, listener net.Listener, tlsConfig *tls.Config) *Server {
	s := &Server{
		GRPC: newGRPCServer(g), gateway: g, listener: listener, tlsConfig: tlsConfig.Clone(),
		grpcQueue: newQueueListener(listener), httpQueue: newQueueListener(listener),
	}
	s.tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	s.tlsConfig.DynamicRecordSizingDisabled = true // each record is a system call
	s.tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, g.screenClientHello(hello)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+korvelv1.WebSocketPath, g.serveWebSocket)
	s.httpServer = &http.Server{Handler: mux, ReadTimeout: handshakeTimeout, MaxHeaderBytes: maxHeaderBytes}
	return s
}

// Serve accepts connections until Shutdown.
func (s *Server) Serve() {
	// Both servers return only when Shutdown closes their queues.
	go func() { _ = s.GRPC.Serve(s.grpcQueue) }()
	go func() { _ = s.httpServer.Serve(s.httpQueue) }()
	for s.gateway.ctx.Err() == nil {
		switch raw, err := s.listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.gateway.metrics.shedRequests.WithLabelValues("file_descriptors").Inc()
			time.Sleep(acceptRetryDelay)
		case s.gateway.socketCount.Load() >= s.gateway.limits.MaxConnections:
			s.gateway.metrics.shedRequests.WithLabelValues("connections").Inc()
			_ = raw.Close()
		default:
			go s.completeHandshake(newSocket(s.gateway, raw, s.tlsConfig))
		}
	}
}

// completeHandshake has its own goroutine, so the connection does not keep the handshake's large stack.
func (s *Server) completeHandshake(socket *socket) {
	growHandshakeStack(0)
	ctx, cancel := context.WithTimeout(s.gateway.ctx, handshakeTimeout)
	defer cancel()
	switch {
	case socket.tls.HandshakeContext(ctx) != nil:
		_ = socket.Close()
	case socket.tls.ConnectionState().NegotiatedProtocol == "h2":
		s.grpcQueue.enqueueConnection(socket)
	default:
		s.httpQueue.enqueueConnection(socket)
	}
}

// growHandshakeStack is shard.GrowStack for the stack that ML-KEM needs.
//
//go:noinline
func growHandshakeStack(index int) byte {
	var frame [40 << 10]byte
	return frame[index]
}

// Shutdown answers the requests in flight, unless ctx ends first, and closes the Gateway.
func (s *Server) Shutdown(ctx context.Context) {
	_ = s.listener.Close()
	s.gateway.Drain(ctx)
	s.gateway.Close()
	_ = s.httpServer.Close()
	defer context.AfterFunc(ctx, s.GRPC.Stop)()
	s.GRPC.GracefulStop()
}

// queueListener is a net.Listener whose connections another listener has accepted.
type queueListener struct {
	net.Listener
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newQueueListener(parent net.Listener) *queueListener {
	return &queueListener{Listener: parent, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *queueListener) enqueueConnection(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.closed:
		_ = connection.Close()
	}
}

func (l *queueListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *queueListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}
