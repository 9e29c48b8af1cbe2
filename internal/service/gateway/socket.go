package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"korvel.example/korvel/internal/platform/rawsocket"
)

// freeInputBytes is the size of the partial frame that a socket may hold outside Limits.MaxInputBytes.
const freeInputBytes = 64 << 10

const writeTimeout = 30 * time.Second

var errInputExhausted = errors.New("the node's budget for partly received frames is exhausted")

// socket is a client's TLS connection. Both transports buffer a frame until it is complete, before
// any authentication, so the socket charges those bytes to a budget of the node.
type socket struct {
	net.Conn // the TCP connection
	tls      *tls.Conn
	gateway  *Gateway
	upload   uploadMonitor
	// deadlineRenewalTime belongs to the one goroutine that is writing.
	deadlineRenewalTime time.Duration

	mutex        sync.Mutex
	partialBytes int
	callCount    int // open gRPC calls
	isClosed     bool
}

func newSocket(g *Gateway, raw net.Conn, config *tls.Config) *socket {
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlivePeriod(keepaliveInterval)
		_ = rawsocket.SetUserTimeout(tcp, unreachableTimeout)
	}
	g.socketCount.Add(1)
	s := &socket{Conn: raw, gateway: g}
	s.tls = tls.Server(&monitoredConn{Conn: rawsocket.WrapConn(raw), upload: &s.upload}, config)
	return s
}

// monitoredConn is the connection below a socket's TLS layer.
type monitoredConn struct {
	net.Conn
	upload *uploadMonitor
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	defer c.upload.recordInput()
	return c.Conn.Read(buffer)
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.tls.Read(buffer)
	partialBytes := s.addPartialBytes(count)
	if !s.gateway.admitInput(s, partialBytes) {
		return 0, errors.Join(errInputExhausted, s.Close())
	}
	return count, err
}

// Write fails if the client reads less than targetFrameBytes in writeTimeout.
func (s *socket) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		if now := readClock(); now > s.deadlineRenewalTime {
			s.deadlineRenewalTime = now + writeTimeout
			_ = s.Conn.SetWriteDeadline(time.Now().Add(2 * writeTimeout))
		}
		var count int
		count, err = s.tls.Write(data[total:min(len(data), total+targetFrameBytes)])
		total += count
	}
	return total, err
}

// readFrame uncharges the stream's previous frame, which has been handled, and calls read.
func (s *socket) readFrame(chargedBytes *int, read func() ([]byte, error)) ([]byte, error) {
	s.addPartialBytes(-*chargedBytes)
	frame, err := read()
	s.upload.recordFrameEnd()
	*chargedBytes = len(frame) + len(frame)/256 + 32 // with an upper estimate of transport headers
	return frame, err
}

// addCalls uncharges everything when the last gRPC call ends, because only Exchange uses readFrame.
func (s *socket) addCalls(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callCount += delta; s.callCount == 0 {
		s.setPartialBytes(0)
	}
}

func (s *socket) addPartialBytes(delta int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.setPartialBytes(max(0, s.partialBytes+delta))
	}
	return s.partialBytes
}

func (s *socket) setPartialBytes(count int) {
	s.gateway.chargeInput(s, s.partialBytes, count)
	s.partialBytes = count
}

// Close omits the TLS alert, whose write could block.
func (s *socket) Close() error {
	s.mutex.Lock()
	if !s.isClosed {
		s.isClosed = true
		s.setPartialBytes(0)
		s.gateway.socketCount.Add(-1)
	}
	s.mutex.Unlock()
	return s.Conn.Close()
}

// LocalAddr returns a socketAddress, by which a gRPC handler finds its socket.
func (s *socket) LocalAddr() net.Addr { return socketAddress{s.Conn.LocalAddr(), s} }

type socketAddress struct {
	net.Addr
	socket *socket
}

// SetWriteDeadline does nothing. The WebSocket library calls it for every message, and Write sets
// its own deadline less often.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

// SetDeadline sets only the read deadline.
func (s *socket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }
