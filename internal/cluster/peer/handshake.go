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

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/platform/rawsocket"
)

const (
	// protocolVersion must not rise again, since that prevents a rolling upgrade. The cluster version gates new messages.
	protocolVersion  = 5
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	// maxWriteBytes bounds the plaintext that is encrypted for one system call.
	maxWriteBytes = 256 << 10
	// tlsRecordBytes is the plaintext limit of one TLS record.
	tlsRecordBytes = 16 << 10
)

// hello is the first data that each side sends, after protocolVersion in four bytes.
type hello struct {
	NodeID        NodeID
	ClusterID     uint64
	RestoreUnixMs int64     // as in SetRestoreTime
	Address       [272]byte // padded with zeros; fits any host name and port
	Generation    uint64    // as in SetGeneration
	Purpose       connectionPurpose
	Time          time.Duration // traffic.ReadClock
}

// connectionPurpose is chosen by the side that dials.
type connectionPurpose struct {
	Lane Lane
	// TunnelTarget, unless it is 0, makes the connection a tunnel to that node.
	TunnelTarget NodeID
}

var (
	errIncompatiblePeer = errors.New("incompatible peer")
	errSuccessorCluster = fmt.Errorf("%w: it belongs to a cluster from a later restore", errIncompatiblePeer)
)

// addressChoice selects the address of the next dial to one peer.
type addressChoice struct {
	announced    string
	failureCount int
}

// dialPeer connects to node directly if relay is 0, and otherwise through a tunnel at relay.
func (t *Transport) dialPeer(node, relay NodeID, purpose connectionPurpose) (socket *secureSocket, err error) {
	if relay != 0 {
		// The address only supplies the TLS server name, so a failure is no reason to select another.
		address, _, err := t.selectAddress(node)
		if err != nil {
			return nil, err
		}
		return t.dialAddress(node, relay, purpose, address)
	}
	err = t.tryNextAddress(node, func(address string) (err error) {
		socket, err = t.dialAddress(node, 0, purpose, address)
		return err
	})
	return socket, err
}

func (t *Transport) selectAddress(node NodeID) (string, addressChoice, error) {
	value, _ := t.addressChoices.LoadOrStore(node, addressChoice{})
	choice := value.(addressChoice)
	addresses := t.config.ListAddresses(node, choice.announced)
	if len(addresses) == 0 {
		return "", choice, fmt.Errorf("node %d has no known address", node)
	}
	return addresses[choice.failureCount%len(addresses)], choice, nil
}

// tryNextAddress calls dial with an address of node. After a failure, the next call uses another.
func (t *Transport) tryNextAddress(node NodeID, dial func(address string) error) error {
	address, choice, err := t.selectAddress(node)
	if err != nil {
		return err
	}
	err = dial(address)
	if err != nil && choice.announced != "" {
		t.addressChoices.CompareAndSwap(node, choice, addressChoice{})
	} else if err != nil {
		t.addressChoices.CompareAndSwap(node, choice, addressChoice{failureCount: choice.failureCount + 1})
	}
	return err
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

func (t *Transport) dialTCP(address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	return t.config.Environment.DialContext(ctx, "tcp", address)
}

func (t *Transport) openStream(node, relay NodeID, address string) (net.Conn, error) {
	if relay == 0 {
		return t.dialTCP(address)
	}
	socket, err := t.dialPeer(relay, 0, connectionPurpose{TunnelTarget: node})
	if err != nil {
		return nil, fmt.Errorf("relay %d: %w", relay, err)
	}
	return tunnel{socket}, nil
}

func (t *Transport) dialAddress(node, relay NodeID, purpose connectionPurpose, address string) (*secureSocket, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("no usable address: %w", err)
	}
	raw, err := t.openStream(node, relay, address)
	if err != nil {
		return nil, err
	}
	config := t.config.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName = host
	}
	socket := newSecureSocket(raw, config, tls.Client)
	remote, err := t.exchangeHello(socket, purpose)
	// A relay chooses an address of its own.
	if errors.Is(err, errSuccessorCluster) && relay == 0 && t.config.HandleSuccessor != nil {
		t.config.HandleSuccessor(address, remote.RestoreUnixMs)
	} else if err == nil && remote.NodeID != node {
		err = errors.Join(fmt.Errorf("address %s belongs to node %d", address, remote.NodeID), raw.Close())
	}
	return socket, err
}

// exchangeHello completes the handshake and returns the peer's hello. It closes
// socket on failure.
func (t *Transport) exchangeHello(socket *secureSocket, purpose connectionPurpose) (hello, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, socket.abort)
	local := hello{NodeID: t.config.NodeID, ClusterID: t.clusterID.Load(), Purpose: purpose}
	local.RestoreUnixMs = t.restoreUnixMs.Load()
	local.Generation = t.generation.Load()
	copy(local.Address[:], t.config.AdvertiseAddress)
	remote, err := socket.exchangeVersionedHello(local)
	if err != nil {
		return remote, fmt.Errorf("handshake: %w", errors.Join(ctx.Err(), err))
	}
	socket.principal, err = t.identifyPeer(socket.ConnectionState(), remote.NodeID)
	switch {
	case err != nil:
		return remote, err
	case remote.Purpose.Lane >= laneCount:
		return remote, fmt.Errorf("peer chose the unknown lane %d", remote.Purpose.Lane)
	case local.ClusterID != 0 && remote.ClusterID != 0 && local.ClusterID != remote.ClusterID:
		// A successor stops this node, so only a data node is believed.
		if remote.RestoreUnixMs > local.RestoreUnixMs && socket.principal.Role == pki.RoleDataNode {
			return remote, errSuccessorCluster
		}
		return remote, fmt.Errorf("%w: it belongs to cluster %x, expected %x",
			errIncompatiblePeer, remote.ClusterID, local.ClusterID)
	}
	// The side that dials checks the machine in every lane, or its calls could stay with a replaced one.
	if remote.Purpose.Lane == LaneAnyMachine {
		keepOpen()
		return remote, nil
	}
	socket.machine = machine{strings.TrimRight(string(remote.Address[:]), "\x00"), remote.Generation}
	err = t.machines.recordContact(remote.NodeID, socket.machine)
	if err != nil {
		return remote, err
	}
	keepOpen()
	t.addressChoices.Store(remote.NodeID, addressChoice{announced: socket.machine.address})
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
		return remote, protocolMismatchError(version)
	}
	err = binary.Read(s, binary.LittleEndian, &remote)
	s.clockOffset = remote.Time - traffic.ReadClock()
	return remote, err
}

// secureSocket is a TLS connection that writes many records in one system call.
type secureSocket struct {
	*tls.Conn
	raw       *batchingConn
	machine   machine
	principal pki.Principal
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
