// Package peer is the node-to-node transport: framed one-way messages and
// request/reply calls over mutual TLS.
//
// A node dials one connection for each peer and Lane on first use, and closes
// it when idle. Sending never blocks: frames are copied to a bounded queue,
// which a busy node writes once per period (package pacing). The lanes of the
// lower classes are written only as fast as the node's traffic.Link permits.
// A peer that cannot be dialled is reached through a node that has links to both.
// Handlers and callbacks run on the connection's read goroutine and must not block.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/platform/pacing"
)

// NodeID identifies a node of the cluster. Zero means no node.
type NodeID uint32

// Method selects the handler of a message. The highest value is reserved.
type Method uint16

// Errors of Send and Call.
var (
	// ErrNotSent means that no byte of the message left this node.
	ErrNotSent = errors.New("message not sent")
	// ErrQueueFull is the ErrNotSent of a connection whose queue is at its limit.
	ErrQueueFull = fmt.Errorf("%w: send queue is full", ErrNotSent)
	// ErrReplyLost means that the connection failed after the request was written.
	ErrReplyLost = errors.New("connection failed before the reply")
)

// RemoteError is an error returned by a handler. A handler that replies with a
// *RemoteError chooses Code and Data; any other error has Code 0 and its text.
type RemoteError struct {
	Code uint16
	Data []byte
}

func (e *RemoteError) Error() string { return string(e.Data) }

// Message is the content of a one-way message or a request.
type Message struct {
	Method Method
	// Tag is an opaque value that saves callers from prefixing Payload.
	Tag     uint64
	Payload []byte
	// Deadline is converted to the receiver's clock.
	Deadline traffic.Deadline
	// Trace is an opaque value of at most 255 bytes.
	Trace []byte
	// Lane is set for the handler.
	Lane Lane
	// Sender is set for the handler, unless the message is from the local node.
	Sender *pki.Principal
}

// ReplyFunc receives the outcome of a call.
type ReplyFunc = func(payload []byte, err error)

// Handler serves a message, whose payload it may retain. It must call reply
// once; for a one-way message reply does nothing.
type Handler func(from NodeID, message Message, reply ReplyFunc)

// Config configures a Transport.
type Config struct {
	NodeID NodeID
	// AdvertiseAddress is announced to each peer in the handshake.
	AdvertiseAddress string
	// TLS serves both directions. Client certificates are always required.
	TLS *tls.Config
	// IsPermitted decides on each message whose Sender is not a data node. With nil, all of those are refused.
	IsPermitted func(Message) bool
	// ClientNodeID is the ID of every peer that is not a member. Any role may claim it.
	ClientNodeID NodeID
	// ListAddresses returns the addresses at which this node dials a peer. Each failure moves on to the next.
	// announced is the peer's AdvertiseAddress if it is known and has not failed.
	ListAddresses func(node NodeID, announced string) []string
	// GetRegisteredAddress, if set, returns a node's address in the topology, or "". It must not block.
	GetRegisteredAddress func(node NodeID) string
	// HandleSuccessor, if set, is called when a dial reaches a cluster with a later restore time than this node's.
	HandleSuccessor func(address string, restoreUnixMs int64)
	Logger          *slog.Logger
	// Environment defaults to env.System.
	Environment *env.Environment
}

type destination struct {
	node NodeID
	lane Lane
}

// Transport is one node's endpoint. It is safe for concurrent use.
type Transport struct {
	config         Config
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	handlers       sync.Map // Method to Handler
	addressChoices sync.Map // NodeID to addressChoice
	refusalLog     rate.Sometimes
	clusterID      atomic.Uint64
	generation     atomic.Uint64
	machines       machineRegistry
	restoreUnixMs  atomic.Int64
	writeCount     atomic.Uint64
	sentBytes      atomic.Uint64
	unlimitedBytes atomic.Uint64
	pacer          pacing.Pacer
	processor      traffic.ProcessorMeter
	link           *traffic.Link
	// probeReplyTime is the traffic.ReadClock of the latest reply to a probe.
	probeReplyTime atomic.Int64
	// pushLag and queueDelay are for the probeReply.
	pushLag, queueDelay atomic.Int64
	// references are the peers that answer the probes of link.
	references atomic.Pointer[[]*path]

	mutex       sync.RWMutex
	outbound    map[destination]*connection
	connections map[*connection]struct{}
	paths       map[NodeID]*path
}

