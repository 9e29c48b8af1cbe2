package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"korvel.example/korvel/internal/rawsocket"
)

const (
	protocolVersion  = 1
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	// maxWriteBytes bounds the plaintext that is encrypted for one system call.
	maxWriteBytes = 256 << 10
	// tlsRecordBytes is the plaintext limit of one TLS record.
	tlsRecordBytes = 16 << 10
)

// hello is the first data that each side sends.
type hello struct {
	Version   uint32
	NodeID    NodeID
	ClusterID uint64
	Address   [272]byte // padded with zeros; fits any host name and port
}

func (t *Transport) dialPeer(node NodeID) (*secureSocket, error) {
	value, _ := t.announced.Load(node)
	announced, _ := value.(string)
	address := t.config.ResolveAddress(node, announced)
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("no usable address: %w", err)
	}
	raw, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(t.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := t.config.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName = host
	}
	socket := newSecureSocket(raw, config, tls.Client)
	actual, err := t.exchangeHello(socket)
	if err == nil && actual != node {
		err = errors.Join(fmt.Errorf("address %s belongs to node %d", address, actual), raw.Close())
	}
	return socket, err
}

// exchangeHello completes the handshake and returns the peer's ID. It closes
// socket on failure.
func (t *Transport) exchangeHello(socket *secureSocket) (NodeID, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, socket.abort)
	local, remote := hello{Version: protocolVersion, NodeID: t.config.NodeID, ClusterID: t.clusterID.Load()}, hello{}
	copy(local.Address[:], t.config.AdvertiseAddress)
	err := binary.Write(socket, binary.LittleEndian, local)
	if err == nil {
		err = binary.Read(socket, binary.LittleEndian, &remote)
	}
	switch {
	case err != nil:
		return 0, fmt.Errorf("handshake: %w", errors.Join(ctx.Err(), err))
	case len(socket.ConnectionState().PeerCertificates) == 0:
		return 0, errors.New("peer presented no certificate")
	case remote.Version != protocolVersion:
		return 0, fmt.Errorf("peer protocol version is %d, expected %d", remote.Version, protocolVersion)
	case local.ClusterID != 0 && remote.ClusterID != 0 && local.ClusterID != remote.ClusterID:
		return 0, fmt.Errorf("peer belongs to cluster %x, expected %x", remote.ClusterID, local.ClusterID)
	}
	keepOpen()
	t.announced.Store(remote.NodeID, strings.TrimRight(string(remote.Address[:]), "\x00"))
	return remote.NodeID, nil
}

// secureSocket is a TLS connection that writes many records in one system call.
type secureSocket struct {
	*tls.Conn
	raw *batchingConn
}

func newSecureSocket(raw net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *secureSocket {
	batching := &batchingConn{Conn: rawsocket.WrapConn(raw)}
	return &secureSocket{wrap(batching, config), batching}
}

// abort closes the socket without the TLS alert, whose write could block.
func (s *secureSocket) abort() { _ = s.raw.Close() }

var ciphertextPool = sync.Pool{New: func() any { return new([]byte) }}

func (s *secureSocket) writeAll(data []byte) error {
	if len(data) <= tlsRecordBytes {
		_, err := s.Write(data)
		return err
	}
	buffer := ciphertextPool.Get().(*[]byte)
	defer ciphertextPool.Put(buffer)
	for len(data) > 0 {
		s.raw.beginBatch(buffer)
		count, err := s.Write(data[:min(len(data), maxWriteBytes)])
		if err = errors.Join(err, s.raw.flushBatch()); err != nil {
			return err
		}
		data = data[count:]
	}
	return nil
}

// batchingConn buffers the writes between beginBatch and flushBatch. It needs a
// mutex because crypto/tls also writes alerts from Read.
type batchingConn struct {
	net.Conn
	mutex sync.Mutex
	batch *[]byte
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	*c.batch = append(*c.batch, data...)
	return len(data), nil
}

func (c *batchingConn) beginBatch(buffer *[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*buffer = (*buffer)[:0]
	c.batch = buffer
}

func (c *batchingConn) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.Conn.Write(*c.batch)
	c.batch = nil
	return err
}
