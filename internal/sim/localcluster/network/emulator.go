// Package network emulates the network of a local cluster with TCP proxies.
//
// A blocked link delivers its bytes only after it is unblocked, as TCP does when packets are dropped.
// An endpoint with a bandwidth limit has one FIFO queue for each direction, which all its connections
// share. A connection has one segment in that queue at a time, so the queue's delay grows with the
// number of busy connections, and nothing is dropped. Jitter delays segments after that queue.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A connection's segment starts at minSegmentBytes and doubles while reads fill it, like a
	// congestion window.
	minSegmentBytes, maxSegmentBytes = 2 << 10, 64 << 10
	// receiveBufferBytes bounds what a proxy acknowledges before it has passed the queue.
	receiveBufferBytes = 128 << 10
	// burstSeconds of unused bandwidth are kept, which compensates for timers that fire late.
	burstSeconds = 0.005
)

// Endpoint is a node's ID, or Clients.
type Endpoint uint64

// Clients stands for all devices.
const Clients Endpoint = 0

// Link is one direction of the traffic between two endpoints.
type Link struct{ From, To Endpoint }

// Reverse returns the opposite direction.
func (l Link) Reverse() Link { return Link{l.To, l.From} }

// Proxy describes the connections that Link.From opens to Target, an address of Link.To.
type Proxy struct {
	Link   Link
	Target string
}

// Blocking blocks or unblocks Links.
type Blocking struct {
	Links     []Link
	IsBlocked bool
}

// Bandwidth limits each direction of Endpoint. A BytesPerSecond of zero removes the limit.
type Bandwidth struct {
	Endpoint       Endpoint
	BytesPerSecond float64
}

// Jitter delays each segment from or to Endpoint by a uniform random time below MaxDelay, and until the previous
// segment of its connection has arrived. A MaxDelay of zero removes the delay.
type Jitter struct {
	Endpoint Endpoint
	MaxDelay time.Duration
}

// networkInterface is the state of one endpoint.
type networkInterface struct {
	egress, ingress     *rate.Limiter
	sentBytes, maxDelay atomic.Int64
}

func (n *networkInterface) drawDelay() time.Duration {
	return time.Duration(rand.Float64() * float64(n.maxDelay.Load()))
}

// Emulator holds the proxies. Its methods have the form that net/rpc requires, and are safe for
// concurrent use.
type Emulator struct {
	ctx context.Context

	mutex      sync.Mutex
	unblocked  sync.Cond
	isBlocked  map[Link]bool
	interfaces map[Endpoint]*networkInterface
}

// NewEmulator returns an emulator whose proxies listen until ctx ends.
func NewEmulator(ctx context.Context) *Emulator {
	e := &Emulator{ctx: ctx, isBlocked: map[Link]bool{}, interfaces: map[Endpoint]*networkInterface{}}
	e.unblocked.L = &e.mutex
	return e
}

func (e *Emulator) getInterface(endpoint Endpoint) *networkInterface {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.interfaces[endpoint] == nil {
		e.interfaces[endpoint] = &networkInterface{
			egress: rate.NewLimiter(rate.Inf, maxSegmentBytes), ingress: rate.NewLimiter(rate.Inf, maxSegmentBytes),
		}
	}
	return e.interfaces[endpoint]
}

// StartProxy sets address to what proxy.Link.From dials instead of proxy.Target.
func (e *Emulator) StartProxy(proxy Proxy, address *string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	context.AfterFunc(e.ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go e.relayConnection(client, proxy)
		}
	}()
	*address = listener.Addr().String()
	return nil
}

// SetBlocking applies blocking to open and future connections.
func (e *Emulator) SetBlocking(blocking Blocking, _ *bool) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, link := range blocking.Links {
		e.isBlocked[link] = blocking.IsBlocked
	}
	e.unblocked.Broadcast()
	return nil
}

// SetBandwidth applies bandwidth to the segments that are not queued yet.
func (e *Emulator) SetBandwidth(bandwidth Bandwidth, _ *bool) error {
	limit := rate.Inf
	if bandwidth.BytesPerSecond > 0 {
		limit = rate.Limit(bandwidth.BytesPerSecond)
	}
	state := e.getInterface(bandwidth.Endpoint)
	for _, queue := range []*rate.Limiter{state.egress, state.ingress} {
		queue.SetBurst(max(maxSegmentBytes, int(burstSeconds*bandwidth.BytesPerSecond)))
		queue.SetLimit(limit)
	}
	return nil
}

// SetJitter applies jitter to the segments that have not passed the queues yet.
func (e *Emulator) SetJitter(jitter Jitter, _ *bool) error {
	e.getInterface(jitter.Endpoint).maxDelay.Store(int64(jitter.MaxDelay))
	return nil
}

// CountSentBytes sets byteCount to what endpoint has sent through all proxies.
func (e *Emulator) CountSentBytes(endpoint Endpoint, byteCount *int64) error {
	*byteCount = e.getInterface(endpoint).sentBytes.Load()
	return nil
}

func (e *Emulator) relayConnection(client net.Conn, proxy Proxy) {
	e.waitUntilUnblocked(proxy.Link)
	server, err := net.Dial("tcp", proxy.Target)
	if err != nil {
		_ = client.Close()
		return
	}
	go e.relaySegments(server, client, proxy.Link)
	e.relaySegments(client, server, proxy.Link.Reverse())
}

// relaySegments withholds the end of source, like its bytes, while link is blocked.
func (e *Emulator) relaySegments(destination, source net.Conn, link Link) {
	defer destination.Close()
	writer := delayedWriter{destination: destination}
	defer writer.flushSegments()
	_ = source.(*net.TCPConn).SetReadBuffer(receiveBufferBytes) // fails only if source is closed
	sender, receiver := e.getInterface(link.From), e.getInterface(link.To)
	for segment := make([]byte, minSegmentBytes); ; {
		count, err := source.Read(segment)
		e.waitUntilUnblocked(link)
		if err != nil || sender.egress.WaitN(e.ctx, count) != nil || receiver.ingress.WaitN(e.ctx, count) != nil {
			return
		}
		sender.sentBytes.Add(int64(count))
		if err := writer.writeSegment(segment[:count], sender.drawDelay()+receiver.drawDelay()); err != nil {
			return
		}
		if count == len(segment) && count < maxSegmentBytes {
			segment = make([]byte, 2*count)
		}
	}
}

func (e *Emulator) waitUntilUnblocked(link Link) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.isBlocked[link] {
		e.unblocked.Wait()
	}
}
