package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"korvel.example/korvel/internal/rawsocket"
	"korvel.example/korvel/internal/release"
	"korvel.example/korvel/internal/traffic"
)

const (
	protocolVersion  = 3
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	// maxWriteBytes bounds the plaintext that is encrypted for one system call.
	maxWriteBytes = 256 << 10
	// tlsRecordBytes is the plaintext limit of one TLS record.
	tlsRecordBytes = 16 << 10
)

// hello is the first data that each side sends, after protocolVersion in four bytes.
type hello struct {
	NodeID    NodeID
	ClusterID uint64
	Address   [272]byte     // padded with zeros; fits any host name and port
	Lane      Lane          // chosen by the side that dials
	Time      time.Duration // traffic.ReadClock
}

var errIncompatiblePeer = errors.New("incompatible peer")

// addressChoice selects the address of the next dial to one peer.
type addressChoice struct {
	announced    string
	failureCount int
}

func (t *Transport) dialPeer(to destination) (*secureSocket, error) {
	value, _ := t.addressChoices.LoadOrStore(to.node, addressChoice{})
	choice := value.(addressChoice)
	addresses := t.config.ListAddresses(to.node, choice.announced)
	if len(addresses) == 0 {
		return nil, fmt.Errorf("node %d has no known address", to.node)
	}
	socket, err := t.dialAddress(to, addresses[choice.failureCount%len(addresses)])
	if err != nil && choice.announced != "" {
		t.addressChoices.CompareAndSwap(to.node, choice, addressChoice{})
	} else if err != nil {
		t.addressChoices.CompareAndSwap(to.node, choice, addressChoice{failureCount: choice.failureCount + 1})
	}
	return socket, err
}

// logRefusal warns of a failed handshake that needs an operator.
func (t *Transport) logRefusal(err error, attributes ...any) {
	attributes = append(attributes, "error", err)
	if _, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); isCertificateError ||
		errors.As(err, new(x509.CertificateInvalidError)) || errors.Is(err, errIncompatiblePeer) {
		t.refusalLog.Do(func() { t.config.Logger.Warn("peer refused", attributes...) })
	} else {
		t.config.Logger.Debug("peer connection failed", attributes...)
	}
}

func (t *Transport) dialAddress(to destination, address string) (*secureSocket, error) {
	node := to.node
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("no usable address: %w", err)
	}
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	raw, err := t.config.Environment.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := t.config.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName = host
	}
	socket := newSecureSocket(raw, config, tls.Client)
	remote, err := t.exchangeHello(socket, to.lane)
	if err == nil && remote.NodeID != node {
		err = errors.Join(fmt.Errorf("address %s belongs to node %d", address, remote.NodeID), raw.Close())
	}
	return socket, err
}

// exchangeHello completes the handshake and returns the peer's hello. It closes
// socket on failure.
func (t *Transport) exchangeHello(socket *secureSocket, lane Lane) (hello, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, socket.abort)
	local := hello{NodeID: t.config.NodeID, ClusterID: t.clusterID.Load(), Lane: lane}
	copy(local.Address[:], t.config.AdvertiseAddress)
	remote, err := socket.exchangeVersionedHello(local)
	switch {
	case err != nil:
		return remote, fmt.Errorf("handshake: %w", errors.Join(ctx.Err(), err))
	case len(socket.ConnectionState().PeerCertificates) == 0:
		return remote, errors.New("peer presented no certificate")
	case remote.Lane >= laneCount:
		return remote, fmt.Errorf("peer chose the unknown lane %d", remote.Lane)
	case local.ClusterID != 0 && remote.ClusterID != 0 && local.ClusterID != remote.ClusterID:
		return remote, fmt.Errorf("%w: it belongs to cluster %x, expected %x",
			errIncompatiblePeer, remote.ClusterID, local.ClusterID)
	}
	keepOpen()
	t.addressChoices.Store(remote.NodeID, addressChoice{announced: strings.TrimRight(string(remote.Address[:]), "\x00")})
	return remote, nil
}

func (s *secureSocket) exchangeVersionedHello(local hello) (remote hello, err error) {
	if err := s.Handshake(); err != nil {
		return remote, err
	}
	local.Time = traffic.ReadClock()
	versioned := struct {
		Version uint32
		Hello   hello
	}{protocolVersion, local}
	if err := binary.Write(s, binary.LittleEndian, versioned); err != nil {
		return remote, err
	}
	var version uint32
	if err := binary.Read(s, binary.LittleEndian, &version); err != nil {
		return remote, err
	}
	if version != protocolVersion {
		return remote, fmt.Errorf("%w: it runs a release with protocol version %d, and this node release %s with version %d",
			errIncompatiblePeer, version, release.Version, protocolVersion)
	}
	err = binary.Read(s, binary.LittleEndian, &remote)
	s.clockOffset = remote.Time - traffic.ReadClock()
	return remote, err
}

// secureSocket is a TLS connection that writes many records in one system call.
type secureSocket struct {
	*tls.Conn
	raw *batchingConn
	// clockOffset is the peer's clock minus the local one, as of the handshake.
	clockOffset time.Duration
}

func newSecureSocket(raw net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *secureSocket {
	batching := &batchingConn{Conn: rawsocket.WrapConn(raw)}
	return &secureSocket{Conn: wrap(batching, config), raw: batching}
}

// abort closes the socket without the TLS alert, whose write could block.
func (s *secureSocket) abort() { _ = s.raw.Close() }

// ciphertextPool has space for a chunk and its TLS overhead. Growing a buffer would allocate five times that.
var ciphertextPool = sync.Pool{New: func() any { return new(make([]byte, 0, chunkBytes+tlsRecordBytes)) }}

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