// NewTransport returns a transport that can send at once, and that accepts
// connections after StartAccepting.
func NewTransport(config Config) *Transport {
	config.Environment = cmp.Or(config.Environment, env.System)
	config.TLS = config.TLS.Clone()
	config.TLS.MinVersion = tls.VersionTLS13
	config.TLS.DynamicRecordSizingDisabled = true
	hasCustomVerifier := config.TLS.VerifyConnection != nil || config.TLS.VerifyPeerCertificate != nil
	if config.TLS.ClientAuth != tls.RequireAnyClientCert || !hasCustomVerifier {
		config.TLS.ClientAuth = tls.RequireAndVerifyClientCert
	}
	t := &Transport{config: config, outbound: map[destination]*connection{}, connections: map[*connection]struct{}{}}
	t.machines.getRegisteredAddress = config.GetRegisteredAddress
	t.refusalLog.Interval = 10 * time.Second
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.paths, t.link = map[NodeID]*path{}, traffic.NewLink(traffic.KindNodeLink, t.probeOwnLink)
	t.references.Store(new([]*path))
	t.RegisterHandler(methodProbe, t.handleProbe)
	t.goroutines.Go(t.monitorConnections)
	t.goroutines.Go(func() { t.processor.Run(t.ctx, config.Environment.Yield) })
	return t
}

// NodeID returns the ID of the local node.
func (t *Transport) NodeID() NodeID { return t.config.NodeID }

// Pacer returns the node's pacer, whose period follows the transport's request rate.
func (t *Transport) Pacer() *pacing.Pacer { return &t.pacer }

// SetClusterID makes later handshakes fail with a peer that has a different,
// non-zero cluster ID.
func (t *Transport) SetClusterID(id uint64) { t.clusterID.Store(id) }

// SetRestoreTime announces when a restore has created the cluster, or zero if none has. It must precede SetClusterID.
func (t *Transport) SetRestoreTime(unixMs int64) { t.restoreUnixMs.Store(unixMs) }

// RegisterHandler sets the handler of a method.
func (t *Transport) RegisterHandler(method Method, handler Handler) {
	t.handlers.Store(method, handler)
}

// StartAccepting serves inbound connections. Close closes listener.
func (t *Transport) StartAccepting(listener net.Listener) {
	t.goroutines.Go(func() {
		<-t.ctx.Done()
		_ = listener.Close()
	})
	t.goroutines.Go(func() {
		for {
			socket, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				t.config.Logger.Warn("accepting a peer connection failed", "error", err)
				time.Sleep(monitorInterval)
				continue
			}
			t.goroutines.Go(func() { t.serveInbound(socket) })
		}
	})
}

// Send queues a one-way message. Messages to one node on one lane arrive in
// order, and may be lost.
func (t *Transport) Send(node NodeID, lane Lane, message Message) error {
	return t.submit(node, lane, message, nil)
}

// Call sends a request. callback runs exactly once, with the reply or with an
// error that is a *RemoteError or wraps ErrNotSent or ErrReplyLost. For the
// local node, the handler is called directly and its error is not converted.
func (t *Transport) Call(node NodeID, lane Lane, message Message, callback ReplyFunc) {
	if err := t.submit(node, lane, message, callback); err != nil {
		callback(nil, err)
	}
}

func (t *Transport) submit(node NodeID, lane Lane, message Message, callback ReplyFunc) error {
	if len(message.Payload) > MaxPayloadBytes {
		return fmt.Errorf("%w: %w", ErrNotSent, newSizeError(len(message.Payload)))
	}
	message.Lane = lane
	if lane.GetClass() == traffic.Interactive {
		t.pacer.RecordRequest()
	}
	if node == t.config.NodeID {
		message.Sender = nil
		return t.dispatch(node, message, callback)
	}
	c, err := t.getOutbound(destination{node, lane})
	if err != nil {
		return err
	}
	return c.enqueueMessage(message, callback)
}

