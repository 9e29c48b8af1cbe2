package simnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
)

// initialSYNTimeout doubles with each unanswered attempt to connect, as in Linux.
const initialSYNTimeout = time.Second

// Process owns sockets on a host.
type Process struct {
	host               *Host
	connections        map[*connection]struct{}
	isPaused, isKilled bool
	resumed            sync.Cond
}

// StartProcess also powers the host on.
func (h *Host) StartProcess() *Process {
	h.network.changeFaults(func() { h.isOff = false })
	return &Process{host: h, connections: map[*connection]struct{}{}, resumed: sync.Cond{L: &h.network.mutex}}
}

// SetPaused stops or resumes all input and output of the process. Its host still completes connections.
func (p *Process) SetPaused(isPaused bool) {
	p.host.network.changeFaults(func() { p.isPaused = isPaused })
	p.resumed.Broadcast()
}

// Kill closes all sockets, and drops what they have not transmitted. After a power loss, the peers learn
// nothing until the host starts another process.
func (p *Process) Kill(isPowerLoss bool) {
	p.host.network.changeFaults(func() {
		p.isKilled, p.isPaused, p.host.isOff = true, false, isPowerLoss
		for _, l := range p.host.network.listeners {
			if l.process == p {
				l.closeLocked()
			}
		}
		for c := range p.connections {
			c.output.unsent = nil
			c.closeLocked()
		}
	})
	p.resumed.Broadcast()
}

// Yield waits for the work that is queued for the host's processors, and for the end of a pause.
func (p *Process) Yield() {
	p.resumed.L.Lock()
	for p.isPaused {
		p.resumed.Wait()
	}
	delay := p.host.processor.getDelay(time.Now())
	p.resumed.L.Unlock()
	time.Sleep(delay)
}

// DialContext is net.Dialer.DialContext. Addresses are unique in the network.
func (p *Process) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	for timeout := initialSYNTimeout; ctx.Err() == nil; timeout *= 2 {
		c, roundTrip, err := p.attemptConnection(address)
		if c == nil && err == nil {
			_ = backoff.Sleep(ctx, timeout) // The loop tests ctx.
			continue
		}
		if backoff.Sleep(ctx, roundTrip) != nil && c != nil {
			_ = c.Close()
			break
		}
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: socketAddress(address), Err: err}
		}
		return c, nil
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: socketAddress(address), Err: ctx.Err()}
}

// attemptConnection returns neither a connection nor an error if the attempt gets no answer.
func (p *Process) attemptConnection(address string) (_ *connection, roundTrip time.Duration, _ error) {
	n := p.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[address]
	if l == nil || p.isKilled {
		return nil, resolution, syscall.ECONNREFUSED
	}
	remote := l.process.host
	roundTrip = 2 * (p.host.drawDelay() + remote.drawDelay())
	switch {
	case p.isPaused || !n.isReachable(p.host, remote) || !n.isReachable(remote, p.host):
		return nil, 0, nil
	case l.isClosed:
		return nil, roundTrip, syscall.ECONNREFUSED
	case remote.config.Backlog > 0 && len(l.backlog) >= remote.config.Backlog:
		remote.statistics.BacklogOverflowCount++
		return nil, 0, nil
	}
	n.dialCount++
	local := socketAddress(fmt.Sprintf("10.0.%d.%d:%d", n.dialCount>>24, n.dialCount>>16&255, n.dialCount&65535))
	upstream, downstream := newStream(p, l.process), newStream(l.process, p)
	upstream.reverse, downstream.reverse, downstream.awaitsHandshake = downstream, upstream, true
	l.backlog = append(l.backlog, l.process.addConnection(upstream, downstream, l.address, local))
	l.changed.Broadcast()
	return p.addConnection(downstream, upstream, local, l.address), roundTrip, nil
}

// Listen is net.Listen for TCP.
func (p *Process) Listen(address string) (net.Listener, error) {
	n := p.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.listeners[address]; p.isKilled || previous != nil && !previous.isClosed {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: socketAddress(address), Err: syscall.EADDRINUSE}
	}
	n.listeners[address] = &listener{process: p, address: socketAddress(address), changed: sync.Cond{L: &n.mutex}}
	return n.listeners[address], nil
}

type listener struct {
	process  *Process
	address  socketAddress
	backlog  []*connection
	isClosed bool
	changed  sync.Cond
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for ; !l.isClosed; l.changed.Wait() {
		if len(l.backlog) > 0 && !l.process.isPaused {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	for _, c := range l.backlog {
		c.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return l.address }

type socketAddress string

func (socketAddress) Network() string  { return "tcp" }
func (a socketAddress) String() string { return string(a) }