var errNoHandler = fmt.Errorf("%w: the node has no handler for the method", ErrNotSent)

func (t *Transport) dispatch(from NodeID, message Message, reply ReplyFunc) error {
	if reply == nil {
		reply = func([]byte, error) {}
	}
	if err := t.authorizeMessage(message); err != nil {
		reply(nil, err)
		return nil
	}
	handler, found := t.handlers.Load(message.Method)
	if !found {
		return errNoHandler
	}
	handler.(Handler)(from, message, reply)
	return nil
}

func (t *Transport) getOutbound(to destination) (*connection, error) {
	t.mutex.RLock()
	c := t.outbound[to]
	t.mutex.RUnlock()
	if c != nil {
		return c, nil
	}
	return t.createOutbound(to)
}

func (t *Transport) createOutbound(to destination) (*connection, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, net.ErrClosed)
	}
	if t.outbound[to] == nil {
		c := newConnection(t.getPathLocked(to.node), to.lane)
		c.relay = c.path.route.relay
		t.outbound[to] = c
		t.goroutines.Go(func() { t.serveOutbound(to, c) })
	}
	return t.outbound[to], nil
}

func (t *Transport) getPathLocked(node NodeID) *path {
	if t.paths[node] == nil {
		t.paths[node] = &path{transport: t, node: node}
	}
	return t.paths[node]
}

// redialDelay is how long sends fail immediately after a failed dial.
const redialDelay = 50 * time.Millisecond

func (t *Transport) serveOutbound(to destination, c *connection) {
	unregister := func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.outbound, to)
	}
	socket, err := t.dialPeer(to.node, c.relay, connectionPurpose{Lane: to.lane})
	if err != nil {
		t.recordRouteFailure(c.path, c.relay)
		t.logRefusal(err, "node", to.node)
		c.fail(err)
		time.Sleep(redialDelay)
		unregister()
		return
	}
	c.unregister = unregister
	t.serveConnection(c, socket)
	if errors.Is(c.failure, errUnresponsive) {
		t.recordRouteFailure(c.path, c.relay)
	}
}

func (t *Transport) serveInbound(raw net.Conn) {
	socket := newSecureSocket(raw, t.config.TLS, tls.Server)
	remote, err := t.exchangeHello(socket, connectionPurpose{})
	if err != nil {
		t.logRefusal(err, "address", raw.RemoteAddr())
		return
	}
	if remote.Purpose.TunnelTarget != 0 {
		t.serveTunnel(tunnel{socket}, remote.Purpose.TunnelTarget)
		return
	}
	t.mutex.Lock()
	c := newConnection(t.getPathLocked(remote.NodeID), remote.Purpose.Lane)
	t.mutex.Unlock()
	t.serveConnection(c, socket)
}

func (t *Transport) serveConnection(c *connection, socket *secureSocket) {
	c.machine, c.principal = socket.machine, socket.principal
	t.mutex.Lock()
	t.connections[c] = struct{}{}
	t.mutex.Unlock()
	c.serve(socket)
	t.mutex.Lock()
	delete(t.connections, c)
	t.mutex.Unlock()
}

func (t *Transport) monitorConnections() {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		t.mutex.RLock()
		connections := slices.Collect(maps.Keys(t.connections))
		t.mutex.RUnlock()
		activeCount := 0
		for _, c := range connections {
			if c.hasReceived.Load() && c.lane <= LaneRequest {
				activeCount++
			}
			c.checkMachine()
			c.checkLiveness()
		}
		t.selectReferences(connections)
		t.startRouteChecks()
		t.pacer.AdjustPeriod(monitorInterval, activeCount, t.config.Environment.CountCores())
	}
}

// Statistics holds a transport's counters.
type Statistics struct {
	ConnectionCount int
	WriteCount      uint64
	SentBytes       uint64
	// UnlimitedBytes is the part of SentBytes that was written without a grant of the node's link.
	UnlimitedBytes uint64
}

// GetStatistics returns the current counters.
func (t *Transport) GetStatistics() Statistics {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return Statistics{len(t.connections), t.writeCount.Load(), t.sentBytes.Load(), t.unlimitedBytes.Load()}
}

// Close closes the listener and every connection, and fails pending calls.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}
